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
	return h.backend.SearchUnion(ctx, []index.Key{key, index.NewAccountTopicKey(account)}, within, order, batchSize)
}

func (h *Handler) readActivity(ctx context.Context, scope statement.Scope, sequence chain.Sequence) (*statement.Activity, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	if scope.IssuedAssetName != nil { // An event may name the asset without its issuer.
		ledger, transactions, err := h.readTransactions(ctx, sequence)
		if err != nil {
			return nil, err
		}
		return statement.ExtractActivity(scope, sequence, ledger.CloseTime, transactions, networkID)
	}
	excerpt, err := h.readExcerpt(ctx, sequence, ledgerview.Selection{Account: &scope.Account, MetaScope: ledgerview.MetaOfAll})
	if err != nil {
		return nil, err
	}
	transactions := make([]ledgerview.Transaction, len(excerpt.Transactions))
	for i := range transactions {
		transactions[i] = excerpt.Transactions[i].Transaction
	}
	return statement.ExtractActivity(scope, sequence, excerpt.CloseTime, transactions, networkID)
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
