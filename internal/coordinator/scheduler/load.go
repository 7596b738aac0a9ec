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
	// deepSpillLedgers is the interval at which level 6 of the bucket list spills. Each deeper level takes four times as long.
	deepSpillLedgers = 8192
	// At a spill, one worker merges, compresses and uploads the changes of the whole interval. That costs
	// spillWorkShare of their replay, but at most spillWorkPerByte of the snapshot. See journal/large-state.md.
	spillWorkShare   = 1.0 / 30
	spillWorkPerByte = 5e-4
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
		if work, previous := e.getReplayWorkThrough(sample.Ledger), e.snapshots[len(e.snapshots)-1]; work > previous.work {
			e.snapshots = append(e.snapshots, snapshotSize{work, max(sample.SizeBytes, previous.sizeBytes)})
		}
	}
	return e
}

// WithSpills returns e with the work of the deep spills. It is none without snapshot sizes.
func (e Estimate) WithSpills() Estimate {
	e.spillWork = []float64{0}
	for ledger := chain.Sequence(deepSpillLedgers); len(e.ledgers) > 0 && ledger <= e.ledgers[len(e.ledgers)-1]; ledger += deepSpillLedgers {
		var work float64
		for interval := chain.Sequence(deepSpillLedgers); interval <= 64*deepSpillLedgers && ledger%interval == 0; interval *= 4 {
			work += spillWorkShare * (e.getReplayWorkThrough(ledger) - e.getReplayWorkThrough(ledger-interval))
		}
		e.spillWork = append(e.spillWork, e.spillWork[len(e.spillWork)-1]+min(work, spillWorkPerByte*e.getSnapshotBytes(ledger)))
	}
	return e
}

// getSnapshotBytes returns the size of the snapshot of ledger, or 0 without samples.
func (e Estimate) getSnapshotBytes(ledger chain.Sequence) float64 {
	if len(e.snapshots) == 0 {
		return 0
	}
	work := e.getReplayWorkThrough(ledger)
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
