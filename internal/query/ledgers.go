package query

import (
	"bytes"
	"context"
	"net/http"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/store/reader"
)

type ledgerReply struct {
	Sequence      chain.Sequence `json:"sequence"`
	Hash          chain.Hash     `json:"hash"`
	ClosedAt      string         `json:"closed_at"`
	ContentDigest chain.Hash     `json:"content_digest"`
	Header        []byte         `json:"header_xdr"`
	Transactions  []byte         `json:"transactions_xdr"`
	Results       []byte         `json:"results_xdr"`
	Meta          []byte         `json:"meta_xdr"`
}

func (h *Handler) getLedger(ctx context.Context, request *http.Request) (any, error) {
	sequence, err := parseSequence("ledger sequence", request.PathValue("sequence"))
	if err != nil {
		return nil, err
	}
	ledger, err := h.backend.ReadLedger(ctx, sequence)
	if err != nil {
		return nil, err
	}
	digest, err := h.backend.GetContentDigest(ctx, ledger)
	return &ledgerReply{
		Sequence: sequence, Hash: ledger.Hash, ClosedAt: formatTime(ledger.CloseTime), ContentDigest: digest,
		Header: ledger.Header, Transactions: ledger.Transactions, Results: ledger.Results, Meta: ledger.Meta,
	}, err
}

type transactionReply struct {
	Hash             chain.Hash     `json:"hash"`
	InnerHash        chain.Hash     `json:"inner_hash,omitzero"`
	Ledger           chain.Sequence `json:"ledger"`
	ClosedAt         string         `json:"closed_at"`
	ApplicationOrder int            `json:"application_order"`
	Successful       bool           `json:"successful"`
	Envelope         []byte         `json:"envelope_xdr"`
	Result           []byte         `json:"result_xdr"`
	FeeChanges       []byte         `json:"fee_changes_xdr"`
	Meta             []byte         `json:"meta_xdr"`
}

// newTransactionReply copies the XDR, so that a page does not retain its ledgers.
func newTransactionReply(transaction *reader.Transaction) transactionReply {
	return transactionReply{
		Hash: transaction.Hash, InnerHash: transaction.InnerHash, Ledger: transaction.Ledger, ClosedAt: formatTime(transaction.CloseTime),
		ApplicationOrder: transaction.Index + 1, Successful: isSuccessful(&transaction.Transaction),
		Envelope: bytes.Clone(transaction.Envelope), Result: bytes.Clone(transaction.Result),
		FeeChanges: bytes.Clone(transaction.FeeChanges), Meta: bytes.Clone(transaction.Meta),
	}
}

func (h *Handler) getTransaction(ctx context.Context, request *http.Request) (any, error) {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil {
		return nil, newArgumentError("transaction %v", err)
	}
	transaction, err := h.backend.FindTransaction(ctx, hash)
	if err != nil {
		return nil, err
	}
	return newTransactionReply(transaction), nil
}

// isSuccessful reads a result that ledgerview has parsed before.
func isSuccessful(transaction *ledgerview.Transaction) bool {
	code := xdr.TransactionResultView(transaction.Result).MustResult().MustCode()
	return code == xdr.TransactionResultCodeTxSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess
}

// pageLimit counts the items and bytes that a page may still take. The item
// that exceeds the bytes is included, so that every page makes progress.
type pageLimit struct{ itemCount, sizeBytes int }

func (l *pageLimit) addItem(fields ...[]byte) {
	l.itemCount--
	for _, field := range fields {
		l.sizeBytes -= len(field)
	}
}

func (l *pageLimit) isReached() bool { return l.itemCount <= 0 || l.sizeBytes <= 0 }
