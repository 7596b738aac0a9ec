package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyPathPaymentStrictSend debits the source, converts forwards along the path, and credits the destination.
func (a *Applier) applyPathPaymentStrictSend(op *envelope.Operation, source state.Account) operationResult {
	p, assets, result := a.beginPathPayment(op, source, make([]envelope.Asset, 0, maxHopAssets))
	if !result.isSuccess() {
		return result
	}
	if code := a.debitSource(&p.payment, op.Amount); code != xdr.PaymentResultCodePaymentSuccess {
		return a.getPathResult(&p, code)
	}
	amount := op.Amount
	for index, received := range assets[1:] {
		sent := assets[index]
		if sent.Equal(received) {
			continue
		}
		if !a.checkIssuer(&p.payment, received) {
			return a.getPathResult(&p, xdr.PaymentResultCodePaymentNoIssuer)
		}
		total, result := a.convertHop(&takerOrder{
			taker: op.Source, sent: sent, received: received, limit: trade{sent: amount, received: math.MaxInt64}, mode: modeStrictSend,
		})
		if !result.isSuccess() {
			return result
		}
		amount = total.received
	}
	if amount < op.CounterAmount {
		return newResult(xdr.PathPaymentStrictSendResultCodePathPaymentStrictSendUnderDestmin)
	}
	if code := a.creditDestination(&p.payment, p.destination, amount); code != xdr.PaymentResultCodePaymentSuccess {
		return a.getPathResult(&p, code)
	}
	a.payload = a.claims.appendXDR(a.payload)
	a.appendDelivery(op, amount)
	return operationResult{}
}
