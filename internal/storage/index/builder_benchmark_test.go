package index

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
)

// BenchmarkBuildRecordedRun builds one run of all recorded public ledgers of a protocol.
func BenchmarkBuildRecordedRun(b *testing.B) {
	for _, protocol := range []string{"19", "22", "26"} {
		b.Run("protocol="+protocol, func(b *testing.B) {
			file := recordingtest.Read(b, "ledger-close-meta/pubnet-protocol-"+protocol+".xdr.zst")
			var run bytes.Buffer
			var transactionCount int
			for b.Loop() {
				run.Reset()
				transactionCount = 0
				builder := NewBuilder(file.NetworkID)
				for _, recorded := range file.Chains {
					for i := range recorded.Ledgers {
						require.NoError(b, builder.AddLedger(&recorded.Ledgers[i]))
						transactionCount += archive.CountResults(recorded.Ledgers[i].Results)
					}
				}
				require.NoError(b, builder.Finish(&run))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transactionCount), "ns/transaction")
			b.ReportMetric(float64(run.Len())/float64(transactionCount), "B/transaction")
		})
	}
}
