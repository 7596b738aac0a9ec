package apply

import (
	"errors"
	"fmt"
	"math"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/envelope"
)

// surgeMarginOperations is how close to maxTxSetSize a set must be for surge pricing.
const surgeMarginOperations = 100

// ErrInvalidSet reports a transaction set on which stellar-core aborts the ledger.
var ErrInvalidSet = errors.New("invalid transaction set")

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

func (a *Applier) computeFee(bid, operationCount int64) int64 {
	operationCount = max(1, operationCount)
	if !a.rules.hasSurgePricing || a.chargedBaseFee > bid/operationCount {
		return bid
	}
	return a.chargedBaseFee * operationCount
}

func (a *Applier) chargeFees(transactions []*envelope.Transaction) (total int64, err error) {
	a.fees, a.feeMeta = a.fees[:0], a.feeMeta[:0]
	clear(a.futureSequenceAccounts)
	for _, tx := range transactions {
		if feature := a.rules.findRestriction(tx); feature != "" {
			return 0, &engine.UnsupportedError{Feature: feature}
		}
		charged, err := a.chargeFee(tx)
		if err != nil {
			return 0, fmt.Errorf("charge the fee of transaction %s: %w", tx.Hash, err)
		}
		total += charged
		a.feeMeta = a.endStepAsList(a.feeMeta)
		a.state.Commit()
		a.fees = append(a.fees, feeRecord{charged: charged, metaEnd: len(a.feeMeta)})
		if a.rules.hasV2Preconditions && tx.Sequence >= a.getStartingSequence() {
			a.futureSequenceAccounts[*tx.Source] = struct{}{}
		}
	}
	return total, nil
}

func (a *Applier) chargeFee(tx *envelope.Transaction) (int64, error) {
	account := a.state.LoadAccount(tx.FeeSource)
	switch {
	case a.state.Err() != nil:
		return 0, a.state.Err()
	case !account.Exists():
		return 0, fmt.Errorf("%w: fee source %x does not exist", ErrInvalidSet, *tx.FeeSource)
	case tx.FeeBid < 0:
		return 0, fmt.Errorf("%w: fee bid %d is negative", ErrInvalidSet, tx.FeeBid)
	}
	charged := min(a.computeFee(tx.FeeBid, tx.CountFeeOperations()), account.Balance())
	account.SetBalance(account.Balance() - charged)
	if a.rules.isLegacy {
		if account.Sequence()+1 != tx.Sequence {
			return 0, fmt.Errorf("%w: sequence number %d does not follow %d", ErrInvalidSet, tx.Sequence, account.Sequence())
		}
		account.SetSequence(tx.Sequence)
	}
	return charged, nil
}
