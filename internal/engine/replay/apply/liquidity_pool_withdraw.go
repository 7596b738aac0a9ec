package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyPoolWithdraw(op *envelope.Operation, source state.Account) operationResult {
	shares := op.Amount
	if shares <= 0 || min(op.MinAmounts[0], op.MinAmounts[1]) < 0 {
		return newResult(xdr.LiquidityPoolWithdrawResultCodeLiquidityPoolWithdrawMalformed)
	}
	line := newLineHolding(a.state.LoadPoolShareLine(op.Source, op.ID))
	switch {
	case !line.exists():
		return newResult(xdr.LiquidityPoolWithdrawResultCodeLiquidityPoolWithdrawNoTrust)
	case a.getSpendable(line) < shares:
		return newResult(xdr.LiquidityPoolWithdrawResultCodeLiquidityPoolWithdrawUnderfunded)
	}
	pool := a.mustLoadPool(op.ID)
	amounts := pool.Amounts()
	for index, asset := range pool.Assets() {
		amount := computeWithdrawal(shares, &amounts, index)
		switch {
		case amount < op.MinAmounts[index]:
			return newResult(xdr.LiquidityPoolWithdrawResultCodeLiquidityPoolWithdrawUnderMinimum)
		case !a.addBalance(a.loadAccountHolding(source, asset), amount):
			return newResult(xdr.LiquidityPoolWithdrawResultCodeLiquidityPoolWithdrawLineFull)
		}
		amounts.Reserves[index] -= amount
	}
	a.mustAddBalance(line, -shares)
	amounts.TotalShares -= shares
	pool.SetAmounts(amounts)
	return operationResult{}
}

// computeWithdrawal returns the part of one reserve that shares stand for.
func computeWithdrawal(shares int64, pool *state.PoolAmounts, assetIndex int) int64 {
	require(shares <= pool.TotalShares, "a share line holds at most all shares")
	return mustDivide(multiply(shares, pool.Reserves[assetIndex]), pool.TotalShares, roundDown)
}
