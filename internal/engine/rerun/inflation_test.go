package rerun_test

import (
	"fmt"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/rerun"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment/segmenttest"
)

const inflationPassphrase = "inflation network"

// signByRoot returns the transaction of the root account with sequenceNumber and one operation.
func signByRoot(t *testing.T, sequenceNumber int, body xdr.OperationBody) *replay.Transaction {
	root := keypair.Root(inflationPassphrase)
	envelope := xdr.TransactionEnvelope{V0: &xdr.TransactionV0Envelope{Tx: xdr.TransactionV0{
		SourceAccountEd25519: *xdr.MustAddress(root.Address()).Ed25519,
		Fee:                  100, SeqNum: xdr.SequenceNumber(sequenceNumber), Operations: []xdr.Operation{{Body: body}},
	}}}
	hash, err := network.HashTransactionInEnvelope(envelope, inflationPassphrase)
	require.NoError(t, err)
	signature, err := root.SignDecorated(hash[:])
	require.NoError(t, err)
	envelope.V0.Signatures = []xdr.DecoratedSignature{signature}
	parsed, err := replay.ParseTransaction(archive.ComputeNetworkID(inflationPassphrase), segmenttest.Encode(t, envelope))
	require.NoError(t, err)
	return parsed
}

func TestEachInflationOfALedgerStartsFromTheOneBefore(t *testing.T) {
	t.Parallel()
	for _, version := range []xdr.Uint32{7, 11} { // From protocol 8, the payouts of the fee pool add no coins.
		t.Run(fmt.Sprint("protocol ", version), func(t *testing.T) {
			t.Parallel()
			producer, _, err := replay.NewProducer(replay.Options{Passphrase: inflationPassphrase})
			require.NoError(t, err)
			defer producer.Close()
			rootEntry, err := replay.ComputeGenesisEntry(inflationPassphrase)
			require.NoError(t, err)
			upgrade := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: &version}
			inflation := xdr.OperationBody{Type: xdr.OperationTypeInflation}
			vote := xdr.OperationBody{
				Type:         xdr.OperationTypeSetOptions,
				SetOptionsOp: &xdr.SetOptionsOp{InflationDest: xdr.MustAddressPtr(keypair.Root(inflationPassphrase).Address())},
			}
			input := &rerun.Chain{Passphrase: inflationPassphrase, GenesisEntries: [][]byte{rootEntry}}
			for index, proposal := range []replay.Proposal{
				{Upgrades: [][]byte{segmenttest.Encode(t, upgrade)}},
				{Transactions: []*replay.Transaction{signByRoot(t, 1, vote)}},
				{Transactions: []*replay.Transaction{signByRoot(t, 2, inflation), signByRoot(t, 3, inflation), signByRoot(t, 4, inflation)}},
			} {
				proposal.CloseTime = 1_500_000_000 + uint64(index) // Many inflations are due.
				ledger, _, err := producer.CloseLedger(t.Context(), proposal)
				require.NoError(t, err)
				input.Ledgers = append(input.Ledgers, ledger)
			}
			report := rerun.NewReport()
			require.NoError(t, report.AddChainAfterMismatch(input))
			if actual := report.OperationsMatched["Inflation"][uint32(version)]; actual != 3 {
				t.Errorf("expected 3 matched inflations, actual %d and the mismatches %+v", actual, report.Mismatches)
			}
		})
	}
}
