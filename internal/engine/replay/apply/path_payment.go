package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// maxHopAssets is the number of assets of the longest path, with both ends.
const maxHopAssets = envelope.MaxPathAssets + 2

// pathPayment holds what both path payments share.
type pathPayment struct {
	payment
	destination holding
}

// beginPathPayment validates op and appends its assets, from the sent one to the delivered one, to assets.
func (a *Applier) beginPathPayment(op *envelope.Operation, source state.Account, assets []envelope.Asset) (pathPayment, []envelope.Asset, operationResult) {
	assets = append(op.Path.AppendAssets(append(assets, op.Asset)), op.CounterAsset)
	isValid := op.Amount > 0 && op.CounterAmount > 0
	for _, asset := range assets {
		isValid = isValid && asset.IsValid()
	}
	if !isValid {
		return pathPayment{}, nil, newResult(xdr.PaymentResultCodePaymentMalformed)
	}
	a.claims.reset()
	p := pathPayment{payment: newPayment(op, source, op.CounterAsset)}
	var code xdr.PaymentResultCode
	p.destination, code = a.loadDestination(&p.payment)
	return p, assets, newResult(code)
}

// getPathResult converts the code of a step, and writes the body that NO_ISSUER has.
func (a *Applier) getPathResult(p *pathPayment, code xdr.PaymentResultCode) operationResult {
	if code == xdr.PaymentResultCodePaymentNoIssuer {
		a.payload = append(a.payload, p.assetWithoutIssuer...)
	}
	return newResult(code)
}

// convertHop executes one hop of a path payment completely, or fails.
func (a *Applier) convertHop(order *takerOrder) (trade, operationResult) {
	switch total, outcome := a.convertWithBookOrPool(order); {
	case outcome == conversionCrossesSelf:
		return total, newResult(xdr.PathPaymentStrictReceiveResultCodePathPaymentStrictReceiveOfferCrossSelf)
	case outcome == conversionExceedsLimit:
		return total, newOuterResult(xdr.OperationResultCodeOpExceededWorkLimit)
	case outcome != conversionComplete, !order.isFilledBy(total):
		return total, newResult(xdr.PathPaymentStrictReceiveResultCodePathPaymentStrictReceiveTooFewOffers)
	default:
		return total, operationResult{}
	}
}

// appendDelivery appends the SimplePaymentResult that ends a successful result.
func (a *Applier) appendDelivery(op *envelope.Operation, amount int64) {
	a.payload = appendInt64(append(appendAccountID(a.payload, op.Destination), op.CounterAsset...), amount)
}
