// Package ledgerview reads transactions, participants and entry changes from
// the XDR of a ledger without decoding it. It handles every protocol version.
// The index derives its keys with these functions and queries confirm their
// hits with them, so the two cannot disagree.
//
// Returned byte slices alias the input. Malformed XDR gives an error.
package ledgerview

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/xdrcursor"
)

// Transaction is one transaction of a ledger, as XDR.
type Transaction struct {
	Index     int // zero-based, in apply order
	Hash      chain.Hash
	InnerHash chain.Hash // zero unless Result holds the inner result of a fee bump

	Envelope   []byte // TransactionEnvelope
	Result     []byte // TransactionResult
	FeeChanges []byte // LedgerEntryChanges; nil if the ledger has no meta
	Meta       []byte // canonical TransactionMeta; nil if the ledger has no meta. Clients get GetCoreMeta instead.
	// RefundChanges is the LedgerEntryChanges of the refund after all transactions, or nil.
	RefundChanges []byte
	// CoreForm is the form in which stellar-core emits Meta.
	CoreForm ledgermeta.TransactionForm
	// IsContractTransaction is set in the Soroban phase of a ledger that has meta.
	IsContractTransaction bool
}

// GetCoreMeta returns Meta in the form that stellar-core emits for the transaction's protocol. It may alias Meta.
func (t *Transaction) GetCoreMeta() ([]byte, error) {
	meta, err := t.CoreForm.Convert(t.Meta)
	if err != nil {
		return nil, fmt.Errorf("read meta of transaction %s: %w", t.Hash, err)
	}
	return meta, nil
}

// HasHash reports whether hash is the transaction's own or its inner hash.
func (t *Transaction) HasHash(hash chain.Hash) bool {
	return t.Hash == hash || (t.InnerHash == hash && !hash.IsZero())
}

// IsSuccessful reports whether the transaction's operations were applied.
func (t *Transaction) IsSuccessful() bool {
	isSuccessful, _ := xdr.TransactionResultView(t.Result).Successful() // walkResults has parsed Result
	return isSuccessful
}

// walkResults visits the pairs of a TransactionHistoryResultEntry, which may be
// nil, until visit returns false. It sets Index, the hashes and Result.
func walkResults(record []byte, visit func(Transaction) bool) error {
	if record == nil {
		return nil
	}
	err := xdrcursor.Try(func() {
		remaining := xdrcursor.Cursor(record)
		remaining.ReadUint32() // ledgerSeq
		for index := range int(remaining.ReadUint32()) {
			transaction := Transaction{Index: index, Hash: chain.Hash(xdrcursor.ReadValue[xdr.HashView](&remaining))}
			transaction.Result = remaining.ReadResult()
			result := xdr.TransactionResultView(transaction.Result).MustResult()
			if hasInnerResult(result.MustCode()) {
				transaction.InnerHash = chain.Hash(result.MustInnerResultPair().MustTransactionHash().MustRaw())
			}
			if !visit(transaction) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("read TransactionHistoryResultEntry: %w", err)
	}
	return nil
}

// VisitResults calls visit with the Index, the hashes and the Result of each transaction
// of results, a TransactionHistoryResultEntry or nil.
func VisitResults(results []byte, visit func(Transaction)) error {
	return walkResults(results, func(transaction Transaction) bool {
		visit(transaction)
		return true
	})
}

// FindTransaction returns the transaction of ledger with the given hash, which
// may be the inner hash of a fee bump. If several match, as when one transaction
// is wrapped twice, SelectInclusion decides.
func FindTransaction(ledger *chain.Ledger, networkID, hash chain.Hash) (Transaction, bool, error) {
	var found []Transaction
	err := walkResults(ledger.Results, func(transaction Transaction) bool {
		if transaction.HasHash(hash) {
			found = append(found, transaction)
		}
		return found == nil || !found[len(found)-1].HasConsumedSequence()
	})
	if err == nil && found != nil {
		found[0], _ = SelectInclusion(found, hash)
		err = completeTransactions(ledger, networkID, found[:1])
	}
	if err != nil {
		return Transaction{}, false, fmt.Errorf("find transaction %s in ledger %d: %w", hash, ledger.Sequence, err)
	}
	if found == nil {
		return Transaction{}, false, nil
	}
	return found[0], true, nil
}

// GetTransactions returns the transactions of ledger in apply order.
func GetTransactions(ledger *chain.Ledger, networkID chain.Hash) ([]Transaction, error) {
	transactions, err := listResults(ledger.Results)
	if err == nil && len(transactions) > 0 {
		err = completeTransactions(ledger, networkID, transactions)
	}
	if err != nil {
		return nil, fmt.Errorf("read transactions of ledger %d: %w", ledger.Sequence, err)
	}
	return transactions, nil
}

func listResults(record []byte) ([]Transaction, error) {
	transactions := make([]Transaction, 0, min(archive.CountResults(record), len(record)/len(chain.Hash{})))
	err := VisitResults(record, func(transaction Transaction) { transactions = append(transactions, transaction) })
	return transactions, err
}

// LedgerVisitor receives the parts of a ledger with meta.
type LedgerVisitor struct {
	// MetaVisitor receives the whole meta. Its VisitChange must be set.
	MetaVisitor
	// VisitTransaction follows the calls for that transaction's meta. It gets no CoreForm.
	VisitTransaction func(*Transaction)
	// FinalEntries, if set, is filled as by FillFinalEntries.
	FinalEntries FinalEntryTable
}

// VisitLedger is GetTransactions, VisitLedgerMeta and FillFinalEntries in one pass over the meta.
// It returns chain.Trace.ApplyIndexes, or nil if the envelopes and the results do not have the pairs that it requires.
func VisitLedger(ledger *chain.Ledger, networkID chain.Hash, visitor LedgerVisitor) (applyIndexes []int32, _ error) {
	transactions, err := listResults(ledger.Results)
	if err == nil {
		if applyIndexes = pairEnvelopes(ledger.Transactions, networkID, transactions); applyIndexes == nil {
			err = setEnvelopes(ledger.Transactions, networkID, transactions)
		}
	}
	walker, visitedCount := metaWalker{Cursor: ledger.Meta, MetaVisitor: visitor.MetaVisitor}, 0
	walker.visitTransaction = func(feeChanges, meta, refundChanges []byte) bool {
		if visitedCount++; visitedCount <= len(transactions) {
			current := &transactions[visitedCount-1]
			current.FeeChanges, current.Meta, current.RefundChanges = feeChanges, meta, refundChanges
			current.IsContractTransaction = walker.isContractTransaction(current.Index)
			visitor.VisitTransaction(current)
		}
		return true
	}
	if visitor.FinalEntries != nil {
		walker.VisitChange = func(change *Change) {
			walker.updateFinalEntry(visitor.FinalEntries, change)
			visitor.VisitChange(change)
		}
	}
	if err == nil {
		err = walker.tryWalkLedger()
	}
	if err == nil && visitedCount != len(transactions) {
		err = fmt.Errorf("LedgerCloseMeta has %d transactions, expected %d", visitedCount, len(transactions))
	}
	if err != nil {
		return nil, fmt.Errorf("read transactions of ledger %d: %w", ledger.Sequence, err)
	}
	return applyIndexes, nil
}

// completeTransactions sets the envelopes and meta of transactions, which are
// consecutive in apply order.
func completeTransactions(ledger *chain.Ledger, networkID chain.Hash, transactions []Transaction) error {
	if err := setEnvelopes(ledger.Transactions, networkID, transactions); err != nil {
		return err
	}
	if ledger.Meta == nil {
		return nil
	}
	next := -transactions[0].Index
	walker := metaWalker{Cursor: ledger.Meta, visitTransaction: func(feeChanges, meta, refundChanges []byte) bool {
		if next >= 0 {
			transactions[next].FeeChanges, transactions[next].Meta, transactions[next].RefundChanges = feeChanges, meta, refundChanges
		}
		next++
		return next < len(transactions)
	}}
	if err := walker.tryWalkLedger(); err != nil {
		return err
	}
	if next < len(transactions) {
		return fmt.Errorf("LedgerCloseMeta has no transaction with index %d", transactions[0].Index+next)
	}
	form, err := ledgermeta.SelectForm(walker.header, walker.set)
	for i := range transactions {
		transactions[i].CoreForm = form.GetTransactionForm(transactions[i].Index)
		transactions[i].IsContractTransaction = walker.isContractTransaction(transactions[i].Index)
	}
	return err
}

func (w *metaWalker) isContractTransaction(index int) bool {
	return w.set.IsGeneralized && index >= w.set.ClassicCount
}

// setEnvelopes matches envelopes to results by hash, because a transaction set
// is not stored in apply order.
func setEnvelopes(record []byte, networkID chain.Hash, transactions []Transaction) error {
	envelopes, err := archive.AppendEnvelopes(nil, record)
	if err != nil {
		return err
	}
	byHash := make(map[chain.Hash][]byte, len(transactions))
	for i := range transactions {
		byHash[transactions[i].Hash] = nil
	}
	remainingCount := len(byHash)
	for _, envelope := range envelopes {
		hash, err := archive.ComputeTransactionHash(networkID, envelope)
		if err != nil {
			return err
		}
		if previous, isRequested := byHash[hash]; isRequested && previous == nil {
			byHash[hash] = envelope
			if remainingCount--; remainingCount == 0 {
				break
			}
		}
	}
	for i := range transactions {
		if transactions[i].Envelope = byHash[transactions[i].Hash]; transactions[i].Envelope == nil {
			return fmt.Errorf("no envelope has hash %s with network ID %s", transactions[i].Hash, networkID)
		}
	}
	return nil
}

// pairEnvelopes is setEnvelopes for all transactions of a ledger, and returns the index of each envelope's result.
// It returns nil unless each hash has one envelope and one result, and each inner hash is that of its envelope.
func pairEnvelopes(record []byte, networkID chain.Hash, transactions []Transaction) []int32 {
	envelopes, err := archive.AppendEnvelopes(make([][]byte, 0, len(transactions)), record)
	if err != nil {
		return nil
	}
	if len(envelopes) != len(transactions) {
		return nil
	}
	byHash := make(map[chain.Hash]int32, len(transactions))
	for index := range transactions {
		byHash[transactions[index].Hash] = int32(index)
	}
	applyIndexes := make([]int32, len(envelopes))
	for setIndex, envelope := range envelopes {
		hash, err := archive.ComputeTransactionHash(networkID, envelope)
		if err != nil {
			return nil
		}
		index, isFound := byHash[hash]
		if !isFound {
			return nil
		}
		transaction := &transactions[index]
		if transaction.Envelope != nil {
			return nil
		}
		if transaction.Envelope = envelope; !transaction.hasMatchingInnerHash(networkID) {
			return nil
		}
		applyIndexes[setIndex] = index
	}
	return applyIndexes
}

// hasMatchingInnerHash reports whether Result has no inner result, or that of the transaction within Envelope.
func (t *Transaction) hasMatchingInnerHash(networkID chain.Hash) bool {
	if !hasInnerResult(xdr.TransactionResultView(t.Result).MustResult().MustCode()) { // walkResults has parsed Result
		return true
	}
	inner, err := xdr.Try(func() []byte { return xdr.TransactionEnvelopeView(t.Envelope).MustFeeBump().MustTx().MustInnerTx() })
	if err != nil {
		return false
	}
	hash, err := archive.ComputeTransactionHash(networkID, inner) // innerTx is encoded like a TransactionEnvelope.
	return err == nil && hash == t.InnerHash
}
