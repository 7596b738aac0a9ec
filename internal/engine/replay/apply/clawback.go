package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyClawback(op *envelope.Operation, _ state.Account) operationResult {
	// A muxed address of the issuer passes this check, and then has no trust line.
	isFromIssuer := *op.Destination == *op.Source && !op.IsDestinationMuxed
	if isFromIssuer || op.Amount <= 0 || !op.Asset.IsIssuedBy(op.Source) || !op.Asset.IsValid() {
		return newResult(xdr.ClawbackResultCodeClawbackMalformed)
	}
	switch line := a.state.LoadTrustLine(op.Destination, op.Asset); {
	case !line.Exists():
		return newResult(xdr.ClawbackResultCodeClawbackNoTrust)
	case !line.Flags().IsClawbackEnabledFlag():
		return newResult(xdr.ClawbackResultCodeClawbackNotClawbackEnabled)
	case !a.addBalanceUnauthorized(newLineHolding(line), -op.Amount):
		return newResult(xdr.ClawbackResultCodeClawbackUnderfunded)
	}
	return operationResult{}
}
