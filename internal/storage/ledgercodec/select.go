package ledgercodec

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/xdrcursor"
)

// Excerpt is the header of a ledger and some of its transactions.
type Excerpt struct {
	Header []byte // LedgerHeaderHistoryEntry
	// Set describes the whole set, without its XDR.
	Set       xdrcursor.TransactionSet
	MetaBytes int // of the whole ledger
	// HasUpgrades is set if changes outside the transactions may affect accounts.
	HasUpgrades  bool
	Transactions []ledgerview.Transaction // in apply order
}

// maxSparseCount is the number of transactions that refer to so many pages that one read of all is cheaper.
const maxSparseCount = 16

// candidate is a transaction whose row matches.
type candidate struct {
	index, offset  int
	mayHaveAccount bool
}

// rowMatcher tells from a row whether a transaction may be selected.
type rowMatcher struct {
	selection *ledgerview.Selection
	accounts  accountFilter
	// matchesAll is set if an account is one that the rows omit.
	matchesAll bool
}

func (m *rowMatcher) addAccount(account *[hashBytes]byte) {
	m.accounts.add(getFingerprint(account[:]))
	m.matchesAll = m.matchesAll || !isID(account[:], 0)
}

func (m *rowMatcher) mayHaveAccount(current *row) bool {
	for _, fingerprint := range current.accounts {
		if m.accounts.contains(fingerprint) {
			return true
		}
	}
	return m.matchesAll
}

func (m *rowMatcher) mayHaveHash(current *row) bool {
	first := m.selection.Hash[0]
	return (current.hashes[0] == first || current.hashes[len(current.hashes)-1] == first) && !m.selection.Hash.IsZero()
}

// ReadExcerpt decodes only the selected transactions of a ledger, and a few others. The result does not alias b.
func (b *Block) ReadExcerpt(sequence chain.Sequence, selection *ledgerview.Selection) (_ Excerpt, err error) {
	defer recoverFailure(&err)
	matcher := rowMatcher{selection: selection}
	if selection.Account != nil {
		matcher.addAccount(selection.Account)
	}
	return b.selectTransactions(sequence, &matcher, selection.Matches), nil
}

// ReadAccounts is ReadExcerpt with all meta for at least the transactions that a selection of any of accounts gives.
func (b *Block) ReadAccounts(sequence chain.Sequence, accounts [][hashBytes]byte) (_ Excerpt, err error) {
	defer recoverFailure(&err)
	matcher := rowMatcher{selection: &ledgerview.Selection{MetaScope: ledgerview.MetaOfAll}}
	for index := range accounts {
		matcher.addAccount(&accounts[index])
	}
	return b.selectTransactions(sequence, &matcher, func(*ledgerview.Transaction) bool { return true }), nil
}

func (b *Block) selectTransactions(sequence chain.Sequence, matcher *rowMatcher, confirm func(*ledgerview.Transaction) bool) Excerpt {
	b.openLedger(sequence)
	d := &b.directory
	b.forgetOutputs()
	b.setOutput(b.scratch, d.metaBytes)
	defer b.keepScratch()
	b.writeValueAt(d.headerOffset)
	excerpt := Excerpt{Header: bytes.Clone(b.output), Set: d.getSet(), MetaBytes: d.metaBytes, HasUpgrades: d.flags&flagUpgrades != 0}
	form := b.selectForm(excerpt.Header)
	var candidates []candidate
	for index, current := range b.iterateRows {
		mayHaveAccount := matcher.mayHaveAccount(current)
		if mayHaveAccount || matcher.mayHaveHash(current) || slices.Contains(matcher.selection.Indexes, index) {
			candidates = append(candidates, candidate{index, current.offset, mayHaveAccount})
		}
	}
	if len(candidates) > maxSparseCount {
		defer b.loadPrefix()()
	}
	var decoded decodedTransaction
	var transaction ledgerview.Transaction
	for _, current := range candidates {
		index := current.index
		b.writeEnvelope(current.offset, &decoded)
		transaction = b.describeTransaction(&decoded, index, b.output, form)
		if matcher.selection.MetaScope.Covers(transaction.IsContractTransaction) && (current.mayHaveAccount || confirm(&transaction)) {
			b.writeChanges(&decoded)
			b.setChanges(&transaction, &decoded, b.output)
		}
		if !confirm(&transaction) {
			continue
		}
		if err := xdr.ValidateExact(xdr.TransactionResultView(transaction.Result)); err != nil { // Its methods rely on that.
			reject("the result of transaction %d: %v", index, err)
		}
		transaction.Detach()
		excerpt.Transactions = append(excerpt.Transactions, transaction)
	}
	return excerpt
}

// ListTransactions returns what ledgerview.GetTransactions gives for records, the result of the latest call, which was ReadLedger.
func (b *Block) ListTransactions(records *Records) (transactions []ledgerview.Transaction, err error) {
	defer recoverFailure(&err)
	form := b.selectForm(records.Header)
	transactions = make([]ledgerview.Transaction, len(b.transactions))
	for index := range transactions {
		located := b.transactions[index]
		located.envelope = extent{located.setOffset, located.setOffset + located.envelope.getSize()}
		located.result = extent{located.fee.start - located.result.getSize(), located.fee.start}
		if int(located.envelope.end) > len(records.Meta) {
			reject("the set lacks transaction %d", index)
		}
		transactions[index] = b.describeTransaction(&located, index, records.Meta, form)
		b.setChanges(&transactions[index], &located, records.Meta)
	}
	return transactions, nil
}

func (b *Block) selectForm(header []byte) ledgermeta.LedgerForm {
	form, err := ledgermeta.SelectForm(header, b.directory.getSet())
	if err != nil {
		reject("%v", err)
	}
	return form
}

// describeTransaction returns a transaction without meta that aliases output.
func (b *Block) describeTransaction(decoded *decodedTransaction, index int, output []byte, form ledgermeta.LedgerForm,
) ledgerview.Transaction {
	transaction := ledgerview.Transaction{
		Index: index, Hash: decoded.hash, Envelope: decoded.envelope.in(output), Result: decoded.result.in(output),
		CoreForm:              form.GetTransactionForm(index),
		IsContractTransaction: b.directory.flags&flagGeneralized != 0 && index >= b.directory.classicCount,
	}
	copy(transaction.InnerHash[:], findInnerHash(transaction.Result))
	return transaction
}

func (b *Block) setChanges(transaction *ledgerview.Transaction, decoded *decodedTransaction, output []byte) {
	transaction.FeeChanges, transaction.Meta = decoded.fee.in(output), decoded.meta.in(output)
	if b.directory.flags&flagExtensionPoint != 0 {
		transaction.RefundChanges = decoded.refund.in(output)
	}
}

// CheckLedger checks what the hashes of a ledger do not cover: that its excerpts agree with records,
// the result of the latest call, which was ReadLedger. Otherwise a block from another node could hide a transaction.
func (b *Block) CheckLedger(records *Records) (err error) {
	defer recoverFailure(&err)
	l, d := &b.layout, &b.directory
	if err := l.parse(records.Meta, true); err != nil {
		reject("%v", err)
	}
	if l.getFlags() != d.flags&^flagTransactionsRecord || l.set != d.set || len(l.header.in(l.meta)) != len(records.Header) ||
		len(l.transactions) != d.transactionCount || len(l.envelopes) != d.transactionCount ||
		l.setInfo.ClassicCount != d.classicCount || l.setInfo.ParallelCount != d.parallelCount {
		reject("the directory does not describe the meta")
	}
	var filter []byte
	for index, current := range b.iterateRows {
		decoded, expected := &b.transactions[index], &l.transactions[index]
		envelope := extent{decoded.setOffset, decoded.setOffset + decoded.envelope.getSize()}
		setIndex, isFound := slices.BinarySearchFunc(l.envelopes, envelope.start, func(candidate envelopeLayout, start int32) int {
			return cmp.Compare(candidate.extent.start, start)
		})
		result, changesEnd := expected.result.extent, expected.changes.extent.end
		if !isFound || l.envelopes[setIndex].extent != envelope || result.getSize() != decoded.result.getSize() ||
			decoded.fee != (extent{result.end, expected.feeEnd}) || decoded.refund != (extent{expected.metaEnd, changesEnd}) {
			reject("the parts of transaction %d are not those in the meta", index)
		}
		filter = l.appendFilter(filter[:0], envelope, expected)
		if !bytes.Equal(filter, current.filter) {
			reject("the filter of transaction %d: expected %x, actual %x", index, filter, current.filter)
		}
	}
	return nil
}
