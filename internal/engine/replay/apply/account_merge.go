package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyAccountMerge(op *envelope.Operation, source state.Account) operationResult {
	if *op.Destination == *op.Source {
		return newResult(xdr.AccountMergeResultCodeAccountMergeMalformed)
	}
	destination, balance := a.state.LoadAccount(op.Destination), source.Balance()
	_, hasFutureSequence := a.futureSequenceAccounts[*op.Source]
	switch {
	case !destination.Exists():
		return newResult(xdr.AccountMergeResultCodeAccountMergeNoAccount)
	case source.Flags().IsAuthImmutable():
		return newResult(xdr.AccountMergeResultCodeAccountMergeImmutableSet)
	case source.SubentryCount() != source.SignerCount():
		return newResult(xdr.AccountMergeResultCodeAccountMergeHasSubEntries)
	case hasFutureSequence || source.Sequence() >= a.getStartingSequence():
		return newResult(xdr.AccountMergeResultCodeAccountMergeSeqnumTooFar)
	case !creditAccount(destination, balance):
		return newResult(xdr.AccountMergeResultCodeAccountMergeDestFull)
	}
	source.Remove()
	return operationResult{mergedBalance: balance}
}
