package decoded

import (
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
)

func TestFeeOfAFeeBumpIsNetOfItsRefund(t *testing.T) {
	account := xdr.AccountId{Ed25519: &xdr.Uint256{1}}
	newEntry := func(balance xdr.Int64) *xdr.LedgerEntry {
		return &xdr.LedgerEntry{Data: xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: account, Balance: balance}}}
	}
	newChanges := func(before, after xdr.Int64) xdr.LedgerEntryChanges {
		return xdr.LedgerEntryChanges{
			{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: newEntry(before)},
			{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: newEntry(after)},
		}
	}
	inner := xdr.FeeBumpTransactionInnerTx{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{SourceAccount: account.ToMuxedAccount()}}}
	envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &xdr.FeeBumpTransactionEnvelope{
		Tx: xdr.FeeBumpTransaction{FeeSource: account.ToMuxedAccount(), InnerTx: inner},
	}}
	for name, test := range map[string]struct {
		feeCharged xdr.Int64
		hasMeta    bool
		expected   int64
	}{
		"protocol 20":  {1000, true, 800},
		"protocol 21":  {800, true, 800},
		"without meta": {1000, false, 1000},
	} {
		stored := ledgerview.Transaction{Envelope: segmenttest.Encode(t, envelope), Result: segmenttest.Encode(t, xdr.TransactionResult{
			FeeCharged: test.feeCharged, Result: xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxInternalError},
		})}
		if test.hasMeta {
			stored.FeeChanges = segmenttest.Encode(t, newChanges(5000, 4000))
			stored.Meta = segmenttest.Encode(t, xdr.TransactionMeta{V: 4, V4: &xdr.TransactionMetaV4{TxChangesAfter: newChanges(4000, 4200)}})
		}
		described, err := DecodeTransaction(&stored, chain.Hash{})
		require.NoError(t, err)
		if described.FeeCharged != test.expected {
			t.Errorf("%s: fee_charged: expected %d, actual %d", name, test.expected, described.FeeCharged)
		}
	}
}
