package apply

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// operationResult holds the codes of an OperationResult. The zero value is a success.
type operationResult struct {
	code      xdr.OperationResultCode
	innerCode int32 // the result code of the operation's type, if code is opINNER
}

func newResult[Code ~int32](innerCode Code) operationResult {
	return operationResult{innerCode: int32(innerCode)}
}

func newOuterResult(code xdr.OperationResultCode) operationResult { return operationResult{code: code} }

func (r operationResult) isSuccess() bool { return r == operationResult{} }

// appendResultPair appends the TransactionResultPair of a.tx to a.results.
func (a *Applier) appendResultPair(fee Fee, code xdr.TransactionResultCode) {
	tx := a.tx
	results := appendInt64(append(a.results, tx.Hash[:]...), fee.Charged)
	if tx.IsFeeBump() {
		outerCode := choose(code == xdr.TransactionResultCodeTxSuccess, xdr.TransactionResultCodeTxFeeBumpInnerSuccess, xdr.TransactionResultCodeTxFeeBumpInnerFailed)
		results = append(appendInt32(results, outerCode), tx.InnerHash[:]...)
		results = appendInt64(results, choose(a.rules.reportsInnerFee, a.computeFee(fee.BaseFee, tx.InnerFeeBid, int64(len(tx.Operations))), 0))
	}
	results = appendInt32(results, code)
	if code == xdr.TransactionResultCodeTxSuccess || code == xdr.TransactionResultCodeTxFailed {
		results = append(appendInt32(results, choose(len(a.operationResults) > 0, len(tx.Operations), 0)), a.operationResults...)
	}
	if tx.IsFeeBump() {
		results = appendInt32(results, 0) // extension of the inner result
	}
	a.results = appendInt32(results, 0) // extension
}

// appendOperationResult appends an OperationResult, with a.payload as its body, to a.operationResults.
func (a *Applier) appendOperationResult(op *envelope.Operation, result operationResult) {
	buffer := appendInt32(a.operationResults, result.code)
	if result.code == xdr.OperationResultCodeOpInner {
		// stellar-core reports a passive offer as a sell offer.
		kind := choose(op.Type == xdr.OperationTypeCreatePassiveSellOffer, xdr.OperationTypeManageSellOffer, op.Type)
		buffer = append(appendInt32(appendInt32(buffer, kind), result.innerCode), a.payload...)
	}
	a.operationResults = buffer
}

// appendUnexecutedResult appends the result of an operation that did not run: a success whose fields are all zero.
func (a *Applier) appendUnexecutedResult(op *envelope.Operation) {
	const accountIDBytes, nativeAssetBytes = 36, 4
	var sizeBytes int
	switch op.Type {
	case xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend:
		sizeBytes = 4 + accountIDBytes + nativeAssetBytes + 8 // offers and last
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeCreatePassiveSellOffer, xdr.OperationTypeManageBuyOffer:
		sizeBytes = 4 + 4 + accountIDBytes + 8 + 2*nativeAssetBytes + 8 + 8 + 4 + 4 // offersClaimed, effect and offer
	case xdr.OperationTypeAccountMerge:
		sizeBytes = 8
	case xdr.OperationTypeInflation:
		sizeBytes = 4
	case xdr.OperationTypeCreateClaimableBalance:
		sizeBytes = 4 + 32
	}
	a.payload = append(a.payload[:0], make([]byte, sizeBytes)...)
	a.appendOperationResult(op, operationResult{})
}

func appendInt32[Integer ~int32 | ~int](buffer []byte, value Integer) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(value))
}

func appendInt64(buffer []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

// appendAccountID appends an xdr(AccountID). A ClaimableBalanceID has the same layout.
func appendAccountID(buffer []byte, id *envelope.AccountID) []byte {
	return append(append(buffer, 0, 0, 0, 0), id[:]...)
}
