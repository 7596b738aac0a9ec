package effects

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/stellar/ledgerview"
)

// This file proves the amounts that pools exchange for shares, and which operation redeems them.

// getEntryID returns the ID of a changed pool or claimable balance, which ends its key.
func getEntryID(change *ledgerview.Change) [32]byte { return [32]byte(change.Key[len(change.Key)-32:]) }

func isShareLine(key []byte) bool {
	return ledgerview.GetBalanceAsset(key).GetType() == xdr.AssetTypeAssetTypePoolShare
}

// checkPools checks the operations that exchange or hold the shares of a pool.
func (o *operation) checkPools() error {
	switch body := o.body; {
	case body.LiquidityPoolDepositOp != nil:
		return o.checkOwnPool(body.LiquidityPoolDepositOp.LiquidityPoolId)
	case body.LiquidityPoolWithdrawOp != nil:
		return o.checkOwnPool(body.LiquidityPoolWithdrawOp.LiquidityPoolId)
	case body.ChangeTrustOp != nil && body.ChangeTrustOp.Line.LiquidityPool != nil:
		return o.checkShareLine(body.ChangeTrustOp.Line.LiquidityPool.ConstantProduct)
	case o.isRevocation():
		return o.checkRedemptions()
	default:
		return nil
	}
}

// checkPoolParameters requires that a pool has the assets and the fee of which its ID is the hash.
func checkPoolParameters(change *ledgerview.Change) error {
	const constantProductType = "\x00\x00\x00\x00"
	actual := getPoolParameters(change.After)
	if change.Before != nil && bytes.Equal(actual, getPoolParameters(change.Before)) {
		return nil
	}
	if sha256.Sum256(append([]byte(constantProductType), actual...)) != getEntryID(change) {
		return fmt.Errorf("its meta gives %s other parameters than its ID", describeEntry(change))
	}
	return nil
}

func getPoolParameters(entry []byte) []byte {
	return xdr.LedgerEntryView(entry).MustData().MustLiquidityPool().MustBody().MustConstantProduct().MustParams().MustRaw()
}

func (o *operation) checkOwnPool(id [32]byte) error {
	changes := o.listChanges(xdr.LedgerEntryTypeLiquidityPool)
	if len(changes) != 1 || getEntryID(changes[0]) != id {
		return fmt.Errorf("its meta does not change exactly the pool %x", id)
	}
	return o.checkPoolAmounts(changes[0])
}

// checkPoolAmounts repeats the arithmetic of a deposit, a withdrawal or a revocation on the previous state of a pool.
func (o *operation) checkPoolAmounts(change *ledgerview.Change) error {
	before, beforeErr := decodePoolAmounts(change.Before)
	actual, afterErr := decodePoolAmounts(change.After)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	var amounts [2]int64
	var isValid bool
	shares, sign := before.TotalShares-actual.TotalShares, int64(-1)
	if deposit := o.body.LiquidityPoolDepositOp; deposit != nil {
		amounts, shares, isValid = apply.ComputePoolDeposit([2]int64{int64(deposit.MaxAmountA), int64(deposit.MaxAmountB)}, &before)
		sign = 1
	} else {
		if withdrawal := o.body.LiquidityPoolWithdrawOp; withdrawal != nil {
			shares = int64(withdrawal.Amount)
		}
		amounts, isValid = apply.ComputePoolWithdrawal(shares, &before)
	}
	expected := before
	expected.Reserves = [2]int64{before.Reserves[0] + sign*amounts[0], before.Reserves[1] + sign*amounts[1]}
	expected.TotalShares += sign * shares
	if !isValid || actual != expected {
		return fmt.Errorf("reserves and shares of %s: expected %v and %d, actual %v and %d",
			describeEntry(change), expected.Reserves, expected.TotalShares, actual.Reserves, actual.TotalShares)
	}
	return nil
}

// shareLines holds what a ledger has done so far to the trust lines of pool shares.
// Such a line ends with the first revocation of either asset, so no step may find it after one.
type shareLines struct {
	// revokedKeys has the LedgerKey of each trust line of an asset that has lost all authorization, in apply order.
	revokedKeys []string
	// creationIndexes has the length of revokedKeys at the last creation of each line of shares, by LedgerKey.
	creationIndexes map[string]int
}

// isRevoked reports whether one of assets was revoked since the creation of the line of shares with key.
func (s *shareLines) isRevoked(key []byte, assets []ledgerview.Asset) bool {
	owner, _ := ledgerview.GetOwner(key)
	return slices.ContainsFunc(assets, func(asset ledgerview.Asset) bool {
		return slices.Contains(s.revokedKeys[s.creationIndexes[string(key)]:], string(ledgerview.EncodeBalanceKey(owner, asset)))
	})
}

func (o *operation) findChange(key []byte) *ledgerview.Change {
	if index := slices.IndexFunc(o.changes, func(change ledgerview.Change) bool { return bytes.Equal(change.Key, key) }); index >= 0 {
		return &o.changes[index]
	}
	return nil
}

// checkShareLine checks a ChangeTrust of the pool with parameters.
func (o *operation) checkShareLine(parameters *xdr.LiquidityPoolConstantProductParameters) error {
	change := o.findChange(o.targetKey)
	assets := []ledgerview.Asset{ledgerview.NewAsset(parameters.AssetA), ledgerview.NewAsset(parameters.AssetB)}
	if change.IsCreation {
		o.shareLines.creationIndexes[string(change.Key)] = len(o.shareLines.revokedKeys)
	} else if o.shareLines.isRevoked(change.Key, assets) {
		return fmt.Errorf("its meta finds %s, which an earlier revocation removes", describeEntry(change))
	}
	return nil
}

// checkRedemptions requires that an AllowTrust or SetTrustLineFlags redeems only whole lines of shares that it is the first to revoke.
func (o *operation) checkRedemptions() error {
	trustor, _ := ledgerview.GetOwner(o.targetKey)
	isRevoking, pools := decodeAuthorization(o.findChange(o.targetKey).After) == 0, o.listChanges(xdr.LedgerEntryTypeLiquidityPool)
	for _, pool := range pools {
		var assets []ledgerview.Asset
		pool.VisitAssets(func(asset []byte) { assets = append(assets, ledgerview.Asset(asset)) })
		line := o.findChange(getShareLineKey(trustor, getEntryID(pool)))
		switch {
		case line == nil || line.After != nil:
			return fmt.Errorf("its meta changes %s without removing the trust line of its shares", describeEntry(pool))
		case !isRevoking || !slices.Contains(assets, ledgerview.GetBalanceAsset(o.targetKey)):
			return fmt.Errorf("its meta redeems shares of %s, none of whose assets it revokes", describeEntry(pool))
		case o.shareLines.isRevoked(line.Key, assets):
			return fmt.Errorf("its meta finds %s, which an earlier revocation removes", describeEntry(line))
		}
		if err := o.checkPoolAmounts(pool); err != nil {
			return err
		}
	}
	lines := o.listChanges(xdr.LedgerEntryTypeTrustline)
	lines = slices.DeleteFunc(lines, func(line *ledgerview.Change) bool { return !isShareLine(line.Key) })
	if len(lines) != len(pools) {
		return fmt.Errorf("its meta changes %d trust lines of shares and %d pools", len(lines), len(pools))
	}
	if isRevoking {
		o.shareLines.revokedKeys = append(o.shareLines.revokedKeys, string(o.targetKey))
	}
	return nil
}

func getShareLineKey(account, poolID [32]byte) []byte {
	return ledgerview.EncodeBalanceKey(account, ledgerview.NewPoolShareAsset(poolID))
}
