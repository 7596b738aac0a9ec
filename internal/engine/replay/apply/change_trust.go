package apply

import (
	"bytes"
	"crypto/sha256"
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyChangeTrust(op *envelope.Operation, source state.Account) operationResult {
	limit, isSelfTrust := op.Amount, op.Asset.IsIssuedBy(op.Source)
	if limit < 0 || !a.isTrustedAssetValid(op.Asset) || isSelfTrust && a.rules.isSelfTrustMalformed {
		return newResult(xdr.ChangeTrustResultCodeChangeTrustMalformed)
	}
	require(!op.Asset.IsNative(), "the trusted asset is not native")
	if isSelfTrust {
		return newResult(a.getSelfTrustCode(limit, source))
	}
	var line state.TrustLine
	if op.Asset.IsPool() {
		line = a.state.LoadPoolShareLine(op.Source, new(sha256.Sum256(op.Asset.PoolParameters())))
	} else {
		line = a.state.LoadTrustLine(op.Source, op.Asset)
	}
	switch {
	case !line.Exists() && limit == 0, line.Exists() && limit < line.Balance()+line.Liabilities().Buying:
		return newResult(xdr.ChangeTrustResultCodeChangeTrustInvalidLimit)
	case limit == 0:
		return a.deleteTrustLine(source, line)
	}
	var flags xdr.TrustLineFlags
	if !op.Asset.IsPool() {
		issuer := a.state.LoadAccount(op.Asset.Issuer())
		if !issuer.Exists() {
			return newResult(xdr.ChangeTrustResultCodeChangeTrustNoIssuer)
		}
		flags = getNewLineFlags(issuer.Flags())
	}
	if line.Exists() {
		line.SetLimit(limit)
		return operationResult{}
	}
	if op.Asset.IsPool() {
		if code := a.joinPool(op.Source, line.PoolID(), op.Asset.PoolParameters()); code != xdr.ChangeTrustResultCodeChangeTrustSuccess {
			return newResult(code)
		}
	}
	a.openSource(source)
	sponsor, outcome := a.reserveSubentry(source, line.ReserveCount())
	if outcome == reserveGranted {
		if line.Create(limit, flags); sponsor != nil {
			line.SetSponsor(sponsor)
		}
	}
	return getReserveResult(outcome, xdr.ChangeTrustResultCodeChangeTrustLowReserve)
}

func (a *Applier) isTrustedAssetValid(asset envelope.Asset) bool {
	if !asset.IsPool() {
		return asset.IsValid() && (!asset.IsNative() || !a.rules.isNativeTrustMalformed)
	}
	assets := asset.PoolParameters().Assets()
	return a.rules.hasPools && assets[0].IsValid() && assets[1].IsValid() && bytes.Compare(assets[0], assets[1]) < 0 &&
		asset.PoolParameters().Fee() == poolFeeBasisPoints
}

func (a *Applier) getSelfTrustCode(limit int64, source state.Account) xdr.ChangeTrustResultCode {
	switch {
	case !a.rules.allowsSelfTrust:
		return xdr.ChangeTrustResultCodeChangeTrustSelfNotAllowed
	case limit < math.MaxInt64:
		return xdr.ChangeTrustResultCodeChangeTrustInvalidLimit
	case !source.Exists():
		return xdr.ChangeTrustResultCodeChangeTrustNoIssuer
	}
	return xdr.ChangeTrustResultCodeChangeTrustSuccess
}

func getNewLineFlags(issuerFlags xdr.AccountFlags) (flags xdr.TrustLineFlags) {
	if !issuerFlags.IsAuthRequired() {
		flags |= xdr.TrustLineFlagsAuthorizedFlag
	}
	if issuerFlags.IsAuthClawbackEnabled() {
		flags |= xdr.TrustLineFlagsTrustlineClawbackEnabledFlag
	}
	return flags
}

func (a *Applier) deleteTrustLine(source state.Account, line state.TrustLine) operationResult {
	if line.PoolUseCount() != 0 {
		return newResult(xdr.ChangeTrustResultCodeChangeTrustCannotDelete)
	}
	a.openSource(source)
	a.deleteSubentry(source, line.Entry)
	if line.IsPoolShare() {
		a.leavePool(source.Owner(), a.mustLoadPool(line.PoolID()))
	}
	return operationResult{}
}

func (a *Applier) mustLoadPool(id *state.PoolID) state.Pool {
	pool := a.state.LoadPool(id)
	require(pool.Exists(), "the pool of a share line exists")
	return pool
}

// joinPool counts a new share line of account in its asset lines and in the pool, which it creates if necessary.
func (a *Applier) joinPool(account *envelope.AccountID, id *state.PoolID, parameters envelope.PoolParameters) xdr.ChangeTrustResultCode {
	for _, asset := range parameters.Assets() {
		if asset.IsNative() {
			continue
		}
		switch h := a.loadHolding(account, asset); {
		case !h.exists():
			return xdr.ChangeTrustResultCodeChangeTrustTrustLineMissing
		case !h.canMaintainLiabilities():
			return xdr.ChangeTrustResultCodeChangeTrustNotAuthMaintainLiabilities
		case h.kind == holdingLine:
			h.line().SetPoolUseCount(h.line().PoolUseCount() + 1)
		}
	}
	pool := a.state.LoadPool(id)
	if !pool.Exists() {
		pool.Create(parameters)
	}
	amounts := pool.Amounts()
	amounts.LineCount++
	pool.SetAmounts(amounts)
	return xdr.ChangeTrustResultCodeChangeTrustSuccess
}

// leavePool reverses joinPool.
func (a *Applier) leavePool(account *envelope.AccountID, pool state.Pool) {
	for _, asset := range pool.Assets() {
		if !asset.IsNative() && !asset.IsIssuedBy(account) {
			line := a.state.LoadTrustLine(account, asset)
			require(line.Exists() && line.PoolUseCount() > 0, "the asset's trust line counts the pool")
			line.SetPoolUseCount(line.PoolUseCount() - 1)
		}
	}
	amounts := pool.Amounts()
	if amounts.LineCount--; amounts.LineCount == 0 {
		pool.Remove()
	} else {
		pool.SetAmounts(amounts)
	}
}
