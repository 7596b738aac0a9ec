// Package apply executes the transactions of one ledger by stellar-core's
// rules, and writes their results and meta as XDR. Each operation has its own
// file, and rules.go holds all differences between protocol versions.
//
// stellar-core records an entry as changed once it is loaded for writing, so
// operations call Touch on entries whose value they may leave as it is.
package apply

import (
	"encoding/binary"
	"fmt"
	"math/big"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
)

// warmedTransactionCount is the number of transactions whose entries are brought into the CPU's caches at once.
const warmedTransactionCount = 32

// Ledger holds the header values that transactions read. Sequence and CloseTime
// belong to the closing ledger; the others come from the previous header.
// The values that transactions change are in state.Counters.
type Ledger struct {
	Sequence    uint32
	CloseTime   uint64
	Version     uint32
	BaseFee     uint32
	BaseReserve uint32
	Flags       xdr.LedgerHeaderFlags
	// IsPublicNetwork enables the two exceptions in public_network.go.
	IsPublicNetwork bool
	// IsDevelopmentBuild executes ManageData at protocol 3, as builds of stellar-core before its release did.
	IsDevelopmentBuild bool
}

// Output is the outcome of a ledger's transactions. Its slices are valid until the next call of Apply.
type Output struct {
	Results []byte // xdr(TransactionResultSet)
	Meta    []byte // xdr(TransactionResultMeta<>); nil if the Applier writes no meta
}

// Fee is what the fee step decided about one transaction.
type Fee struct {
	BaseFee int64 // for each operation, after surge pricing
	Charged int64
	metaEnd int // in Applier.feeMeta
}

// Applier executes transactions. It reuses its buffers and is not safe for concurrent use.
type Applier struct {
	state      *state.State
	ledger     Ledger
	rules      rules
	signatures signatureChecker
	// futureSequenceAccounts have a transaction in the ledger whose sequence
	// number is at least the starting sequence number of a new account.
	futureSequenceAccounts map[envelope.AccountID]struct{}

	reads  state.ReadSet // fills warmer
	warmer state.Warmer

	// The open transaction.
	tx               *envelope.Transaction
	operationIndex   int
	staleSource      staleSource
	sponsorships     []sponsorship
	operationResults []byte // xdr(OperationResult) of each finished operation
	payload          []byte // what follows the result code of the open operation
	claims           claimList

	fees    []Fee
	results []byte
	// The meta buffers are nil if no meta is written.
	feeMeta, transactionMeta, meta []byte
	bigIntegers                    [6]big.Int
}

// NewApplier returns an Applier that writes meta if withMeta is set.
func NewApplier(withMeta bool) *Applier {
	a := &Applier{futureSequenceAccounts: map[envelope.AccountID]struct{}{}}
	a.reads.Sink = &a.warmer
	if withMeta {
		a.feeMeta, a.transactionMeta, a.meta = []byte{}, []byte{}, []byte{}
	}
	return a
}

// BeginLedger starts a ledger for ChargeFee and ApplyTransaction.
func (a *Applier) BeginLedger(verifier signature.Verifier, ledger Ledger) {
	if a.rules.version != ledger.Version || a.rules.maxSubentries == 0 {
		a.rules = getRules(ledger.Version)
	}
	a.ledger, a.signatures.verifier, a.signatures.rules = ledger, verifier, &a.rules
	a.reads.OmitsIssuers = !a.rules.requiresIssuer
	a.fees, a.feeMeta, a.results = a.fees[:0], a.feeMeta[:0], a.results[:0]
	clear(a.futureSequenceAccounts)
}

// Apply charges the fees of transactions, which are in apply order, and then
// executes them. After an error, ledgerState must be discarded.
func (a *Applier) Apply(ledgerState *state.State, verifier signature.Verifier, ledger Ledger,
	chargedBaseFee int64, transactions []*envelope.Transaction) (Output, error) {
	a.BeginLedger(verifier, ledger)
	a.results = binary.BigEndian.AppendUint32(a.results, uint32(len(transactions)))
	a.meta = appendMetaUint32(a.meta[:0], uint32(len(transactions)))
	for _, tx := range transactions {
		a.reads.AddAccount(tx.FeeSource)
	}
	a.warmer.Warm(ledgerState)
	for _, tx := range transactions {
		fee, _, err := a.ChargeFee(ledgerState, tx, chargedBaseFee)
		if err != nil {
			return Output{}, err
		}
		a.fees = append(a.fees, fee)
	}
	feeMetaStart := 0
	for index, tx := range transactions {
		if index%warmedTransactionCount == 0 {
			for _, next := range transactions[index:min(index+warmedTransactionCount, len(transactions))] {
				PredictReads(&a.reads, next)
			}
			a.warmer.Warm(ledgerState)
		}
		fee := a.fees[index]
		result, meta, err := a.ApplyTransaction(ledgerState, tx, fee)
		if err != nil {
			return Output{}, err
		}
		if a.meta != nil {
			a.meta = append(append(append(a.meta, result...), a.feeMeta[feeMetaStart:fee.metaEnd]...), meta...)
			feeMetaStart = fee.metaEnd
		}
	}
	return Output{Results: a.results, Meta: a.meta}, nil
}

// ApplyTransaction executes tx, whose fee is charged, and commits its changes.
// It returns the xdr(TransactionResultPair) and the xdr(TransactionMeta) V2,
// which are valid until the next call. After an error, ledgerState must be discarded.
func (a *Applier) ApplyTransaction(ledgerState *state.State, tx *envelope.Transaction, fee Fee) (result, meta []byte, err error) {
	a.state, a.tx = ledgerState, tx
	resultStart := len(a.results)
	err = a.runGuarded(func() { a.applyTransaction(fee) })
	if err != nil {
		return nil, nil, fmt.Errorf("apply transaction %s: %w", tx.Hash, err)
	}
	return a.results[resultStart:], a.transactionMeta, nil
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
