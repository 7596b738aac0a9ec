package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// accountReserveCount is the number of base reserves that an account itself needs.
const accountReserveCount = 2

func (a *Applier) applyCreateAccount(op *envelope.Operation, source state.Account) operationResult {
	if op.Amount < a.rules.minStartingBalance || *op.Destination == *op.Source {
		return newResult(xdr.CreateAccountResultCodeCreateAccountMalformed)
	}
	destination, sponsor := a.state.LoadAccount(op.Destination), a.findFutureSponsor(op.Destination)
	switch {
	case destination.Exists():
		return newResult(xdr.CreateAccountResultCodeCreateAccountAlreadyExist)
	case sponsor != nil:
		if outcome := a.addSponsoring(sponsor, accountReserveCount); outcome != reserveGranted {
			return getReserveResult(outcome, xdr.CreateAccountResultCodeCreateAccountLowReserve)
		}
	case op.Amount < a.computeMinBalance(accountReserveCount):
		return newResult(xdr.CreateAccountResultCodeCreateAccountLowReserve)
	}
	if !a.debitSourceAccount(source, op.Amount, source.Exists()) {
		return newResult(xdr.CreateAccountResultCodeCreateAccountUnderfunded)
	}
	destination.Create(op.Amount, a.getStartingSequence())
	if sponsor != nil {
		destination.SetSponsor(sponsor)
		addSponsored(destination, accountReserveCount)
	}
	return operationResult{}
}

// debitSourceAccount takes lumens from an operation's source if they are
// available. wasStored is false if only the stale copy of the source is left.
func (a *Applier) debitSourceAccount(source state.Account, amount int64, wasStored bool) (isDebited bool) {
	a.openSource(source)
	if amount > a.getAvailableBalance(source) {
		return false
	}
	require(wasStored, "the debited account is not merged")
	source.SetBalance(source.Balance() - amount)
	return true
}
