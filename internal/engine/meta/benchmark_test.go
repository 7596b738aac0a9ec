package meta_test

import (
	"context"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/pendingmerge"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// resolvingPool is an engine.Source that can start where a merge with shadows is pending.
type resolvingPool struct {
	*mirror.Pool
	*pendingmerge.Resolver
}

func (p resolvingPool) GetMergeBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return p.GetBucket(ctx, hash, consume)
}

// BenchmarkProveChain reports the CPU time of all threads for reading a lake, checking it, and keeping the bucket list.
// LEDGERSYNC_BENCHMARK_CHAIN names the output of sim generate and sim lake, or of a chain with contracts, whose lake is proven.
func BenchmarkProveChain(b *testing.B) {
	directory := os.Getenv("LEDGERSYNC_BENCHMARK_CHAIN")
	if directory == "" {
		generated := generatortest.GenerateFrom(b, generatortest.NewPublicParameters(2047, 100))
		directory = generated.Directory
		require.NoError(b, lake.Generate(b.Context(), generated.Manifest, lake.GetDirectory(directory), chain.CheckpointLedgers, nil))
	}
	manifest, err := generator.ReadManifest(directory)
	require.NoError(b, err)
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{{URL: generator.GetArchiveDirectory(directory)}}})
	require.NoError(b, err)
	defer pool.Close()
	lakeDirectory, start := lake.GetDirectory(directory), chain.Sequence(0)
	if manifest.Chain.NeedsMeta() {
		lakeDirectory, start = generator.GetContractLakeDirectory(directory), generator.GetFirstLakeLedger(&manifest.Chain).Checkpoint()
	}
	source := datalake.NewSource(manifest.Passphrase)
	defer source.Close()
	require.NoError(b, source.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{{URL: lakeDirectory}}}))
	buckets, err := bucketlist.OpenDirectory(b.TempDir(), bucketlist.DirectoryOptions{MaxUnreferencedBytes: 1})
	require.NoError(b, err)
	fetchHeaders := func(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
		ledgers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: checkpoint})
		return ledgers, err
	}
	getHeaders := func(checkpoint chain.Sequence) []chain.Ledger {
		ledgers, err := fetchHeaders(b.Context(), checkpoint)
		require.NoError(b, err)
		return ledgers
	}
	var startLedger *chain.Ledger
	if start > 0 {
		headers := getHeaders(start)
		startLedger = &headers[len(headers)-1]
	}
	snapshots := resolvingPool{pool, pendingmerge.NewResolver(pool, startLedger, fetchHeaders)}
	prover := meta.New(meta.Options{Passphrase: manifest.Passphrase, Buckets: buckets, Source: snapshots, Meta: source})
	last := manifest.Tip.LastCheckpoint()
	var transactionCount, metaBytes int
	var processorTime time.Duration
	for b.Loop() {
		session, err := prover.Open(b.Context(), startLedger)
		require.NoError(b, err)
		processorTime -= getProcessorTime(b)
		for checkpoint := (start + 1).Checkpoint(); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
			input := getHeaders(checkpoint)
			require.NoError(b, source.GetMeta(b.Context(), input))
			batch, err := session.Advance(b.Context(), input, last)
			require.NoError(b, err)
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
