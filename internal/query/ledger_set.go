package query

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// keyBatchSize is the number of ledgers that one search of a keySet returns.
const keyBatchSize = 128

// ledgerSet is a set of ledgers that is read from the index on demand.
type ledgerSet interface {
	// seek returns within.First if that is in the set. Otherwise it returns a higher ledger
	// below which the set has none of within. Successive calls must not lower within.First.
	seek(ctx context.Context, within chain.Range) (chain.Sequence, error)
}

// keySet is the ledgers of one index key.
type keySet struct {
	backend Backend
	key     index.Key
	batch   []chain.Sequence // ascending; it ends above the range if no more follow
}

func (s *keySet) seek(ctx context.Context, within chain.Range) (chain.Sequence, error) {
	passedCount, _ := slices.BinarySearch(s.batch, within.First)
	if s.batch = s.batch[passedCount:]; len(s.batch) > 0 {
		return s.batch[0], nil
	}
	for sequence, err := range s.backend.SearchLedgers(ctx, s.key, within, index.Ascending, keyBatchSize) {
		if err != nil {
			return 0, err
		}
		if s.batch = append(s.batch, sequence); len(s.batch) == keyBatchSize {
			return s.batch[0], nil
		}
	}
	s.batch = append(s.batch, within.Last+1)
	return s.batch[0], nil
}

// unionSet is the ledgers in any of its elements.
type unionSet []ledgerSet

func (h *Handler) newKeyUnion(keys ...index.Key) (union unionSet) {
	for _, key := range keys {
		union = append(union, &keySet{backend: h.backend, key: key})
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
