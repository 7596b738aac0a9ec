package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyCreateAccount(op *envelope.Operation, source state.Account) xdr.CreateAccountResultCode {
	if op.Amount < a.rules.minStartingBalance || *op.Destination == *op.Source {
		return xdr.CreateAccountResultCodeCreateAccountMalformed
	}
	destination := a.state.LoadAccount(op.Destination)
	switch {
	case destination.Exists():
		return xdr.CreateAccountResultCodeCreateAccountAlreadyExist
	case op.Amount < a.getMinBalance(0):
		return xdr.CreateAccountResultCodeCreateAccountLowReserve
	case op.Amount > a.getAvailableBalance(source):
		return xdr.CreateAccountResultCodeCreateAccountUnderfunded
	}
	source.SetBalance(source.Balance() - op.Amount)
	destination.Create(op.Amount, a.getStartingSequence())
	return xdr.CreateAccountResultCodeCreateAccountSuccess
}
