package index

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// recordedLedgers is all recorded public ledgers of a protocol.
type recordedLedgers struct {
	networkID        chain.Hash
	ledgers          []chain.Ledger
	applyIndexes     [][]int32 // for each ledger
	transactionCount int
}

var recordedProtocols = []string{"19", "22", "26"}

func readRecordedLedgers(t testing.TB, protocol string) *recordedLedgers {
	file := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-"+protocol+".xdr.zst")
	recorded := &recordedLedgers{networkID: file.NetworkID}
	for _, part := range file.Chains {
		recorded.ledgers = append(recorded.ledgers, part.Ledgers...)
	}
	for _, ledger := range recorded.ledgers {
		indexByHash := map[chain.Hash]int32{}
		require.NoError(t, ledgerview.VisitResults(ledger.Results, func(transaction ledgerview.Transaction) {
			indexByHash[transaction.Hash] = int32(transaction.Index)
		}))
		envelopes, err := archive.AppendEnvelopes(nil, ledger.Transactions)
		require.NoError(t, err)
		var applyIndexes []int32
		for _, envelope := range envelopes {
			hash, err := archive.ComputeTransactionHash(file.NetworkID, envelope)
			require.NoError(t, err)
			applyIndexes = append(applyIndexes, indexByHash[hash])
		}
		recorded.applyIndexes = append(recorded.applyIndexes, applyIndexes)
		recorded.transactionCount += len(envelopes)
	}
	return recorded
}

func (r *recordedLedgers) buildRun(t testing.TB, run *bytes.Buffer, hasTraces bool) {
	builder := NewBuilder(r.networkID)
	for i := range r.ledgers {
		if hasTraces {
			builder.SetApplyIndexes(r.applyIndexes[i])
		}
		require.NoError(t, builder.AddLedger(&r.ledgers[i]))
	}
	require.NoError(t, builder.Finish(run))
}

func TestApplyIndexesDoNotChangeARun(t *testing.T) {
	for _, protocol := range recordedProtocols {
		recorded := readRecordedLedgers(t, protocol)
		var expected, actual bytes.Buffer
		recorded.buildRun(t, &expected, false)
		recorded.buildRun(t, &actual, true)
		require.True(t, bytes.Equal(expected.Bytes(), actual.Bytes()), "the runs of protocol %s differ", protocol)
	}
}

func TestEachResultOfARepeatedTransactionHasTheSameOutcome(t *testing.T) {
	var state participantState
	state.startLedger()
	failedResult := []byte{8: 0xff, 0xff, 0xff, 0xff, 19: 0}
	for index := range 3 {
		state.addResult(&ledgerview.Transaction{Index: index, Hash: chain.Hash{1}, Result: failedResult})
	}
	for index := range 3 {
		state.current = 0
		state.selectOutcomeAt(index)
		require.Equal(t, outcomeUnknown, state.current, "result %d", index)
	}
}

// BenchmarkBuildRecordedRun builds one run of all recorded public ledgers of a protocol.
func BenchmarkBuildRecordedRun(b *testing.B) {
	for _, protocol := range recordedProtocols {
		for _, hasTraces := range []bool{false, true} {
			b.Run(fmt.Sprintf("protocol=%s/traces=%t", protocol, hasTraces), func(b *testing.B) {
				recorded := readRecordedLedgers(b, protocol)
				var run bytes.Buffer
				for b.Loop() {
					run.Reset()
					recorded.buildRun(b, &run, hasTraces)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recorded.transactionCount), "ns/transaction")
				b.ReportMetric(float64(run.Len())/float64(recorded.transactionCount), "B/transaction")
			})
		}
	}
}
