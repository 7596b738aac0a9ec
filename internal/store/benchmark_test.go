package store_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/testutil"
)

// BenchmarkUpload uploads a set of segments over TLS to an empty store on the real disk.
func BenchmarkUpload(b *testing.B) {
	for _, workload := range []struct {
		name                      string
		parameters                segmenttest.Parameters
		segmentLedgers, uploaders int
	}{
		{"one-ledger", segmenttest.Parameters{LedgerCount: 511, MaxTransactions: 20}, 1, 1},
		{"small", segmenttest.Parameters{LedgerCount: 64*2000 - 1}, 64, 32},
		{"large", segmenttest.Parameters{LedgerCount: 64*96 - 1, BucketBytes: 48 << 20}, 64, 8},
	} {
		b.Run(workload.name, func(b *testing.B) {
			source := segmenttest.NewChain(b, workload.parameters)
			var contents [][]byte
			var totalBytes int64
			for last := workload.segmentLedgers - 1; last <= workload.parameters.LedgerCount; last += workload.segmentLedgers {
				if last > 0 {
					content := source.WriteSegment(b, chain.Range{First: chain.Sequence(max(1, last-workload.segmentLedgers+1)), Last: chain.Sequence(last)})
					contents, totalBytes = append(contents, content), totalBytes+int64(len(content))
				}
			}
			b.SetBytes(totalBytes)
			for b.Loop() {
				b.StopTimer()
				s := newSocketCluster(b).startStore(store.Options{Name: "store", Directory: b.TempDir(), FS: vfs.OS{}})
				b.StartTimer()
				runConcurrently(workload.uploaders, len(contents), func(i int) {
					if err := s.upload(contents[i]); err != nil {
						b.Error(err)
					}
				})
				b.StopTimer()
				s.stop()
				require.NoError(b, os.RemoveAll(s.options.Directory))
				b.StartTimer()
			}
			b.ReportMetric(float64(b.N*len(contents))/b.Elapsed().Seconds(), "segments/s")
		})
	}
}

func runConcurrently(concurrency, count int, run func(i int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range concurrency {
		group.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				run(i)
			}
		})
	}
	group.Wait()
}

// BenchmarkRestart times a restart up to the complete inventory. The store holds
// LEDGERSYNC_BENCH_SEGMENTS one-ledger segments, 2,000 by default.
func BenchmarkRestart(b *testing.B) {
	segmentCount := 2000
	_, _ = fmt.Sscan(os.Getenv("LEDGERSYNC_BENCH_SEGMENTS"), &segmentCount)
	source, c := segmenttest.NewChain(b, segmenttest.Parameters{LedgerCount: segmentCount}), newSocketCluster(b)
	s := c.startStore(store.Options{Name: "store", Directory: filepath.Join(b.TempDir(), "store"), FS: vfs.OS{}})
	runConcurrently(32, segmentCount, func(i int) {
		s.uploadRanges(source, chain.Range{First: chain.Sequence(i + 1), Last: chain.Sequence(i + 1)})
	})
	s.stop()
	var openDuration time.Duration
	for b.Loop() {
		start := time.Now()
		s = c.launchStore(s.options)
		openDuration += time.Since(start)
		testutil.WaitUntilWithin(b, testTimeout, "the inventory is complete", func() bool {
			return s.checkView(func(view *sessionView) bool { return view.isComplete && len(view.receipts) == segmentCount })
		})
		s.stop()
	}
	b.ReportMetric(openDuration.Seconds()/float64(b.N), "s-to-serve")
}

// BenchmarkFindTransaction looks up uniformly random transactions on one of
// three stores that hold two replicas, from 16 clients.
func BenchmarkFindTransaction(b *testing.B) {
	source := segmenttest.NewChain(b, segmenttest.Parameters{LedgerCount: 64*12 - 1, MaxTransactions: 100})
	var hashes []chain.Hash
	for _, ledger := range source.Ledgers {
		for _, transaction := range getTransactions(b, source, ledger.Sequence) {
			hashes = append(hashes, transaction.Hash)
		}
	}
	for _, fault := range []string{"healthy", "killed", "paused"} {
		b.Run(fault, func(b *testing.B) {
			stores := newSocketCluster(b).startReplicatedStores(source)
			stores[1].host.setPaused(fault == "paused")
			if fault == "killed" {
				stores[1].stop()
			}
			latencies := make([]time.Duration, b.N)
			b.ResetTimer()
			runConcurrently(16, b.N, func(i int) {
				start, hash := time.Now(), hashes[rand.IntN(len(hashes))]
				if found, err := stores[0].reader.FindTransaction(b.Context(), hash); err != nil || found.Hash != hash {
					b.Errorf("transaction %s: %v", hash, err)
				}
				latencies[i] = time.Since(start)
			})
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
