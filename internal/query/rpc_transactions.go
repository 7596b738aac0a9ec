package query

import (
	"context"
	"errors"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/chain"
	"ledgersync/internal/ledgerview"
	"ledgersync/internal/store/reader"
)

// maxScannedLedgers ends a page of getTransactions early in nearly empty history.
const maxScannedLedgers = 10_000

// rpcTransactionXDR shadows the XDR strings of rpc.TransactionDetails.
type rpcTransactionXDR struct {
	Envelope []byte `json:"envelopeXdr,omitempty"`
	Result   []byte `json:"resultXdr,omitempty"`
	Meta     []byte `json:"resultMetaXdr,omitempty"`
}

type rpcTransaction struct {
	rpc.GetTransactionResponse
	rpcTransactionXDR
}

type rpcTransactionInfo struct {
	rpc.TransactionInfo
	rpcTransactionXDR
}

type rpcTransactionPage struct {
	rpc.GetTransactionsResponse
	Transactions []rpcTransactionInfo `json:"transactions"`
}

func describeRPCTransaction(transaction *ledgerview.Transaction, ledger chain.Sequence) (rpc.TransactionDetails, rpcTransactionXDR) {
	details := rpc.TransactionDetails{
		Status: rpc.TransactionStatusFailed, TransactionHash: transaction.Hash.String(),
		ApplicationOrder: int32(transaction.Index + 1), Ledger: uint32(ledger),
		FeeBump: xdr.TransactionEnvelopeView(transaction.Envelope).MustType() == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump,
	}
	if isSuccessful(transaction) {
		details.Status = rpc.TransactionStatusSuccess
	}
	return details, rpcTransactionXDR{transaction.Envelope, transaction.Result, transaction.Meta}
}

func (h *Handler) getRPCTransaction(ctx context.Context, request *rpc.GetTransactionRequest) (any, error) {
	if err := checkRPCFormat(request.Format); err != nil {
		return nil, err
	}
	hash, err := chain.ParseHash(request.Hash)
	if err != nil {
		return nil, newArgumentError("transaction %v", err)
	}
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return nil, err
	}
	response := &rpcTransaction{GetTransactionResponse: rpc.GetTransactionResponse{
		LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime, OldestLedger: oldestLedger,
	}}
	switch transaction, err := h.backend.FindTransactionUpTo(ctx, hash, watermark.Ledger); {
	case err == nil:
		response.TransactionDetails, response.rpcTransactionXDR = describeRPCTransaction(&transaction.Transaction, transaction.Ledger)
		response.LedgerCloseTime = transaction.CloseTime
	case errors.Is(err, reader.ErrNotFound):
		response.Status = rpc.TransactionStatusNotFound
	default:
		return nil, err
	}
	response.TransactionHash = request.Hash // as Stellar RPC does, also for the inner hash of a fee bump
	return response, nil
}

func (h *Handler) getRPCTransactions(ctx context.Context, request *rpc.GetTransactionsRequest) (any, error) {
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return nil, err
	}
	cursor, limit, err := h.checkRPCPage(request.StartLedger, request.Pagination, request.Format, uint32(watermark.Ledger))
	if err != nil {
		return nil, err
	}
	first, skipCount := chain.Sequence(request.StartLedger), 0
	if cursor != "" {
		position, err := parseCursor(cursor)
		if err != nil {
			return nil, err
		}
		first, skipCount = chain.Sequence(position.LedgerSequence), int(position.TransactionOrder)
	}
	page := &rpcTransactionPage{
		GetTransactionsResponse: rpc.GetTransactionsResponse{
			LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime, OldestLedger: oldestLedger, Cursor: cursor,
		},
		Transactions: make([]rpcTransactionInfo, 0, limit.itemCount),
	}
	if first > watermark.Ledger {
		return page, nil
	}
	return page, h.fillTransactionPage(ctx, page, chain.Range{First: first, Last: min(first+maxScannedLedgers-1, watermark.Ledger)}, skipCount, limit)
}

// fillTransactionPage adds the transactions of ledgers but the first skipCount of the first, and sets the cursor.
func (h *Handler) fillTransactionPage(ctx context.Context, page *rpcTransactionPage, ledgers chain.Range, skipCount int, limit pageLimit) error {
	networkID, err := h.getNetworkID()
	if err != nil {
		return err
	}
	var transactions []ledgerview.Transaction
	for ledger, err := range h.backend.ReadLedgers(ctx, ledgers) {
		if err != nil {
			return err
		}
		if transactions, err = ledgerview.GetTransactions(&ledger.Ledger, networkID); err != nil {
			return err
		}
		for position := skipCount; position < len(transactions); position++ {
			details, encoded := describeRPCTransaction(&transactions[position], ledger.Sequence)
			page.Transactions = append(page.Transactions, rpcTransactionInfo{rpc.TransactionInfo{TransactionDetails: details, LedgerCloseTime: ledger.CloseTime}, encoded})
			if limit.addItem(encoded.Envelope, encoded.Result, encoded.Meta); limit.isReached() {
				page.Cursor = formatCursor(ledger.Sequence, position+1)
				return nil
			}
		}
		skipCount = 0
	}
	page.Cursor = formatCursor(ledgers.Last, len(transactions))
	return nil
}
