package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyPayment is a path payment without a path. It credits the destination
// before it debits the source, which decides the precedence of failures.
func (a *Applier) applyPayment(op *envelope.Operation, source state.Account) operationResult {
	switch {
	case op.Amount <= 0 || !op.Asset.IsValid():
		return newResult(xdr.PaymentResultCodePaymentMalformed)
	case *op.Destination == *op.Source && (op.Asset.IsNative() || a.rules.skipsCreditSelfPayment):
		return operationResult{}
	}
	payment := newPayment(op, source, op.Asset)
	destination, code := a.loadDestination(&payment)
	if code == xdr.PaymentResultCodePaymentSuccess {
		code = a.creditDestination(&payment, destination, op.Amount)
	}
	if code == xdr.PaymentResultCodePaymentSuccess {
		code = a.debitSource(&payment, op.Amount)
	}
	require(code != xdr.PaymentResultCodePaymentMalformed, "the destination's balance does not overflow")
	return newResult(code)
}

// payment holds what the three payment operations share. Their result codes are equal up to NO_ISSUER.
type payment struct {
	op             *envelope.Operation
	source         state.Account
	deliveredAsset envelope.Asset
	// isRedemption is set if an asset returns directly to its issuer, which then need not exist.
	isRedemption    bool
	wasSourceStored bool
	// assetWithoutIssuer is set with the code NO_ISSUER.
	assetWithoutIssuer envelope.Asset
}

func newPayment(op *envelope.Operation, source state.Account, deliveredAsset envelope.Asset) payment {
	return payment{
		op: op, source: source, deliveredAsset: deliveredAsset, wasSourceStored: source.Exists(),
		isRedemption: len(op.Path) == 0 && deliveredAsset.IsIssuedBy(op.Destination) && deliveredAsset.Equal(op.Asset),
	}
}

func (a *Applier) checkIssuer(p *payment, asset envelope.Asset) (isAccepted bool) {
	if !p.isRedemption && a.isIssuerMissing(asset) {
		p.assetWithoutIssuer = asset
		return false
	}
	return true
}

func (a *Applier) loadDestination(p *payment) (holding, xdr.PaymentResultCode) {
	destination := a.loadHolding(p.op.Destination, p.deliveredAsset)
	// An account with a trust line cannot be merged, so the line proves that the account exists.
	isProven := p.isRedemption || destination.kind != holdingIssuer && destination.exists()
	if !isProven && !a.state.LoadAccount(p.op.Destination).Exists() {
		return destination, xdr.PaymentResultCodePaymentNoDestination
	}
	return destination, xdr.PaymentResultCodePaymentSuccess
}

func (a *Applier) creditDestination(p *payment, destination holding, amount int64) xdr.PaymentResultCode {
	switch {
	case !a.checkIssuer(p, p.deliveredAsset):
		return xdr.PaymentResultCodePaymentNoIssuer
	case !destination.exists():
		return xdr.PaymentResultCodePaymentNoTrust
	case !destination.isAuthorized():
		return xdr.PaymentResultCodePaymentNotAuthorized
	case a.addBalance(destination, amount):
		return xdr.PaymentResultCodePaymentSuccess
	case destination.kind == holdingNative && !a.rules.reportsNativeLineFull:
		return xdr.PaymentResultCodePaymentMalformed
	}
	return xdr.PaymentResultCodePaymentLineFull
}

func (a *Applier) debitSource(p *payment, amount int64) xdr.PaymentResultCode {
	if p.op.Asset.IsNative() {
		return choose(a.debitSourceAccount(p.source, amount, p.wasSourceStored), xdr.PaymentResultCodePaymentSuccess, xdr.PaymentResultCodePaymentUnderfunded)
	}
	if !a.checkIssuer(p, p.op.Asset) {
		return xdr.PaymentResultCodePaymentNoIssuer
	}
	switch line := a.loadHolding(p.op.Source, p.op.Asset); {
	case !line.exists():
		return xdr.PaymentResultCodePaymentSrcNoTrust
	case !line.isAuthorized():
		return xdr.PaymentResultCodePaymentSrcNotAuthorized
	case !a.addBalance(line, -amount):
		return xdr.PaymentResultCodePaymentUnderfunded
	}
	return xdr.PaymentResultCodePaymentSuccess
}
