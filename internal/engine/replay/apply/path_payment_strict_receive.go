package apply

import (
	"math"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyPathPaymentStrictReceive credits the destination, converts backwards along the path, and debits the source.
func (a *Applier) applyPathPaymentStrictReceive(op *envelope.Operation, source state.Account) operationResult {
	p, assets, result := a.beginPathPayment(op, source, make([]envelope.Asset, 0, maxHopAssets))
	if !result.isSuccess() {
		return result
	}
	if code := a.creditDestination(&p.payment, p.destination, op.CounterAmount); code != xdr.PaymentResultCodePaymentSuccess {
		return a.getPathResult(&p, code)
	}
	amount, hopClaims := op.CounterAmount, make([][]byte, 0, maxHopAssets)
	for index := len(assets) - 1; index > 0; index-- {
		sent, received := assets[index-1], assets[index]
		if sent.Equal(received) {
			continue
		}
		if !a.checkIssuer(&p.payment, sent) {
			return a.getPathResult(&p, xdr.PaymentResultCodePaymentNoIssuer)
		}
		claimsStart := len(a.claims.encoded)
		total, result := a.convertHop(&takerOrder{
			taker: op.Source, sent: sent, received: received, limit: trade{sent: math.MaxInt64, received: amount}, mode: modeStrictReceive,
		})
		if !result.isSuccess() {
			return result
		}
		amount, hopClaims = total.sent, append(hopClaims, a.claims.encoded[claimsStart:])
	}
	if amount > op.Amount {
		return newResult(xdr.PathPaymentStrictReceiveResultCodePathPaymentStrictReceiveOverSendmax)
	}
	if code := a.debitSource(&p.payment, amount); code != xdr.PaymentResultCodePaymentSuccess {
		return a.getPathResult(&p, code)
	}
	a.payload = appendInt32(a.payload, a.claims.count)
	for _, claims := range slices.Backward(hopClaims) {
		a.payload = append(a.payload, claims...)
	}
	a.appendDelivery(op, op.CounterAmount)
	return operationResult{}
}
