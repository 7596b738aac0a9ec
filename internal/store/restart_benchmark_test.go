package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
)

// BenchmarkRestartAfterPowerLoss times the start of a store that has lost what it does not sync: the index, the marks and the page
// checksums of 16 segments. Each has the 77,000 transactions of 256 ledgers of the public network.
func BenchmarkRestartAfterPowerLoss(b *testing.B) {
	const segmentCount, timeout = 16, 10 * time.Minute
	source := segmenttest.NewChain(b, segmenttest.Parameters{LedgerCount: segmentCount*int(segmentSize) - 1, MaxTransactions: 2400})
	c := newSocketCluster(b)
	s := c.startStore(store.Options{Name: "store", Directory: filepath.Join(b.TempDir(), "store"), FS: vfs.OS{}})
	var ranges []chain.Range
	for i := range segmentCount {
		ranges = append(ranges, segmentSize.Range(i))
	}
	s.uploadRanges(source, ranges...)
	s.stitch(source, ranges...)
	durations := map[string]time.Duration{}
	for b.Loop() {
		s.stop()
		for _, name := range []string{"index", "stitched", "checksums"} {
			require.NoError(b, os.RemoveAll(filepath.Join(s.options.Directory, name)))
		}
		startTime := time.Now()
		s = c.launchStore(s.options)
		durations["s-to-join"] += time.Since(startTime)
		_, err := s.reader.ReadLedger(b.Context(), ranges[segmentCount/2].First)
		require.NoError(b, err)
		durations["s-to-ledger"] += time.Since(startTime)
		testutil.WaitUntilWithin(b, timeout, "a search covers all ledgers", func() bool {
			_, err := s.reader.FindTransactionUpTo(b.Context(), absentHash, source.GetRange().Last)
			return errors.Is(err, reader.ErrNotFound)
		})
		durations["s-to-search"] += time.Since(startTime)
	}
	for unit, duration := range durations {
		b.ReportMetric(duration.Seconds()/float64(b.N), unit)
	}
}
