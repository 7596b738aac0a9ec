package query

import (
	"context"
	"errors"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/xdrjson"
	"ledgersync/internal/store/reader"
)

// maxScannedLedgers ends a page of getTransactions early in nearly empty history.
const maxScannedLedgers = 10_000

// summarizeRPCTransaction returns the details of a transaction without its XDR and its events.
func summarizeRPCTransaction(transaction *reader.Transaction) rpc.TransactionDetails {
	details := rpc.TransactionDetails{
		Status: rpc.TransactionStatusFailed, TransactionHash: transaction.Hash.String(),
		ApplicationOrder: int32(transaction.Index + 1), Ledger: uint32(transaction.Ledger),
		FeeBump: xdr.TransactionEnvelopeView(transaction.Envelope).MustType() == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump,
	}
	if transaction.IsSuccessful() {
		details.Status = rpc.TransactionStatusSuccess
	}
	return details
}

func formatRPCEvents(transaction *reader.Transaction, networkID chain.Hash, formatter *xdrFormatter) (events rpc.Events, err error) {
	derived, err := listEvents(&transaction.Transaction, transaction.ProtocolVersion, networkID)
	if err != nil {
		return events, err
	}
	events.TransactionEventsXDR, events.TransactionEventsJSON = formatter.formatValues(xdrjson.TransactionEvent, encodeAll(formatter, derived.Transaction))
	for _, list := range derived.Operations {
		if texts, objects := formatter.formatValues(xdrjson.ContractEvent, encodeAll(formatter, list)); formatter.isJSON {
			events.ContractEventsJSON = append(events.ContractEventsJSON, objects)
		} else {
			events.ContractEventsXDR = append(events.ContractEventsXDR, texts)
		}
	}
	return events, formatter.err
}

func describeRPCTransaction(transaction *reader.Transaction, networkID chain.Hash, formatter *xdrFormatter) (details rpc.TransactionDetails, err error) {
	meta, err := transaction.GetCoreMeta()
	if err != nil {
		return details, err
	}
	details = summarizeRPCTransaction(transaction)
	details.EnvelopeXDR, details.EnvelopeJSON = formatter.formatValue(xdrjson.TransactionEnvelope, transaction.Envelope)
	details.ResultXDR, details.ResultJSON = formatter.formatValue(xdrjson.TransactionResult, transaction.Result)
	details.ResultMetaXDR, details.ResultMetaJSON = formatter.formatValue(xdrjson.TransactionMeta, meta)
	details.Events, err = formatRPCEvents(transaction, networkID, formatter)
	return details, err
}

// feeBumpHashes has the fields that Stellar RPC 30.1 adds to the SDK's types of a transaction.
type feeBumpHashes struct {
	Outer chain.Hash `json:"feeBumpTxHash,omitzero"`
	Inner chain.Hash `json:"innerTxHash,omitzero"`
}

func getFeeBumpHashes(transaction *reader.Transaction) feeBumpHashes {
	if transaction == nil || xdr.TransactionEnvelopeView(transaction.Envelope).MustType() != xdr.EnvelopeTypeEnvelopeTypeTxFeeBump {
		return feeBumpHashes{}
	}
	return feeBumpHashes{transaction.Hash, transaction.InnerHash}
}

type rpcTransactionInfo struct {
	rpc.TransactionInfo
	feeBumpHashes
}

// rpcTransactionItem omits the events, which the page writes.
type rpcTransactionItem struct {
	rpcTransactionInfo
	Events *struct{} `json:"events,omitempty"`
}

// makeTransactionItem returns the arguments of rpcPage.addItem. In base64 the events are
// kept with the ledger, since deriving them costs ten times as much as writing the item.
func makeTransactionItem(ledger *reader.Ledger, transaction *reader.Transaction, networkID chain.Hash, formatter *xdrFormatter) (any, []itemField, error) {
	if formatter.isJSON {
		details, err := describeRPCTransaction(transaction, networkID, formatter)
		info := rpc.TransactionInfo{TransactionDetails: details, LedgerCloseTime: ledger.CloseTime}
		return &rpcTransactionInfo{info, getFeeBumpHashes(transaction)}, nil, err
	}
	meta, err := transaction.GetCoreMeta()
	if err != nil {
		return nil, nil, err
	}
	events, err := ledger.GetEncodedEvents(transaction.Index, func() ([]byte, error) {
		events, err := formatRPCEvents(transaction, networkID, formatter)
		if err != nil {
			return nil, err
		}
		return jsonreply.Marshal(&events)
	})
	info := rpc.TransactionInfo{TransactionDetails: summarizeRPCTransaction(transaction), LedgerCloseTime: ledger.CloseTime}
	return &rpcTransactionItem{rpcTransactionInfo: rpcTransactionInfo{info, getFeeBumpHashes(transaction)}},
		[]itemField{
			{name: "envelopeXdr", value: transaction.Envelope}, {name: "resultXdr", value: transaction.Result},
			{name: "resultMetaXdr", value: meta}, {name: "events", value: events, isJSON: true},
		}, err
}

func (h *Handler) getRPCTransaction(ctx context.Context, request *rpc.GetTransactionRequest) (any, error) {
	formatter, err := newXDRFormatter(request.Format)
	if err != nil {
		return nil, err
	}
	hash, err := chain.ParseHash(request.Hash)
	if err != nil {
		return nil, newArgumentError("transaction %v", err)
	}
	// The ledgers that are known to be stitched are searched while the leader confirms the watermark.
	known := h.backend.GetReportedLedger()
	var watermark chain.Watermark
	var confirmation errgroup.Group
	confirmation.Go(func() (err error) {
		watermark, err = h.getSyncedWatermark(ctx)
		return err
	})
	transaction, err := h.backend.FindTransactionUpTo(ctx, hash, known)
	if err := confirmation.Wait(); err != nil {
		return nil, err
	}
	if reader.DependsOnWatermark(transaction, err) && watermark.Ledger > known {
		transaction, err = h.backend.FindTransactionUpTo(ctx, hash, watermark.Ledger)
	}
	response := &rpc.GetTransactionResponse{LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime, OldestLedger: oldestLedger}
	switch {
	case err == nil:
		networkID, err := h.getNetworkID()
		if err != nil {
			return nil, err
		}
		details, err := describeRPCTransaction(transaction, networkID, formatter)
		if err != nil {
			return nil, err
		}
		response.TransactionDetails, response.LedgerCloseTime = details, transaction.CloseTime
	case errors.Is(err, reader.ErrNotFound):
		response.Status = rpc.TransactionStatusNotFound
	default:
		return nil, err
	}
	response.TransactionHash = request.Hash // as Stellar RPC does, also for the inner hash of a fee bump
	return &struct {
		*rpc.GetTransactionResponse
		feeBumpHashes
	}{response, getFeeBumpHashes(transaction)}, nil
}

func (h *Handler) writeRPCTransactions(ctx context.Context, request *rpc.GetTransactionsRequest, page *rpcPage) error {
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return err
	}
	cursor, err := page.applyPagination(request.StartLedger, request.Pagination, request.Format, uint32(watermark.Ledger))
	if err != nil {
		return err
	}
	first, skipCount := chain.Sequence(request.StartLedger), 0
	if cursor != "" {
		previous, err := parseCursor(cursor)
		if err != nil {
			return err
		}
		first, skipCount = chain.Sequence(previous.LedgerSequence), int(previous.TransactionOrder)
	}
	last := min(first+maxScannedLedgers-1, watermark.Ledger)
	if previous, isResumed := page.getResumeCursor(); isResumed {
		first, skipCount = chain.Sequence(previous.Ledger), int(previous.Tx)
	}
	if first <= watermark.Ledger {
		formatter := &xdrFormatter{isJSON: request.Format == rpc.FormatJSON}
		cursor, err = h.writeTransactionItems(ctx, page, formatter, chain.Range{First: first, Last: last}, skipCount)
	}
	return page.finish(ctx, rpc.GetTransactionsResponse{
		Transactions: []rpc.TransactionInfo{}, Cursor: cursor,
		LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime, OldestLedger: oldestLedger,
	}, err)
}

// writeTransactionItems adds the transactions of ledgers, after the first skipCount
// of the first ledger. The cursor is valid also with an error, if the page has an item.
func (h *Handler) writeTransactionItems(ctx context.Context, page *rpcPage, formatter *xdrFormatter, ledgers chain.Range, skipCount int) (cursor string, err error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return "", err
	}
	var transactions []ledgerview.Transaction
	for ledger, err := range h.backend.ReadLedgers(ctx, ledgers) {
		var header archive.Header
		if err == nil {
			header, err = archive.ParseHeader(ledger.Header)
		}
		if err == nil {
			transactions, err = ledger.GetTransactions(networkID)
		}
		if err != nil {
			return cursor, err
		}
		for index := skipCount; index < len(transactions); index++ {
			transaction := &reader.Transaction{Transaction: transactions[index], Ledger: ledger.Sequence, ProtocolVersion: header.GetApplyVersion()}
			item, fields, err := makeTransactionItem(ledger, transaction, networkID, formatter)
			if err != nil {
				return cursor, err
			}
			cursor = formatCursor(ledger.Sequence, index+1)
			if !page.addItem(rpc.Cursor{Ledger: uint32(ledger.Sequence), Tx: uint32(index + 1)}, item, fields...) {
				return cursor, nil
			}
		}
		skipCount = 0
	}
	return formatCursor(ledgers.Last, len(transactions)), nil
}
