package effects

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// checkSteps requires that each change is one that its step can make, and checks
// the changes from which a movement or an event takes a value that the result lacks.
func checkSteps(transaction *movement.Transaction) error {
	for index := range transaction.Changes {
		change := &transaction.Changes[index]
		if !isPossible(transaction, change) {
			return fmt.Errorf("%s cannot make its change to %s", newStep(change.Stage, change.OperationIndex), describeEntry(change))
		}
	}
	if !transaction.Result.Successful() {
		return nil
	}
	operations := transaction.Envelope.Operations()
	for index := range operations {
		if err := (operation{transaction, index, &operations[index].Body}).checkChanges(); err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return nil
}

// isPossible excludes every entry that exists only within the ledger, unless an operation names it.
// Outside its operations a transaction only updates accounts.
func isPossible(transaction *movement.Transaction, change *ledgerview.Change) bool {
	if change.Stage == ledgerview.StageOperation {
		return !change.IsCreation || operation{transaction, change.OperationIndex, &transaction.Envelope.Operations()[change.OperationIndex].Body}.canCreate(change)
	}
	// txChangesBefore of a fee bump can change one account twice, so two false amounts could cancel.
	movesBalance := change.Stage == ledgerview.StageBeforeOperations && change.HasPreviousState() && change.ChangesBalance()
	return change.GetEntryType() == xdr.LedgerEntryTypeAccount && !change.IsCreation && change.After != nil && !movesBalance
}

// operation is one operation of a successful transaction.
type operation struct {
	transaction *movement.Transaction
	index       int
	body        *xdr.OperationBody
}

func (o operation) canCreate(change *ledgerview.Change) bool {
	source, entryType := o.transaction.GetOperationSource(o.index).Key, change.GetEntryType()
	owner, _ := ledgerview.GetOwner(change.Key)
	switch o.body.Type {
	case xdr.OperationTypeCreateAccount:
		return entryType == xdr.LedgerEntryTypeAccount && owner == *o.body.CreateAccountOp.Destination.Ed25519
	case xdr.OperationTypeChangeTrust:
		line := o.body.ChangeTrustOp.Line
		if line.LiquidityPool == nil {
			return bytes.Equal(change.Key, ledgerview.EncodeBalanceKey(source, ledgerview.NewAsset(line.ToAsset())))
		}
		parameters := line.LiquidityPool.ConstantProduct
		id, _ := xdr.NewPoolId(parameters.AssetA, parameters.AssetB, parameters.Fee) // The operation succeeded, so its assets are in order.
		return bytes.Equal(change.Key, ledgerview.EncodeBalanceKey(source, ledgerview.NewPoolShareAsset(id))) || hasID(change, xdr.LedgerEntryTypeLiquidityPool, id)
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeCreatePassiveSellOffer, xdr.OperationTypeManageBuyOffer:
		return entryType == xdr.LedgerEntryTypeOffer && owner == source
	case xdr.OperationTypeManageData:
		return entryType == xdr.LedgerEntryTypeData && owner == source
	case xdr.OperationTypeCreateClaimableBalance, xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags:
		return entryType == xdr.LedgerEntryTypeClaimableBalance // checkBalances compares its ID and amount.
	case xdr.OperationTypeInvokeHostFunction, xdr.OperationTypeRestoreFootprint:
		return entryType == xdr.LedgerEntryTypeTtl || bytes.Contains(o.transaction.Stored.Envelope, change.Key) // in the footprint
	default:
		return false
	}
}

// hasID reports whether change is of the pool or claimable balance with the given ID, which ends its key.
func hasID(change *ledgerview.Change, entryType xdr.LedgerEntryType, id [32]byte) bool {
	return change.GetEntryType() == entryType && bytes.HasSuffix(change.Key, id[:])
}

func (o operation) listChanges(entryType xdr.LedgerEntryType) []*ledgerview.Change {
	return slices.Collect(o.transaction.ListChanges(o.index, entryType))
}

func (o operation) checkChanges() error {
	switch body := o.body; body.Type {
	case xdr.OperationTypeClaimClaimableBalance:
		return o.checkClaim(*body.ClaimClaimableBalanceOp.BalanceId.V0)
	case xdr.OperationTypeClawbackClaimableBalance:
		return o.checkClaim(*body.ClawbackClaimableBalanceOp.BalanceId.V0)
	case xdr.OperationTypeLiquidityPoolDeposit:
		return o.checkOwnPool(body.LiquidityPoolDepositOp.LiquidityPoolId)
	case xdr.OperationTypeLiquidityPoolWithdraw:
		return o.checkOwnPool(body.LiquidityPoolWithdrawOp.LiquidityPoolId)
	case xdr.OperationTypeAllowTrust:
		return o.checkAuthorization(body.AllowTrustOp.Authorize, ^xdr.Uint32(0))
	case xdr.OperationTypeSetTrustLineFlags:
		return o.checkAuthorization(body.SetTrustLineFlagsOp.SetFlags, body.SetTrustLineFlagsOp.ClearFlags)
	default:
		return nil
	}
}

func (o operation) checkClaim(id [32]byte) error {
	if changes := o.listChanges(xdr.LedgerEntryTypeClaimableBalance); len(changes) != 1 || !hasID(changes[0], xdr.LedgerEntryTypeClaimableBalance, id) || changes[0].After != nil {
		return fmt.Errorf("its meta does not remove exactly the claimable balance %x", id)
	}
	return nil
}

func (o operation) checkOwnPool(id [32]byte) error {
	changes := o.listChanges(xdr.LedgerEntryTypeLiquidityPool)
	if len(changes) != 1 || !hasID(changes[0], xdr.LedgerEntryTypeLiquidityPool, id) {
		return fmt.Errorf("its meta does not change exactly the pool %x", id)
	}
	return o.checkPoolAmounts(changes[0])
}

// checkPoolAmounts repeats the arithmetic of a deposit, a withdrawal or a revocation on the previous state of a pool.
func (o operation) checkPoolAmounts(change *ledgerview.Change) error {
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
	expected.Reserves, expected.TotalShares = [2]int64{before.Reserves[0] + sign*amounts[0], before.Reserves[1] + sign*amounts[1]}, before.TotalShares+sign*shares
	if !isValid || actual != expected {
		return fmt.Errorf("reserves and shares of %s: expected %v and %d, actual %v and %d", describeEntry(change), expected.Reserves, expected.TotalShares, actual.Reserves, actual.TotalShares)
	}
	return nil
}

// checkAuthorization checks the flag of the set_authorized event, and that a revocation redeems whole pool share lines.
func (o operation) checkAuthorization(setFlags, clearFlags xdr.Uint32) error {
	trustor, asset := o.transaction.GetAuthorizationTarget(o.index)
	key, isChanged := ledgerview.EncodeBalanceKey(trustor.Key, asset), false
	for _, change := range o.listChanges(xdr.LedgerEntryTypeTrustline) {
		if !bytes.Equal(change.Key, key) {
			if ledgerview.GetBalanceAsset(change.Key).GetType() == xdr.AssetTypeAssetTypePoolShare && change.After != nil {
				return fmt.Errorf("its meta changes %s without removing it", describeEntry(change))
			}
			continue
		}
		isChanged = true
		if expected := decodeFlags(change.Before)&^clearFlags | setFlags; (decodeFlags(change.After)^expected)&xdr.Uint32(xdr.TrustLineFlagsAuthorizedFlag) != 0 {
			return fmt.Errorf("its meta gives %s another authorization than its envelope", describeEntry(change))
		}
	}
	if !isChanged {
		return fmt.Errorf("its meta does not change the trust line of %s for %q", trustor, asset)
	}
	for _, change := range o.listChanges(xdr.LedgerEntryTypeLiquidityPool) {
		if err := o.checkPoolAmounts(change); err != nil {
			return err
		}
	}
	return nil
}

// decodeFlags returns the flags in the well-formed LedgerEntry of a trust line, or 0 if entry is nil.
func decodeFlags(entry []byte) xdr.Uint32 {
	if entry == nil {
		return 0
	}
	return xdr.Uint32(xdr.LedgerEntryView(entry).MustData().MustTrustLine().MustFlags().MustValue())
}
