package stitcher

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
)

func newBoundary(ledger chain.Sequence) chain.Boundary {
	if ledger == 0 {
		return chain.Boundary{}
	}
	return chain.Boundary{HeaderHash: chain.Hash{1, byte(ledger), byte(ledger >> 8)}, StateHash: chain.Hash{2, byte(ledger), byte(ledger >> 8)}}
}

// computeDigests returns the running and the content digest at last, one ledger at a time.
func computeDigests(last chain.Sequence) (running, content chain.Hash) {
	var previousCheckpoint chain.Hash
	for sequence := chain.Sequence(1); sequence <= last; sequence++ {
		running = chain.ComputeRunningDigest(running, &chain.Ledger{Sequence: sequence, Hash: newBoundary(sequence).HeaderHash})
		if content = chain.ComputeContentDigest(previousCheckpoint, running); sequence.IsCheckpoint() {
			previousCheckpoint = content
		}
	}
	return running, content
}

func newReceipt(first, last chain.Sequence) *chain.Receipt {
	receipt := &chain.Receipt{Range: chain.Range{First: first, Last: last}, Start: newBoundary(first - 1), End: newBoundary(last), TransactionCount: uint64(last - first + 1)}
	if first != first.CheckpointRange().First {
		receipt.PreviousDigest, _ = computeDigests(first - 1)
	}
	for ledger := first; ledger <= last; ledger = ledger.Checkpoint() + 1 {
		running, _ := computeDigests(min(ledger.Checkpoint(), last))
		receipt.CheckpointDigests = append(receipt.CheckpointDigests, running)
	}
	return receipt
}

func acceptAnchor(chain.Anchor) error { return nil }

func TestDigestIsIndependentOfSegmentBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := chain.SegmentSize(64 * rapid.IntRange(1, 4).Draw(t, "checkpoints"))
		s := New(size, acceptAnchor)
		var path []*chain.Receipt
		for watermark := chain.Sequence(0); watermark < 600; {
			aligned := size.Range(size.Index(watermark + 1))
			first := watermark + 1
			running, _ := computeDigests(watermark)
			if first == aligned.First || rapid.Bool().Draw(t, "supersede") {
				first, path = aligned.First, nil
			}
			watermark = chain.Sequence(rapid.IntRange(int(watermark)+1, int(aligned.Last)).Draw(t, "last"))
			path = append(path, newReceipt(first, watermark))
			if err := s.ExtendWithEvidence(Evidence{RunningDigest: running}, path...); err != nil {
				t.Fatal(err)
			}
			_, digest := computeDigests(watermark)
			expected := chain.Watermark{Ledger: watermark, Boundary: newBoundary(watermark), ContentDigest: digest}
			if actual := s.GetWatermark(); actual != expected || s.CountTransactions() != uint64(watermark) || len(s.GetDigests()) != int(watermark+1)/64 {
				t.Fatalf("expected %+v, actual %+v with %d digests", expected, actual, len(s.GetDigests()))
			}
		}
		if expected := newReceipt(1, size.Range(0).Last); !s.GetReceipts()[0].Equal(expected) {
			t.Fatalf("first receipt: expected %+v, actual %+v", expected, s.GetReceipts()[0])
		}
	})
}

func TestMismatchIsRefused(t *testing.T) {
	for name, damage := range map[string]func(*chain.Receipt){
		"start header":    func(r *chain.Receipt) { r.Start.HeaderHash[9]++ },
		"start state":     func(r *chain.Receipt) { r.Start.StateHash[9]++ },
		"anchor":          func(r *chain.Receipt) { r.End.HeaderHash[9]++ },
		"gap":             func(r *chain.Receipt) { r.Range.First++ },
		"digest count":    func(r *chain.Receipt) { r.CheckpointDigests = r.CheckpointDigests[1:] },
		"stitched digest": func(r *chain.Receipt) { r.CheckpointDigests[0][9]++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := New(256, func(anchor chain.Anchor) error {
				if anchor.Hash != newBoundary(anchor.Ledger).HeaderHash {
					return errors.New("not the anchored hash")
				}
				return nil
			})
			if err := errors.Join(s.Extend(newReceipt(1, 255)), s.Extend(newReceipt(256, 330))); err != nil {
				t.Fatal(err)
			}
			watermark, digests := s.GetWatermark(), slices.Clone(s.GetDigests())
			receipt := newReceipt(256, 511)
			damage(receipt)
			running, _ := computeDigests(330)
			if _, refused := errors.AsType[*BoundaryError](s.ExtendWithEvidence(Evidence{RunningDigest: running}, receipt)); !refused || s.GetWatermark() != watermark || !slices.Equal(s.GetDigests(), digests) {
				t.Fatalf("expected a BoundaryError and watermark 330, actual watermark %d", s.GetWatermark().Ledger)
			}
		})
	}
}

func TestShorterPathKeepsTheWatermark(t *testing.T) {
	s := New(256, acceptAnchor)
	if err := errors.Join(s.Extend(newReceipt(1, 100)), s.Extend(newReceipt(1, 50))); err != nil || s.GetWatermark().Ledger != 100 {
		t.Fatalf("expected watermark 100, actual %d, error %v", s.GetWatermark().Ledger, err)
	}
}
