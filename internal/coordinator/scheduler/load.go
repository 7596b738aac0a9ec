package scheduler

import (
	"cmp"
	"slices"

	"ledgersync/internal/stellar/chain"
)

const (
	// loadOverheadBytes expresses the fixed cost of a snapshot load, which is its requests.
	loadOverheadBytes = 2e6
	// initialLoadSeconds is the time of that fixed cost until loads have been measured.
	initialLoadSeconds = 0.05
)

// SnapshotSample is the compressed size of the buckets of the checkpoint Ledger.
type SnapshotSample struct {
	Ledger    chain.Sequence
	SizeBytes float64
}

// snapshotSize is the size of the snapshot that follows the given cumulative work.
type snapshotSize struct{ work, sizeBytes float64 }

// WithSnapshots returns e with snapshot sizes that are interpolated, by work, between samples.
func (e Estimate) WithSnapshots(samples []SnapshotSample) Estimate {
	e.snapshots = []snapshotSize{{}}
	for _, sample := range slices.SortedFunc(slices.Values(samples), func(a, b SnapshotSample) int { return cmp.Compare(a.Ledger, b.Ledger) }) {
		if work, previous := e.GetWorkThrough(sample.Ledger), e.snapshots[len(e.snapshots)-1]; work > previous.work {
			e.snapshots = append(e.snapshots, snapshotSize{work, max(sample.SizeBytes, previous.sizeBytes)})
		}
	}
	return e
}

// getSnapshotBytes returns the size of the snapshot of ledger, or 0 without samples.
func (e Estimate) getSnapshotBytes(ledger chain.Sequence) float64 {
	if len(e.snapshots) == 0 {
		return 0
	}
	work := e.GetWorkThrough(ledger)
	for i, upper := range e.snapshots[1:] {
		if lower := e.snapshots[i]; work < upper.work {
			return lower.sizeBytes + (upper.sizeBytes-lower.sizeBytes)*(work-lower.work)/(upper.work-lower.work)
		}
	}
	return e.snapshots[len(e.snapshots)-1].sizeBytes
}

// loadAverage is the smoothed time and size of recent snapshot loads. Their ratio weighs a load by its size.
type loadAverage struct{ seconds, sizeBytes float64 }

func (s *Scheduler) getLoadBytes(index int) float64 {
	return loadOverheadBytes + s.estimate.getSnapshotBytes(s.size.Range(index).First-1)
}

// getLoadSeconds returns the time to load the snapshot before the aligned range with the given index.
func (s *Scheduler) getLoadSeconds(index int) float64 {
	return s.getLoadBytes(index) * s.loads.seconds / s.loads.sizeBytes
}

func (s *Scheduler) recordLoadTime(index int, seconds float64) {
	s.loads.seconds += (seconds - s.loads.seconds) / 4
	s.loads.sizeBytes += (s.getLoadBytes(index) - s.loads.sizeBytes) / 4
}
