package datalake

import (
	"context"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// maxSourceRuns is the number of runs of one source that a checkpoint may keep. A repair can try only a few changes in its search for the stitched meta.
const maxSourceRuns = 2

// maxRefetchRounds keeps a second transient failure of the main source from moving most of a checkpoint to a slower one.
const maxRefetchRounds = 3

// gapAvoidanceTime is how long no checkpoint begins at a source that could not complete one. A source that
// lacks 2% of its objects fails three checkpoints in four, and most of each is then fetched twice.
const gapAvoidanceTime = 6 * httpclient.StallTimeout

// hasRecentGap reports whether a checkpoint should begin at another source than m.
func (m *member) hasRecentGap() bool {
	gapTime := m.gapTime.Load()
	return gapTime != nil && time.Since(*gapTime) < gapAvoidanceTime
}

// reduceSourceChanges follows fillLedgers. If failovers or hedges have changed the source of ledgers more than once, it fetches the
// substituted ledgers again. If that does not help, it fetches those of findMixedRange, preferring each source that stood in.
func (s *Source) reduceSourceChanges(ctx context.Context, ledgers []chain.Ledger, batchSize uint32) {
	for range maxRefetchRounds {
		s.refetchSubstitutedRuns(ctx, ledgers, batchSize)
	}
	origins := s.listOrigins(ledgers)
	names := listSourceRuns(origins)
	if main := (*s.members.Load())[findMainSource(origins)]; main != nil && len(names) > maxSourceRuns {
		main.gapTime.Store(new(time.Now()))
	}
	for _, name := range s.listRefetchSources(names) {
		start, end := findMixedRange(s.listOrigins(ledgers))
		s.refetchLedgers(ctx, ledgers, start, end, batchSize, name)
	}
}

// listRefetchSources returns the sources of all runs but the first, each once. Those that are much slower than another come last.
func (s *Source) listRefetchSources(runNames []string) []string {
	var fast, slow []string
	for index, name := range runNames {
		switch m := (*s.members.Load())[name]; {
		case index == 0 || m == nil || slices.Contains(runNames[:index], name):
		case s.findFasterMember(m, false) == m:
			fast = append(fast, name)
		default:
			slow = append(slow, name)
		}
	}
	return append(fast, slow...)
}

// findMixedRange returns the shortest range that leaves one change of source if one source supplies it: all that
// follows the first run, or all that precedes the last one.
func findMixedRange(origins []ledgerOrigin) (start, end int) {
	countFirstRun := func(ordered []ledgerOrigin) int {
		runName := ordered[0].mirrorURL
		if count := slices.IndexFunc(ordered, func(current ledgerOrigin) bool { return current.mirrorURL != runName }); count >= 0 {
			return count
		}
		return len(ordered)
	}
	reversed := slices.Clone(origins)
	slices.Reverse(reversed)
	start, end = countFirstRun(origins), len(origins)
	if lastCount := countFirstRun(reversed); lastCount > start {
		return 0, end - lastCount
	}
	return start, end
}

// refetchSubstitutedRuns fetches each run of another source from the source of the most ledgers, until that fails.
func (s *Source) refetchSubstitutedRuns(ctx context.Context, ledgers []chain.Ledger, batchSize uint32) {
	origins := s.listOrigins(ledgers)
	mainName := findMainSource(origins)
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

// findMainSource returns the source of the most ledgers.
func findMainSource(origins []ledgerOrigin) (mainName string) {
	counts := map[string]int{}
	for _, current := range origins {
		if counts[current.mirrorURL]++; counts[current.mirrorURL] > counts[mainName] {
			mainName = current.mirrorURL
		}
	}
	return mainName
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
