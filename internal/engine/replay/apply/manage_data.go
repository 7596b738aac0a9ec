package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyManageData(op *envelope.Operation, source state.Account) operationResult {
	if len(op.DataName) == 0 || !isPrintableASCII(op.DataName) {
		return newResult(xdr.ManageDataResultCodeManageDataInvalidName)
	}
	data := a.state.LoadData(op.Source, op.DataName)
	if op.DataValue == nil {
		if !data.Exists() {
			return newResult(xdr.ManageDataResultCodeManageDataNameNotFound)
		}
		data.Remove()
		source.AddSubentries(-1)
		return operationResult{}
	}
	if !data.Exists() {
		if result := a.checkNewSubentry(source, newResult(xdr.ManageDataResultCodeManageDataLowReserve)); !result.isSuccess() {
			return result
		}
		source.AddSubentries(1)
	}
	data.SetValue(op.DataValue)
	return operationResult{}
}

func isPrintableASCII(text []byte) bool {
	for _, c := range text {
		if c < ' ' || c > '~' {
			return false
		}
	}
	return true
}
