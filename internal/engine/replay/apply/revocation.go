package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// setLineFlags sets the flags of a line for asset. If that revokes its
// authorization, the owner's offers and pool shares in the asset are removed first.
func (a *Applier) setLineFlags(line state.TrustLine, asset envelope.Asset, flags xdr.TrustLineFlags) reserveOutcome {
	if a.rules.hasLiabilities && line.Flags()&authorizationFlags != 0 && flags&authorizationFlags == 0 {
		a.deleteOffersInAsset(line.Owner(), asset)
		if line.PoolUseCount() > 0 {
			if outcome := a.redeemPoolSharesInAsset(line.Owner(), asset); outcome != reserveGranted {
				return outcome
			}
		}
	}
	line.SetFlags(flags)
	return reserveGranted
}

func (a *Applier) deleteOffersInAsset(ownerID *envelope.AccountID, asset envelope.Asset) {
	for _, offer := range a.state.ListOffers(ownerID) {
		if terms := offer.Terms(); terms.Selling.Equal(asset) || terms.Buying.Equal(asset) {
			owner := a.mustLoadAccount(ownerID)
			a.releaseOfferLiabilities(owner, offer)
			a.deleteSubentry(owner, offer.Entry)
		}
	}
}

func (a *Applier) redeemPoolSharesInAsset(ownerID *envelope.AccountID, asset envelope.Asset) reserveOutcome {
	for _, line := range a.state.ListPoolShareLines(ownerID) {
		pool := a.mustLoadPool(line.PoolID())
		if assets := pool.Assets(); assets[0].Equal(asset) || assets[1].Equal(asset) {
			if outcome := a.redeemPoolShares(line, pool); outcome != reserveGranted {
				return outcome
			}
		}
	}
	return reserveGranted
}

// redeemPoolShares deletes a share line and moves its part of each reserve into a
// claimable balance for the owner. Whoever paid the line's reserves sponsors the balances.
func (a *Applier) redeemPoolShares(line state.TrustLine, pool state.Pool) reserveOutcome {
	owner, shares, payer := a.mustLoadAccount(line.Owner()), line.Balance(), line.Extension().Sponsor()
	if payer == nil {
		payer = line.Owner()
	}
	a.deleteSubentry(owner, line.Entry)
	if shares != 0 {
		amounts := pool.Amounts()
		for index, asset := range pool.Assets() {
			amount := computeWithdrawal(shares, &amounts, index)
			amounts.Reserves[index] -= amount
			if amount == 0 || asset.IsIssuedBy(line.Owner()) {
				continue
			}
			if outcome := a.createRedeemedBalance(line, asset, amount, payer); outcome != reserveGranted {
				return outcome
			}
		}
		amounts.TotalShares -= shares
		pool.SetAmounts(amounts)
	}
	a.leavePool(line.Owner(), pool)
	return reserveGranted
}

func (a *Applier) createRedeemedBalance(line state.TrustLine, asset envelope.Asset, amount int64, payerID *envelope.AccountID) reserveOutcome {
	sponsorID := a.findFutureSponsor(payerID)
	if sponsorID != nil {
		a.mustLoadAccount(payerID).Touch()
		if outcome := a.addSponsoring(sponsorID, 1); outcome != reserveGranted {
			return outcome
		}
	} else {
		// The payer's balance is not checked, since the deleted line has just released two reserves.
		payer := a.mustLoadAccount(payerID)
		_, sponsoring := payer.SponsorshipCounts()
		require(sponsoring < math.MaxUint32, "numSponsoring stays within 32 bits")
		payer.AddSponsorshipCounts(0, 1)
		sponsorID = payerID
	}
	isClawbackEnabled := false
	if !asset.IsNative() {
		assetLine := a.loadHolding(line.Owner(), asset)
		assetLine.touch()
		isClawbackEnabled = assetLine.line().Flags().IsClawbackEnabledFlag()
	}
	claimants := appendInt32(appendInt32(nil, 1), xdr.ClaimantTypeClaimantTypeV0)
	claimants = appendInt32(appendAccountID(claimants, line.Owner()), xdr.ClaimPredicateTypeClaimPredicateUnconditional)
	id := computeBalanceID(a.tx, a.operationIndex, xdr.EnvelopeTypeEnvelopeTypePoolRevokeOpId, line.PoolID()[:], asset)
	balance := a.state.LoadClaimableBalance(&id)
	balance.Create(claimants, asset, amount, isClawbackEnabled)
	balance.SetSponsor(sponsorID)
	return reserveGranted
}
