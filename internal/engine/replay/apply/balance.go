package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

const authorizationFlags = xdr.TrustLineFlagsAuthorizedFlag | xdr.TrustLineFlagsAuthorizedToMaintainLiabilitiesFlag

// computeMinBalance returns the balance that reserveCount base reserves need.
func (a *Applier) computeMinBalance(reserveCount int64) int64 {
	if a.rules.wrapsMinBalance {
		return int64(uint32(reserveCount) * a.ledger.BaseReserve)
	}
	require(reserveCount >= 0, "numSponsored does not exceed the account's reserves")
	return reserveCount * int64(a.ledger.BaseReserve)
}

func (a *Applier) getMinBalance(account state.Account) int64 {
	sponsored, sponsoring := account.SponsorshipCounts()
	return a.computeMinBalance(2 + account.SubentryCount() + sponsoring - sponsored)
}

// getAvailableBalance returns the native amount that account can spend. It may be negative.
func (a *Applier) getAvailableBalance(account state.Account) int64 {
	return account.Balance() - a.getMinBalance(account) - account.Liabilities().Selling
}

type holdingKind uint8

const (
	holdingNative holdingKind = iota
	holdingLine
	holdingIssuer // without an entry, and unlimited in both directions
)

// holding is an account's balance in one asset.
type holding struct {
	entry state.Entry
	kind  holdingKind
}

func newNativeHolding(account state.Account) holding { return holding{account.Entry, holdingNative} }
func newLineHolding(line state.TrustLine) holding    { return holding{line.Entry, holdingLine} }

// loadHolding returns the holding of owner, which may not exist.
func (a *Applier) loadHolding(owner *envelope.AccountID, asset envelope.Asset) holding {
	switch {
	case asset.IsNative():
		return newNativeHolding(a.state.LoadAccount(owner))
	case *asset.Issuer() == *owner:
		return holding{kind: holdingIssuer}
	}
	return newLineHolding(a.state.LoadTrustLine(owner, asset))
}

// loadAccountHolding is loadHolding for an account that is loaded already.
func (a *Applier) loadAccountHolding(owner state.Account, asset envelope.Asset) holding {
	if asset.IsNative() {
		return newNativeHolding(owner)
	}
	return a.loadHolding(owner.Owner(), asset)
}

func (h holding) account() state.Account { return state.Account{Entry: h.entry} }
func (h holding) line() state.TrustLine  { return state.TrustLine{Entry: h.entry} }
func (h holding) exists() bool           { return h.kind == holdingIssuer || h.entry.Exists() }

// touch records the holding, which must exist, as changed.
func (h holding) touch() {
	if h.kind != holdingIssuer {
		require(h.entry.Exists(), "the account or trust line exists")
		h.entry.Touch()
	}
}

// isAuthorized reports whether the owner may send and receive the asset.
func (h holding) isAuthorized() bool { return h.kind != holdingLine || h.line().Flags().IsAuthorized() }

// canMaintainLiabilities reports whether the owner's offers and pool shares in the asset may remain.
func (h holding) canMaintainLiabilities() bool {
	return h.kind != holdingLine || h.line().Flags()&authorizationFlags != 0 || h.line().IsPoolShare()
}

// getAmounts returns the balance, its upper limit and the liabilities. h is not an issuer.
func (h holding) getAmounts() (balance, limit int64, liabilities state.Liabilities) {
	if h.kind == holdingNative {
		return h.account().Balance(), math.MaxInt64, h.account().Liabilities()
	}
	return h.line().Balance(), h.line().Limit(), h.line().Liabilities()
}

// checkAuthorization reports whether a holding may change. With liabilities, callers have checked that before.
func (a *Applier) checkAuthorization(h holding) bool {
	isAuthorized := h.canMaintainLiabilities()
	require(isAuthorized || !a.rules.hasLiabilities, "the trust line is authorized")
	return isAuthorized
}

// getSpendable returns the amount that the owner can send. It may be negative.
func (a *Applier) getSpendable(h holding) int64 {
	switch h.kind {
	case holdingIssuer:
		return math.MaxInt64
	case holdingNative:
		return a.getAvailableBalance(h.account())
	}
	a.checkAuthorization(h)
	return h.line().Balance() - h.line().Liabilities().Selling
}

// getReceivable returns the amount that the owner can receive. It may be negative.
func (a *Applier) getReceivable(h holding) int64 {
	switch {
	case h.kind == holdingIssuer, h.kind == holdingNative && !a.rules.hasLiabilities:
		return math.MaxInt64
	case !a.checkAuthorization(h):
		return 0
	}
	balance, limit, liabilities := h.getAmounts()
	return limit - balance - liabilities.Buying
}

// getMaxSale returns the most that an offer can sell from h, which may not exist.
func (a *Applier) getMaxSale(h holding) int64 {
	if !h.exists() || !h.canMaintainLiabilities() {
		return 0
	}
	return max(a.getSpendable(h), 0)
}

// getMaxPurchase returns the most that an offer can buy into h, which may not exist.
func (a *Applier) getMaxPurchase(h holding) int64 {
	if !h.exists() {
		return 0
	}
	return max(a.getReceivable(h), 0)
}

// addBalance records h as changed and adds delta, unless a limit, the reserve or the liabilities forbid it.
func (a *Applier) addBalance(h holding, delta int64) (isAdded bool) {
	h.touch()
	return h.kind == holdingIssuer || delta == 0 || a.checkAuthorization(h) && a.addBalanceUnauthorized(h, delta)
}

// addBalanceUnauthorized is addBalance without the test of the line's authorization.
func (a *Applier) addBalanceUnauthorized(h holding, delta int64) (isAdded bool) {
	balance, limit, liabilities := h.getAmounts()
	if !canAdd(balance, delta, limit) {
		return false
	}
	if balance += delta; balance > limit-liabilities.Buying {
		return false
	}
	if h.kind == holdingLine {
		if balance < liabilities.Selling {
			return false
		}
		h.line().SetBalance(balance)
		return true
	}
	if delta < 0 && a.rules.hasLiabilities && balance-a.getMinBalance(h.account()) < liabilities.Selling {
		return false
	}
	h.account().SetBalance(balance)
	return true
}

// mustAddBalance is addBalance for a delta that earlier checks allow.
func (a *Applier) mustAddBalance(h holding, delta int64) {
	require(a.addBalance(h, delta), "the balance stays within its limits")
}

// addLiabilities records h as changed and adds delta, which earlier checks allow.
func (a *Applier) addLiabilities(h holding, delta state.Liabilities) {
	h.touch()
	if h.kind == holdingIssuer || delta == (state.Liabilities{}) {
		return
	}
	a.checkAuthorization(h)
	balance, limit, liabilities := h.getAmounts()
	if delta.Buying != 0 {
		require(canAdd(liabilities.Buying, delta.Buying, limit-balance), "buying liabilities stay within the limit")
	}
	if delta.Selling != 0 {
		if h.kind == holdingNative {
			balance -= a.getMinBalance(h.account())
		}
		require(canAdd(liabilities.Selling, delta.Selling, balance), "selling liabilities stay within the balance")
	}
	liabilities = state.Liabilities{Buying: liabilities.Buying + delta.Buying, Selling: liabilities.Selling + delta.Selling}
	if h.kind == holdingNative {
		h.account().SetLiabilities(liabilities)
	} else {
		h.line().SetLiabilities(liabilities)
	}
}

// isIssuerMissing reports whether the rules refuse asset because its issuer does not exist.
func (a *Applier) isIssuerMissing(asset envelope.Asset) bool {
	return a.rules.requiresIssuer && !asset.IsNative() && !a.state.LoadAccount(asset.Issuer()).Exists()
}
