package datalake

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// maxSourceRuns is the number of runs of one source that a checkpoint may keep. A repair can try only a few changes in its search for the stitched meta.
const maxSourceRuns = 2

// maxRefetchRounds keeps a second transient failure of the main source from moving most of a checkpoint to a slower one.
const maxRefetchRounds = 3

// reduceSourceChanges follows fillLedgers. If failovers or hedges have changed the source of ledgers more than once, it fetches the
// substituted ledgers again. If that does not help, it fetches them from the first change on, preferring each source that stood in.
func (s *Source) reduceSourceChanges(ctx context.Context, ledgers []chain.Ledger, batchSize uint32) {
	for range maxRefetchRounds {
		s.refetchSubstitutedRuns(ctx, ledgers, batchSize)
	}
	names := listSourceRuns(s.listOrigins(ledgers))
	for index, name := range names {
		if index > 0 && !slices.Contains(names[:index], name) {
			start := slices.IndexFunc(s.listOrigins(ledgers), func(current ledgerOrigin) bool { return current.mirrorURL != names[0] })
			s.refetchLedgers(ctx, ledgers, max(start, 0), len(ledgers), batchSize, name)
		}
	}
}

// refetchSubstitutedRuns fetches each run of another source from the source of the most ledgers, until that fails.
func (s *Source) refetchSubstitutedRuns(ctx context.Context, ledgers []chain.Ledger, batchSize uint32) {
	origins, counts, mainName := s.listOrigins(ledgers), map[string]int{}, ""
	for _, current := range origins {
		if counts[current.mirrorURL]++; counts[current.mirrorURL] > counts[mainName] {
			mainName = current.mirrorURL
		}
	}
	for start, end := 0, 0; end <= len(origins); end++ {
		if end < len(origins) && origins[end].mirrorURL != mainName {
			continue
		}
		if start < end && !s.refetchLedgers(ctx, ledgers, start, end, batchSize, mainName) {
			return
		}
		start = end + 1
	}
}

// refetchLedgers fetches ledgers[start:end] again, preferring the source name, if ledgers has
// over maxSourceRuns. It keeps the result only if that has fewer runs, and reports whether it has.
func (s *Source) refetchLedgers(ctx context.Context, ledgers []chain.Ledger, start, end int, batchSize uint32, name string) bool {
	origins, preferred := s.listOrigins(ledgers), (*s.members.Load())[name]
	runCount := len(listSourceRuns(origins))
	if runCount <= maxSourceRuns || preferred == nil || preferred.isNetwork {
		return false
	}
	refetched := slices.Clone(ledgers)
	if err := s.fillLedgers(ctx, refetched[start:end], batchSize, "", preferred); err == nil && len(listSourceRuns(s.listOrigins(ledgers))) < runCount {
		copy(ledgers, refetched)
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, kept := range origins {
		s.origins[kept.ledger%originCount] = kept
	}
	return false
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
