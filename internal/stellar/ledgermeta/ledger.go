// Package ledgermeta reads a LedgerCloseMeta of any version and writes its
// canonical form, which does not depend on the producer's version or settings.
//
// A ledger with a legacy transaction set, which is every ledger up to the
// upgrade to protocol 20, is LedgerCloseMeta V0 with TransactionMeta V2. A ledger
// with a generalized set is LedgerCloseMeta V2 with TransactionMeta V4. In both:
//
//   - Each list of changes is sorted by key, and for one key in the order STATE,
//     RESTORED, CREATED, UPDATED, REMOVED. In txChangesBefore of a fee bump, the
//     pair of the fee source precedes the sorted list. evictedKeys is sorted.
//   - scpInfo, diagnostic events and classic events are empty, and every
//     extension has version 0. No hash covers them.
//   - Only a successful Soroban transaction has sorobanMeta. Only a successful
//     InvokeHostFunction has a return value and events: those that its result hashes.
//
// The canonical form is for storage and content digests. Clients get the core form; see [ConvertToCoreForm].
package ledgermeta

import (
	"github.com/stellar/go-stellar-sdk/xdr"
)

// Change is one LedgerEntryChange.
type Change struct {
	Type  xdr.LedgerEntryChangeType
	Key   []byte // LedgerKey
	Entry []byte // LedgerEntry; nil for a removal
}

// Transaction is the meta of one transaction.
type Transaction struct {
	Result []byte // TransactionResultPair

	Fee []Change
	// FeeBump and Before are the two parts of txChangesBefore. FeeBump has the first change of a fee bump's fee source.
	FeeBump    []Change
	Before     []Change
	Operations [][]Change
	After      []Change
	Refund     []Change // postTxApplyFeeProcessing

	// ReturnValue is an SCVal. It is nil unless the transaction is a successful InvokeHostFunction.
	ReturnValue []byte
	// Events is the encoded array of ContractEvent that belongs to ReturnValue.
	Events []byte

	outcome outcome
}

// Upgrade is the meta of one upgrade.
type Upgrade struct {
	Upgrade []byte // LedgerUpgrade
	Changes []Change
}

// Ledger is a parsed LedgerCloseMeta whose changes are in canonical order. Its
// byte slices alias the input of Parse, and its other slices are reused by the
// next call of Parse.
type Ledger struct {
	Header []byte // LedgerHeaderHistoryEntry
	// Set is a GeneralizedTransactionSet if IsGeneralized is set, or else a TransactionSet.
	Set           []byte
	IsGeneralized bool

	Transactions []Transaction // in apply order
	Upgrades     []Upgrade
	// MeanStateSizeBytes is totalByteSizeOfLiveSorobanState: the mean of the size window after the ledger.
	MeanStateSizeBytes uint64
	EvictedKeys        [][]byte

	// parallelCount is the number of transactions in the parallel phase, which are the last.
	parallelCount int
	sizeBytes     int // of the input, without its diagnostic events
	changes       []Change
	operations    [][]Change
	keys          []byte
}

// VisitChanges calls visit with every list of changes, which it may replace, in
// the order in which they took effect, until it returns an error. Evictions follow the last list.
//
// That is not the encoded order: a ledger charges all fees first and refunds
// last, and consumes all sequence numbers of the parallel phase before its first operation.
func (l *Ledger) VisitChanges(visit func(changes *[]Change) error) (err error) {
	visitList := func(changes *[]Change) {
		if err == nil && len(*changes) > 0 {
			err = visit(changes)
		}
	}
	for index := range l.Transactions {
		visitList(&l.Transactions[index].Fee)
	}
	parallelStart := len(l.Transactions) - l.parallelCount
	for index := range l.Transactions {
		transaction := &l.Transactions[index]
		if index < parallelStart {
			visitList(&transaction.FeeBump)
			visitList(&transaction.Before)
		} else if index == parallelStart {
			for parallel := parallelStart; parallel < len(l.Transactions); parallel++ {
				visitList(&l.Transactions[parallel].FeeBump)
				visitList(&l.Transactions[parallel].Before)
			}
		}
		for operation := range transaction.Operations {
			visitList(&transaction.Operations[operation])
		}
		visitList(&transaction.After)
	}
	for index := range l.Transactions {
		visitList(&l.Transactions[index].Refund)
	}
	for index := range l.Upgrades {
		visitList(&l.Upgrades[index].Changes)
	}
	return err
}
