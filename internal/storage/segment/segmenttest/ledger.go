package segmenttest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	accountCount = 2000
	// GenesisCloseTime is the close time of ledger 1. Ledgers are 5 seconds apart.
	GenesisCloseTime = 1_500_000_000
)

type ledgerBuilder struct {
	t            testing.TB
	networkID    chain.Hash
	source       *rand.ChaCha8
	random       *rand.Rand
	previousHash chain.Hash
}

func (b *ledgerBuilder) drawAccount() xdr.AccountId {
	key := xdr.Uint256(sha256.Sum256(fmt.Append(nil, b.random.IntN(1+b.random.IntN(accountCount)))))
	return xdr.AccountId{Ed25519: &key}
}

func (b *ledgerBuilder) buildChanges(sequence chain.Sequence, accounts ...xdr.AccountId) (changes xdr.LedgerEntryChanges) {
	for _, account := range accounts {
		entry := &xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(sequence), Data: xdr.LedgerEntryData{
			Account: &xdr.AccountEntry{AccountId: account, Balance: xdr.Int64(b.random.Int32())},
		}}
		changes = append(changes,
			xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: entry},
			xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: entry})
	}
	return changes
}

func (b *ledgerBuilder) buildPayment(sequence chain.Sequence) ([]byte, xdr.TransactionResultMeta) {
	source, destination, signature := b.drawAccount(), b.drawAccount(), make([]byte, 64)
	_, _ = b.source.Read(signature)
	envelope := Encode(b.t, xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{
		Tx: xdr.Transaction{
			SourceAccount: source.ToMuxedAccount(), Fee: 100, SeqNum: xdr.SequenceNumber(b.random.Int64()),
			Operations: []xdr.Operation{{Body: xdr.OperationBody{
				Type: xdr.OperationTypePayment, PaymentOp: &xdr.PaymentOp{Destination: destination.ToMuxedAccount(), Amount: 1},
			}}},
		},
		Signatures: []xdr.DecoratedSignature{{Signature: signature}},
	}})
	hash, err := archive.ComputeTransactionHash(b.networkID, envelope)
	require.NoError(b.t, err)
	return envelope, xdr.TransactionResultMeta{
		Result: xdr.TransactionResultPair{TransactionHash: xdr.Hash(hash), Result: xdr.TransactionResult{
			FeeCharged: 100, Result: xdr.TransactionResultResult{Results: &[]xdr.OperationResult{}},
		}},
		FeeProcessing: b.buildChanges(sequence, source),
		TxApplyProcessing: xdr.TransactionMeta{V: 2, V2: &xdr.TransactionMetaV2{
			TxChangesBefore: b.buildChanges(sequence, source),
			Operations:      []xdr.OperationMeta{{Changes: b.buildChanges(sequence, source, destination)}},
		}},
	}
}

func (b *ledgerBuilder) buildLedger(sequence chain.Sequence, stateHash chain.Hash, maxTransactions int) chain.Ledger {
	meta := xdr.LedgerCloseMetaV0{TxSet: xdr.TransactionSet{PreviousLedgerHash: xdr.Hash(b.previousHash)}}
	header := xdr.LedgerHeader{
		LedgerVersion: 19, LedgerSeq: xdr.Uint32(sequence), PreviousLedgerHash: xdr.Hash(b.previousHash), BucketListHash: xdr.Hash(stateHash),
		ScpValue: xdr.StellarValue{CloseTime: GenesisCloseTime + 5*xdr.TimePoint(sequence-1)},
	}
	var transactions, results []byte
	if sequence > 1 {
		var envelopes [][]byte
		var resultSet xdr.TransactionResultSet
		for range b.random.IntN(maxTransactions + 1) {
			envelope, processing := b.buildPayment(sequence)
			envelopes, meta.TxProcessing = append(envelopes, envelope), append(meta.TxProcessing, processing)
			resultSet.Results = append(resultSet.Results, processing.Result)
		}
		var setHash chain.Hash
		transactions, setHash = archive.EncodeLegacyRecord(sequence, b.previousHash, envelopes)
		results = archive.EncodeResultsRecord(sequence, Encode(b.t, resultSet))
		header.ScpValue.TxSetHash, header.TxSetResultHash = xdr.Hash(setHash), sha256.Sum256(Encode(b.t, resultSet))
	}
	ledger, err := archive.NewLedger(archive.EncodeHeaderRecord(Encode(b.t, header)))
	require.NoError(b.t, err)
	require.NoError(b.t, meta.LedgerHeader.UnmarshalBinary(ledger.Header))
	if transactions != nil {
		var record xdr.TransactionHistoryEntry
		require.NoError(b.t, record.UnmarshalBinary(transactions))
		meta.TxSet = record.TxSet
	}
	ledger.Transactions, ledger.Results, ledger.Meta = transactions, results, Encode(b.t, xdr.LedgerCloseMeta{V0: &meta})
	b.previousHash = ledger.Hash
	return ledger
}
