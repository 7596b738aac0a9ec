package effects

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// step is a part of a transaction that has its own list of changes.
type step struct {
	stage          ledgerview.Stage
	operationIndex int // 0 outside StageOperation
}

func newStep(stage ledgerview.Stage, operationIndex int) step {
	if stage != ledgerview.StageOperation {
		operationIndex = 0
	}
	return step{stage, operationIndex}
}

func (s step) String() string {
	if s.stage == ledgerview.StageOperation {
		return fmt.Sprintf("operation %d", s.operationIndex)
	}
	return [...]string{
		ledgerview.StageFee: "feeProcessing", ledgerview.StageBeforeOperations: "txChangesBefore",
		ledgerview.StageAfterOperations: "txChangesAfter", ledgerview.StageRefund: "postTxApplyFeeProcessing",
	}[s.stage]
}

// holding names the amount of one asset that an account, a claimable balance or a pool has in one step.
type holding struct {
	step
	kind   strkey.VersionByte
	holder [32]byte
	asset  ledgerview.Asset
}

// maxListedHoldings exceeds the number of holdings of most transactions. Searching that many is faster than hashing one.
const maxListedHoldings = 16

type difference struct {
	holding
	amount int64
}

// differences holds each change of a holding in the meta less its movements.
type differences struct {
	// listed has the first maxListedHoldings holdings, and overflow has the others unless their difference is 0.
	listed   []difference
	overflow map[holding]int64
}

func (d *differences) reset() {
	d.listed = d.listed[:0]
	clear(d.overflow)
}

func (d *differences) addAmount(target holding, amount int64) {
	if amount == 0 {
		return
	}
	for index := range d.listed {
		if current := &d.listed[index]; current.holding == target {
			current.amount += amount
			return
		}
	}
	if len(d.listed) < maxListedHoldings {
		d.listed = append(d.listed, difference{target, amount})
		return
	}
	if d.overflow == nil {
		d.overflow = map[holding]int64{}
	}
	if sum := d.overflow[target] + amount; sum != 0 {
		d.overflow[target] = sum
	} else {
		delete(d.overflow, target)
	}
}

// listNonzero returns the differences that are not 0, in any order.
func (d *differences) listNonzero() (nonzero []difference) {
	for index := range d.listed {
		if d.listed[index].amount != 0 {
			nonzero = append(nonzero, d.listed[index])
		}
	}
	for target, amount := range d.overflow {
		nonzero = append(nonzero, difference{target, amount})
	}
	return nonzero
}

// addSide adds one side of a movement. An issuer has no balance of its own asset.
// A contract's is served only as it is after the ledger, and as that less its movements.
func (d *differences) addSide(current *movement.Movement, holder movement.Address, amount int64) {
	isIssuer := holder.Kind == strkey.VersionByteAccountID && current.Asset.IsIssuedBy(holder.Key)
	if holder.Kind != 0 && holder.Kind != strkey.VersionByteContract && !isIssuer {
		d.addAmount(holding{newStep(current.Stage, current.OperationIndex), holder.Kind, holder.Key, current.Asset}, -amount)
	}
}

// addEntry adds the holdings of one value of a changed entry, which may be nil, with the given sign.
func (d *differences) addEntry(change *ledgerview.Change, entry []byte, sign int64) error {
	if entry == nil {
		return nil
	}
	var decoded xdr.LedgerEntry
	if err := decoded.UnmarshalBinary(entry); err != nil {
		return err
	}
	current := newStep(change.Stage, change.OperationIndex)
	if balance := decoded.Data.ClaimableBalance; balance != nil {
		d.addAmount(holding{current, strkey.VersionByteClaimableBalance, *balance.BalanceId.V0, ledgerview.NewAsset(balance.Asset)}, sign*int64(balance.Amount))
		return nil
	}
	id, pool := decoded.Data.LiquidityPool.LiquidityPoolId, decoded.Data.LiquidityPool.Body.ConstantProduct
	d.addAmount(holding{current, strkey.VersionByteLiquidityPool, id, ledgerview.NewAsset(pool.Params.AssetA)}, sign*int64(pool.ReserveA))
	d.addAmount(holding{current, strkey.VersionByteLiquidityPool, id, ledgerview.NewAsset(pool.Params.AssetB)}, sign*int64(pool.ReserveB))
	d.addAmount(holding{current, strkey.VersionByteLiquidityPool, id, ledgerview.NewPoolShareAsset(id)}, -sign*int64(pool.TotalPoolShares))
	return nil
}

func (d *differences) addChange(change *ledgerview.Change) error {
	switch change.GetEntryType() {
	case xdr.LedgerEntryTypeAccount, xdr.LedgerEntryTypeTrustline:
		owner, _ := ledgerview.GetOwner(change.Key)
		delta := ledgerview.GetBalance(change.Key, change.After) - ledgerview.GetBalance(change.Key, change.Before)
		if delta != 0 {
			d.addAmount(holding{newStep(change.Stage, change.OperationIndex), strkey.VersionByteAccountID, owner, ledgerview.GetBalanceAsset(change.Key)}, delta)
		}
	case xdr.LedgerEntryTypeClaimableBalance, xdr.LedgerEntryTypeLiquidityPool:
		return errors.Join(d.addEntry(change, change.Before, -1), d.addEntry(change, change.After, 1))
	}
	return nil
}

// checkBalances requires that in each step, every holding changes by the sum of its movements.
// Before protocol 8 that holds only for the fee.
func (c *checker) checkBalances(transaction *movement.Transaction) error {
	isExact := func(stage ledgerview.Stage) bool {
		return stage == ledgerview.StageFee || c.version >= VersionWithExactBalances
	}
	c.differences.reset()
	for index := range transaction.Changes {
		switch change := &transaction.Changes[index]; {
		case ledgerview.IsBalanceKey(change.Key) && !change.HasPreviousState():
			return nil // Only old meta that was not applied to a complete state lacks it.
		case isExact(change.Stage):
			if err := c.differences.addChange(change); err != nil {
				return fmt.Errorf("decode %s: %w", describeEntry(change), err)
			}
		}
	}
	for index := range transaction.Movements {
		current := &transaction.Movements[index]
		if isExact(current.Stage) && !current.SkipsDebit {
			c.differences.addSide(current, current.From, -current.Amount)
		}
		if isExact(current.Stage) && !current.SkipsCredit {
			c.differences.addSide(current, current.To, current.Amount)
		}
	}
	var messages []string
	for _, target := range c.differences.listNonzero() {
		messages = append(messages, fmt.Sprintf("in %s, the balance of %q of %s changes by %s that the envelope and the result do not explain",
			target.step, target.asset, movement.Address{Kind: target.kind, Key: target.holder}, movement.FormatAmount(target.amount)))
	}
	if messages != nil {
		return errors.New(slices.Min(messages))
	}
	return nil
}

// decodePoolAmounts returns the amounts in the LedgerEntry of a pool, or zeros if entry is nil.
func decodePoolAmounts(entry []byte) (amounts state.PoolAmounts, err error) {
	if entry == nil {
		return amounts, nil
	}
	return xdr.Try(func() state.PoolAmounts {
		pool := xdr.LedgerEntryView(entry).MustData().MustLiquidityPool().MustBody().MustConstantProduct()
		return state.PoolAmounts{Reserves: [2]int64{pool.MustReserveA().MustValue(), pool.MustReserveB().MustValue()}, TotalShares: pool.MustTotalPoolShares().MustValue()}
	})
}
