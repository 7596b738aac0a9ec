package reader

import (
	"bytes"
	"context"
	"fmt"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
)

// Excerpt is the header of a stitched ledger and some of its transactions. It does not keep the ledger alive.
type Excerpt struct {
	Header           []byte        // LedgerHeaderHistoryEntry
	CloseTime        int64         // Unix seconds
	TransactionCount int           // of the whole ledger
	Transactions     []Transaction // in apply order
}

type readExcerptRequest struct {
	Ledger    chain.Sequence
	Selection ledgerview.Selection
}

// The store that holds a ledger selects the transactions, so the ledger is not sent.
// It decodes and caches only a ledger in a plain block whole.
var readExcerptOperation = operation[readExcerptRequest, Excerpt]{"ReadExcerpt", execution.readExcerpt}

func (e execution) readExcerpt(request *readExcerptRequest) (*Excerpt, error) {
	var stored *ledgercodec.Excerpt
	if e.reader.getCache().get(request.Ledger) == nil {
		if err := e.segments.ReadInScope(segmentstore.ScopeStitched, request.Ledger, func(source *segment.Reader) (err error) {
			stored, err = source.ReadExcerpt(request.Ledger, &request.Selection, e.reader.getCache().blocks)
			return err
		}); err != nil {
			return nil, err
		}
	}
	if stored != nil {
		e.reader.getCache().recordSize(2 * int64(stored.MetaBytes)) // An excerpt of all transactions is decoded and then copied.
		return newExcerpt(stored.Header, stored.Set.SequentialCount+stored.Set.ParallelCount, stored.Transactions)
	}
	ledgers, err := e.readLedgers(&readLedgersRequest{Range: chain.Range{First: request.Ledger, Last: request.Ledger}})
	if err != nil {
		return nil, err
	}
	selected, err := ledgers[0].selectTransactions(e.networkID, &request.Selection)
	if err != nil {
		return nil, err
	}
	return newExcerpt(bytes.Clone(ledgers[0].Header), archive.CountResults(ledgers[0].Results), selected)
}

// selectTransactions returns copies of the selected transactions.
func (l *Ledger) selectTransactions(networkID chain.Hash, selection *ledgerview.Selection) ([]ledgerview.Transaction, error) {
	if selection.Account == nil && selection.Hash.IsZero() && len(selection.Indexes) == 0 {
		return nil, nil
	}
	transactions, err := l.GetTransactions(networkID)
	selected := selection.Filter(transactions)
	for i := range selected {
		selected[i].Detach()
	}
	return selected, err
}

func newExcerpt(headerRecord []byte, transactionCount int, selected []ledgerview.Transaction) (*Excerpt, error) {
	header, err := archive.ParseHeader(headerRecord)
	if err != nil {
		return nil, err
	}
	excerpt := &Excerpt{Header: headerRecord, CloseTime: header.CloseTime, TransactionCount: transactionCount}
	for _, transaction := range selected {
		excerpt.Transactions = append(excerpt.Transactions, Transaction{transaction, header.Sequence, header.CloseTime, header.GetApplyVersion()})
	}
	return excerpt, nil
}

// ReadExcerpt returns the header and the selected transactions of a ledger at or below the watermark.
func (r *Reader) ReadExcerpt(ctx context.Context, sequence chain.Sequence, selection ledgerview.Selection) (*Excerpt, error) {
	if sequence == 0 {
		return nil, fmt.Errorf("ledger 0 is %w: genesis is ledger 1", ErrNotFound)
	}
	if err := r.CheckSynced(ctx, sequence); err != nil {
		return nil, err
	}
	return readExcerptOperation.route(ctx, r, sequence, &readExcerptRequest{sequence, selection})
}
