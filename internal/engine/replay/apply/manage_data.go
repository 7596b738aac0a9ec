package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyManageData(op *envelope.Operation, source state.Account) operationResult {
	switch {
	case !a.rules.hasDataEntries:
		return newResult(xdr.ManageDataResultCodeManageDataNotSupportedYet)
	case !isDataNameValid(op.DataName):
		return newResult(xdr.ManageDataResultCodeManageDataInvalidName)
	}
	require(!a.rules.abortsManageData || a.ledger.IsDevelopmentBuild, "the protocol executes ManageData")
	data := a.state.LoadData(op.Source, op.DataName)
	if op.DataValue == nil {
		if !data.Exists() {
			return newResult(xdr.ManageDataResultCodeManageDataNameNotFound)
		}
		a.openSource(source)
		a.deleteSubentry(source, data.Entry)
		return operationResult{}
	}
	if !data.Exists() {
		a.openSource(source)
		sponsor, outcome := a.reserveSubentry(source, 1)
		if outcome != reserveGranted {
			return getReserveResult(outcome, xdr.ManageDataResultCodeManageDataLowReserve)
		}
		if data.Create(); sponsor != nil {
			data.SetSponsor(sponsor)
		}
	}
	data.SetValue(op.DataValue)
	return operationResult{}
}

func isDataNameValid(name []byte) bool { return len(name) > 0 && isPrintableASCII(name) }

func isPrintableASCII(text []byte) bool {
	for _, c := range text {
		if c < ' ' || c > '~' {
			return false
		}
	}
	return true
}
