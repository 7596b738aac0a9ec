package coordinator

import (
	"testing"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestSavedAnchorsVerifyTheSamplesOfASurvey(t *testing.T) {
	var survey surveyor // has no trusted hash
	var samples []*headerSample
	for _, checkpoint := range []chain.Sequence{255, 63, 191, 127} {
		samples = append(samples, &headerSample{Header: archive.Header{Sequence: checkpoint, Version: 19}, hash: chain.Hash{1}})
	}
	survey.applySamples(samples)
	var anchors trust.Anchors
	if err := anchors.Add(chain.Anchor{Ledger: 63, Hash: chain.Hash{1}}, chain.Anchor{Ledger: 127, Hash: chain.Hash{1}}, chain.Anchor{Ledger: 191, Hash: chain.Hash{2}}); err != nil {
		t.Fatal(err)
	}
	if actual := survey.findVerifiedCheckpoint(&anchors); actual != 127 {
		t.Errorf("verified checkpoint: expected 127, actual %d", actual)
	}
}

func TestRefutedSampleLeavesTheEstimate(t *testing.T) {
	var survey surveyor
	survey.applySamples([]*headerSample{
		{Header: archive.Header{Sequence: 63, Version: 19, BaseFee: 100, FeePool: 1e17}, hash: chain.Hash{2}},
		{Header: archive.Header{Sequence: 127, Version: 19, BaseFee: 100, FeePool: 100_000}, hash: chain.Hash{1}},
	})
	workers := newWorkerSet(&hub{}, &prefix{anchors: new(trust.Anchors)}, 0, 0)
	workers.startScheduling(survey.estimate, 0)
	requireNoError(t, workers.prefix.anchors.Add(chain.Anchor{Ledger: 63, Hash: chain.Hash{1}}))
	workers.reviseEstimate(&survey)
	if actual := workers.estimate.GetWorkThrough(127); actual < 1000 || actual > 1200 {
		t.Errorf("work: expected 1000 operations and the cost of 127 ledgers, actual %g", actual)
	}
}
