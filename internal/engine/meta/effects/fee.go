package effects

import (
	"fmt"
	"math"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// checkFee requires that the fee less the refund is the result's feeCharged. Only a Soroban transaction has a refund.
func (c *checker) checkFee(transaction *movement.Transaction) error {
	resourceFee, isSoroban := getResourceFee(&transaction.Envelope)
	// In protocol 20, feeCharged of a fee bump ignores the refund, which the inner source may have received.
	isExempt := isSoroban && transaction.Envelope.IsFeeBump() && c.version < versionWithNetFeeBumps
	refundStage := ledgerview.StageAfterOperations
	if c.version >= versionWithLateRefunds {
		refundStage = ledgerview.StageRefund
	}
	var fee, refund int64
	for index := range transaction.Movements {
		switch current := &transaction.Movements[index]; {
		case current.Type == movement.TypeFee:
			fee = current.Amount
		case current.Type != movement.TypeFeeRefund || c.version < VersionWithExactBalances:
		case current.Stage != refundStage || !isExempt && current.To != movement.NewMuxedAddress(transaction.Envelope.FeeAccount()):
			return fmt.Errorf("its meta refunds %d stroops to %s, which is not the fee account or not at the stage of protocol %d", current.Amount, current.To, c.version)
		case current.Amount > resourceFee-refund:
			return fmt.Errorf("its meta refunds %d stroops, and its resource fee is %d", current.Amount, resourceFee)
		default:
			refund += current.Amount
		}
	}
	if charged := int64(transaction.Result.FeeCharged); fee-refund != charged && !isExempt {
		return fmt.Errorf("its meta has a fee of %d and a refund of %d stroops, and its result has feeCharged %d", fee, refund, charged)
	}
	if !isSoroban {
		return nil
	}
	return c.checkSorobanFee(transaction, fee, resourceFee)
}

// getResourceFee returns the declared resource fee. In protocol 20 a classic transaction could declare one without effect.
func getResourceFee(envelope *xdr.TransactionEnvelope) (resourceFee int64, isSoroban bool) {
	inner := envelope.V1
	if envelope.FeeBump != nil {
		inner = envelope.FeeBump.Tx.InnerTx.V1
	}
	if inner == nil || inner.Tx.Ext.SorobanData == nil || len(inner.Tx.Operations) == 0 {
		return 0, false
	}
	if !ledgerview.IsSorobanOperation(inner.Tx.Operations[0].Body.Type) {
		return 0, false
	}
	return int64(inner.Tx.Ext.SorobanData.ResourceFee), true
}

// checkSorobanFee checks the fee before its refund, which the result does not
// state: the resource fee and the inclusion fee of the set, or else the whole balance.
func (c *checker) checkSorobanFee(transaction *movement.Transaction, fee, resourceFee int64) (err error) {
	if c.baseFees == nil {
		if c.baseFees, err = listSorobanBaseFees(c.record); err != nil {
			return fmt.Errorf("read the base fees of the set: %w", err)
		}
	}
	bid, operationCount := int64(transaction.Envelope.Fee()), int64(1)
	if transaction.Envelope.IsFeeBump() {
		bid, operationCount = transaction.Envelope.FeeBumpFee(), 2
	}
	balance := int64(math.MaxInt64)
	if changes := transaction.Changes; len(changes) > 0 && changes[0].Stage == ledgerview.StageFee && ledgerview.IsBalanceKey(changes[0].Key) {
		balance = ledgerview.GetBalance(changes[0].Key, changes[0].Before)
	}
	if !slices.ContainsFunc(c.baseFees, func(baseFee int64) bool {
		return fee == min(balance, resourceFee+min(bid-resourceFee, min(baseFee, math.MaxInt64/2)*operationCount))
	}) {
		return fmt.Errorf("its meta has a fee of %d stroops, which does not follow from its bid of %d, its resource fee of %d and the base fee of the set", fee, bid, resourceFee)
	}
	return nil
}

// listSorobanBaseFees returns the base fee of each component of a generalized
// set's Soroban phase. A component without one charges the whole bid, as math.MaxInt64 does.
func listSorobanBaseFees(record []byte) ([]int64, error) {
	return xdr.Try(func() (baseFees []int64) {
		add := func(baseFee xdr.Int64View, isPresent bool) {
			if baseFees = append(baseFees, math.MaxInt64); isPresent {
				baseFees[len(baseFees)-1] = baseFee.MustValue()
			}
		}
		phase := xdr.TransactionHistoryEntryView(record).MustExt().MustGeneralizedTxSet().MustV1TxSet().MustPhases().MustAt(1)
		if phase.MustV() == 1 {
			add(phase.MustParallelTxsComponent().MustBaseFee().MustUnwrap())
			return baseFees
		}
		for component := range phase.MustV0Components().MustIter() {
			add(component.MustTxsMaybeDiscountedFee().MustBaseFee().MustUnwrap())
		}
		return baseFees
	})
}
