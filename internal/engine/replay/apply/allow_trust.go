package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyAllowTrust(op *envelope.Operation, source state.Account) operationResult {
	authorization, isSelfTrust := op.SetFlags, *op.Destination == *op.Source
	switch {
	case authorization&^(authorizationFlags&a.rules.lineFlagsMask) != 0, authorization == authorizationFlags, !op.Asset.IsValid(),
		isSelfTrust && a.rules.isSelfTrustMalformed:
		return newResult(xdr.AllowTrustResultCodeAllowTrustMalformed)
	case isSelfTrust && !a.rules.allowsSelfTrust:
		return newResult(xdr.AllowTrustResultCodeAllowTrustSelfNotAllowed)
	}
	issuerFlags := a.getSourceFlags(source)
	switch {
	case a.rules.allowTrustNeedsAuthRequired && !issuerFlags.IsAuthRequired():
		return newResult(xdr.AllowTrustResultCodeAllowTrustTrustNotRequired)
	case !issuerFlags.IsAuthRevocable() && authorization == 0:
		return newResult(xdr.AllowTrustResultCodeAllowTrustCantRevoke)
	case isSelfTrust:
		return operationResult{}
	}
	line := a.state.LoadTrustLine(op.Destination, op.Asset)
	switch {
	case !line.Exists():
		return newResult(xdr.AllowTrustResultCodeAllowTrustNoTrustLine)
	case !issuerFlags.IsAuthRevocable() && line.Flags().IsAuthorized() && authorization.IsAuthorizedToMaintainLiabilitiesFlag():
		return newResult(xdr.AllowTrustResultCodeAllowTrustCantRevoke)
	}
	return getReserveResult(a.setLineFlags(line, op.Asset, line.Flags()&^authorizationFlags|authorization), xdr.AllowTrustResultCodeAllowTrustLowReserve)
}

// getSourceFlags returns the flags of an operation's source without recording it as changed.
func (a *Applier) getSourceFlags(source state.Account) xdr.AccountFlags {
	if a.isSourceStale(source) {
		defer a.rollBack(a.state.CreateSavepoint())
		a.openSource(source)
	}
	return source.Flags()
}
