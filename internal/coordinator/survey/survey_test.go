package survey

import (
	"math"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestSavedAnchorsVerifyTheSamplesOfASurvey(t *testing.T) {
	var survey Survey // has no trusted hash
	var samples []*headerSample
	for _, checkpoint := range []chain.Sequence{255, 63, 191, 127} {
		samples = append(samples, &headerSample{Header: archive.Header{Sequence: checkpoint, Version: 19}, hash: chain.Hash{1}})
	}
	survey.applySamples(samples)
	var anchors trust.Anchors
	if err := anchors.Add(chain.Anchor{Ledger: 63, Hash: chain.Hash{1}}, chain.Anchor{Ledger: 127, Hash: chain.Hash{1}},
		chain.Anchor{Ledger: 191, Hash: chain.Hash{2}}); err != nil {
		t.Fatal(err)
	}
	if actual := survey.FindVerifiedCheckpoint(&anchors); actual != 127 {
		t.Errorf("verified checkpoint: expected 127, actual %d", actual)
	}
}

func TestRefutedSampleLeavesTheEstimate(t *testing.T) {
	var survey Survey
	survey.applySamples([]*headerSample{
		{Header: archive.Header{Sequence: 63, Version: 19, BaseFee: 100, FeePool: 1e17}, hash: chain.Hash{2}},
		{Header: archive.Header{Sequence: 127, Version: 19, BaseFee: 100, FeePool: 100_000}, hash: chain.Hash{1}},
	})
	var anchors trust.Anchors
	if err := anchors.Add(chain.Anchor{Ledger: 63, Hash: chain.Hash{1}}); err != nil {
		t.Fatal(err)
	}
	estimate, refutedCount := survey.ReviseEstimate(&anchors, 0)
	if repeated, _ := survey.ReviseEstimate(&anchors, refutedCount); estimate == nil || repeated != nil {
		t.Fatalf("expected one revision, actual %v and %v", estimate, repeated)
	}
	if actual := estimate.GetWorkThrough(127); actual < 1000 || actual > 1200 {
		t.Errorf("work: expected 1000 operations and the cost of 127 ledgers, actual %g", actual)
	}
}

func TestPredictedHaltEndsWhenTheWatermarkPassesIt(t *testing.T) {
	survey := &Survey{done: make(chan struct{}), unsupported: &engine.UnsupportedError{Ledger: 1471}}
	close(survey.done)
	if before, after := survey.PredictHalt(1470) != nil, survey.PredictHalt(1471) != nil; !before || after {
		t.Fatalf("expected true and false, actual %t and %t", before, after)
	}
}

func TestInputEstimateFollowsTheSizesOfFiles(t *testing.T) {
	estimate := newInputEstimate([]inputSize{{640, 1e6}, {1280, 1e6}, {1920, 5e6}})
	if actual := estimate.GetWork(chain.Range{First: 1281, Last: 1920}) / estimate.GetWorkThrough(640); math.Abs(actual-3) > 0.05 {
		t.Errorf("expected 3 times the work where files have 3 times the mean size, actual %v", actual)
	}
}
