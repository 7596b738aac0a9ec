package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyClawbackClaimableBalance(op *envelope.Operation, source state.Account) operationResult {
	balance := a.state.LoadClaimableBalance(op.ID)
	if !balance.Exists() {
		return newResult(xdr.ClawbackClaimableBalanceResultCodeClawbackClaimableBalanceDoesNotExist)
	}
	switch asset, _, isClawbackEnabled := balance.Contents(); {
	case !asset.IsIssuedBy(op.Source):
		return newResult(xdr.ClawbackClaimableBalanceResultCodeClawbackClaimableBalanceNotIssuer)
	case !isClawbackEnabled:
		return newResult(xdr.ClawbackClaimableBalanceResultCodeClawbackClaimableBalanceNotClawbackEnabled)
	}
	a.deleteClaimableBalance(source, balance)
	return operationResult{}
}
