package scheduler

import (
	"cmp"
	"slices"
	"sort"

	"ledgersync/internal/stellar/chain"
)

// ledgerWork is the cost of an empty ledger, in operations.
const ledgerWork = 0.8

// LoadSample is the number of operations charged from genesis through Ledger,
// as the fee pool of its header implies.
type LoadSample struct {
	Ledger     chain.Sequence
	Operations float64
}

// Estimate maps ledgers to replay work, in operations. The zero value treats
// every ledger as empty.
type Estimate struct {
	ledgers    []chain.Sequence
	cumulative []float64 // operations through each element of ledgers
	snapshots  []snapshotSize
	shallow    chain.Range
	// spillWork[i] is the work of the deep spills through ledger i*deepSpillLedgers.
	spillWork []float64
}

// NewEstimate interpolates between samples. An interval in which the fee pool
// shrank, as at an inflation payout, keeps the density of the one before.
func NewEstimate(samples []LoadSample) Estimate {
	samples = slices.SortedFunc(slices.Values(samples), func(a, b LoadSample) int { return cmp.Compare(a.Ledger, b.Ledger) })
	estimate := Estimate{ledgers: []chain.Sequence{0}, cumulative: []float64{0}}
	var previous LoadSample
	var density, total float64
	for _, sample := range samples {
		ledgerCount := float64(sample.Ledger - previous.Ledger)
		if ledgerCount == 0 {
			continue
		}
		if sample.Operations >= previous.Operations {
			density = (sample.Operations - previous.Operations) / ledgerCount
		}
		total += density * ledgerCount
		estimate.ledgers = append(estimate.ledgers, sample.Ledger)
		estimate.cumulative = append(estimate.cumulative, total)
		previous = sample
	}
	return estimate
}

// GetWorkThrough returns the work of ledgers 1 to ledger.
func (e Estimate) GetWorkThrough(ledger chain.Sequence) float64 {
	work := e.getReplayWorkThrough(ledger)
	if len(e.spillWork) > 0 {
		work += e.spillWork[min(int(ledger/deepSpillLedgers), len(e.spillWork)-1)]
	}
	return work
}

// getReplayWorkThrough leaves out the spills. The last interval's density continues beyond the samples.
func (e Estimate) getReplayWorkThrough(ledger chain.Sequence) float64 {
	work := ledgerWork * float64(ledger)
	if len(e.ledgers) < 2 {
		return work
	}
	upper, _ := slices.BinarySearch(e.ledgers, ledger)
	upper = min(max(upper, 1), len(e.ledgers)-1)
	density := (e.cumulative[upper] - e.cumulative[upper-1]) / float64(e.ledgers[upper]-e.ledgers[upper-1])
	return work + e.cumulative[upper-1] + density*float64(ledger-e.ledgers[upper-1])
}

// GetWork returns the work of ledgers.
func (e Estimate) GetWork(ledgers chain.Range) float64 {
	if ledgers.Count() == 0 {
		return 0
	}
	return e.GetWorkThrough(ledgers.Last) - e.GetWorkThrough(ledgers.First-1)
}

// findBoundary returns the index, from first to last+1, of the aligned range
// whose start is nearest to the point with the given cumulative work.
func (e Estimate) findBoundary(size chain.SegmentSize, first, last int, work float64) int {
	return first + sort.Search(last+1-first, func(offset int) bool {
		aligned := size.Range(first + offset)
		return e.GetWorkThrough(aligned.First-1)+e.GetWorkThrough(aligned.Last) >= 2*work
	})
}

// DivideWork returns the distinct checkpoints that divide the work of ledgers 1
// to last into at most partCount parts of about equal work.
func (e Estimate) DivideWork(last chain.Sequence, partCount int) []chain.Sequence {
	const size = chain.SegmentSize(chain.CheckpointLedgers)
	var checkpoints []chain.Sequence
	for part := 1; part < partCount; part++ {
		index := e.findBoundary(size, 1, size.Index(last), e.GetWorkThrough(last)*float64(part)/float64(partCount))
		checkpoints = append(checkpoints, size.Range(index-1).Last)
	}
	return slices.Compact(checkpoints)
}
