package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/state"
)

const maxSubentries = 1000

func (a *Applier) getMinBalance(subentryCount int) int64 {
	return int64(2+subentryCount) * int64(a.ledger.BaseReserve)
}

// getAvailableBalance returns the native amount that account can spend. It may be negative.
func (a *Applier) getAvailableBalance(account state.Account) int64 {
	return account.Balance() - a.getMinBalance(account.SubentryCount()) - account.Liabilities().Selling
}

// creditAccount adds amount to the balance and reports whether it fit.
func creditAccount(account state.Account, amount int64) bool {
	if amount > math.MaxInt64-account.Balance()-account.Liabilities().Buying {
		return false
	}
	account.SetBalance(account.Balance() + amount)
	return true
}

// checkNewSubentry returns a success if account can hold one more subentry.
// lowReserve is the operation's result for an insufficient balance.
func (a *Applier) checkNewSubentry(account state.Account, lowReserve operationResult) operationResult {
	switch {
	case account.SubentryCount() >= maxSubentries:
		return operationResult{code: xdr.OperationResultCodeOpTooManySubentries}
	case a.getAvailableBalance(account) < int64(a.ledger.BaseReserve):
		return lowReserve
	}
	return operationResult{}
}
