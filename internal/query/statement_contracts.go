package query

import (
	"context"
	"iter"
	"math/big"
	"slices"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

// This file reads the statement of a contract's assets, and anyone's statement of a SEP-41 token.

// minTokenBatchSize is the number of ledgers in the first batch of a token's opening balance.
const minTokenBatchSize = 4

// readContractActivities yields the activity of each ledger that has one of keys.
func (h *Handler) readContractActivities(ctx context.Context, request *statementRequest, keys []index.Key, within chain.Range,
	window *readWindow) iter.Seq2[*statement.ContractActivity, error] {
	scope := statement.ContractScope{Holder: request.account.Unmux(), Token: request.token}
	candidates := h.backend.SearchUnion(ctx, keys, within, index.Ascending, request.limit+1)
	return mapLedgers(ctx, candidates, window.getSize,
		func(ctx context.Context, sequence chain.Sequence) (*statement.ContractActivity, error) {
			return h.readContractActivity(ctx, scope, sequence)
		})
}

// visitContractMovements is visitMovements for the ledgers with one of keys.
func (h *Handler) visitContractMovements(ctx context.Context, request *statementRequest, keys []index.Key, within chain.Range,
	visit visitRowsFunc, reconciler *statement.ContractReconciler) error {
	var rows []statement.Row
	window := &readWindow{request: request}
	for activity, err := range h.readContractActivities(ctx, request, keys, within, window) {
		if err != nil {
			return err
		}
		group := rowGroup{ledger: activity.Ledger, tokenBalanceBefore: reconciler.Holdings[0].Amount}
		if rows, err = reconciler.AppendRows(rows[:0], activity); err != nil {
			return err
		}
		group.rows, group.tokenBalanceAfter = rows, reconciler.Holdings[0].Amount
		window.addLedger(group.rows)
		request.addOmittedTokens(activity.OmittedTokens)
		if err := visit(group); err != nil {
			return err
		}
	}
	return nil
}

// visitBalanceRows visits the opening or the closing balances of reconciler.
func (h *Handler) visitBalanceRows(ctx context.Context, request *statementRequest, rowType movement.Type, visit visitRowsFunc,
	reconciler *statement.ContractReconciler) error {
	sequence, groupLedger := request.ledgers.Last, request.ledgers.Last+1
	if rowType == statement.TypeOpeningBalance {
		sequence, groupLedger = request.ledgers.First-1, request.ledgers.First-1
	}
	header, err := h.readExcerpt(ctx, sequence, ledgerview.Selection{})
	if err != nil {
		return err
	}
	balance := reconciler.Holdings[0].Amount
	return visit(rowGroup{
		ledger: groupLedger, rows: reconciler.ListBalanceRows(rowType, sequence, header.CloseTime),
		tokenBalanceBefore: balance, tokenBalanceAfter: balance,
	})
}

// sumTokenBalance returns the balance after ledger asOf. It visits a group without rows after each batch, at which a page may end.
func (h *Handler) sumTokenBalance(ctx context.Context, request *statementRequest, asOf chain.Sequence, visit visitRowsFunc) (
	*big.Int, error,
) {
	scan := tokenScan{
		handler: h, asOf: asOf, token: request.token, holder: request.account.Unmux(),
		nextLedger: request.firstUnsummed, sums: tokenSums{request.token: request.tokenBalance},
	}
	for batchSize := minTokenBatchSize; scan.nextLedger != 0 && scan.nextLedger <= asOf; batchSize = min(2*batchSize, maxFirstBatchSize) {
		batch, err := scan.planBatch(ctx, batchSize, 1)
		if err == nil {
			scan.sums, err = scan.sumBatch(ctx, batch)
		}
		if err == nil && !batch.isLast {
			err = visit(rowGroup{ledger: batch.nextLedger - 1, tokenBalanceAfter: scan.sums[request.token]})
		}
		if err != nil {
			return nil, err
		}
		scan.nextLedger = batch.nextLedger
	}
	return scan.sums[request.token], nil
}

func (h *Handler) visitTokenStatement(ctx context.Context, request *statementRequest, visit visitRowsFunc) error {
	keys := []index.Key{index.NewHeldTokenList(request.account.Key).GetKey(index.ComputeMember(request.token.Key))}
	remaining := request.getRemainingLedgers()
	balance, err := h.sumTokenBalance(ctx, request, remaining.First-1, visit)
	reconciler := &statement.ContractReconciler{Holdings: []statement.Holding{{ContractID: request.token.Key, Amount: balance}}}
	if err == nil && request.start < remaining.First {
		err = h.visitBalanceRows(ctx, request, statement.TypeOpeningBalance, visit, reconciler)
	}
	if err == nil {
		err = h.visitContractMovements(ctx, request, keys, remaining, visit, reconciler)
	}
	if err != nil {
		return err
	}
	return h.visitBalanceRows(ctx, request, statement.TypeClosingBalance, visit, reconciler)
}

// findHoldings returns the balances of the request's contract after ledger asOf: that of its asset, or else all.
func (h *Handler) findHoldings(ctx context.Context, request *statementRequest, asOf chain.Sequence) (
	holdings []statement.Holding, _ error,
) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	held := []heldBalance{{asset: request.asset}}
	if request.asset == "" {
		held, err = h.findHeldBalances(ctx, request.account.Key, asOf, limitParallelReads(ctx, maxParallelReads))
	} else {
		_, held[0].ContractBalance, err = h.findHeldBalance(ctx, request.account.Key, request.asset, asOf)
	}
	for _, current := range held {
		contractID := current.asset.ComputeContractID(networkID)
		holdings = append(holdings, statement.Holding{ContractID: contractID, Asset: current.asset, Amount: current.Stroops})
	}
	return holdings, err
}

func (h *Handler) visitContractStatement(ctx context.Context, request *statementRequest, visit visitRowsFunc) error {
	remaining := request.getRemainingLedgers()
	if hasExisted, err := h.hasContractExisted(ctx, request.account.Key, remaining.Last); err != nil || !hasExisted {
		return err
	}
	closing, err := h.findHoldings(ctx, request, remaining.Last)
	if err != nil {
		return err
	}
	if len(closing) == 0 { // Only the statement of a contract that does not exist has no rows.
		closing = []statement.Holding{{Asset: ledgerview.NativeAsset, Amount: new(big.Int)}}
	}
	previous, err := h.findHoldings(ctx, request, remaining.First-1)
	if err != nil {
		return err
	}
	reconciler := &statement.ContractReconciler{Holdings: slices.Clone(closing), IsFiltered: request.asset != ""}
	// Transfers that cancel need not change an entry, and a restoration has no event.
	keys := []index.Key{index.NewContractTopicKey(request.account.Key)}
	for i := range reconciler.Holdings {
		opening := &reconciler.Holdings[i]
		opening.Amount = new(big.Int)
		if j := slices.IndexFunc(previous, func(other statement.Holding) bool { return other.Asset == opening.Asset }); j >= 0 {
			opening.Amount = previous[j].Amount
		}
		keys = append(keys, index.NewEntryKey(ledgerview.EncodeContractBalanceKey(opening.ContractID, request.account.Key)))
	}
	if request.start < remaining.First {
		err = h.visitBalanceRows(ctx, request, statement.TypeOpeningBalance, visit, reconciler)
	}
	if err == nil {
		err = h.visitContractMovements(ctx, request, keys, remaining, visit, reconciler)
	}
	if err == nil {
		err = reconciler.CheckClosing(closing, remaining.Last)
	}
	if err != nil {
		return err
	}
	return h.visitBalanceRows(ctx, request, statement.TypeClosingBalance, visit, reconciler)
}
