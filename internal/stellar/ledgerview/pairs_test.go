package ledgerview

import (
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestPairEnvelopesRequiresUniqueHashesAndMatchingInnerHashes(t *testing.T) {
	const passphrase = network.TestNetworkPassphrase
	account := xdr.MuxedAccount{Ed25519: &xdr.Uint256{1}}
	inner := &xdr.TransactionV1Envelope{Tx: xdr.Transaction{SourceAccount: account, SeqNum: 7}}
	plain := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: inner}
	feeBump := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &xdr.FeeBumpTransactionEnvelope{
		Tx: xdr.FeeBumpTransaction{FeeSource: account, InnerTx: xdr.FeeBumpTransactionInnerTx{Type: plain.Type, V1: inner}},
	}}
	newResult := func(envelope xdr.TransactionEnvelope, innerHash *xdr.Hash) xdr.TransactionResultPair {
		hash, err := network.HashTransactionInEnvelope(envelope, passphrase)
		require.NoError(t, err)
		result := xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxBadSeq}
		if innerHash != nil {
			result.Code = xdr.TransactionResultCodeTxFeeBumpInnerFailed
			result.InnerResultPair = &xdr.InnerTransactionResultPair{TransactionHash: *innerHash}
			result.InnerResultPair.Result.Result.Code = xdr.TransactionResultCodeTxBadSeq
		}
		return xdr.TransactionResultPair{TransactionHash: hash, Result: xdr.TransactionResult{Result: result}}
	}
	plainResult := newResult(plain, nil)
	feeBumpResult := newResult(feeBump, &plainResult.TransactionHash)
	type envelopes = []xdr.TransactionEnvelope
	type results = []xdr.TransactionResultPair
	for name, test := range map[string]struct {
		envelopes envelopes
		results   results
		expected  []int32
	}{
		"another order":             {envelopes{plain, feeBump}, results{feeBumpResult, plainResult}, []int32{1, 0}},
		"no inner result":           {envelopes{feeBump}, results{newResult(feeBump, nil)}, []int32{0}},
		"another inner hash":        {envelopes{feeBump}, results{newResult(feeBump, &xdr.Hash{1})}, nil},
		"zero inner hash":           {envelopes{feeBump}, results{newResult(feeBump, &xdr.Hash{})}, nil},
		"inner result, no fee bump": {envelopes{plain}, results{newResult(plain, &plainResult.TransactionHash)}, nil},
		"repeated transaction":      {envelopes{plain, plain}, results{plainResult, plainResult}, nil},
		"repeated envelope":         {envelopes{plain, plain}, results{plainResult, feeBumpResult}, nil},
		"repeated result":           {envelopes{plain, feeBump}, results{plainResult, plainResult}, nil},
		"missing envelope":          {envelopes{plain}, results{plainResult, feeBumpResult}, nil},
	} {
		record, err := xdr.TransactionHistoryEntry{TxSet: xdr.TransactionSet{Txs: test.envelopes}}.MarshalBinary()
		require.NoError(t, err)
		resultSet, err := xdr.TransactionResultSet{Results: test.results}.MarshalBinary()
		require.NoError(t, err)
		transactions, err := listResults(archive.EncodeResultsRecord(chain.Sequence(2), resultSet))
		require.NoError(t, err)
		require.Equal(t, test.expected, pairEnvelopes(record, archive.ComputeNetworkID(passphrase), transactions), name)
	}
}
