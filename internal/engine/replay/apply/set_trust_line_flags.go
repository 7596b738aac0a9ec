package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applySetTrustLineFlags(op *envelope.Operation, source state.Account) operationResult {
	cleared, set := op.ClearFlags, op.SetFlags
	switch {
	case !op.Asset.IsIssuedBy(op.Source), !op.Asset.IsValid(), *op.Destination == *op.Source, cleared&set != 0,
		set&^authorizationFlags != 0, set == authorizationFlags, cleared&^a.rules.lineFlagsMask != 0:
		return newResult(xdr.SetTrustLineFlagsResultCodeSetTrustLineFlagsMalformed)
	case !source.Flags().IsAuthRevocable() && cleared&authorizationFlags != 0 && !set.IsAuthorized():
		return newResult(xdr.SetTrustLineFlagsResultCodeSetTrustLineFlagsCantRevoke)
	}
	line := a.state.LoadTrustLine(op.Destination, op.Asset)
	if !line.Exists() {
		return newResult(xdr.SetTrustLineFlagsResultCodeSetTrustLineFlagsNoTrustLine)
	}
	flags := line.Flags()&^cleared | set
	if flags&authorizationFlags == authorizationFlags {
		return newResult(xdr.SetTrustLineFlagsResultCodeSetTrustLineFlagsInvalidState)
	}
	return getReserveResult(a.setLineFlags(line, op.Asset, flags), xdr.SetTrustLineFlagsResultCodeSetTrustLineFlagsLowReserve)
}
