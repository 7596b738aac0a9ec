package meta_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkProveChain reports the CPU time of all threads for reading a lake, checking it, and keeping the bucket list.
// LEDGERSYNC_BENCHMARK_CHAIN names the output of sim generate and sim lake.
func BenchmarkProveChain(b *testing.B) {
	directory := os.Getenv("LEDGERSYNC_BENCHMARK_CHAIN")
	if directory == "" {
		generated := generatortest.GenerateFrom(b, generatortest.NewPublicParameters(2047, 100))
		directory = generated.Directory
		requireNoError(b, lake.Generate(b.Context(), generated.Manifest, lake.GetDirectory(directory), chain.CheckpointLedgers, nil))
	}
	manifest, err := generator.ReadManifest(directory)
	requireNoError(b, err)
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: generator.GetArchiveDirectory(directory)}}})
	requireNoError(b, err)
	defer pool.Close()
	source := datalake.NewSource(manifest.Passphrase)
	defer source.Close()
	requireNoError(b, source.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{{URL: lake.GetDirectory(directory)}}}))
	buckets, err := bucketlist.OpenDirectory(b.TempDir(), bucketlist.DirectoryOptions{MaxUnreferencedBytes: 1})
	requireNoError(b, err)
	prover := meta.New(meta.Options{Passphrase: manifest.Passphrase, Buckets: buckets, Source: pool, Meta: source})
	getHeaders := func(checkpoint chain.Sequence) []chain.Ledger {
		ledgers, _, err := pool.GetHeaders(b.Context(), mirror.HeaderRequest{Checkpoint: checkpoint})
		requireNoError(b, err)
		return ledgers
	}
	last := manifest.Tip.LastCheckpoint()
	var transactionCount, metaBytes int
	var processorTime time.Duration
	for b.Loop() {
		session, err := prover.Open(b.Context(), nil)
		requireNoError(b, err)
		processorTime -= getProcessorTime(b)
		for checkpoint := chain.Sequence(chain.CheckpointLedgers - 1); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
			input := getHeaders(checkpoint)
			requireNoError(b, source.GetMeta(b.Context(), input))
			batch, err := session.Advance(b.Context(), input, last)
			requireNoError(b, err)
			batch.Snapshot.Release()
			for _, ledger := range batch.Ledgers {
				transactionCount, metaBytes = transactionCount+archive.CountResults(ledger.Results), metaBytes+len(ledger.Meta)
			}
		}
		processorTime += getProcessorTime(b)
		session.Close()
	}
	b.ReportMetric(float64(processorTime.Microseconds())/float64(transactionCount), "core-µs/tx")
	b.ReportMetric(float64(metaBytes)/float64(transactionCount), "meta-B/tx")
	b.ReportMetric(float64(source.GetStats()[0].BytesFetched)/float64(transactionCount), "fetched-B/tx")
}
