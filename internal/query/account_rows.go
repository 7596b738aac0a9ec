package query

import (
	"context"
	"iter"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

// This file finds an account's ledgers and rows for both statements and history, so that the two agree.

// searchAccountLedgers is Backend.SearchLedgers for key, an account or balance key of account, together with
// the ledgers whose contract events name the account. Transfers that cancel within one call leave no other key.
func (h *Handler) searchAccountLedgers(ctx context.Context, account [32]byte, key index.Key, within chain.Range, order index.Order, batchSize int) iter.Seq2[chain.Sequence, error] {
	return mergeLedgers(h.backend.SearchLedgers(ctx, key, within, order, batchSize), h.backend.SearchLedgers(ctx, index.NewAccountTopicKey(account), within, order, batchSize), order)
}

// mergeLedgers yields the union of two sequences of ledgers that are sorted by order, and ends after yielding an error.
func mergeLedgers(first, second iter.Seq2[chain.Sequence, error], order index.Order) iter.Seq2[chain.Sequence, error] {
	return func(yield func(chain.Sequence, error) bool) {
		pullSecond, stop := iter.Pull2(second)
		defer stop()
		next, nextError, hasNext := pullSecond()
		for sequence, err := range first {
			for err == nil && hasNext && (nextError != nil || next == sequence || (next < sequence) == (order == index.Ascending)) {
				if (nextError != nil || next != sequence) && (!yield(next, nextError) || nextError != nil) {
					return
				}
				next, nextError, hasNext = pullSecond()
			}
			if !yield(sequence, err) || err != nil {
				return
			}
		}
		for hasNext && yield(next, nextError) && nextError == nil {
			next, nextError, hasNext = pullSecond()
		}
	}
}

func (h *Handler) readActivity(ctx context.Context, scope statement.Scope, sequence chain.Sequence) (*statement.Activity, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	ledger, transactions, err := h.readTransactions(ctx, sequence)
	if err != nil {
		return nil, err
	}
	return statement.ExtractActivity(scope, sequence, ledger.CloseTime, transactions, networkID)
}

func (h *Handler) newSparseReconciler(ctx context.Context, account [32]byte) *statement.Reconciler {
	return statement.NewSparseReconciler(func(asset ledgerview.Asset, sequence chain.Sequence) (int64, error) {
		ledgerKey := ledgerview.EncodeBalanceKey(account, asset)
		entry, err := h.findEntry(ctx, ledgerKey, sequence)
		return ledgerview.GetBalance(ledgerKey, entry), err
	})
}

// readLedgerRows returns the rows that one ledger adds to the statement of account.
func (h *Handler) readLedgerRows(ctx context.Context, account [32]byte, sequence chain.Sequence) ([]statement.Row, error) {
	activity, err := h.readActivity(ctx, statement.Scope{Account: account}, sequence)
	if err != nil {
		return nil, err
	}
	return h.newSparseReconciler(ctx, account).AppendRows(nil, activity)
}
