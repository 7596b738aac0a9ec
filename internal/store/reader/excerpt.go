package reader

import (
	"bytes"
	"context"
	"fmt"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// Excerpt is the header of a stitched ledger and some of its transactions. It does not keep the ledger alive.
type Excerpt struct {
	Header           []byte        // LedgerHeaderHistoryEntry
	TransactionCount int           // of the whole ledger
	Transactions     []Transaction // in apply order
}

type readExcerptRequest struct {
	Ledger    chain.Sequence
	Selection ledgerview.Selection
}

// The store that holds a ledger selects the transactions, so the ledger is neither sent nor cached.
var readExcerptOperation = operation[readExcerptRequest, Excerpt]{"ReadExcerpt", execution.readExcerpt}

func (e execution) readExcerpt(request *readExcerptRequest) (*Excerpt, error) {
	ledgers, err := e.readLedgers(&readLedgersRequest{Range: chain.Range{First: request.Ledger, Last: request.Ledger}})
	if err != nil {
		return nil, err
	}
	transactions, err := ledgers[0].GetTransactions(e.networkID)
	if err != nil {
		return nil, err
	}
	excerpt := &Excerpt{Header: bytes.Clone(ledgers[0].Header), TransactionCount: len(transactions)}
	header, err := archive.ParseHeader(excerpt.Header)
	for _, selected := range request.Selection.Filter(transactions) {
		selected.Detach()
		excerpt.Transactions = append(excerpt.Transactions, Transaction{selected, request.Ledger, header.CloseTime, header.GetApplyVersion()})
	}
	return excerpt, err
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
