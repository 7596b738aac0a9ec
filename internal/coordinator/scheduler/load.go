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
	// maxSnapshotBytesPerWork bounds the unproven size of a snapshot by the operations that have created its entries.
	maxSnapshotBytesPerWork = 200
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
	// ShallowBytes is the part that a chunk loads if it leaves the deep levels to the stores.
	ShallowBytes float64
}

// snapshotSize is the size of the snapshot that follows the given cumulative work.
type snapshotSize struct{ work, sizeBytes, shallowBytes float64 }

// WithSnapshots returns e with snapshot sizes that are interpolated, by work, between samples.
// The chunks that start within shallow leave the deep levels to the stores.
func (e Estimate) WithSnapshots(samples []SnapshotSample, shallow chain.Range) Estimate {
	e.snapshots = []snapshotSize{{}}
	e.shallow = shallow
	for _, sample := range slices.SortedFunc(slices.Values(samples), func(a, b SnapshotSample) int { return cmp.Compare(a.Ledger, b.Ledger) }) {
		if work, previous := e.getReplayWorkThrough(sample.Ledger), e.snapshots[len(e.snapshots)-1]; work > previous.work {
			limitBytes := maxSnapshotBytesPerWork * work
			e.snapshots = append(e.snapshots, snapshotSize{work, max(min(sample.SizeBytes, limitBytes), previous.sizeBytes), min(sample.ShallowBytes, limitBytes)})
		}
	}
	return e
}

// WithSpills returns e with the work of the deep spills. It is none without snapshot sizes.
func (e Estimate) WithSpills() Estimate {
	e.spillWork = []float64{0}
	for ledger := chain.Sequence(deepSpillLedgers); len(e.ledgers) > 0 && ledger <= e.ledgers[len(e.ledgers)-1]; ledger += deepSpillLedgers {
		var work float64
		for interval := chain.Sequence(deepSpillLedgers); interval <= 64*deepSpillLedgers && ledger%interval == 0 && !e.shallow.Contains(ledger); interval *= 4 {
			work += spillWorkShare * (e.getReplayWorkThrough(ledger) - e.getReplayWorkThrough(ledger-interval))
		}
		e.spillWork = append(e.spillWork, e.spillWork[len(e.spillWork)-1]+min(work, spillWorkPerByte*e.getSnapshotSize(ledger).sizeBytes))
	}
	return e
}

// getSnapshotSize returns the size of the snapshot of ledger, or zeros without samples.
func (e Estimate) getSnapshotSize(ledger chain.Sequence) snapshotSize {
	if len(e.snapshots) == 0 {
		return snapshotSize{}
	}
	work := e.getReplayWorkThrough(ledger)
	for i, upper := range e.snapshots[1:] {
		if lower := e.snapshots[i]; work < upper.work {
			share := (work - lower.work) / (upper.work - lower.work)
			return snapshotSize{work, lower.sizeBytes + (upper.sizeBytes-lower.sizeBytes)*share, lower.shallowBytes + (upper.shallowBytes-lower.shallowBytes)*share}
		}
	}
	return e.snapshots[len(e.snapshots)-1]
}

// loadAverage is the smoothed time and size of recent snapshot loads. Their ratio weighs a load by its size.
type loadAverage struct{ seconds, sizeBytes float64 }

func (s *Scheduler) getLoadBytes(index int) float64 {
	start := s.size.Range(index).First - 1
	size := s.estimate.getSnapshotSize(start)
	if s.estimate.shallow.Contains(start) {
		return loadOverheadBytes + size.shallowBytes
	}
	return loadOverheadBytes + size.sizeBytes
}

// getLoadSeconds returns the time to load the snapshot before the aligned range with the given index.
func (s *Scheduler) getLoadSeconds(index int) float64 {
	return s.getLoadBytes(index) * s.loads.seconds / s.loads.sizeBytes
}

func (s *Scheduler) recordLoadTime(index int, seconds float64) {
	s.loads.seconds += (seconds - s.loads.seconds) / 4
	s.loads.sizeBytes += (s.getLoadBytes(index) - s.loads.sizeBytes) / 4
}
