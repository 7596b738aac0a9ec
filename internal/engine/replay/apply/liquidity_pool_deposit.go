package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyPoolDeposit(op *envelope.Operation, source state.Account) operationResult {
	maxAmounts := [2]int64{op.Amount, op.CounterAmount}
	if min(op.Amount, op.CounterAmount) <= 0 || !op.Price.IsValid() || !op.MaxPrice.IsValid() || op.Price.Compare(op.MaxPrice) > 0 {
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositMalformed)
	}
	line := newLineHolding(a.state.LoadPoolShareLine(op.Source, op.ID))
	if !line.exists() {
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositNoTrust)
	}
	pool := a.mustLoadPool(op.ID)
	var funds [2]holding
	for index, asset := range pool.Assets() {
		funds[index] = a.loadAccountHolding(source, asset)
		funds[index].touch()
	}
	if !funds[0].isAuthorized() || !funds[1].isAuthorized() {
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositNotAuthorized)
	}
	amounts := pool.Amounts()
	deposit, shares := a.computeDeposit(maxAmounts, &amounts)
	switch {
	case a.getSpendable(funds[0]) < deposit[0], a.getSpendable(funds[1]) < deposit[1]:
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositUnderfunded)
	case deposit[0] == 0, deposit[1] == 0,
		multiply(deposit[1], op.Price.Numerator).isGreater(multiply(deposit[0], op.Price.Denominator)),
		multiply(deposit[0], op.MaxPrice.Denominator).isGreater(multiply(deposit[1], op.MaxPrice.Numerator)):
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositBadPrice)
	case a.getReceivable(line) < shares:
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositLineFull)
	case amounts.Reserves[0] > math.MaxInt64-deposit[0], amounts.Reserves[1] > math.MaxInt64-deposit[1], amounts.TotalShares > math.MaxInt64-shares:
		return newResult(xdr.LiquidityPoolDepositResultCodeLiquidityPoolDepositPoolFull)
	}
	for index, amount := range deposit {
		a.mustAddBalance(funds[index], -amount)
		amounts.Reserves[index] += amount
	}
	a.mustAddBalance(line, shares)
	amounts.TotalShares += shares
	pool.SetAmounts(amounts)
	return operationResult{}
}

// computeDeposit returns the largest deposit in the pool's proportion, and the shares that it buys.
func (a *Applier) computeDeposit(maxAmounts [2]int64, pool *state.PoolAmounts) (deposit [2]int64, shares int64) {
	if pool.TotalShares == 0 {
		product := a.setProduct(&a.bigIntegers[0], maxAmounts[0], maxAmounts[1], 1)
		return maxAmounts, product.Sqrt(product).Int64()
	}
	firstShares, firstFits := divide(multiply(pool.TotalShares, maxAmounts[0]), pool.Reserves[0], roundDown)
	secondShares, secondFits := divide(multiply(pool.TotalShares, maxAmounts[1]), pool.Reserves[1], roundDown)
	require(firstFits || secondFits, "the shares fit 63 bits")
	shares = min(firstShares, secondShares)
	for index, reserve := range pool.Reserves {
		deposit[index] = mustDivide(multiply(shares, reserve), pool.TotalShares, roundUp)
	}
	return deposit, shares
}
