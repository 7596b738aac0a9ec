package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/storeset"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/coordinator/workerset"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestSchedulerGetsTheEstimateWithoutARefutedSample(t *testing.T) {
	const sampledLedger, lastLedger = 1535, 3071 // the two samples of the survey
	source := generatortest.GenerateFrom(t, scenario.Chain{
		Seed: 1, Ledgers: lastLedger, Accounts: 100, Zipf: 1.1, Load: []scenario.LoadPoint{{0, 0.1}, {1, 2}},
	})
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	require.NoError(t, err)
	runInBubble(t, func(t *testing.T) {
		chainSurvey, err := survey.New(survey.Options{
			Engine: testIdentity.Engine, Mirrors: []protocol.MirrorConfig{{URL: "file://" + source.ArchiveDirectory}}, TrustedHashes: anchors,
		})
		require.NoError(t, err)
		startTask(t, func(ctx context.Context) error { chainSurvey.Run(ctx); return nil })
		<-chainSurvey.GetDone()

		l := &leader{server: &server{survey: chainSurvey}, identity: testIdentity, isNewNode: true, prefix: newTestPrefix(t, testSegmentSize)}
		l.distribution.Settings = new(protocol.Settings)
		l.stores = storeset.New(l.prefix, session.Outputs{}, new(protocol.Record))
		l.workers = workerset.New(l.prefix, session.Outputs{}, workerset.Options{})
		for index := range testSegmentSize.Index(sampledLedger) + 1 {
			l.workers.Scheduler.SetCoverage(index, testSegmentSize.Range(index).Last, true)
		}
		// measureFraction returns the share of the work up to sampledLedger, on which the leader and the scheduler must agree.
		measureFraction := func() float64 {
			require.NoError(t, l.scheduleWorkers(time.Now()))
			_, fraction := l.workers.Scheduler.MeasureCommitted(lastLedger)
			estimate := &l.workers.Estimate
			require.InDelta(t, estimate.GetWorkThrough(sampledLedger)/estimate.GetWorkThrough(lastLedger), fraction, 1e-9)
			return fraction
		}
		require.Less(t, measureFraction(), 0.4, "share with both samples of a rising load")

		require.NoError(t, l.prefix.Anchors.Add(chain.Anchor{Ledger: sampledLedger, Hash: chain.Hash{9}}))
		require.InDelta(t, float64(sampledLedger)/lastLedger, measureFraction(), 1e-9, "share with only the last sample")
		require.Equal(t, 1, l.refutedSampleCount)
	})
}
