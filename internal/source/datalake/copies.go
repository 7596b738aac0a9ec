package datalake

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ledgersync/internal/engine"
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
		group.Go(func() { copies[index].Err = s.fillLedgers(ctx, filled, members[name].getBatchSize(), name, nil) })
	}
	group.Wait()
	return copies
}
