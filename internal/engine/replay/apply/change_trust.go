package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyChangeTrust(op *envelope.Operation, source state.Account) operationResult {
	limit := op.Amount
	if limit < 0 || !op.Asset.IsValid() || op.Asset.IsNative() {
		return newResult(xdr.ChangeTrustResultCodeChangeTrustMalformed)
	}
	if *op.Asset.Issuer() == *op.Source {
		if a.rules.isSelfTrustMalformed {
			return newResult(xdr.ChangeTrustResultCodeChangeTrustMalformed)
		}
		return newResult(xdr.ChangeTrustResultCodeChangeTrustSelfNotAllowed)
	}

	line := a.state.LoadTrustLine(op.Source, op.Asset)
	switch {
	case !line.Exists() && limit == 0, line.Exists() && limit < line.Balance()+line.Liabilities().Buying:
		return newResult(xdr.ChangeTrustResultCodeChangeTrustInvalidLimit)
	case limit == 0:
		line.Remove()
		source.AddSubentries(-1)
		return operationResult{}
	}
	issuer := a.state.LoadAccount(op.Asset.Issuer())
	switch {
	case !issuer.Exists():
		return newResult(xdr.ChangeTrustResultCodeChangeTrustNoIssuer)
	case line.Exists():
		line.SetLimit(limit)
		return operationResult{}
	}
	result := a.checkNewSubentry(source, newResult(xdr.ChangeTrustResultCodeChangeTrustLowReserve))
	if result.isSuccess() {
		source.AddSubentries(1)
		line.Create(limit, getNewLineFlags(issuer.Flags()))
	}
	return result
}

func getNewLineFlags(issuerFlags xdr.AccountFlags) (flags xdr.TrustLineFlags) {
	if !issuerFlags.IsAuthRequired() {
		flags |= xdr.TrustLineFlagsAuthorizedFlag
	}
	if issuerFlags.IsAuthClawbackEnabled() {
		flags |= xdr.TrustLineFlagsTrustlineClawbackEnabledFlag
	}
	return flags
}
