package datalake

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// ListCopies implements engine.MetaSource.
func (s *Source) ListCopies(ctx context.Context, ledgers []chain.Ledger) []engine.MetaCopy {
	members := *s.members.Load()
	copies := make([]engine.MetaCopy, len(members))
	var group sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(members)) {
		filled := slices.Clone(ledgers)
		for ledgerIndex := range filled {
			filled[ledgerIndex].Meta = nil
		}
		copies[index] = engine.MetaCopy{Source: members[name].name, Ledgers: filled}
		if filled[0].Sequence < sep54.FirstLedger {
			filled = filled[1:]
		}
		group.Go(func() { copies[index].Err = s.fillCopy(ctx, filled, name, members[name]) })
	}
	group.Wait()
	return copies
}

// fillCopy sets Meta in each of ledgers that the member m with the given name has, and returns the first failure.
// A batch that is missing or invalid does not exclude the others, since a checkpoint may be stitched around it.
func (s *Source) fillCopy(ctx context.Context, ledgers []chain.Ledger, name string, m *member) error {
	err := s.fillLedgers(ctx, ledgers, m.getBatchSize(), name, nil)
	if err == nil || ctx.Err() != nil || mirror.IsTransientFailure(err) {
		return err
	}
	var group sync.WaitGroup
	for remaining, batchSize := ledgers, m.getBatchSize(); len(remaining) > 0; {
		part := getFirstBatch(remaining, batchSize)
		if remaining = remaining[len(part):]; len(part) < len(ledgers) && part[0].Meta == nil {
			group.Go(func() { _ = s.fillLedgers(ctx, part, batchSize, name, nil) }) // A failure leaves Meta nil.
		}
	}
	group.Wait()
	return err
}
