package apply

import (
	"math"

	"ledgersync/internal/engine/replay/envelope"
)

// This file holds the arithmetic of one trade between a taker and the maker of
// an offer. A price is the offer's: what the taker sends for one unit received.

// trade holds amounts, or limits on amounts, from the taker's side.
type trade struct{ sent, received int64 }

// tradeMode tells which amount of a trade must be exact.
type tradeMode uint8

const (
	modeOffer tradeMode = iota
	modeStrictReceive
	modeStrictSend
)

var unlimitedTrade = trade{math.MaxInt64, math.MaxInt64}

// computeValue returns the smaller of both limits, in units of the sent asset times the price's denominator.
func (limit trade) computeValue(price envelope.Price) uint128 {
	sent, received := multiply(limit.sent, price.Denominator), multiply(limit.received, price.Numerator)
	return choose(sent.isGreater(received), received, sent)
}

// roundTrade applies the rounding rule of protocol 10, which favors the side
// that is not exhausted. makerStays tells whether that is the maker.
func (r *rules) roundTrade(price envelope.Price, maker, taker trade, mode tradeMode) (result trade, makerStays bool) {
	makerValue, takerValue := maker.computeValue(price), taker.computeValue(price)
	makerStays = makerValue.isGreater(takerValue)
	value := choose(makerStays, takerValue, makerValue)
	switch {
	case makerStays && mode == modeStrictSend:
		result = trade{sent: min(taker.sent, maker.sent), received: mustDivide(value, price.Numerator, roundDown)}
	case price.Numerator > price.Denominator || makerStays && mode == modeStrictReceive:
		result.received = mustDivide(value, price.Numerator, roundDown)
		if r.keepsLastUnit && !makerStays {
			result.received = min(maker.received, computeMaxAmount(maker.sent, price))
		}
		result.sent = mustDivide(multiply(result.received, price.Numerator), price.Denominator, choose(makerStays, roundUp, roundDown))
	default:
		result.sent = mustDivide(value, price.Denominator, roundDown)
		if r.keepsLastUnit && makerStays {
			result.sent = min(taker.sent, computeMaxAmount(taker.received, price.Invert()))
		}
		result.received = mustDivide(multiply(result.sent, price.Denominator), price.Numerator, choose(makerStays, roundDown, roundUp))
	}
	require(result.received <= min(maker.received, taker.received) && result.sent <= min(maker.sent, taker.sent), "a trade is within its limits")
	return result, makerStays
}

// computeMaxAmount returns the largest amount whose proceeds at price, rounded down, are at most maxProceeds.
func computeMaxAmount(maxProceeds int64, price envelope.Price) int64 {
	if maxProceeds == math.MaxInt64 {
		return divideSaturating(multiply(maxProceeds, price.Denominator), price.Numerator, roundDown)
	}
	return divideSaturating(multiply(maxProceeds+1, price.Denominator).subtract(uint128{low: 1}), price.Numerator, roundDown)
}

// computeTrade is roundTrade, except that a trade whose price is off by more than 1% is cancelled.
// In a path payment, any error in the maker's favor is accepted.
func (r *rules) computeTrade(price envelope.Price, maker, taker trade, mode tradeMode) (result trade, makerStays bool) {
	result, makerStays = r.roundTrade(price, maker, taker, mode)
	if result.sent == 0 || result.received == 0 {
		if mode != modeStrictSend {
			return trade{}, makerStays
		}
		require(result.sent > 0, "a strict send sends a positive amount")
		return result, makerStays
	}
	sentValue, receivedValue := multiply(result.sent, 100*int64(price.Denominator)), multiply(result.received, 100*int64(price.Numerator))
	order := sentValue.compare(receivedValue)
	require(order == 0 || order > 0 == makerStays, "rounding favors the side that stays")
	difference := choose(order > 0, sentValue.subtract(receivedValue), receivedValue.subtract(sentValue))
	if !difference.isGreater(multiply(result.received, price.Numerator)) {
		return result, makerStays
	}
	if mode == modeOffer {
		return trade{}, makerStays
	}
	require(order > 0, "the price error is at most 1%")
	return result, makerStays
}

// adjustOfferAmount returns the amount of an offer that an unlimited taker could take whole.
func (r *rules) adjustOfferAmount(price envelope.Price, maxSale, maxPurchase int64) int64 {
	result, _ := r.computeTrade(price, trade{sent: maxPurchase, received: maxSale}, unlimitedTrade, modeOffer)
	return result.received
}

// computeOfferLiabilities returns what an offer with the given limits can sell and buy at most.
func (r *rules) computeOfferLiabilities(price envelope.Price, maxSale, maxPurchase int64) (selling, buying int64) {
	result, _ := r.roundTrade(price, trade{sent: maxPurchase, received: maxSale}, unlimitedTrade, modeOffer)
	return result.received, result.sent
}

// computeLegacyTrade applies the rounding rules before protocol 10 to an offer that
// can deliver amount. isReduced tells whether a limit of the taker, or an overflow, cut the trade.
func (a *Applier) computeLegacyTrade(price envelope.Price, amount int64, taker trade) (result trade, isReduced bool) {
	result.received = min(amount, taker.received)
	cost, fits := divide(multiply(result.received, price.Numerator), price.Denominator, choose(a.rules.roundsPaymentDown, roundDown, roundUp))
	result.sent = min(cost, taker.sent)
	isReduced = amount > taker.received || cost > taker.sent
	if a.rules.roundsPaymentDown {
		result.received = mustDivide(multiply(result.sent, price.Denominator), price.Numerator, roundDown)
		return result, isReduced
	}
	result.received = min(result.received, divideSaturating(multiply(result.sent, price.Denominator), price.Numerator, roundDown))
	return result, isReduced || !fits
}
