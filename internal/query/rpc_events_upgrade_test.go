package query

import (
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
)

func TestLumensCreatedInTheUpgradeToProtocol8HaveAMintEvent(t *testing.T) {
	account := xdr.AccountId{Ed25519: &xdr.Uint256{1}}
	newEntry := func(balance xdr.Int64) *xdr.LedgerEntry {
		return &xdr.LedgerEntry{Data: xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: account, Balance: balance}}}
	}
	payment := xdr.OperationBody{Type: xdr.OperationTypePayment, PaymentOp: &xdr.PaymentOp{Destination: account.ToMuxedAccount(), Amount: 1}}
	envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{
		Tx: xdr.Transaction{SourceAccount: account.ToMuxedAccount(), Operations: []xdr.Operation{{Body: payment}}},
	}}
	hash, err := archive.ComputeTransactionHash(chain.Hash{}, segmenttest.Encode(t, envelope))
	require.NoError(t, err)
	result := xdr.TransactionResultPair{TransactionHash: xdr.Hash(hash), Result: xdr.TransactionResult{Result: xdr.TransactionResultResult{
		Results: &[]xdr.OperationResult{{Tr: &xdr.OperationResultTr{Type: xdr.OperationTypePayment, PaymentResult: &xdr.PaymentResult{}}}},
	}}}
	changes := xdr.LedgerEntryChanges{
		{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: newEntry(5)}, {Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: newEntry(6)},
	}
	upgrade := xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: new(xdr.Uint32(8))}
	header := xdr.LedgerHeaderHistoryEntry{Header: xdr.LedgerHeader{
		LedgerVersion: 8, LedgerSeq: 2, ScpValue: xdr.StellarValue{Upgrades: []xdr.UpgradeType{segmenttest.Encode(t, upgrade)}},
	}}
	var ledger reader.Ledger
	ledger.Sequence, ledger.Header = 2, segmenttest.Encode(t, header)
	ledger.Transactions, _ = archive.EncodeLegacyRecord(2, chain.Hash{}, [][]byte{segmenttest.Encode(t, envelope)})
	ledger.Results = archive.EncodeResultsRecord(2, segmenttest.Encode(t, xdr.TransactionResultSet{Results: []xdr.TransactionResultPair{result}}))
	ledger.Meta = segmenttest.Encode(t, xdr.LedgerCloseMeta{V0: &xdr.LedgerCloseMetaV0{
		LedgerHeader: header, TxSet: xdr.TransactionSet{Txs: []xdr.TransactionEnvelope{envelope}},
		TxProcessing: []xdr.TransactionResultMeta{{
			Result: result, TxApplyProcessing: xdr.TransactionMeta{V: 2, V2: &xdr.TransactionMetaV2{Operations: []xdr.OperationMeta{{Changes: changes}}}},
		}},
	}})
	events, err := listLedgerEvents(&ledger, chain.Hash{})
	require.NoError(t, err)
	if len(events) != 2 {
		t.Fatalf("expected a mint and a transfer, actual %d events", len(events))
	}
}
