// Package apply executes the transactions of one ledger by stellar-core's
// rules, and writes their results and meta as XDR. Each operation has its own
// file, and rules.go holds all differences between protocol versions.
package apply

import (
	"encoding/binary"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
)

// Ledger holds the header values that transactions see. Sequence and CloseTime
// belong to the closing ledger; the others come from the previous header.
type Ledger struct {
	Sequence    uint32
	CloseTime   uint64
	Version     uint32
	BaseFee     uint32
	BaseReserve uint32
}

// Output is the outcome of a ledger's transactions. Its slices are valid until the next call of Apply.
type Output struct {
	FeeTotal int64
	Results  []byte // xdr(TransactionResultSet)
	Meta     []byte // xdr(TransactionResultMeta<>); nil if the Applier writes no meta
}

// feeRecord holds the fee and the fee changes of one transaction.
type feeRecord struct {
	charged int64
	metaEnd int // in Applier.feeMeta
}

// Applier executes transactions. It reuses its buffers and is not safe for concurrent use.
type Applier struct {
	state  *state.State
	ledger Ledger
	rules  rules
	// chargedBaseFee is the fee for each operation, after surge pricing.
	chargedBaseFee int64
	signatures     signatureChecker
	// futureSequenceAccounts have a transaction in the ledger whose sequence
	// number is at least the starting sequence number of a new account.
	futureSequenceAccounts map[envelope.AccountID]struct{}

	fees             []feeRecord
	operationResults []operationResult
	results          []byte
	// The meta buffers are nil if no meta is written.
	feeMeta, transactionMeta, meta []byte
}

// NewApplier returns an Applier that writes meta if withMeta is set.
func NewApplier(withMeta bool) *Applier {
	a := &Applier{futureSequenceAccounts: map[envelope.AccountID]struct{}{}}
	if withMeta {
		a.feeMeta, a.transactionMeta, a.meta = []byte{}, []byte{}, []byte{}
	}
	return a
}

// Apply charges the fees of transactions, which are in apply order, and then
// executes them. After an error, ledgerState must be discarded. The Ledger field
// of an *engine.UnsupportedError is not set.
func (a *Applier) Apply(ledgerState *state.State, verifier signature.Verifier, ledger Ledger,
	chargedBaseFee int64, transactions []*envelope.Transaction) (Output, error) {
	a.state, a.signatures.verifier = ledgerState, verifier
	a.ledger, a.rules, a.chargedBaseFee = ledger, getRules(ledger.Version), chargedBaseFee
	a.results = binary.BigEndian.AppendUint32(a.results[:0], uint32(len(transactions)))
	a.meta = appendMetaUint32(a.meta[:0], uint32(len(transactions)))

	feeTotal, err := a.chargeFees(transactions)
	if err != nil {
		return Output{}, err
	}
	feeMetaStart := 0
	for index, tx := range transactions {
		fee, resultStart := a.fees[index], len(a.results)
		isSuccess := a.applyTransaction(tx, fee.charged)
		if err := ledgerState.Err(); err != nil {
			return Output{}, fmt.Errorf("apply transaction %s: %w", tx.Hash, err)
		}
		if !isSuccess && a.rules.isLegacy {
			return Output{}, &engine.UnsupportedError{Feature: a.rules.formatFeature("a failed transaction")}
		}
		if a.meta != nil {
			a.meta = append(a.meta, a.results[resultStart:]...)
			a.meta = append(a.meta, a.feeMeta[feeMetaStart:fee.metaEnd]...)
			a.meta = append(a.meta, a.transactionMeta...)
			feeMetaStart = fee.metaEnd
		}
	}
	return Output{FeeTotal: feeTotal, Results: a.results, Meta: a.meta}, nil
}

// getStartingSequence returns the sequence number of an account created in this ledger.
func (a *Applier) getStartingSequence() int64 { return int64(a.ledger.Sequence) << 32 }

// appendMetaUint32 appends value to a meta buffer, and leaves a nil buffer nil.
func appendMetaUint32(meta []byte, value uint32) []byte {
	if meta == nil {
		return nil
	}
	return binary.BigEndian.AppendUint32(meta, value)
}

// endStep ends the open step and adds its changes to the list at the end of
// meta, whose length prefix is at countOffset.
func (a *Applier) endStep(meta []byte, countOffset int) []byte {
	meta, count := a.state.EndStep(a.ledger.Sequence, meta)
	if meta != nil {
		binary.BigEndian.PutUint32(meta[countOffset:], binary.BigEndian.Uint32(meta[countOffset:])+count)
	}
	return meta
}

// endStepAsList ends the open step and appends its changes to meta as a LedgerEntryChanges.
func (a *Applier) endStepAsList(meta []byte) []byte {
	return a.endStep(appendMetaUint32(meta, 0), len(meta))
}
