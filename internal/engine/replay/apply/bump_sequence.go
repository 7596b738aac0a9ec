package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyBumpSequence(op *envelope.Operation, source state.Account) operationResult {
	bumpTo := op.Amount
	if bumpTo < 0 {
		return newResult(xdr.BumpSequenceResultCodeBumpSequenceBadSeq)
	}
	a.stampSequence(source)
	if bumpTo > source.Sequence() {
		source.SetSequence(bumpTo)
	}
	return operationResult{}
}
