package apply

import (
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/chain"
)

const (
	transactionMetaVersion = 2
	// changesBeforeOffset locates txChangesBefore in a TransactionMeta.
	changesBeforeOffset = 4
)

// applyTransaction executes tx, appends its result pair to a.results and
// writes its meta to a.transactionMeta.
func (a *Applier) applyTransaction(tx *envelope.Transaction, feeCharged int64) (isSuccess bool) {
	a.transactionMeta = appendMetaUint32(appendMetaUint32(a.transactionMeta[:0], transactionMetaVersion), 0)
	a.operationResults = slices.Grow(a.operationResults[:0], len(tx.Operations))[:len(tx.Operations)]
	clear(a.operationResults)

	if tx.IsFeeBump() {
		if feeSource := a.state.LoadAccount(tx.FeeSource); feeSource.Exists() {
			feeSource.Touch()
			removePreAuthorizedSigner(feeSource, &tx.Hash)
		}
		a.transactionMeta = a.endStep(a.transactionMeta, changesBeforeOffset)
	}
	source := a.state.LoadAccount(tx.Source)
	code := a.validateTransaction(tx, source)
	a.transactionMeta = a.endStep(a.transactionMeta, changesBeforeOffset)
	a.state.Commit()

	operationsOffset := len(a.transactionMeta)
	if code == xdr.TransactionResultCodeTxSuccess && !a.applyOperations(tx, source) {
		code = xdr.TransactionResultCodeTxFailed
	}
	if isSuccess = code == xdr.TransactionResultCodeTxSuccess; !isSuccess {
		a.transactionMeta = appendMetaUint32(a.transactionMeta[:operationsOffset], 0)
	}
	a.transactionMeta = appendMetaUint32(a.transactionMeta, 0) // txChangesAfter
	a.appendResultPair(tx, feeCharged, code)
	return isSuccess
}

// applyOperations runs every operation, even after a failure, and commits their changes if all succeeded.
func (a *Applier) applyOperations(tx *envelope.Transaction, transactionSource state.Account) (isSuccess bool) {
	isSuccess = true
	a.transactionMeta = appendMetaUint32(a.transactionMeta, uint32(len(tx.Operations)))
	for index := range tx.Operations {
		op := &tx.Operations[index]
		result := a.applyOperation(op, a.loadOperationSource(op, transactionSource))
		a.operationResults[index] = result
		if !result.isSuccess() {
			isSuccess = false
			if a.rules.rollsBackFailedOperation {
				a.state.RollBackStep()
			}
		}
		a.transactionMeta = a.endStepAsList(a.transactionMeta)
	}
	if !isSuccess {
		a.state.RollBack()
	}
	a.state.Commit()
	return isSuccess
}

func (a *Applier) loadOperationSource(op *envelope.Operation, transactionSource state.Account) state.Account {
	if op.HasSource {
		return a.state.LoadAccount(op.Source)
	}
	return transactionSource
}

func (a *Applier) applyOperation(op *envelope.Operation, source state.Account) operationResult {
	if !source.Exists() {
		return operationResult{code: xdr.OperationResultCodeOpNoAccount}
	}
	switch op.Type {
	case xdr.OperationTypeCreateAccount:
		return newResult(a.applyCreateAccount(op, source))
	case xdr.OperationTypePayment:
		return newResult(a.applyPayment(op, source))
	case xdr.OperationTypeChangeTrust:
		return a.applyChangeTrust(op, source)
	case xdr.OperationTypeManageData:
		return a.applyManageData(op, source)
	case xdr.OperationTypeAccountMerge:
		return a.applyAccountMerge(op, source)
	case xdr.OperationTypeBumpSequence:
		return newResult(a.applyBumpSequence(op, source))
	case xdr.OperationTypeSetOptions:
		return a.applySetOptions(op, source)
	}
	panic("the envelope parser accepted " + envelope.FormatOperationType(op.Type))
}

func removePreAuthorizedSigner(account state.Account, transactionHash *chain.Hash) {
	if account.Exists() && account.SignerCount() > 0 {
		key := [4 + len(transactionHash)]byte{3: byte(xdr.SignerKeyTypeSignerKeyTypePreAuthTx)}
		copy(key[4:], transactionHash[:])
		account.RemoveSigner(key[:])
	}
}
