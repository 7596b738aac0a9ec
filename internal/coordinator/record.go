package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// maxTailProvenance keeps the record small. The segments have the complete list.
	maxTailProvenance = 16
	// recordMarginBytes is left for the changes that follow that of the tail.
	recordMarginBytes = 4 << 10
	// settlingDelayPerStore limits the stores to 100 writes of the record a second, until maxSettlingDelay applies.
	settlingDelayPerStore = 20 * time.Millisecond
	maxSettlingDelay      = 4 * protocol.HeartbeatInterval
)

// proposal is the changes of the record that are due. Each field is nil or empty if it changes nothing.
//
// A ledger becomes the watermark in two commits. The first settles its content, so that the stores may mark its
// segments: a later leader could otherwise stitch other meta. The second follows once the stores can serve it.
type proposal struct {
	identity *protocol.Identity
	// replicaCount completes settings that have none.
	replicaCount int
	// stitched comes with tail.
	stitched  *chain.Watermark
	tail      protocol.Tail
	watermark *chain.Watermark
	// drainedStores holds the draining stores whose segments have been moved.
	drainedStores []string
	// resumedStores holds the removed stores that are draining again, since they have the last copies of some ledgers.
	resumedStores []string
	// replacedStores holds the new value of protocol.StoreMember.IsReplaced by name.
	replacedStores map[string]bool
	groups         []protocol.RecordedGroup
}

// buildProposal returns nil if the record is up to date.
func (l *leader) buildProposal() *proposal {
	p := &proposal{watermark: l.stores.findPreparedWatermark()}
	if !l.areSettingsCommitted() && !l.prefix.table.HasUnknownStore() {
		p.replicaCount = l.estimateReplicas()
	}
	p.drainedStores, p.resumedStores = l.stores.planRemovals()
	if l.isWorking && l.isIdentityFound() && !l.hasIdentity() {
		p.identity = new(l.identity)
	}
	if floor := l.prefix.floor; floor.Ledger > l.getSettled().Ledger && l.isSettlingDue(time.Now()) {
		l.settlingTime = time.Now()
		p.stitched = &floor
		p.tail = buildTail(l.prefix.stitcher, floor.Ledger)
	}
	p.groups = l.stores.planGroupChange(time.Now())
	if l.isWorking && l.areSettingsCommitted() {
		p.replacedStores = l.stores.planReplacements()
	}
	storeChangeCount := len(p.drainedStores) + len(p.resumedStores) + len(p.replacedStores) + len(p.groups)
	if p.identity == nil && p.replicaCount == 0 && p.stitched == nil && p.watermark == nil && storeChangeCount == 0 {
		return nil
	}
	return p
}

// isSettlingDue reports whether the next ledgers may be settled. Every member decodes and syncs each commit, so
// history is settled in larger steps as the stores grow. Ledgers near the target never wait, nor does a full message of digests.
func (l *leader) isSettlingDue(now time.Time) bool {
	interval := min(time.Duration(len(l.stores.members))*settlingDelayPerStore, maxSettlingDelay)
	floor := l.prefix.floor.Ledger
	isLarge := floor-l.getSettled().Ledger >= protocol.MaxBatchItems*chain.CheckpointLedgers
	return isLarge || floor+maxArchiveLag >= l.getTarget() || now.Sub(l.settlingTime) >= interval
}

// applyTo is idempotent, as consensus.Term.Update requires.
func (p *proposal) applyTo(record *protocol.Record) error {
	if p.identity != nil && record.Identity == (protocol.Identity{}) {
		record.Identity = *p.identity
	}
	if p.replicaCount > 0 && record.Settings.Replicas == 0 {
		record.Settings.Replicas = p.replicaCount
		record.Settings.Revision++
	}
	if p.stitched != nil && p.stitched.Ledger > record.Stitched.Ledger {
		record.Stitched = *p.stitched
		record.Tail = p.tail
		// The tail only helps a repair, so it must not keep a record with large settings from being committed.
		if isNearlyFull(record) {
			record.Tail = protocol.Tail{}
		}
	}
	if p.watermark != nil && p.watermark.Ledger > record.Watermark.Ledger {
		record.Watermark = *p.watermark
	}
	p.applyStoreChanges(record)
	return nil
}

func isNearlyFull(record *protocol.Record) bool {
	encoded, _ := json.Marshal(record)
	return len(encoded) > consensus.MaxRecordBytes-recordMarginBytes
}

func (p *proposal) applyStoreChanges(record *protocol.Record) {
	if p.groups != nil {
		record.Groups = p.groups
		if isNearlyFull(record) {
			record.Groups = nil
		}
	}
	for index, store := range record.Stores {
		if isReplaced, isChanged := p.replacedStores[store.Name]; isChanged {
			record.Stores[index].IsReplaced = isReplaced
		}
		// The drain may have been cancelled since.
		if store.State == protocol.MemberDraining && slices.Contains(p.drainedStores, store.Name) {
			record.Stores[index].State = protocol.MemberRemoved
		}
		if store.State == protocol.MemberRemoved && slices.Contains(p.resumedStores, store.Name) {
			record.Stores[index].State = protocol.MemberDraining
		}
	}
}

// replaceSettings does nothing if the record's settings have changed since settings was derived from them.
func replaceSettings(record *protocol.Record, settings protocol.NodeSettings) {
	if record.Settings.Revision == settings.Revision {
		record.Settings = settings
		record.Settings.Revision++
	}
}

// runCommits commits each proposal until the leadership ends. A commit that has begun
// lasts until termContext ends, so that the next leadership of the term knows its outcome.
func (l *leader) runCommits(termContext context.Context) error {
	for {
		select {
		case <-l.ctx.Done():
			return nil
		case <-l.wakeCommits:
		}
		l.mutex.Lock()
		err := l.updateRecord()
		due := l.buildProposal()
		l.mutex.Unlock()
		// A leadership that has ended may hold a state that it has refused.
		if err != nil || l.ctx.Err() != nil {
			return err
		}
		if due == nil {
			continue
		}
		if _, err := l.term.Update(termContext, due.applyTo); err != nil {
			return fmt.Errorf("commit the record: %w", err)
		}
		l.wakeStep.Notify()
	}
}

// updateRecord adopts the last committed record.
func (l *leader) updateRecord() error {
	record := l.getRecord()
	if record.Epoch != l.term.Epoch {
		return consensus.ErrSuperseded
	}
	l.record = record
	status, _ := l.member.GetStatus() // It is at least as new as record.
	l.stores.removedVoters = status.RemovedVoters
	// A cold start can raise the watermark within a term.
	if err := l.prefix.raiseFloor(l.getSettled()); err != nil {
		return err
	}
	l.stores.addSettled(l.getSettled())
	return nil
}

// getSettled returns the end of the ledgers whose content the record has settled.
func (h *hub) getSettled() chain.Watermark {
	if h.record.Watermark.Ledger >= h.record.Stitched.Ledger {
		return h.record.Watermark
	}
	return h.record.Stitched
}

func buildTail(stitched *stitcher.Stitcher, last chain.Sequence) protocol.Tail {
	fingerprints, digests := stitched.GetTailFingerprints(), stitched.GetTailDigests(last)
	return protocol.Tail{
		First: fingerprints.First, Fingerprints: fingerprints.Values, DigestStart: digests.Start, Digests: digests.Values,
		Provenance: stitched.GetTailProvenance(last, maxTailProvenance),
	}
}

// restoreTail follows the receipts, since the digests must continue theirs.
func restoreTail(stitched *stitcher.Stitcher, tail *protocol.Tail) {
	stitched.AddRecordedDigests(tail.DigestStart, tail.Digests)
	if stitched.GetTailFingerprints().First == 0 {
		stitched.SetTailFingerprints(stitcher.Fingerprints{First: tail.First, Values: tail.Fingerprints})
	}
	stitched.SetTailProvenance(tail.Provenance)
}

func newMismatchError(cause error) error {
	return newRefusal("the stored node does not match the configuration: %v", cause)
}
