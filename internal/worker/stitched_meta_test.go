package worker

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// The endpoint lags the watermark, so the follower closes the stitched ledgers in several batches.
func TestStitchedLedgersAreUploadedOnlyWithTheirDigest(t *testing.T) {
	t.Parallel()
	const tip, watermark = 300, 302
	var digests map[chain.Sequence]chain.Hash
	follow := func(t *testing.T, digests map[chain.Sequence]chain.Hash) (*fixture, protocol.LeaseID) {
		f := newFixture(t, tip)
		live := f.startNetwork(0)
		f.startWorker()
		id := f.assignLease(protocol.Lease{Kind: protocol.LeaseFollow, Range: chain.Range{First: 256}, StitchedDigests: digests})
		for ledger := chain.Sequence(tip); ledger < watermark; ledger++ {
			f.waitForProgress(id, func(progress protocol.LeaseProgress) bool { return progress.Replayed == ledger })
			require.NoError(t, live.CloseLedger(t.Context()))
		}
		return f, id
	}
	t.Run("reference", func(t *testing.T) { // It returns once its parallel subtest has ended.
		t.Run("unstitched", func(t *testing.T) {
			f, id := follow(t, nil)
			f.waitForUploaded(id, watermark)
			running := f.stores[0].receipts[chain.Range{First: watermark, Last: watermark}].CheckpointDigests[0]
			digests = map[chain.Sequence]chain.Hash{255: {1}, watermark: chain.ComputeContentDigest(chain.Hash{1}, running)}
		})
	})
	t.Run("stitched content", func(t *testing.T) {
		f, id := follow(t, digests)
		f.waitForUploaded(id, watermark)
		requireEqual(t, "segments", makeRanges(256, watermark), f.stores[0].listRanges())
	})
	t.Run("other content", func(t *testing.T) {
		f, id := follow(t, map[chain.Sequence]chain.Hash{255: {1}, watermark: {2}})
		f.waitForResult(id, protocol.OutcomeNoGoodCopy)
		requireEqual(t, "segment count", 0, len(f.stores[0].listRanges()))
	})
}

// The catalog of an earlier release lacks the digests between the last full segment and the watermark.
func TestRepairChainsOverCheckpointsWithoutAStitchedDigest(t *testing.T) {
	f, ledgers := newFixture(t, 575), chain.Range{First: 1, Last: 127}
	f.startWorker()
	f.waitForResult(f.assignReplay(ledgers.First, ledgers.Last), protocol.OutcomeDone)
	var stitched chain.Hash
	for _, running := range f.stores[0].receipts[ledgers].CheckpointDigests {
		stitched = chain.ComputeContentDigest(stitched, running)
	}
	for digest, expected := range map[chain.Hash]protocol.Outcome{stitched: protocol.OutcomeDone, {1}: protocol.OutcomeNoGoodCopy} {
		f.waitForResult(f.assignLease(protocol.Lease{
			Kind: protocol.LeaseReplay, Range: ledgers, StitchedDigests: map[chain.Sequence]chain.Hash{0: {}, ledgers.Last: digest},
		}), expected)
	}
}

// Two lakes differ in each of 15 checkpoints without a digest, and the segment was stitched from either one.
func TestRetryTakesCheckpointsWithoutAStitchedDigestFromOneSource(t *testing.T) {
	for _, kind := range []protocol.LeaseKind{protocol.LeaseReplay, protocol.LeaseFollow} {
		t.Run(string(kind), func(t *testing.T) { requireRepairFromEitherLake(t, kind) })
	}
}

func requireRepairFromEitherLake(t *testing.T, kind protocol.LeaseKind) {
	const maxAttemptCount, lastModifiedByte = 64, 3
	f, ledgers := newFixture(t, 63), chain.Range{First: 1, Last: 1023}
	parameters := generatortest.NewPublicParameters(ledgers.Last, 2)
	f.chain = generatortest.GenerateFrom(t, parameters)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	var records [2][][]byte
	var running, digests [2]chain.Hash
	for range ledgers.Count() {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		closed.Snapshot.Release()
		for index, ledger := range []chain.Ledger{closed.Ledger, closed.Ledger} {
			var parsed ledgermeta.Ledger
			// A difference in the last checkpoint would only make each failed attempt search it for seconds.
			if index == 1 && ledger.Sequence.Checkpoint() < ledgers.Last && parsed.Parse(bytes.Clone(ledger.Meta)) == nil && len(parsed.Transactions) == 1 &&
				len(parsed.Transactions[0].Before) > 0 && bytes.Equal(parsed.Transactions[0].Fee[1].Entry, parsed.Transactions[0].Before[0].Entry) {
				parsed.Transactions[0].Fee[1].Entry[lastModifiedByte] ^= 1
				parsed.Transactions[0].Before[0].Entry[lastModifiedByte] ^= 1
				ledger.Meta = parsed.Encode()
			}
			records[index] = append(records[index], ledger.Meta)
			if running[index] = chain.ComputeRunningDigest(running[index], &ledger); ledger.Sequence.IsCheckpoint() {
				digests[index], running[index] = chain.ComputeContentDigest(digests[index], running[index]), chain.Hash{}
			}
		}
	}
	requireEqual(t, "the lakes differ", true, digests[0] != digests[1])
	f.anchors, err = archive.LoadAnchors(f.chain.TrustedHashesPath, nil)
	require.NoError(t, err)
	f.settings.Identity.Engine, f.settings.Identity.SegmentSize, f.settings.Identity.Passphrase = engine.NameMeta, 2048, f.chain.Manifest.Passphrase
	for index, lake := range records {
		files := http.FileServer(http.Dir(laketest.WriteLake(t, f.chain.Manifest.Passphrase, 64, lake[1:])))
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			time.Sleep(time.Duration(index) * 20 * time.Millisecond) // An ordinary fetch then prefers the first lake.
			files.ServeHTTP(response, request)
		}))
		t.Cleanup(server.Close)
		f.settings.MetaSources = append(f.settings.MetaSources, protocol.MirrorConfig{URL: server.URL})
	}
	assignment := protocol.Lease{Kind: kind, Range: ledgers, RetryCheckpoint: ledgers.Last}
	if kind == protocol.LeaseFollow {
		f.startNetwork(0)
		assignment = protocol.Lease{Kind: kind, Range: chain.Range{First: ledgers.First}}
	}
	f.startWorker()
	for index, digest := range digests {
		assignment.StitchedDigests = map[chain.Sequence]chain.Hash{0: {}, ledgers.Last: digest}
		for attemptCount := 1; !f.tryRepair(assignment, ledgers.Last); attemptCount++ {
			if attemptCount == maxAttemptCount {
				t.Fatalf("lake %d: none of %d attempts has its digest", index, attemptCount)
			}
		}
	}
}

// tryRepair reports whether a lease of assignment uploads the ledger last, and then cancels it. Any failure must be OutcomeNoGoodCopy.
func (f *fixture) tryRepair(assignment protocol.Lease, last chain.Sequence) (isRepaired bool) {
	id := f.assignLease(assignment)
	f.waitForReport("the repair ends", func(report *protocol.WorkerReport) bool {
		for _, result := range report.Results {
			if result.ID == id {
				isRepaired = result.Uploaded == last
				return true
			}
		}
		isRepaired = slices.ContainsFunc(report.Leases, func(progress protocol.LeaseProgress) bool { return progress.ID == id && progress.Uploaded == last })
		return isRepaired
	})
	if !isRepaired {
		f.waitForResult(id, protocol.OutcomeNoGoodCopy)
	}
	f.commands <- &protocol.WorkerCommand{Cancel: []protocol.LeaseID{id}}
	return isRepaired
}
