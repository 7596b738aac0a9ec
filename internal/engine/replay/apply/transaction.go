package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

const (
	transactionMetaVersion = 2
	// changesBeforeOffset locates txChangesBefore in a TransactionMeta.
	changesBeforeOffset = 4
)

// applyTransaction executes a.tx, appends its result pair to a.results and writes its meta to a.transactionMeta.
func (a *Applier) applyTransaction(fee Fee) {
	tx := a.tx
	a.transactionMeta = appendMetaUint32(appendMetaUint32(a.transactionMeta[:0], transactionMetaVersion), 0)
	a.operationResults, a.sponsorships = a.operationResults[:0], a.sponsorships[:0]
	if tx.IsFeeBump() {
		if feeSource := a.state.LoadAccount(tx.FeeSource); feeSource.Exists() {
			feeSource.Touch()
			a.removePreAuthorizedSigner(feeSource, &tx.Hash)
		}
		a.transactionMeta = a.endStep(a.transactionMeta, changesBeforeOffset)
	}
	source := a.state.LoadAccount(tx.Source)
	code := a.validateTransaction(source)
	a.transactionMeta = a.endStep(a.transactionMeta, changesBeforeOffset)

	operationsOffset, savepoint := len(a.transactionMeta), a.state.CreateSavepoint()
	if code == xdr.TransactionResultCodeTxSuccess && catchInternalError(func() { code = a.applyOperations(source) }) {
		code = xdr.TransactionResultCodeTxInternalError
	}
	if code != xdr.TransactionResultCodeTxSuccess {
		a.state.RollBack(savepoint)
		// Both operations and txChangesAfter are empty.
		a.transactionMeta = appendMetaUint32(appendMetaUint32(a.transactionMeta[:operationsOffset], 0), 0)
	}
	a.state.Commit()
	a.appendResultPair(fee, code)
}

// applyOperations runs every operation, even after a failure. The caller discards the changes unless the result is txSUCCESS.
func (a *Applier) applyOperations(transactionSource state.Account) xdr.TransactionResultCode {
	code := xdr.TransactionResultCodeTxSuccess
	a.copySource(transactionSource)
	a.transactionMeta = appendMetaUint32(a.transactionMeta, uint32(len(a.tx.Operations)))
	for a.operationIndex = range a.tx.Operations {
		op, savepoint := &a.tx.Operations[a.operationIndex], a.state.CreateSavepoint()
		a.payload = a.payload[:0]
		result := a.applyOperation(op, a.findOperationSource(op, transactionSource))
		a.detachSource()
		a.appendOperationResult(op, result)
		if !result.isSuccess() {
			code = xdr.TransactionResultCodeTxFailed
			if a.rules.rollsBackFailedOperation {
				a.state.RollBack(savepoint)
			}
		}
		if code == xdr.TransactionResultCodeTxSuccess {
			a.transactionMeta = a.endStepAsList(a.transactionMeta)
		}
	}
	switch {
	case code != xdr.TransactionResultCodeTxSuccess:
		return code
	case len(a.sponsorships) > 0:
		return xdr.TransactionResultCodeTxBadSponsorship
	case a.rules.checksSignaturesLate:
		if !a.signatures.areAllUsed() {
			return xdr.TransactionResultCodeTxBadAuthExtra
		}
		a.removePreAuthorizedSigners(transactionSource)
	}
	a.transactionMeta = a.endStepAsList(a.transactionMeta) // txChangesAfter
	return code
}

// findOperationSource returns the stored source account of op. See openSource.
func (a *Applier) findOperationSource(op *envelope.Operation, transactionSource state.Account) state.Account {
	if op.HasSource {
		return a.state.LoadAccount(op.Source)
	}
	return transactionSource
}

func (a *Applier) checkOperationSource(op *envelope.Operation, source state.Account) xdr.OperationResultCode {
	if a.isSourceStale(source) {
		defer a.rollBack(a.state.CreateSavepoint())
		a.openSource(source)
	}
	switch {
	case !source.Exists():
		return xdr.OperationResultCodeOpNoAccount
	case a.rules.checksSignaturesLate && !a.signatures.checkAccount(op.Source, source, getThresholdLevel(op)):
		return xdr.OperationResultCodeOpBadAuth
	}
	return xdr.OperationResultCodeOpInner
}

// operationFunctions is indexed by operation type. Each function may append the body of its result to Applier.payload.
var operationFunctions = [...]func(*Applier, *envelope.Operation, state.Account) operationResult{
	xdr.OperationTypeCreateAccount:                 (*Applier).applyCreateAccount,
	xdr.OperationTypePayment:                       (*Applier).applyPayment,
	xdr.OperationTypePathPaymentStrictReceive:      (*Applier).applyPathPaymentStrictReceive,
	xdr.OperationTypeManageSellOffer:               (*Applier).applyManageSellOffer,
	xdr.OperationTypeCreatePassiveSellOffer:        (*Applier).applyCreatePassiveSellOffer,
	xdr.OperationTypeSetOptions:                    (*Applier).applySetOptions,
	xdr.OperationTypeChangeTrust:                   (*Applier).applyChangeTrust,
	xdr.OperationTypeAllowTrust:                    (*Applier).applyAllowTrust,
	xdr.OperationTypeAccountMerge:                  (*Applier).applyAccountMerge,
	xdr.OperationTypeInflation:                     (*Applier).applyInflation,
	xdr.OperationTypeManageData:                    (*Applier).applyManageData,
	xdr.OperationTypeBumpSequence:                  (*Applier).applyBumpSequence,
	xdr.OperationTypeManageBuyOffer:                (*Applier).applyManageBuyOffer,
	xdr.OperationTypePathPaymentStrictSend:         (*Applier).applyPathPaymentStrictSend,
	xdr.OperationTypeCreateClaimableBalance:        (*Applier).applyCreateClaimableBalance,
	xdr.OperationTypeClaimClaimableBalance:         (*Applier).applyClaimClaimableBalance,
	xdr.OperationTypeBeginSponsoringFutureReserves: (*Applier).applyBeginSponsoring,
	xdr.OperationTypeEndSponsoringFutureReserves:   (*Applier).applyEndSponsoring,
	xdr.OperationTypeRevokeSponsorship:             (*Applier).applyRevokeSponsorship,
	xdr.OperationTypeClawback:                      (*Applier).applyClawback,
	xdr.OperationTypeClawbackClaimableBalance:      (*Applier).applyClawbackClaimableBalance,
	xdr.OperationTypeSetTrustLineFlags:             (*Applier).applySetTrustLineFlags,
	xdr.OperationTypeLiquidityPoolDeposit:          (*Applier).applyPoolDeposit,
	xdr.OperationTypeLiquidityPoolWithdraw:         (*Applier).applyPoolWithdraw,
}

func (a *Applier) applyOperation(op *envelope.Operation, source state.Account) operationResult {
	if !a.rules.isOperationSupported(op.Type, a.ledger.Flags) {
		return newOuterResult(xdr.OperationResultCodeOpNotSupported)
	}
	if code := a.checkOperationSource(op, source); code != xdr.OperationResultCodeOpInner {
		return newOuterResult(code)
	}
	return operationFunctions[op.Type](a, op, source)
}
