package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// reserveOutcome tells whether an account can take on further base reserves.
type reserveOutcome uint8

const (
	reserveGranted reserveOutcome = iota
	reserveUnfunded
	reserveTooManySubentries
	reserveTooManySponsoring
)

// getReserveResult converts outcome. lowReserve is the operation's code for an insufficient balance.
func getReserveResult[Code ~int32](outcome reserveOutcome, lowReserve Code) operationResult {
	switch outcome {
	case reserveUnfunded:
		return newResult(lowReserve)
	case reserveTooManySubentries:
		return newOuterResult(xdr.OperationResultCodeOpTooManySubentries)
	case reserveTooManySponsoring:
		return newOuterResult(xdr.OperationResultCodeOpTooManySponsoring)
	}
	return operationResult{}
}

// sponsorship is open from a BeginSponsoringFutureReserves to the matching end.
type sponsorship struct{ sponsor, sponsored *envelope.AccountID }

// findFutureSponsor returns the account that pays the new reserves of account, or nil.
func (a *Applier) findFutureSponsor(account *envelope.AccountID) *envelope.AccountID {
	for _, open := range a.sponsorships {
		if *open.sponsored == *account {
			return open.sponsor
		}
	}
	return nil
}

func (a *Applier) isSponsoringFutureReserves(account *envelope.AccountID) bool {
	for _, open := range a.sponsorships {
		if *open.sponsor == *account {
			return true
		}
	}
	return false
}

func (a *Applier) mustLoadAccount(id *envelope.AccountID) state.Account {
	account := a.state.LoadAccount(id)
	require(account.Exists(), "the account exists")
	return account
}

// canFundReserves reports whether account's own balance covers count further subentries.
func (a *Applier) canFundReserves(account state.Account, count int64) bool {
	if a.rules.wrapsMinBalance {
		return account.Balance() >= a.computeMinBalance(2+account.SubentryCount()+count)
	}
	return a.getAvailableBalance(account) >= count*int64(a.ledger.BaseReserve)
}

func (a *Applier) exceedsReserveSum(account state.Account, count int64) bool {
	_, sponsoring := account.SponsorshipCounts()
	return a.rules.limitsReserveSum && sponsoring+account.SubentryCount()+count > math.MaxUint32
}

// addSponsoring makes sponsor pay count further reserves.
func (a *Applier) addSponsoring(sponsorID *envelope.AccountID, count int64) reserveOutcome {
	sponsor := a.mustLoadAccount(sponsorID)
	switch _, sponsoring := sponsor.SponsorshipCounts(); {
	case !a.canFundReserves(sponsor, count):
		return reserveUnfunded
	case sponsoring+count > math.MaxUint32 || a.exceedsReserveSum(sponsor, count):
		return reserveTooManySponsoring
	}
	sponsor.AddSponsorshipCounts(0, count)
	return reserveGranted
}

func (a *Applier) removeSponsoring(sponsorID *envelope.AccountID, count int64) {
	sponsor := a.mustLoadAccount(sponsorID)
	_, sponsoring := sponsor.SponsorshipCounts()
	require(sponsoring >= count, "numSponsoring covers the entry")
	sponsor.AddSponsorshipCounts(0, -count)
}

// addSponsored changes the number of reserves of account that others pay.
func addSponsored(account state.Account, delta int64) {
	sponsored, _ := account.SponsorshipCounts()
	require(canAdd(sponsored, delta, math.MaxUint32), "numSponsored stays within 32 bits")
	account.AddSponsorshipCounts(delta, 0)
}

// addSubentry counts a new subentry of count reserves, and returns its sponsor
// or nil. isFunded tells whether owner could pay. A failure changes nothing.
func (a *Applier) addSubentry(owner state.Account, count int64, isFunded bool) (*envelope.AccountID, reserveOutcome) {
	sponsor := a.findFutureSponsor(owner.Owner())
	switch {
	case owner.SubentryCount() > a.rules.maxSubentries-count || a.exceedsReserveSum(owner, count):
		return nil, reserveTooManySubentries
	case sponsor != nil:
		if outcome := a.addSponsoring(sponsor, count); outcome != reserveGranted {
			return nil, outcome
		}
		addSponsored(owner, count)
	case !isFunded:
		return nil, reserveUnfunded
	}
	owner.AddSubentries(count)
	return sponsor, reserveGranted
}

// reserveSubentry is addSubentry for a trust line, an offer or a data entry.
func (a *Applier) reserveSubentry(owner state.Account, count int64) (*envelope.AccountID, reserveOutcome) {
	return a.addSubentry(owner, count, a.canFundReserves(owner, count))
}

// removeSubentry reverses addSubentry.
func (a *Applier) removeSubentry(owner state.Account, sponsor *envelope.AccountID, count int64) {
	require(owner.Exists() && owner.SubentryCount() >= count, "numSubEntries covers the entry")
	owner.AddSubentries(-count)
	if sponsor != nil {
		require(*sponsor != *owner.Owner(), "an account does not sponsor itself")
		a.removeSponsoring(sponsor, count)
		addSponsored(owner, -count)
	}
}

// deleteSubentry removes a trust line, an offer or a data entry and releases its reserves.
func (a *Applier) deleteSubentry(owner state.Account, entry state.Entry) {
	a.removeSubentry(owner, entry.Extension().Sponsor(), entry.ReserveCount())
	entry.Remove()
}
