package ledgerview

import (
	"bytes"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// MetaScope selects the transactions whose FeeChanges, Meta and RefundChanges are read.
type MetaScope uint8

// The scopes. Meta is most of the cost of reading a transaction.
const (
	MetaOfNone MetaScope = iota
	MetaOfContractTransactions
	MetaOfAll
)

// Selection selects the transactions of one ledger that match Indexes, Hash or Account. The zero value selects none.
type Selection struct {
	_ struct{} `cbor:",toarray"`
	// Indexes are zero-based, in apply order. One beyond the ledger selects nothing.
	Indexes []int
	// Hash, unless zero, is the own or the inner hash of a transaction.
	Hash chain.Hash
	// Account, unless nil, selects at least the transactions that have it as an AccountID, MuxedAccount, SignerKey or SCAddress
	// in their envelope, their result, or the meta that MetaScope covers. The caller confirms them.
	// It may be the ID of a contract, which also selects that contract's events.
	Account   *[32]byte
	MetaScope MetaScope
}

// Covers reports whether the meta of a transaction is read.
func (s MetaScope) Covers(isContractTransaction bool) bool {
	return s == MetaOfAll || (s == MetaOfContractTransactions && isContractTransaction)
}

// Matches reports whether s selects transaction, which has meta only if s.MetaScope covers it.
func (s *Selection) Matches(transaction *Transaction) bool {
	if slices.Contains(s.Indexes, transaction.Index) || (transaction.HasHash(s.Hash) && !s.Hash.IsZero()) {
		return true
	}
	return s.Account != nil && (bytes.Contains(transaction.Result, s.Account[:]) || transaction.MayAffectAccount(*s.Account))
}

// Filter returns the selected elements of transactions, which GetTransactions has returned.
func (s *Selection) Filter(transactions []Transaction) (selected []Transaction) {
	for index := range transactions {
		if !s.Matches(&transactions[index]) {
			continue
		}
		transaction := transactions[index]
		if !s.MetaScope.Covers(transaction.IsContractTransaction) {
			transaction.FeeChanges, transaction.Meta, transaction.RefundChanges = nil, nil, nil
		}
		if s.Matches(&transaction) {
			selected = append(selected, transaction)
		}
	}
	return selected
}

// Detach copies the XDR of t, so that t does not keep its ledger alive.
func (t *Transaction) Detach() {
	for _, field := range []*[]byte{&t.Envelope, &t.Result, &t.FeeChanges, &t.Meta, &t.RefundChanges} {
		*field = bytes.Clone(*field)
	}
}
