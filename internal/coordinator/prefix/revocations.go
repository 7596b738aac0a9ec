package prefix

import (
	"maps"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
)

// Revocations tracks the segments that a store has marked as stitched, and that have other content than the node.
// Any store may have cached what they served, so each changes protocol.Record.ContentGeneration. The zero value has none.
type Revocations struct {
	// pending holds those whose store has not reported their removal.
	pending map[revokedCopy]struct{}
	// hasNew is true if one was added since the generation last changed.
	hasNew bool
	// minGeneration is the highest that a store has asked for.
	minGeneration uint64
}

type revokedCopy struct {
	store   *inventory.Store
	ledgers chain.Range
}

func (r *Revocations) addCopy(store *inventory.Store, ledgers chain.Range) {
	if r.pending == nil {
		r.pending = map[revokedCopy]struct{}{}
	}
	r.pending[revokedCopy{store, ledgers}] = struct{}{}
	r.hasNew = true
}

// RequireGeneration applies protocol.StoreReport.MinContentGeneration.
func (r *Revocations) RequireGeneration(minGeneration uint64) {
	r.minGeneration = max(r.minGeneration, minGeneration)
}

func (r *Revocations) removeCopy(store *inventory.Store, ledgers chain.Range) {
	delete(r.pending, revokedCopy{store, ledgers})
}

// RemoveStore follows the end of the session of store. Its next inventory has the segments that it has not removed.
func (r *Revocations) RemoveStore(store *inventory.Store) {
	maps.DeleteFunc(r.pending, func(revoked revokedCopy, _ struct{}) bool { return revoked.store == store })
}

// PlanGeneration returns the generation that must follow committed, or 0. It is odd while
// a removal is pending, so that it changes again afterwards, even under a later leader.
func (r *Revocations) PlanGeneration(committed uint64) uint64 {
	parity := uint64(min(len(r.pending), 1))
	isCurrent := !r.hasNew && committed >= r.minGeneration && committed%2 == parity
	if isCurrent {
		return 0
	}
	r.hasNew = false
	return committed + 2 - (committed+parity)%2
}
