package apply

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyRevokeSponsorship moves the reserves of an entry or a signer from their
// present payer, the source, to the source's future sponsor or else to the owner.
func (a *Applier) applyRevokeSponsorship(op *envelope.Operation, _ state.Account) operationResult {
	if op.LedgerKey == nil {
		return a.revokeSignerSponsorship(op)
	}
	if !a.isRevocableKey(op.LedgerKey) {
		return newResult(xdr.RevokeSponsorshipResultCodeRevokeSponsorshipMalformed)
	}
	entry := a.state.Load(op.LedgerKey)
	if !entry.Exists() {
		return newResult(xdr.RevokeSponsorshipResultCodeRevokeSponsorshipDoesNotExist)
	}
	entry.Touch()
	var owner *envelope.AccountID
	if entry.Type() != xdr.LedgerEntryTypeClaimableBalance {
		owner = entry.Owner()
	}
	previous := entry.Extension().Sponsor()
	next, result := a.moveReserves(op.Source, owner, previous, entry.ReserveCount())
	if result.isSuccess() && (previous != nil || next != nil) {
		entry.SetSponsor(next)
	}
	return result
}

func (a *Applier) revokeSignerSponsorship(op *envelope.Operation) operationResult {
	account := a.state.LoadAccount(op.Destination)
	var index int
	exists := account.Exists()
	if exists {
		index, exists = account.FindSigner(op.SignerKey)
	}
	if !exists {
		return newResult(xdr.RevokeSponsorshipResultCodeRevokeSponsorshipDoesNotExist)
	}
	account.Touch()
	previous := account.SignerSponsor(index)
	next, result := a.moveReserves(op.Source, op.Destination, previous, 1)
	if result.isSuccess() && (previous != nil || next != nil) {
		account.SetSignerSponsor(index, next)
	}
	return result
}

// moveReserves updates the counters for count reserves, and returns their next sponsor.
// owner is nil for a claimable balance, and a nil sponsor means that the owner pays.
func (a *Applier) moveReserves(source, owner, previous *envelope.AccountID, count int64) (next *envelope.AccountID, result operationResult) {
	payer := choose(previous != nil, previous, owner)
	require(payer != nil, "a claimable balance has a sponsor")
	if *payer != *source {
		return nil, newResult(xdr.RevokeSponsorshipResultCodeRevokeSponsorshipNotSponsor)
	}
	if next = a.findFutureSponsor(source); next != nil && owner != nil && *next == *owner {
		next = nil
	}
	if next == nil && owner == nil {
		return nil, newResult(xdr.RevokeSponsorshipResultCodeRevokeSponsorshipOnlyTransferable)
	}
	if previous != nil {
		a.removeSponsoring(previous, count)
	}
	outcome := reserveGranted
	switch {
	case next != nil:
		if outcome = a.addSponsoring(next, count); outcome == reserveGranted && previous == nil {
			addSponsored(a.mustLoadAccount(owner), count)
		}
	case previous != nil:
		account := a.mustLoadAccount(owner)
		outcome = choose(a.canFundReserves(account, count), reserveGranted, reserveUnfunded)
		addSponsored(account, -count)
	}
	return next, getReserveResult(outcome, xdr.RevokeSponsorshipResultCodeRevokeSponsorshipLowReserve)
}

// isRevocableKey reports whether a valid xdr(LedgerKey) can name an entry that has reserves.
func (a *Applier) isRevocableKey(key []byte) bool {
	const ownerEnd = 4 + 36
	switch xdr.LedgerEntryType(binary.BigEndian.Uint32(key)) {
	case xdr.LedgerEntryTypeAccount, xdr.LedgerEntryTypeClaimableBalance:
		return true
	case xdr.LedgerEntryTypeTrustline:
		asset := envelope.Asset(key[ownerEnd:])
		if asset.IsPool() {
			return a.rules.hasPools
		}
		return asset.IsValid() && !asset.IsNative() && !asset.IsIssuedBy((*envelope.AccountID)(key[8:]))
	case xdr.LedgerEntryTypeOffer:
		return int64(binary.BigEndian.Uint64(key[ownerEnd:])) > 0
	case xdr.LedgerEntryTypeData:
		return isDataNameValid(key[ownerEnd+4:][:binary.BigEndian.Uint32(key[ownerEnd:])])
	}
	return false
}
