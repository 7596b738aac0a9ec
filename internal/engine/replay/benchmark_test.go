package replay

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// BenchmarkAdvance replays the last 200,000 transactions of the archive
// directory $LEDGERSYNC_BENCHMARK_ARCHIVE from a snapshot, with cold caches.
func BenchmarkAdvance(b *testing.B) { benchmarkAdvance(b, false) }

// BenchmarkAdvancePrepared is BenchmarkAdvance after PrepareInput, whose time it reports separately.
func BenchmarkAdvancePrepared(b *testing.B) { benchmarkAdvance(b, true) }

func benchmarkAdvance(b *testing.B, isPrepared bool) {
	source := archiveDirectory(os.Getenv("LEDGERSYNC_BENCHMARK_ARCHIVE"))
	if source == "" {
		b.Skip("set LEDGERSYNC_BENCHMARK_ARCHIVE to the archive directory of a generated chain")
	}
	tip := must(archive.ParseState(must(os.ReadFile(filepath.Join(string(source), archive.RootStatePath)))))
	var checkpoints [][]chain.Ledger
	start, transactionCount := tip.CurrentLedger, 0
	for ; transactionCount < 200_000 && start > chain.CheckpointLedgers; start -= chain.CheckpointLedgers {
		checkpoints = append(checkpoints, source.readInput(start))
		for _, ledger := range checkpoints[len(checkpoints)-1] {
			transactionCount += len(must(archive.AppendEnvelopes(nil, ledger.Transactions)))
		}
	}
	startLedgers := source.readInput(start)
	options := Options{Passphrase: tip.NetworkPassphrase, Buckets: must(bucketlist.OpenDirectory(b.TempDir(), bucketlist.DirectoryOptions{}))}
	if isPrepared {
		preparer, began := NewEngine(options, source), time.Now()
		for _, ledgers := range checkpoints {
			preparer.PrepareInput(ledgers)
		}
		preparationTime := time.Since(began)
		defer b.ReportMetric(float64(preparationTime.Nanoseconds())/float64(transactionCount), "prepare-ns/transaction")
	}
	var elapsed time.Duration
	for b.Loop() {
		session := must(NewEngine(options, source).Open(b.Context(), &startLedgers[len(startLedgers)-1]))
		began := time.Now()
		for index := len(checkpoints) - 1; index >= 0; index-- {
			must(session.Advance(b.Context(), checkpoints[index], tip.CurrentLedger)).Snapshot.Release()
		}
		elapsed += time.Since(began)
		session.Close()
	}
	b.ReportMetric(float64(elapsed.Nanoseconds())/float64(b.N*transactionCount), "ns/transaction")
}

func BenchmarkAdvanceEmptyLedgers(b *testing.B) {
	c := newTestChain(b)
	for c.getLastSequence() < 100*chain.CheckpointLedgers-1 {
		c.closeLedger()
	}
	b.ReportAllocs()
	replayEngine := NewEngine(Options{Passphrase: testPassphrase}, c)
	for b.Loop() {
		session := must(replayEngine.Open(b.Context(), nil))
		for first := chain.Sequence(1); first < c.getLastSequence(); first = first.Checkpoint() + 1 {
			must(session.Advance(b.Context(), c.ledgers[first-1:first.Checkpoint()], c.getLastSequence())).Snapshot.Release()
		}
		session.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(c.ledgers)), "ns/ledger")
}
