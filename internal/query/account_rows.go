package query

import (
	"context"
	"iter"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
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
	closeTime, transactions, err := h.readAddressTransactions(ctx, movement.NewAccountAddress(scope.Account), sequence, ledgerview.MetaOfAll)
	if err != nil {
		return nil, err
	}
	return statement.ExtractActivity(scope, sequence, closeTime, transactions, networkID)
}

func (h *Handler) readContractActivity(ctx context.Context, scope statement.ContractScope, sequence chain.Sequence) (
	*statement.ContractActivity, error,
) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	closeTime, transactions, err := h.readAddressTransactions(ctx, scope.Holder, sequence, ledgerview.MetaOfContractTransactions)
	if err != nil {
		return nil, err
	}
	return statement.ExtractContractActivity(scope, sequence, closeTime, transactions, networkID)
}

// readAddressTransactions returns at least the transactions of one ledger that name an account or a contract.
func (h *Handler) readAddressTransactions(ctx context.Context, address movement.Address, sequence chain.Sequence,
	scope ledgerview.MetaScope) (closeTime int64, transactions []ledgerview.Transaction, _ error) {
	excerpt, err := h.readExcerpt(ctx, sequence, ledgerview.Selection{Account: &address.Key, MetaScope: scope})
	if err != nil {
		return 0, nil, err
	}
	transactions = make([]ledgerview.Transaction, len(excerpt.Transactions))
	for i := range transactions {
		transactions[i] = excerpt.Transactions[i].Transaction
	}
	return excerpt.CloseTime, transactions, nil
}

func (h *Handler) newSparseReconciler(ctx context.Context, account [32]byte) *statement.Reconciler {
	return statement.NewSparseReconciler(func(asset ledgerview.Asset, sequence chain.Sequence) (int64, error) {
		ledgerKey := ledgerview.EncodeBalanceKey(account, asset)
		entry, err := h.findEntry(ctx, ledgerKey, sequence)
		return ledgerview.GetBalance(ledgerKey, entry), err
	})
}

// readLedgerRows returns the rows that one ledger adds to the statement of an account or a contract.
func (h *Handler) readLedgerRows(ctx context.Context, holder movement.Address, sequence chain.Sequence) ([]statement.Row, error) {
	if holder.IsContract() {
		activity, err := h.readContractActivity(ctx, statement.ContractScope{Holder: holder}, sequence)
		if err != nil {
			return nil, err
		}
		return activity.ListMovementRows(), nil
	}
	activity, err := h.readActivity(ctx, statement.Scope{Account: holder.Key}, sequence)
	if err != nil {
		return nil, err
	}
	return h.newSparseReconciler(ctx, holder.Key).AppendRows(nil, activity)
}

// ownMovements is what one transaction moved for one account or contract. Both fields are nil if none was named.
type ownMovements struct {
	Movements []statement.Movement `json:"movements,omitzero"`
	// TokenMovements is apart, since its amounts have other units and are only what a contract states.
	TokenMovements []statement.Movement `json:"token_movements,omitzero"`
}

// selectOwnMovements takes the result of readLedgerRows for the ledger of transaction.
func (h *Handler) selectOwnMovements(holder movement.Address, rows []statement.Row, transaction *ledgerview.Transaction) (
	ownMovements, error,
) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return ownMovements{}, err
	}
	tokenMovements, err := statement.ListTokenMovements(holder, transaction, networkID)
	return ownMovements{statement.ListMovements(rows, transaction.Hash), tokenMovements}, err
}
