package apply

import (
	"fmt"
	"math"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// surgeMarginOperations is how close to maxTxSetSize a set must be for surge pricing.
const surgeMarginOperations = 100

// ComputeBaseFee returns the fee for each operation of a set: the header's base
// fee or, if the set is nearly full, its lowest bid for an operation.
func ComputeBaseFee(baseFee, maxTxSetSize uint32, transactions []*envelope.Transaction) int64 {
	var operationCount int64
	for _, tx := range transactions {
		operationCount += tx.CountFeeOperations()
	}
	if operationCount <= max(0, int64(maxTxSetSize)-surgeMarginOperations) {
		return int64(baseFee)
	}
	lowestBid := int64(math.MaxInt64)
	for _, tx := range transactions {
		count := max(1, tx.CountFeeOperations())
		bid := tx.FeeBid / count
		if tx.FeeBid%count > 0 {
			bid++
		}
		lowestBid = min(lowestBid, bid)
	}
	return lowestBid
}

func (a *Applier) computeFee(baseFee, bid, operationCount int64) int64 {
	operationCount = max(1, operationCount)
	if !a.rules.hasSurgePricing || baseFee > bid/operationCount {
		return bid
	}
	return baseFee * operationCount
}

// ChargeFee charges the fee of tx at baseFee for each operation, and commits it. changes is the
// xdr(LedgerEntryChanges), valid until the next call. After an error, ledgerState must be discarded.
func (a *Applier) ChargeFee(ledgerState *state.State, tx *envelope.Transaction, baseFee int64) (fee Fee, changes []byte, err error) {
	a.state = ledgerState
	account := a.state.LoadAccount(tx.FeeSource)
	switch {
	case a.state.Err() != nil:
		err = a.state.Err()
	case !account.Exists():
		err = fmt.Errorf("%w: fee source %x does not exist", ErrAborted, *tx.FeeSource)
	case tx.FeeBid < 0:
		err = fmt.Errorf("%w: fee bid %d is negative", ErrAborted, tx.FeeBid)
	case tx.IsFeeBump() && !a.rules.hasV1Envelopes:
		err = fmt.Errorf("%w: protocol %d has no fee bumps", ErrAborted, a.rules.version)
	case a.rules.consumesSequenceWithFee && account.Sequence()+1 != tx.Sequence:
		err = fmt.Errorf("%w: sequence number %d does not follow %d", ErrAborted, tx.Sequence, account.Sequence())
	}
	if err != nil {
		return Fee{}, nil, fmt.Errorf("charge the fee of transaction %s: %w", tx.Hash, err)
	}
	charged := min(a.computeFee(baseFee, tx.FeeBid, tx.CountFeeOperations()), account.Balance())
	account.SetBalance(account.Balance() - charged)
	a.state.FeePool += charged
	if a.rules.consumesSequenceWithFee {
		account.SetSequence(tx.Sequence)
	}
	if a.rules.hasV2Preconditions && tx.Sequence >= a.getStartingSequence() {
		a.futureSequenceAccounts[*tx.Source] = struct{}{}
	}
	metaStart := len(a.feeMeta)
	a.feeMeta = a.endStepAsList(a.feeMeta)
	a.state.Commit()
	return Fee{BaseFee: baseFee, Charged: charged, metaEnd: len(a.feeMeta)}, a.feeMeta[metaStart:], nil
}
