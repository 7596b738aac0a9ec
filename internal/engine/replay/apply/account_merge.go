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
	destination := a.state.LoadAccount(op.Destination)
	if !destination.Exists() || a.rules.mergeChecksStoredSource && !source.Exists() {
		return newResult(xdr.AccountMergeResultCodeAccountMergeNoAccount)
	}
	var balance int64
	if a.rules.mergesStoredBalance {
		balance = source.Balance()
	}
	a.openSource(source)
	if !a.rules.mergesStoredBalance {
		balance = source.Balance()
	}
	_, hasFutureSequence := a.futureSequenceAccounts[*op.Source]
	switch _, sponsoring := source.SponsorshipCounts(); {
	case source.Flags().IsAuthImmutable():
		return newResult(xdr.AccountMergeResultCodeAccountMergeImmutableSet)
	case source.SubentryCount() != int64(source.SignerCount()):
		return newResult(xdr.AccountMergeResultCodeAccountMergeHasSubEntries)
	case a.rules.mergeChecksSequence && (hasFutureSequence || source.Sequence() >= a.getStartingSequence()):
		return newResult(xdr.AccountMergeResultCodeAccountMergeSeqnumTooFar)
	case sponsoring > 0 || a.isSponsoringFutureReserves(op.Source):
		return newResult(xdr.AccountMergeResultCodeAccountMergeIsSponsor)
	}
	for index := source.SignerCount() - 1; a.rules.hasSponsorship && index >= 0; index-- {
		a.checkMergeSponsor(op, source.SignerSponsor(index))
		a.removeSigner(source, index)
	}
	if !a.addBalance(newNativeHolding(destination), balance) {
		return newResult(xdr.AccountMergeResultCodeAccountMergeDestFull)
	}
	if sponsor := source.Extension().Sponsor(); sponsor != nil {
		a.checkMergeSponsor(op, sponsor)
		a.removeSponsoring(sponsor, accountReserveCount)
		addSponsored(source, -accountReserveCount)
	}
	a.detachSource()
	source.Remove()
	a.payload = appendInt64(a.payload, balance)
	return operationResult{}
}

func (a *Applier) checkMergeSponsor(op *envelope.Operation, sponsor *envelope.AccountID) {
	require(!a.rules.abortsMergeIntoSponsor || sponsor == nil || *sponsor != *op.Destination, "the destination is not a sponsor of the source")
}
