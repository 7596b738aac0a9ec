package apply

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// operationResult is an OperationResult. The zero value is a success.
type operationResult struct {
	code          xdr.OperationResultCode
	innerCode     int32 // the result code of the operation's type, if code is opINNER
	mergedBalance int64 // of a successful AccountMerge
}

func newResult[Code ~int32](innerCode Code) operationResult {
	return operationResult{innerCode: int32(innerCode)}
}

func (r operationResult) isSuccess() bool {
	return r.code == xdr.OperationResultCodeOpInner && r.innerCode == 0
}

// appendResultPair appends the TransactionResultPair of tx to a.results.
func (a *Applier) appendResultPair(tx *envelope.Transaction, feeCharged int64, code xdr.TransactionResultCode) {
	results := binary.BigEndian.AppendUint64(append(a.results, tx.Hash[:]...), uint64(feeCharged))
	if tx.IsFeeBump() {
		outerCode := xdr.TransactionResultCodeTxFeeBumpInnerFailed
		if code == xdr.TransactionResultCodeTxSuccess {
			outerCode = xdr.TransactionResultCodeTxFeeBumpInnerSuccess
		}
		results = append(binary.BigEndian.AppendUint32(results, uint32(outerCode)), tx.InnerHash[:]...)
		// The inner result states a fee that nobody pays.
		results = binary.BigEndian.AppendUint64(results, uint64(a.computeFee(tx.InnerFeeBid, int64(len(tx.Operations)))))
	}
	results = binary.BigEndian.AppendUint32(results, uint32(code))
	if code == xdr.TransactionResultCodeTxSuccess || code == xdr.TransactionResultCodeTxFailed {
		results = binary.BigEndian.AppendUint32(results, uint32(len(tx.Operations)))
		for index, result := range a.operationResults {
			results = result.appendXDR(results, tx.Operations[index].Type)
		}
	}
	if tx.IsFeeBump() {
		results = binary.BigEndian.AppendUint32(results, 0) // extension of the inner result
	}
	a.results = binary.BigEndian.AppendUint32(results, 0) // extension
}

func (r operationResult) appendXDR(buffer []byte, kind xdr.OperationType) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.code))
	if r.code != xdr.OperationResultCodeOpInner {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(kind)), uint32(r.innerCode))
	if kind == xdr.OperationTypeAccountMerge && r.innerCode == 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.mergedBalance))
	}
	return buffer
}
