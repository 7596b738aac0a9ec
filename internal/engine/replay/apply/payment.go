package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyPayment credits the destination before it debits the source, which decides the precedence of failures.
func (a *Applier) applyPayment(op *envelope.Operation, source state.Account) xdr.PaymentResultCode {
	switch {
	case op.Amount <= 0 || !op.Asset.IsValid():
		return xdr.PaymentResultCodePaymentMalformed
	case op.Asset.IsNative():
		return a.payNative(op, source)
	}
	issuer := op.Asset.Issuer()
	if *op.Destination != *issuer {
		if code := a.creditDestinationLine(op); code != xdr.PaymentResultCodePaymentSuccess {
			return code
		}
	}
	if *op.Source != *issuer {
		return a.debitSourceLine(op)
	}
	return xdr.PaymentResultCodePaymentSuccess
}

func (a *Applier) payNative(op *envelope.Operation, source state.Account) xdr.PaymentResultCode {
	if *op.Destination == *op.Source {
		return xdr.PaymentResultCodePaymentSuccess
	}
	destination := a.state.LoadAccount(op.Destination)
	switch {
	case !destination.Exists():
		return xdr.PaymentResultCodePaymentNoDestination
	case !creditAccount(destination, op.Amount):
		return xdr.PaymentResultCodePaymentLineFull
	case op.Amount > a.getAvailableBalance(source):
		return xdr.PaymentResultCodePaymentUnderfunded
	}
	source.SetBalance(source.Balance() - op.Amount)
	return xdr.PaymentResultCodePaymentSuccess
}

func (a *Applier) creditDestinationLine(op *envelope.Operation) xdr.PaymentResultCode {
	line := a.state.LoadTrustLine(op.Destination, op.Asset)
	switch {
	// An account with a trust line cannot be merged, so the line proves that the account exists.
	case !line.Exists() && !a.state.LoadAccount(op.Destination).Exists():
		return xdr.PaymentResultCodePaymentNoDestination
	case a.rules.paymentRequiresIssuer && !a.state.LoadAccount(op.Asset.Issuer()).Exists():
		return xdr.PaymentResultCodePaymentNoIssuer
	case !line.Exists():
		return xdr.PaymentResultCodePaymentNoTrust
	case !line.IsAuthorized():
		return xdr.PaymentResultCodePaymentNotAuthorized
	case op.Amount > line.Limit()-line.Balance()-line.Liabilities().Buying:
		return xdr.PaymentResultCodePaymentLineFull
	}
	line.SetBalance(line.Balance() + op.Amount)
	return xdr.PaymentResultCodePaymentSuccess
}

func (a *Applier) debitSourceLine(op *envelope.Operation) xdr.PaymentResultCode {
	line := a.state.LoadTrustLine(op.Source, op.Asset)
	switch {
	case !line.Exists():
		return xdr.PaymentResultCodePaymentSrcNoTrust
	case !line.IsAuthorized():
		return xdr.PaymentResultCodePaymentSrcNotAuthorized
	case op.Amount > line.Balance()-line.Liabilities().Selling:
		return xdr.PaymentResultCodePaymentUnderfunded
	}
	line.SetBalance(line.Balance() - op.Amount)
	return xdr.PaymentResultCodePaymentSuccess
}
