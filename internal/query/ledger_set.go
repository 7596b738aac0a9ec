package query

import (
	"context"
	"math"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// keyBatchSize is the number of ledgers that one search of a keySet returns.
const keyBatchSize = 128

// getPosition returns the rank of a ledger in order, and the ledger of a rank.
func getPosition(sequence chain.Sequence, order index.Order) chain.Sequence {
	if order == index.Descending {
		return math.MaxUint32 - sequence
	}
	return sequence
}

// getPositions is getPosition for a range of ledgers above 0.
func getPositions(ledgers chain.Range, order index.Order) chain.Range {
	if order == index.Descending {
		return chain.Range{First: getPosition(ledgers.Last, order), Last: getPosition(ledgers.First, order)}
	}
	return ledgers
}

// ledgerSet is a set of ledgers that is read from the index on demand. It names each by getPosition, so it always ascends.
type ledgerSet interface {
	// seek returns within.First if that is in the set. Otherwise it returns a higher ledger
	// below which the set has none of within. Successive calls must not lower within.First.
	seek(ctx context.Context, within chain.Range) (chain.Sequence, error)
}

// keySet is the ledgers of one index key.
type keySet struct {
	backend Backend
	key     index.Key
	order   index.Order
	batch   []chain.Sequence // ascending; it ends above the range if no more follow
}

func (s *keySet) seek(ctx context.Context, within chain.Range) (chain.Sequence, error) {
	passedCount, _ := slices.BinarySearch(s.batch, within.First)
	if s.batch = s.batch[passedCount:]; len(s.batch) > 0 {
		return s.batch[0], nil
	}
	for sequence, err := range s.backend.SearchLedgers(ctx, s.key, getPositions(within, s.order), s.order, keyBatchSize) {
		if err != nil {
			return 0, err
		}
		if s.batch = append(s.batch, getPosition(sequence, s.order)); len(s.batch) == keyBatchSize {
			return s.batch[0], nil
		}
	}
	s.batch = append(s.batch, within.Last+1)
	return s.batch[0], nil
}

// unionSet is the ledgers in any of its elements.
type unionSet []ledgerSet

// keySets makes the sets of one search, which share the ledgers of a key.
type keySets struct {
	backend Backend
	order   index.Order
	byKey   map[index.Key]*keySet
}

func (h *Handler) newKeySets(order index.Order) *keySets {
	return &keySets{backend: h.backend, order: order, byKey: map[index.Key]*keySet{}}
}

// newKeyUnion returns an ascending set that shares nothing.
func (h *Handler) newKeyUnion(keys ...index.Key) unionSet {
	return h.newKeySets(index.Ascending).newUnion(keys...)
}

func (s *keySets) newUnion(keys ...index.Key) (union unionSet) {
	for _, key := range keys {
		if s.byKey[key] == nil {
			s.byKey[key] = &keySet{backend: s.backend, key: key, order: s.order}
		}
		union = append(union, s.byKey[key])
	}
	return union
}

func (s unionSet) seek(ctx context.Context, within chain.Range) (chain.Sequence, error) {
	lowest := within.Last + 1
	for _, element := range s {
		next, err := element.seek(ctx, within)
		if err != nil || next == within.First {
			return next, err
		}
		lowest = min(lowest, next)
	}
	return lowest, nil
}

// intersectionSet is the ledgers in all of its elements. Without elements it has every ledger.
type intersectionSet []ledgerSet

func (s intersectionSet) seek(ctx context.Context, within chain.Range) (chain.Sequence, error) {
	for _, element := range s {
		if next, err := element.seek(ctx, within); err != nil || next > within.First {
			return next, err
		}
	}
	return within.First, nil
}
