package datalake

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// reduceSourceChanges follows fillLedgers. If failovers or hedges have changed the source of ledgers more than once, it fetches them again
// from the first change on, preferring each source that stood in. A repair can try only a few changes in its search for the stitched meta.
func (s *Source) reduceSourceChanges(ctx context.Context, ledgers []chain.Ledger, batchSize uint32) {
	members, origins := *s.members.Load(), s.listOrigins(ledgers)
	names := listSourceRuns(origins)
	for index, name := range names {
		runCount := len(listSourceRuns(origins))
		if runCount <= 2 {
			return
		}
		preferred := members[name]
		if index == 0 || slices.Contains(names[:index], name) || preferred == nil || preferred.isNetwork {
			continue
		}
		refetched, start := slices.Clone(ledgers), slices.IndexFunc(origins, func(current ledgerOrigin) bool { return current.mirrorURL != names[0] })
		err := s.fillLedgers(ctx, refetched[start:], batchSize, "", preferred)
		if newOrigins := s.listOrigins(ledgers); err == nil && len(listSourceRuns(newOrigins)) < runCount {
			copy(ledgers, refetched)
			origins = newOrigins
			continue
		}
		s.mutex.Lock()
		for _, kept := range origins {
			s.origins[kept.ledger%originCount] = kept
		}
		s.mutex.Unlock()
	}
}

func (s *Source) listOrigins(ledgers []chain.Ledger) []ledgerOrigin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	origins := make([]ledgerOrigin, len(ledgers))
	for index := range ledgers {
		origins[index] = s.origins[ledgers[index].Sequence%originCount]
	}
	return origins
}

// listSourceRuns returns the source of each run of consecutive ledgers from one source.
func listSourceRuns(origins []ledgerOrigin) (names []string) {
	for _, current := range origins {
		names = append(names, current.mirrorURL)
	}
	return slices.Compact(names)
}
