package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyClaimClaimableBalance(op *envelope.Operation, source state.Account) operationResult {
	balance := a.state.LoadClaimableBalance(op.ID)
	switch {
	case !balance.Exists():
		return newResult(xdr.ClaimClaimableBalanceResultCodeClaimClaimableBalanceDoesNotExist)
	case !a.canClaim(op.Source, balance):
		return newResult(xdr.ClaimClaimableBalanceResultCodeClaimClaimableBalanceCannotClaim)
	}
	asset, amount, _ := balance.Contents()
	switch destination := a.loadAccountHolding(source, asset); {
	case !destination.exists():
		return newResult(xdr.ClaimClaimableBalanceResultCodeClaimClaimableBalanceNoTrust)
	case !destination.isAuthorized():
		return newResult(xdr.ClaimClaimableBalanceResultCodeClaimClaimableBalanceNotAuthorized)
	case !a.addBalance(destination, amount):
		return newResult(xdr.ClaimClaimableBalanceResultCodeClaimClaimableBalanceLineFull)
	}
	a.deleteClaimableBalance(source, balance)
	return operationResult{}
}

func (a *Applier) canClaim(account *envelope.AccountID, balance state.ClaimableBalance) bool {
	for destination, predicate := range balance.Claimants().All() {
		if *destination == *account {
			return predicate.IsSatisfied(a.ledger.CloseTime)
		}
	}
	return false
}
