package effects

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// This file proves the fields other than amounts that replies read from a step: sponsors, signers and authorization.
// A step keeps each of them, unless its envelope sets it. So they follow by induction, as the existence of entries does.

const (
	authorizedFlag     = xdr.Uint32(xdr.TrustLineFlagsAuthorizedFlag)
	authorizationFlags = authorizedFlag | xdr.Uint32(xdr.TrustLineFlagsAuthorizedToMaintainLiabilitiesFlag)
)

// checkAttributes checks one possible change of a classic operation.
func (o *operation) checkAttributes(change *ledgerview.Change) error {
	entryType := change.GetEntryType()
	switch {
	case change.After == nil:
		return nil
	case entryType == xdr.LedgerEntryTypeLiquidityPool:
		return checkPoolParameters(change)
	case entryType == xdr.LedgerEntryTypeTrustline && !change.IsCreation:
		return o.checkUpdatedLine(change)
	case o.version < versionWithSponsors:
		return nil
	case change.IsCreation && entryType == xdr.LedgerEntryTypeAccount && len(getSigners(change.After)) > len(emptySigners):
		return fmt.Errorf("its meta creates %s with signers", describeEntry(change))
	case change.IsCreation:
		return checkSponsor(change, o.getCreationSponsor(change))
	case entryType == xdr.LedgerEntryTypeAccount && o.body.SetOptionsOp != nil && o.isTarget(change):
		return o.checkSetSigner(change, o.body.SetOptionsOp.Signer)
	case entryType == xdr.LedgerEntryTypeAccount:
		return checkSigners(change, func(xdr.SignerKey, bool) bool { return false })
	default:
		return nil
	}
}

// checkUpdatedLine checks the authorization of a trust line, and the sponsor of one of shares, which a redemption passes on.
func (o *operation) checkUpdatedLine(change *ledgerview.Change) error {
	expected, isTarget := decodeAuthorization(change.Before), o.isTarget(change)
	switch allowance, setting := o.body.AllowTrustOp, o.body.SetTrustLineFlagsOp; {
	case isTarget && allowance != nil:
		expected = allowance.Authorize
	case isTarget && setting != nil:
		expected = expected&^setting.ClearFlags | setting.SetFlags
	case change.Before == nil:
		return nil // Only old meta that was not applied to a complete state lacks it.
	}
	if decodeAuthorization(change.After) != expected&authorizationFlags {
		return newAuthorizationError(change)
	}
	if !isShareLine(change.Key) {
		return nil
	}
	sponsor := ledgerview.GetSponsor(change.Before)
	if isTarget && o.body.RevokeSponsorshipOp != nil {
		owner, _ := ledgerview.GetOwner(change.Key)
		if sponsor = o.findOpenSponsor(o.getSource(), nil); bytes.Equal(sponsor, owner[:]) {
			sponsor = nil
		}
	}
	return checkSponsor(change, sponsor)
}

func newAuthorizationError(change *ledgerview.Change) error {
	return fmt.Errorf("its meta gives %s another authorization than the envelopes and the state", describeEntry(change))
}

// decodeAuthorization returns the authorizationFlags in the well-formed LedgerEntry of a trust line, or 0 if entry is nil.
func decodeAuthorization(entry []byte) xdr.Uint32 {
	if entry == nil {
		return 0
	}
	return xdr.Uint32(xdr.LedgerEntryView(entry).MustData().MustTrustLine().MustFlags().MustValue()) & authorizationFlags
}

func checkSponsor(change *ledgerview.Change, expected []byte) error {
	if actual := ledgerview.GetSponsor(change.After); !bytes.Equal(actual, expected) {
		return fmt.Errorf("sponsor of %s: expected [%x], actual [%x]", describeEntry(change), expected, actual)
	}
	return nil
}

// findOpenSponsor returns the key of the sponsor of the future reserves of account, or else fallback.
func (o *operation) findOpenSponsor(account [32]byte, fallback []byte) []byte {
	if sponsor, isFound := o.transaction.FindOpenSponsor(o.index, account); isFound {
		return bytes.Clone(sponsor.Key[:])
	}
	return fallback
}

// getCreationSponsor returns the key of the sponsor of the entry that change creates, or nil. A claimable balance always has one.
func (o *operation) getCreationSponsor(change *ledgerview.Change) []byte {
	if owner, hasOwner := ledgerview.GetOwner(change.Key); hasOwner {
		return o.findOpenSponsor(owner, nil)
	}
	payer := o.getSource()
	if o.isRevocation() {
		payer = o.getRedemptionPayer(movement.NewClaimableBalanceAddress(getEntryID(change)))
	}
	return o.findOpenSponsor(payer, payer[:])
}

// getRedemptionPayer returns the account that held the reserve of the line of shares which a revocation redeems into balance.
func (o *operation) getRedemptionPayer(balance movement.Address) [32]byte {
	trustor, _ := ledgerview.GetOwner(o.targetKey)
	for index := range o.transaction.Movements {
		current := &o.transaction.Movements[index]
		if line := o.findChange(getShareLineKey(trustor, current.From.Key)); current.To == balance && line != nil {
			if sponsor := ledgerview.GetSponsor(line.Before); sponsor != nil {
				return [32]byte(sponsor)
			}
		}
	}
	return trustor
}

const emptySigners = "\x00\x00\x00\x00"

// getSigners returns the encoded signers in the well-formed LedgerEntry of an account.
func getSigners(entry []byte) []byte {
	return xdr.LedgerEntryView(entry).MustData().MustAccount().MustSigners().MustRaw()
}

// isPreauthorization reports whether key is the one-time signer that transaction uses up.
func isPreauthorization(transaction *movement.Transaction, key xdr.SignerKey) bool {
	lacksInnerHash := transaction.Envelope.IsFeeBump() && transaction.Stored.InnerHash.IsZero()
	return key.PreAuthTx != nil && (lacksInnerHash || transaction.Stored.HasHash([32]byte(*key.PreAuthTx)))
}

func decodeAccounts(change *ledgerview.Change) (before, after *xdr.AccountEntry, err error) {
	var entries [2]xdr.LedgerEntry
	if err := errors.Join(entries[0].UnmarshalBinary(change.Before), entries[1].UnmarshalBinary(change.After)); err != nil {
		return nil, nil, fmt.Errorf("decode %s: %w", describeEntry(change), err)
	}
	return entries[0].Data.Account, entries[1].Data.Account, nil
}

func findSigner(account *xdr.AccountEntry, key xdr.SignerKey) int {
	return slices.IndexFunc(account.Signers, func(signer xdr.Signer) bool { return signer.Key.Equals(key) })
}

// checkSigners requires that the update of an account adds and removes only the signers that canChange allows.
func checkSigners(change *ledgerview.Change, canChange func(key xdr.SignerKey, exists bool) bool) error {
	if change.Before == nil || bytes.Equal(getSigners(change.Before), getSigners(change.After)) {
		return nil
	}
	before, after, err := decodeAccounts(change)
	if err != nil {
		return err
	}
	for _, signer := range slices.Concat(before.Signers, after.Signers) {
		existed, exists := findSigner(before, signer.Key) >= 0, findSigner(after, signer.Key) >= 0
		if existed != exists && !canChange(signer.Key, exists) {
			return fmt.Errorf("its meta gives %s other signers than its envelope", describeEntry(change))
		}
	}
	return nil
}

// checkSetSigner checks the update of the account whose signer the operation sets. One that exists keeps its sponsor.
func (o *operation) checkSetSigner(change *ledgerview.Change, signer *xdr.Signer) error {
	before, after, err := decodeAccounts(change)
	if err != nil {
		return err
	}
	expected := o.findOpenSponsor(o.getSource(), nil)
	if findSigner(before, signer.Key) >= 0 {
		expected = getSignerSponsor(before, signer.Key)
	}
	if exists := findSigner(after, signer.Key) >= 0; exists != (signer.Weight > 0) {
		return fmt.Errorf("its meta gives %s other signers than its envelope", describeEntry(change))
	} else if exists && !bytes.Equal(getSignerSponsor(after, signer.Key), expected) {
		return fmt.Errorf("its meta gives the signer of %s another sponsor than its envelope", describeEntry(change))
	}
	return checkSigners(change, func(key xdr.SignerKey, _ bool) bool { return key.Equals(signer.Key) })
}

func getSignerSponsor(account *xdr.AccountEntry, key xdr.SignerKey) []byte {
	if sponsor := movement.FindSignerSponsor(account, key); sponsor != nil {
		return sponsor.Ed25519[:]
	}
	return nil
}
