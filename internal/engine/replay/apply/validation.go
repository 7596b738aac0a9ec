package apply

import (
	"bytes"
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/chain"
)

// validateTransaction runs the checks that precede the operations. It consumes
// the sequence number and pre-authorized signers where the rules require it.
func (a *Applier) validateTransaction(source state.Account) xdr.TransactionResultCode {
	tx := a.tx
	a.signatures.reset(tx)
	code := a.checkBeforeSequence(tx, source)
	if code == xdr.TransactionResultCodeTxSuccess {
		code = a.checkAfterSequence(tx, source)
		if !a.rules.consumesSequenceWithFee {
			source.SetSequence(tx.Sequence)
			a.stampSequence(source)
		}
	}
	if a.rules.checksSignaturesLate {
		return code
	}
	checksOperations := code == xdr.TransactionResultCodeTxSuccess ||
		code == xdr.TransactionResultCodeTxInsufficientBalance && !a.rules.removesSignersOnFailure
	if checksOperations {
		if !a.checkOperationSignatures(source) {
			if code != xdr.TransactionResultCodeTxSuccess {
				a.operationResults = a.operationResults[:0] // stellar-core has dropped the list with the earlier code
			}
			code = xdr.TransactionResultCodeTxFailed
		} else if !a.signatures.areAllUsed() {
			code = xdr.TransactionResultCodeTxBadAuthExtra
		}
	}
	if checksOperations || a.rules.removesSignersOnFailure {
		a.removePreAuthorizedSigners(source)
	}
	return code
}

// removePreAuthorizedSigners removes the transaction's hash from the signers of all its source accounts.
func (a *Applier) removePreAuthorizedSigners(source state.Account) {
	if a.rules.acceptsAnySignature {
		return
	}
	a.removePreAuthorizedSigner(source, &a.tx.InnerHash)
	for index := range a.tx.Operations {
		if op := &a.tx.Operations[index]; op.HasSource {
			a.removePreAuthorizedSigner(a.state.LoadAccount(op.Source), &a.tx.InnerHash)
		}
	}
}

func (a *Applier) removePreAuthorizedSigner(account state.Account, transactionHash *chain.Hash) {
	if account.Exists() && account.SignerCount() > 0 {
		key := [4 + len(transactionHash)]byte{3: byte(xdr.SignerKeyTypeSignerKeyTypePreAuthTx)}
		copy(key[4:], transactionHash[:])
		if index, isFound := account.FindSigner(key[:]); isFound {
			a.removeSigner(account, index)
		}
	}
}

func (a *Applier) stampSequence(account state.Account) {
	if a.rules.hasV2Preconditions {
		account.SetSequenceStamp(a.ledger.Sequence, a.ledger.CloseTime)
	}
}

// checkBeforeSequence runs the checks whose failure leaves the sequence number unused.
func (a *Applier) checkBeforeSequence(tx *envelope.Transaction, source state.Account) xdr.TransactionResultCode {
	conditions, ledger := &tx.Preconditions, &a.ledger
	isV0 := tx.Type == xdr.EnvelopeTypeEnvelopeTypeTxV0
	switch {
	case isV0 == a.rules.hasV1Envelopes, tx.HasMuxedAccount && !a.rules.hasV1Envelopes,
		conditions.IsV2 && !a.rules.hasV2Preconditions:
		return xdr.TransactionResultCodeTxNotSupported
	case areExtraSignersMalformed(conditions.ExtraSigners):
		return xdr.TransactionResultCodeTxMalformed
	case len(tx.Operations) == 0:
		return xdr.TransactionResultCodeTxMissingOperation
	case conditions.MinTime > ledger.CloseTime, conditions.MinLedger > ledger.Sequence:
		return xdr.TransactionResultCodeTxTooEarly
	case conditions.MaxTime != 0 && conditions.MaxTime < ledger.CloseTime,
		conditions.MaxLedger != 0 && conditions.MaxLedger <= ledger.Sequence:
		return xdr.TransactionResultCodeTxTooLate
	case !tx.IsFeeBump() && tx.FeeBid < int64(ledger.BaseFee)*int64(len(tx.Operations)):
		return xdr.TransactionResultCodeTxInsufficientFee
	case !source.Exists():
		return xdr.TransactionResultCodeTxNoAccount
	case !a.rules.consumesSequenceWithFee && !a.isSequenceValid(tx, source.Sequence()):
		return xdr.TransactionResultCodeTxBadSeq
	}
	return xdr.TransactionResultCodeTxSuccess
}

func areExtraSignersMalformed(keys []envelope.SignerKey) bool {
	for _, key := range keys {
		if key.HasEmptyPayload() {
			return true
		}
	}
	return len(keys) == 2 && bytes.Equal(keys[0], keys[1])
}

func (a *Applier) isSequenceValid(tx *envelope.Transaction, accountSequence int64) bool {
	if tx.Sequence == a.getStartingSequence() {
		return false
	}
	if tx.Preconditions.HasMinSequence {
		return tx.Preconditions.MinSequence <= accountSequence && accountSequence < tx.Sequence
	}
	return accountSequence != math.MaxInt64 && accountSequence+1 == tx.Sequence
}

// checkAfterSequence runs the checks whose failure still consumes the sequence number.
func (a *Applier) checkAfterSequence(tx *envelope.Transaction, source state.Account) xdr.TransactionResultCode {
	switch {
	case a.rules.hasV2Preconditions && a.isTooEarlyForAccount(&tx.Preconditions, source):
		return xdr.TransactionResultCodeTxBadMinSeqAgeOrGap
	case !a.signatures.checkAccount(tx.Source, source, xdr.ThresholdIndexesThresholdLow),
		!a.signatures.checkExtraSigners(tx.Preconditions.ExtraSigners):
		return xdr.TransactionResultCodeTxBadAuth
	case !tx.IsFeeBump() && a.getAvailableBalance(source) < choose(a.rules.countsFeeTwice, tx.FeeBid, 0):
		return xdr.TransactionResultCodeTxInsufficientBalance
	}
	return xdr.TransactionResultCodeTxSuccess
}

func (a *Applier) isTooEarlyForAccount(conditions *envelope.Preconditions, source state.Account) bool {
	stampLedger, stampTime := source.SequenceStamp()
	age, gap := conditions.MinSequenceAge, conditions.MinSequenceLedgerGap
	return age > a.ledger.CloseTime || a.ledger.CloseTime-age < stampTime ||
		gap > a.ledger.Sequence || a.ledger.Sequence-gap < stampLedger
}

// checkOperationSignatures checks every operation against the state before the
// first one. After a failure it has written the results of all operations.
func (a *Applier) checkOperationSignatures(transactionSource state.Account) (areValid bool) {
	operations := a.tx.Operations
	areValid = true
	var isValid bool
	for index := range operations {
		op := &operations[index]
		// A check with the same account and threshold has the same outcome, and uses the same signatures.
		if index == 0 || *op.Source != *operations[index-1].Source || getThresholdLevel(op) != getThresholdLevel(&operations[index-1]) {
			isValid = a.signatures.checkAccount(op.Source, a.findOperationSource(op, transactionSource), getThresholdLevel(op))
		}
		switch {
		case isValid && !areValid:
			a.appendUnexecutedResult(op)
		case !isValid:
			for earlier := 0; areValid && earlier < index; earlier++ {
				a.appendUnexecutedResult(&operations[earlier])
			}
			a.appendOperationResult(op, newOuterResult(xdr.OperationResultCodeOpBadAuth))
			areValid = false
		}
	}
	return areValid
}

func getThresholdLevel(op *envelope.Operation) xdr.ThresholdIndexes {
	switch op.Type {
	case xdr.OperationTypeBumpSequence, xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags,
		xdr.OperationTypeInflation, xdr.OperationTypeClaimClaimableBalance:
		return xdr.ThresholdIndexesThresholdLow
	case xdr.OperationTypeAccountMerge:
		return xdr.ThresholdIndexesThresholdHigh
	case xdr.OperationTypeSetOptions:
		if changesAuthorization(op.Options) {
			return xdr.ThresholdIndexesThresholdHigh
		}
	}
	return xdr.ThresholdIndexesThresholdMed
}
