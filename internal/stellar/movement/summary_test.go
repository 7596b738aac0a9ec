package movement_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// describeSummary returns all that a summary has in common with the result of Parse.
func describeSummary(transaction *movement.Transaction) []any {
	envelope := &transaction.Envelope
	fields := []any{
		transaction.Stored.Hash, transaction.Stored.IsContractTransaction, envelope.SourceAccount().ToAccountId(),
		movement.NewMuxedAddress(envelope.FeeAccount()), envelope.Fee(), envelope.SeqNum(), envelope.IsFeeBump(),
		transaction.Result.FeeCharged, transaction.Result.Successful(),
	}
	inner := envelope.V1
	if envelope.IsFeeBump() {
		fields, inner = append(fields, envelope.FeeBumpFee()), envelope.FeeBump.Tx.InnerTx.V1
	}
	if inner != nil && inner.Tx.Ext.SorobanData != nil {
		fields = append(fields, inner.Tx.Ext.SorobanData.ResourceFee)
	}
	for index, operation := range envelope.Operations() {
		fields = append(fields, operation.Body.Type, transaction.GetOperationSource(index))
		types := []xdr.OperationType{xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags}
		if slices.Contains(types, operation.Body.Type) {
			fields = append(fields, transaction.Envelope, transaction.Result)
		}
	}
	for _, current := range transaction.Movements {
		fields = append(fields, current)
	}
	for _, change := range transaction.Changes {
		if change.Stage != ledgerview.StageOperation {
			change.OperationIndex = 0
		}
		fields = append(fields, change)
	}
	return fields
}

// compareSummaries returns the number of summaries that lack the signatures.
func compareSummaries(t *testing.T, ledger *chain.Ledger, networkID chain.Hash) (partialCount int) {
	remaining := parseLedger(t, ledger, networkID)
	require.NoError(t, movement.NewParser(networkID).VisitSummaries(ledger, nil, func(summary *movement.Transaction) error {
		if expected, actual := describeSummary(remaining[0]), describeSummary(summary); !reflect.DeepEqual(expected, actual) {
			t.Fatalf("transaction %s: expected %+v, actual %+v", summary.Stored.Hash, expected, actual)
		}
		if len(summary.Envelope.Signatures()) < len(remaining[0].Envelope.Signatures()) {
			partialCount++
		}
		remaining = remaining[1:]
		return nil
	}))
	if len(remaining) > 0 {
		t.Fatalf("ledger %d: %d transactions have no summary", ledger.Sequence, len(remaining))
	}
	return partialCount
}

func TestSummariesOfRecordedLedgersEqualTheWholeTransactions(t *testing.T) {
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for index := range recorded.Ledgers {
				compareSummaries(t, &recorded.Ledgers[index], file.NetworkID)
			}
		}
	})
}

func TestSummariesOfAGeneratedChainEqualTheWholeTransactions(t *testing.T) {
	parameters := generatortest.NewContractParameters(400, 15)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	require.NoError(t, err)
	defer stream.Close()
	var transactionCount, partialCount int
	for range parameters.Ledgers {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		closed.Snapshot.Release()
		transactionCount += closed.TransactionCount
		partialCount += compareSummaries(t, &closed.Ledger, archive.ComputeNetworkID(generator.GetPassphrase(parameters)))
	}
	if partialCount < transactionCount/2 {
		t.Errorf("expected that most of %d transactions are not decoded whole, actual %d", transactionCount, partialCount)
	}
}
