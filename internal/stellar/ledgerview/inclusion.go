package ledgerview

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// HasConsumedSequence reports whether the result shows that the transaction, or the inner one of a
// fee bump, consumed its sequence number. At most one inclusion of a hash does. After any other
// result, such as txBAD_SEQ, a later ledger may include the transaction again and apply it.
func (t *Transaction) HasConsumedSequence() bool {
	result := xdr.TransactionResultView(t.Result).MustResult() // walkResults has parsed Result
	code := result.MustCode()
	if hasInnerResult(code) {
		code = result.MustInnerResultPair().MustResult().MustResult().MustCode()
	}
	switch code {
	case xdr.TransactionResultCodeTxSuccess, xdr.TransactionResultCodeTxFailed, xdr.TransactionResultCodeTxInternalError,
		xdr.TransactionResultCodeTxBadAuth, xdr.TransactionResultCodeTxBadAuthExtra, xdr.TransactionResultCodeTxInsufficientBalance,
		xdr.TransactionResultCodeTxBadSponsorship, xdr.TransactionResultCodeTxBadMinSeqAgeOrGap:
		return true
	default:
		return false
	}
}

func hasInnerResult(code xdr.TransactionResultCode) bool {
	return code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerFailed
}

// SelectInclusion returns the element of transactions, which are in apply order, that hash
// denotes: the one that consumed its sequence number, or else the first with that own or inner hash.
func SelectInclusion(transactions []Transaction, hash chain.Hash) (selected Transaction, isFound bool) {
	for index := range transactions {
		switch candidate := &transactions[index]; {
		case !candidate.HasHash(hash):
		case candidate.HasConsumedSequence():
			return *candidate, true
		case !isFound:
			selected, isFound = *candidate, true
		}
	}
	return selected, isFound
}
