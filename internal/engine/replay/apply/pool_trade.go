package apply

import (
	"bytes"
	"crypto/sha256"
	"math"
	"math/big"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

const (
	basisPoints        = 10_000
	poolFeeBasisPoints = xdr.LiquidityPoolFeeV18
)

// computePoolID returns the ID of the pool of two assets in ascending order.
func computePoolID(first, second envelope.Asset) state.PoolID {
	parameters := appendInt32(make([]byte, 0, 4+2*envelope.MaxAssetBytes+4), xdr.LiquidityPoolTypeLiquidityPoolConstantProduct)
	return sha256.Sum256(appendInt32(append(append(parameters, first...), second...), poolFeeBasisPoints))
}

// convertWithBookOrPool executes a hop of a path payment. The book is used if
// there is no usable pool, or if it completes the hop at a strictly better price.
func (a *Applier) convertWithBookOrPool(order *takerOrder) (trade, conversionOutcome) {
	if !a.rules.hasPools || a.ledger.Flags&xdr.LedgerHeaderFlagsDisableLiquidityPoolTradingFlag != 0 || a.isAtCrossingLimit() {
		return a.convertWithBook(order)
	}
	sentIndex := choose(bytes.Compare(order.sent, order.received) < 0, 0, 1)
	var assets [2]envelope.Asset
	assets[sentIndex], assets[1-sentIndex] = order.sent, order.received
	poolID := computePoolID(assets[0], assets[1])
	pool := a.state.LoadPool(&poolID)
	if !pool.Exists() {
		return a.convertWithBook(order)
	}
	amounts := pool.Amounts()
	quote, isQuoted := a.quotePool(order, trade{sent: amounts.Reserves[sentIndex], received: amounts.Reserves[1-sentIndex]})
	if !isQuoted {
		return a.convertWithBook(order)
	}
	savepoint, claims := a.state.CreateSavepoint(), a.claims
	total, outcome := a.convertWithBook(order)
	if outcome == conversionComplete && multiply(quote.sent, total.received).isGreater(multiply(quote.received, total.sent)) {
		return total, outcome
	}
	a.state.RollBack(savepoint)
	amounts.Reserves[sentIndex] += quote.sent
	amounts.Reserves[1-sentIndex] -= quote.received
	pool.SetAmounts(amounts)
	a.claims.encoded, a.claims.count = a.claims.encoded[:len(claims.encoded)], claims.count
	a.claims.encoded = append(appendInt32(a.claims.encoded, xdr.ClaimAtomTypeClaimAtomTypeLiquidityPool), poolID[:]...)
	a.claims.endClaim(order, quote)
	return quote, conversionComplete
}

// quotePool returns the trade that fills order from a pool with the given reserves, if there is one.
func (a *Applier) quotePool(order *takerOrder, reserves trade) (quote trade, isQuoted bool) {
	const netBasisPoints = basisPoints - poolFeeBasisPoints
	if reserves.sent <= 0 || reserves.received <= 0 {
		return trade{}, false
	}
	dividend, divisor, term := &a.bigIntegers[0], &a.bigIntegers[1], &a.bigIntegers[2]
	maxSent := math.MaxInt64 - reserves.sent
	if order.mode == modeStrictSend {
		if quote.sent = order.limit.sent; quote.sent > maxSent {
			return trade{}, false
		}
		a.setProduct(dividend, netBasisPoints, quote.sent, reserves.received)
		divisor.Add(a.setProduct(divisor, basisPoints, reserves.sent, 1), a.setProduct(term, netBasisPoints, quote.sent, 1))
		quote.received, isQuoted = a.divideBig(dividend, divisor, roundDown)
		return quote, isQuoted && quote.received != 0
	}
	if quote.received = order.limit.received; quote.received >= reserves.received {
		return trade{}, false
	}
	a.setProduct(dividend, basisPoints, reserves.sent, quote.received)
	a.setProduct(divisor, netBasisPoints, reserves.received-quote.received, 1)
	quote.sent, isQuoted = a.divideBig(dividend, divisor, roundUp)
	return quote, isQuoted && quote.sent <= maxSent
}

// setProduct sets product, one of the first three of a.bigIntegers, to x times y times z.
func (a *Applier) setProduct(product *big.Int, x, y, z int64) *big.Int {
	first, second, partial := &a.bigIntegers[3], &a.bigIntegers[4], &a.bigIntegers[5]
	partial.Mul(first.SetInt64(x), second.SetInt64(y))
	return product.Mul(partial, first.SetInt64(z))
}

func (a *Applier) divideBig(dividend, divisor *big.Int, mode rounding) (quotient int64, fits bool) {
	result, remainder := a.bigIntegers[3].QuoRem(dividend, divisor, &a.bigIntegers[4])
	if mode == roundUp && remainder.Sign() != 0 {
		result.Add(result, remainder.SetInt64(1))
	}
	return result.Int64(), result.IsInt64()
}
