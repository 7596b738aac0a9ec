package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// offerRequest is any of the three offer operations, in the terms of a sell offer.
// The operations' result codes are equal.
type offerRequest struct {
	*envelope.Operation
	price envelope.Price      // of the sold asset, in the bought one
	isBuy bool                // whether Amount is to be bought instead of sold
	flags xdr.OfferEntryFlags // of a new offer
}

// getLimit returns what the operation still allows to send and receive after traded.
func (r *offerRequest) getLimit(traded trade) trade {
	if r.isBuy {
		return trade{sent: math.MaxInt64, received: r.Amount - traded.received}
	}
	return trade{sent: r.Amount - traded.sent, received: math.MaxInt64}
}

func (a *Applier) validateOffer(request *offerRequest) xdr.ManageSellOfferResultCode {
	switch {
	case !request.Asset.IsValid(), !request.CounterAsset.IsValid(), request.Asset.Equal(request.CounterAsset),
		request.Amount < 0, !request.price.IsValid(), request.OfferID < 0 && a.rules.rejectsNegativeOfferID:
		return xdr.ManageSellOfferResultCodeManageSellOfferMalformed
	case request.OfferID == 0 && request.Amount == 0:
		return a.rules.emptyOfferCode
	}
	return xdr.ManageSellOfferResultCodeManageSellOfferSuccess
}

func (a *Applier) checkOfferHoldings(request *offerRequest, selling, buying holding) xdr.ManageSellOfferResultCode {
	switch {
	case a.isIssuerMissing(request.Asset):
		return xdr.ManageSellOfferResultCodeManageSellOfferSellNoIssuer
	case selling.kind == holdingLine && !selling.exists():
		return xdr.ManageSellOfferResultCodeManageSellOfferSellNoTrust
	case selling.kind == holdingLine && selling.line().Balance() == 0:
		return xdr.ManageSellOfferResultCodeManageSellOfferUnderfunded
	case !selling.isAuthorized():
		return xdr.ManageSellOfferResultCodeManageSellOfferSellNotAuthorized
	case a.isIssuerMissing(request.CounterAsset):
		return xdr.ManageSellOfferResultCodeManageSellOfferBuyNoIssuer
	case buying.kind == holdingLine && !buying.exists():
		return xdr.ManageSellOfferResultCodeManageSellOfferBuyNoTrust
	case !buying.isAuthorized():
		return xdr.ManageSellOfferResultCodeManageSellOfferBuyNotAuthorized
	}
	return xdr.ManageSellOfferResultCodeManageSellOfferSuccess
}

// manageOffer creates, updates or deletes an offer. A failure changes no entry, under any protocol.
func (a *Applier) manageOffer(request *offerRequest, source state.Account) operationResult {
	if code := a.validateOffer(request); code != xdr.ManageSellOfferResultCodeManageSellOfferSuccess {
		return newResult(code)
	}
	savepoint := a.state.CreateSavepoint()
	result := a.executeOffer(request, source)
	if !result.isSuccess() {
		a.rollBack(savepoint)
	}
	return result
}

func (a *Applier) executeOffer(request *offerRequest, source state.Account) operationResult {
	var selling, buying holding
	if request.Amount > 0 {
		selling, buying = a.loadAccountHolding(source, request.Asset), a.loadAccountHolding(source, request.CounterAsset)
		if code := a.checkOfferHoldings(request, selling, buying); code != xdr.ManageSellOfferResultCodeManageSellOfferSuccess {
			return newResult(code)
		}
	}
	// While it crosses the book, the offer has no entry and no liabilities. hasReserve tells whether it still counts as a subentry.
	isNew := request.OfferID == 0
	hasReserve := !isNew || a.rules.hasSponsorship
	extension := append(make(state.Extension, 0, state.MaxExtensionBytes), state.NoExtension...)
	var offer state.Offer
	if !isNew {
		offer = a.state.LoadOffer(request.Source, request.OfferID)
		if !offer.Exists() {
			return newResult(xdr.ManageSellOfferResultCodeManageSellOfferNotFound)
		}
		if a.rules.hasLiabilities {
			a.releaseOfferLiabilities(source, offer)
		}
		request.flags, extension = offer.Terms().Flags, append(extension[:0], offer.Extension()...)
		offer.Remove()
	} else if hasReserve {
		sponsor, outcome := a.reserveSubentry(source, 1)
		if outcome != reserveGranted {
			return getReserveResult(outcome, xdr.ManageSellOfferResultCodeManageSellOfferLowReserve)
		}
		if sponsor != nil {
			extension = state.AppendExtension(extension[:0], sponsor)
		}
	}

	a.claims.reset()
	var amount int64
	if request.Amount > 0 {
		var result operationResult
		if amount, result = a.crossWithOffer(request, source, selling, buying, hasReserve); !result.isSuccess() {
			return result
		}
	}
	if amount == 0 {
		if hasReserve {
			a.openSource(source)
			a.removeSubentry(source, extension.Sponsor(), 1)
		}
		a.payload = appendInt32(a.claims.appendXDR(a.payload), xdr.ManageOfferEffectManageOfferDeleted)
		return operationResult{}
	}

	if !hasReserve {
		a.openSource(source)
		if _, outcome := a.reserveSubentry(source, 1); outcome != reserveGranted {
			return getReserveResult(outcome, xdr.ManageSellOfferResultCodeManageSellOfferLowReserve)
		}
	}
	effect := xdr.ManageOfferEffectManageOfferUpdated
	if isNew {
		a.state.IDPool++
		offer, effect = a.state.LoadNewOffer(request.Source, int64(a.state.IDPool)), xdr.ManageOfferEffectManageOfferCreated
	}
	offer.Create(state.OfferTerms{Selling: request.Asset, Buying: request.CounterAsset, Amount: amount, Price: request.price, Flags: request.flags}, extension)
	if a.rules.hasLiabilities {
		a.addOfferLiabilities(offer, selling, buying, 1)
	}
	a.payload = append(appendInt32(a.claims.appendXDR(a.payload), effect), offer.Body()...)
	return operationResult{}
}

// crossWithOffer trades as far as the offer's price allows, and returns the amount that is left to sell.
func (a *Applier) crossWithOffer(request *offerRequest, source state.Account, selling, buying holding, hasReserve bool) (int64, operationResult) {
	limit, result := a.computeOfferLimit(request, source, selling, buying, hasReserve)
	switch {
	case !result.isSuccess():
		return 0, result
	case limit.received == 0:
		return 0, newResult(xdr.ManageSellOfferResultCodeManageSellOfferLineFull)
	}
	total, outcome := a.convertWithBook(&takerOrder{
		taker: request.Source, sent: request.Asset, received: request.CounterAsset, limit: limit,
		maxPrice: request.price.Invert(), isPassive: request.flags&xdr.OfferEntryFlagsPassiveFlag != 0,
	})
	switch outcome {
	case conversionCrossesSelf:
		return 0, newResult(xdr.ManageSellOfferResultCodeManageSellOfferCrossSelf)
	case conversionExceedsLimit:
		return 0, newOuterResult(xdr.OperationResultCodeOpExceededWorkLimit)
	}
	if total.received > 0 {
		if selling.kind == holdingNative || buying.kind == holdingNative {
			a.openSource(source)
		}
		a.mustAddBalance(buying, total.received)
		a.mustAddBalance(selling, -total.sent)
	}
	switch {
	case !a.rules.hasLiabilities:
		return limit.sent - total.sent, operationResult{}
	case outcome == conversionComplete:
		return 0, operationResult{}
	}
	limit = request.getLimit(total)
	return a.rules.adjustOfferAmount(request.price, min(a.getMaxSale(selling), limit.sent), min(a.getMaxPurchase(buying), limit.received)), operationResult{}
}

// computeOfferLimit returns the most that the offer can send and receive. It changes no entry.
func (a *Applier) computeOfferLimit(request *offerRequest, source state.Account, selling, buying holding, hasReserve bool) (trade, operationResult) {
	setsReserveAside := !hasReserve && (a.rules.hasLiabilities || a.rules.reservesForNativeOffer && request.Asset.IsNative())
	if setsReserveAside || a.isSourceStale(source) {
		defer a.rollBack(a.state.CreateSavepoint())
		a.openSource(source)
	}
	if setsReserveAside {
		if _, outcome := a.reserveSubentry(source, 1); outcome != reserveGranted {
			return trade{}, getReserveResult(outcome, xdr.ManageSellOfferResultCodeManageSellOfferLowReserve)
		}
	}
	limit := request.getLimit(trade{})
	if !a.rules.hasLiabilities {
		maxPurchase := a.getMaxPurchase(buying)
		affordable := divideSaturating(multiply(maxPurchase, request.price.Denominator), request.price.Numerator, roundDown)
		return trade{sent: min(a.getMaxSale(selling), affordable, limit.sent), received: maxPurchase}, operationResult{}
	}
	spendable, receivable := a.getSpendable(selling), a.getReceivable(buying)
	switch sellingAmount, buyingAmount := a.rules.computeOfferLiabilities(request.price, limit.sent, limit.received); {
	case receivable < buyingAmount:
		return trade{}, newResult(xdr.ManageSellOfferResultCodeManageSellOfferLineFull)
	case spendable < sellingAmount:
		return trade{}, newResult(xdr.ManageSellOfferResultCodeManageSellOfferUnderfunded)
	}
	return trade{sent: min(spendable, limit.sent), received: min(receivable, limit.received)}, operationResult{}
}
