package apply

import (
	"fmt"
	"math"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// Upgrade changes the entries for one upgrade of the header from previous to
// next, and commits them. changes is the xdr(LedgerEntryChanges), valid until the next
// call. If isApplied is false, the upgrade has failed, and the ledger closes without it.
func (a *Applier) Upgrade(ledgerState *state.State, previous, next Ledger) (changes []byte, isApplied bool, err error) {
	a.state, a.ledger, a.rules = ledgerState, next, getRules(next.Version)
	err = a.runGuarded(func() {
		savepoint := a.state.CreateSavepoint()
		isApplied = !catchInternalError(func() {
			if a.rules.hasLiabilities && (!getRules(previous.Version).hasLiabilities || next.BaseReserve > previous.BaseReserve) {
				a.rebuildLiabilities()
			}
			a.repairPublicNetworkOffer(previous.Version)
		})
		if !isApplied {
			a.state.RollBack(savepoint)
		}
		a.transactionMeta = a.endStepAsList(a.transactionMeta[:0])
		a.state.Commit()
	})
	if err != nil {
		return nil, false, fmt.Errorf("apply an upgrade: %w", err)
	}
	return a.transactionMeta, isApplied, nil
}

// offerOwner is an account with offers, and its minimum balance before any offer was deleted.
type offerOwner struct {
	account    state.Account
	minBalance int64
	offers     []state.Offer
}

// rebuildLiabilities deletes the offers that their owners cannot back, adjusts
// the others, and stores their liabilities. Every offer and owner counts as changed.
func (a *Applier) rebuildLiabilities() {
	var owners []offerOwner
	for _, offer := range a.state.ListOffers(nil) {
		if len(owners) == 0 || *owners[len(owners)-1].account.Owner() != *offer.Owner() {
			account := a.mustLoadAccount(offer.Owner())
			account.Touch()
			owners = append(owners, offerOwner{account: account, minBalance: a.getMinBalance(account)})
		}
		owner := &owners[len(owners)-1]
		owner.offers = append(owner.offers, offer)
	}
	for index := range owners {
		a.rebuildOwnerLiabilities(&owners[index])
	}
}

// liabilitySums holds one owner's liabilities by asset, without the assets that it issues.
type liabilitySums map[string]state.Liabilities

// overflowedSum stands for a sum that exceeds math.MaxInt64.
const overflowedSum = -1

func addToSum(sum, amount int64) int64 {
	if sum == overflowedSum || amount > math.MaxInt64-sum {
		return overflowedSum
	}
	return sum + amount
}

func (a *Applier) addOfferToSums(s liabilitySums, offer state.Offer) {
	terms := offer.Terms()
	selling, buying := a.rules.computeOfferLiabilities(terms.Price, terms.Amount, math.MaxInt64)
	s.add(offer.Owner(), terms.Selling, state.Liabilities{Selling: selling})
	s.add(offer.Owner(), terms.Buying, state.Liabilities{Buying: buying})
}

func (s liabilitySums) add(owner *envelope.AccountID, asset envelope.Asset, amounts state.Liabilities) {
	if !asset.IsIssuedBy(owner) {
		sum := s[string(asset)]
		s[string(asset)] = state.Liabilities{Buying: addToSum(sum.Buying, amounts.Buying), Selling: addToSum(sum.Selling, amounts.Selling)}
	}
}

func (a *Applier) rebuildOwnerLiabilities(owner *offerOwner) {
	initial, remaining := liabilitySums{}, liabilitySums{}
	for _, offer := range owner.offers {
		a.addOfferToSums(initial, offer)
	}
	for _, offer := range owner.offers {
		terms := offer.Terms()
		selling, buying := initial[string(terms.Selling)].Selling, initial[string(terms.Buying)].Buying
		var amount int64
		if selling != overflowedSum && selling <= a.getLiabilityCaps(owner, terms.Selling).Selling &&
			buying != overflowedSum && buying <= a.getLiabilityCaps(owner, terms.Buying).Buying {
			amount = a.rules.adjustOfferAmount(terms.Price, terms.Amount, math.MaxInt64)
		}
		if amount == 0 {
			a.deleteSubentry(owner.account, offer.Entry)
			continue
		}
		offer.SetAmount(amount)
		a.addOfferToSums(remaining, offer)
	}
	// As in stellar-core, an asset without remaining offers keeps its stored liabilities.
	for asset, sum := range remaining {
		h := a.loadAccountHolding(owner.account, envelope.Asset(asset))
		h.touch()
		_, _, stored := h.getAmounts()
		delta := state.Liabilities{Buying: sum.Buying - stored.Buying, Selling: sum.Selling - stored.Selling}
		require(!a.rules.forbidsLiabilityIncrease || h.kind == holdingNative || max(delta.Buying, delta.Selling) <= 0, "an upgrade does not raise liabilities")
		a.addLiabilities(h, delta)
	}
}

// getLiabilityCaps returns the largest liabilities that owner can back in asset.
func (a *Applier) getLiabilityCaps(owner *offerOwner, asset envelope.Asset) state.Liabilities {
	h := a.loadAccountHolding(owner.account, asset)
	switch {
	case h.kind == holdingIssuer:
		return state.Liabilities{Buying: math.MaxInt64, Selling: math.MaxInt64}
	case !h.exists() || !h.canMaintainLiabilities():
		return state.Liabilities{}
	}
	balance, limit, _ := h.getAmounts()
	return state.Liabilities{Buying: limit - balance, Selling: balance - choose(h.kind == holdingNative, owner.minBalance, 0)}
}
