package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// takerOrder is a request to convert one asset into another.
type takerOrder struct {
	taker          *envelope.AccountID
	sent, received envelope.Asset
	limit          trade
	mode           tradeMode
	// maxPrice, for modeOffer, is the worst acceptable price. A passive order does not accept it.
	maxPrice  envelope.Price
	isPassive bool
}

// isFilledBy reports whether total has the exact amount that a hop of a path payment needs.
func (o *takerOrder) isFilledBy(total trade) bool {
	return choose(o.mode == modeStrictSend, total.sent == o.limit.sent, total.received == o.limit.received)
}

func (o *takerOrder) acceptsPrice(price envelope.Price) bool {
	return o.mode != modeOffer || price.Compare(o.maxPrice) < choose(o.isPassive, 0, 1)
}

type conversionOutcome uint8

const (
	conversionComplete conversionOutcome = iota
	conversionPartial                    // no further offer is acceptable
	conversionCrossesSelf
	conversionExceedsLimit
)

// claimList holds the ClaimAtom values of one operation.
type claimList struct {
	encoded []byte
	count   int
}

func (c *claimList) reset() { c.encoded, c.count = c.encoded[:0], 0 }

// endClaim completes a ClaimAtom whose counterparty is appended already.
func (c *claimList) endClaim(order *takerOrder, amounts trade) {
	c.encoded = appendInt64(append(c.encoded, order.received...), amounts.received)
	c.encoded = appendInt64(append(c.encoded, order.sent...), amounts.sent)
	c.count++
}

func (c *claimList) appendXDR(buffer []byte) []byte {
	return append(appendInt32(buffer, c.count), c.encoded...)
}

func (a *Applier) appendOfferClaim(order *takerOrder, offer state.Offer, amounts trade) {
	if a.rules.hasPools {
		a.claims.encoded = appendInt32(a.claims.encoded, xdr.ClaimAtomTypeClaimAtomTypeOrderBook)
	}
	// The type of a V0 atom and its bare key have the layout of an account ID.
	a.claims.encoded = appendInt64(appendAccountID(a.claims.encoded, offer.Owner()), offer.ID())
	a.claims.endClaim(order, amounts)
}

func (a *Applier) isAtCrossingLimit() bool { return a.claims.count >= a.rules.maxCrossedOffers }

// convertWithBook crosses the best offers until order is exhausted. It changes
// the makers' entries and appends to a.claims; the caller settles with the taker.
func (a *Applier) convertWithBook(order *takerOrder) (total trade, outcome conversionOutcome) {
	remaining := order.limit
	// Since pools exist, a hop that starts at the limit fails even if its book is empty.
	if a.rules.hasPools && a.isAtCrossingLimit() && remaining.sent > 0 && remaining.received > 0 {
		return total, conversionExceedsLimit
	}
	for remaining.sent > 0 && remaining.received > 0 {
		offer, isFound := a.state.FindBestOffer(order.received, order.sent)
		switch {
		case !isFound:
			return total, choose(a.rules.hasLiabilities, conversionPartial, conversionComplete)
		case !order.acceptsPrice(offer.Terms().Price):
			return total, conversionPartial
		case *offer.Owner() == *order.taker:
			return total, conversionCrossesSelf
		case a.isAtCrossingLimit():
			return total, conversionExceedsLimit
		}
		a.patchPublicNetworkOffer(offer)
		a.reads.AddOfferBacking(offer.Owner(), order.received, order.sent)
		a.warmer.Warm(a.state)
		var amounts trade
		var makerStays, isCrossed bool
		if a.rules.hasLiabilities {
			amounts, makerStays = a.crossOffer(order, offer, remaining)
		} else if amounts, isCrossed = a.crossLegacyOffer(order, offer, remaining); !isCrossed {
			return total, conversionPartial
		}
		require(amounts.sent <= remaining.sent && amounts.received <= remaining.received, "a trade is within the taker's limits")
		a.appendOfferClaim(order, offer, amounts)
		total = trade{total.sent + amounts.sent, total.received + amounts.received}
		remaining = trade{remaining.sent - amounts.sent, remaining.received - amounts.received}
		if makerStays {
			break
		}
		if offer.Exists() && remaining.sent > 0 && remaining.received > 0 {
			return total, conversionPartial
		}
	}
	return total, conversionComplete
}

// addOfferLiabilities adds sign times the liabilities of an offer to its owner's holdings.
func (a *Applier) addOfferLiabilities(offer state.Offer, selling, buying holding, sign int64) {
	terms := offer.Terms()
	sellingAmount, buyingAmount := a.rules.computeOfferLiabilities(terms.Price, terms.Amount, math.MaxInt64)
	a.addLiabilities(buying, state.Liabilities{Buying: sign * buyingAmount})
	a.addLiabilities(selling, state.Liabilities{Selling: sign * sellingAmount})
}

// releaseOfferLiabilities removes the liabilities of an offer of owner.
func (a *Applier) releaseOfferLiabilities(owner state.Account, offer state.Offer) {
	terms := offer.Terms()
	a.addOfferLiabilities(offer, a.loadAccountHolding(owner, terms.Selling), a.loadAccountHolding(owner, terms.Buying), -1)
}

// crossOffer trades with one offer by the rules from protocol 10.
func (a *Applier) crossOffer(order *takerOrder, offer state.Offer, remaining trade) (amounts trade, makerStays bool) {
	maker, terms := a.mustLoadAccount(offer.Owner()), offer.Terms()
	selling, buying := a.loadAccountHolding(maker, order.received), a.loadAccountHolding(maker, order.sent)
	a.addOfferLiabilities(offer, selling, buying, -1)
	maxSale, maxPurchase := a.getMaxSale(selling), a.getMaxPurchase(buying)
	amount := a.rules.adjustOfferAmount(terms.Price, min(terms.Amount, maxSale), maxPurchase)
	amounts, makerStays = a.rules.computeTrade(terms.Price, trade{sent: maxPurchase, received: amount}, remaining, order.mode)
	a.mustAddBalance(buying, amounts.sent)
	a.mustAddBalance(selling, -amounts.received)
	if makerStays {
		amount = a.rules.adjustOfferAmount(terms.Price, min(amount-amounts.received, a.getMaxSale(selling)), a.getMaxPurchase(buying))
	}
	if !makerStays || amount == 0 {
		a.deleteSubentry(maker, offer.Entry)
	} else {
		offer.SetAmount(amount)
		a.addOfferLiabilities(offer, selling, buying, 1)
	}
	return amounts, makerStays
}

// crossLegacyOffer trades with one offer by the rules before protocol 10, when
// offers can be unfunded. If no trade is possible, it changes nothing.
func (a *Applier) crossLegacyOffer(order *takerOrder, offer state.Offer, remaining trade) (amounts trade, isCrossed bool) {
	maker, terms := a.mustLoadAccount(offer.Owner()), offer.Terms()
	selling, buying := a.loadAccountHolding(maker, order.received), a.loadAccountHolding(maker, order.sent)
	amount := min(terms.Amount, a.getMaxSale(selling))
	if buying.kind != holdingNative {
		amount = min(amount, divideSaturating(multiply(a.getMaxPurchase(buying), terms.Price.Denominator), terms.Price.Numerator, roundDown))
	}
	amounts, isReduced := a.computeLegacyTrade(terms.Price, amount, remaining)
	if amounts.sent == 0 || amounts.received == 0 {
		if !isReduced {
			a.deleteSubentry(maker, offer.Entry)
		}
		return trade{}, !isReduced
	}
	savepoint := a.state.CreateSavepoint()
	if amount == amounts.received {
		a.deleteSubentry(maker, offer.Entry)
	} else {
		offer.SetAmount(amount - amounts.received)
	}
	if !a.addBalance(buying, amounts.sent) || !a.addBalance(selling, -amounts.received) {
		a.state.RollBack(savepoint)
		return trade{}, false
	}
	return amounts, true
}
