package scheduler

import (
	"math"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
)

// listChunks returns the ranges of the harness workers' leases, ascending.
func (h *harness) listChunks() (chunks []chain.Range) {
	for _, w := range h.workers {
		for _, l := range w.leases {
			chunks = append(chunks, l.Range)
		}
	}
	slices.SortFunc(chunks, func(a, b chain.Range) int { return int(a.First) - int(b.First) })
	return chunks
}

func TestFirstDivisionGivesEveryWorkerAnEqualTime(t *testing.T) {
	const target, workerCount = 1_999_999, 175
	estimate := NewEstimate([]LoadSample{{Ledger: target, Operations: 10e6}})
	for name, estimate := range map[string]Estimate{
		"without snapshot sizes": estimate,
		"with growing snapshots": estimate.WithSnapshots([]SnapshotSample{{Ledger: target, SizeBytes: 100e6}}, chain.Range{}),
	} {
		h := newHarness(target, workerCount)
		h.SetEstimate(estimate)
		h.step()
		chunks, shortest, longest := h.listChunks(), math.Inf(1), 0.0
		for _, chunk := range chunks[1:] { // the first has the remainder
			seconds := estimate.GetWork(chunk)/initialWorkRate + 25e-9*estimate.getSnapshotSize(chunk.First-1).sizeBytes
			shortest, longest = min(shortest, seconds), max(longest, seconds)
		}
		if len(chunks) < workerCount*98/100 || longest > 1.03*shortest {
			t.Errorf("%s: expected about %d chunks of equal time, actual %d of %.2f to %.2f s", name, workerCount, len(chunks), shortest, longest)
		}
	}
}

func TestNoChunkIsCutFarShorterThanAnIndivisibleOne(t *testing.T) {
	h := newHarness(102_399, 100)
	// One segment takes 10 s, and the other 399 together take 42 s.
	h.SetEstimate(NewEstimate([]LoadSample{{Ledger: 51_199, Operations: 500e3}, {Ledger: 51_455, Operations: 750e3}, {Ledger: 102_399, Operations: 1250e3}}))
	h.step()
	h.Schedule(h.now)
	if count := h.GetCounters().Leases; count < 6 || count > 8 {
		t.Fatalf("leases: expected 6 to 8, actual %d: %v", count, h.listChunks())
	}
}

func TestSnapshotSizesAreInterpolatedAndNeverShrink(t *testing.T) {
	estimate := Estimate{}.WithSnapshots([]SnapshotSample{{Ledger: 3000, SizeBytes: 50}, {Ledger: 1000, SizeBytes: 100}, {Ledger: 4000, SizeBytes: 300}}, chain.Range{})
	for ledger, expected := range map[chain.Sequence]float64{0: 0, 500: 50, 2000: 100, 3500: 200, 9000: 300} {
		if actual := estimate.getSnapshotSize(ledger).sizeBytes; actual != expected {
			t.Errorf("ledger %d: expected %v bytes, actual %v", ledger, expected, actual)
		}
	}
}

func TestChunkWithADeepSpillIsShorter(t *testing.T) {
	const target, spill = 1_999_999, 15 * 16 * deepSpillLedgers
	h := newHarness(target, 175)
	h.SetEstimate(NewEstimate([]LoadSample{{Ledger: target, Operations: 500e6}}).WithSnapshots([]SnapshotSample{{Ledger: target, SizeBytes: 3e9}}, chain.Range{}).WithSpills())
	h.step()
	chunks := h.listChunks()
	index := slices.IndexFunc(chunks, func(chunk chain.Range) bool { return chunk.Contains(spill) })
	if actual, previous := chunks[index].Count(), chunks[index-1].Count(); actual > previous/2 {
		t.Fatalf("ledgers of the chunk with the spill: expected at most half of the %d before it, actual %d", previous, actual)
	}
}
