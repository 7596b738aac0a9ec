package worker

import (
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// Below --content-digest, other meta than the clone source's would halt the node as protocol.OutcomeOtherDigest, for good.
// confirmEngineMeta enforces that for every upload. The checks of an input only select the source to read.

// matchesDigests reports whether digests proves the meta of ledgers up to digests.Last. A ledger
// without the start of its checkpoint is that of a snapshot, whose meta the engine does not read.
func matchesDigests(ledgers []chain.Ledger, digests *protocol.CloneDigests) bool {
	first, last := ledgers[0].Sequence, min(ledgers[len(ledgers)-1].Sequence, digests.Last)
	if last < first || first != first.CheckpointRange().First {
		return true
	}
	var running chain.Hash
	for index := range ledgers[:last-first+1] {
		running = chain.ComputeRunningDigest(running, &ledgers[index])
		expected, isKnown := digests.ByLedger[ledgers[index].Sequence]
		if (isKnown || ledgers[index].Sequence == last) && expected != chain.ComputeContentDigest(digests.ByLedger[first-1], running) {
			return false
		}
	}
	return true
}

// contradictsDigests reports whether ledgers, which are not stitched, have meta that differs from the known l.CloneDigests.
func (l *lease) contradictsDigests(ledgers []chain.Ledger) bool {
	first, last := ledgers[0].Sequence, min(ledgers[len(ledgers)-1].Sequence, l.CloneDigests.Last)
	if _, isKnown := l.CloneDigests.ByLedger[last]; !isKnown || last < first || ledgers[0].Meta == nil {
		return false
	}
	if l.countStitchedLedgers(first) > 0 || first <= l.node.getStitchedLedger() {
		return false // confirmStitchedMeta selects their meta.
	}
	canonical := slices.Clone(ledgers[:last-first+1])
	for index := range canonical {
		var err error
		if canonical[index], err = ledgermeta.Canonicalize(slices.Clone(canonical[index].Meta)); err != nil {
			return false // The engine rejects it, and names its source.
		}
	}
	return !matchesDigests(canonical, &l.CloneDigests)
}

// awaitsDigests reports whether the checkpoint of ledger has unstitched ledgers whose digest a clone source has yet to give.
func (l *lease) awaitsDigests(ledger chain.Sequence) bool {
	last := min(ledger, l.CloneDigests.Last)
	return l.CloneDigests.IsPending && last >= ledger.CheckpointRange().First && last > l.node.getStitchedLedger()
}

// pendingDigestsAnswer explains a failure for which awaitsDigests is the cause.
var pendingDigestsAnswer = protocol.MirrorAnswer{
	URL: "the meta sources", Kind: protocol.AnswerInvalid,
	Reason: "their meta is refused until a clone source has the --content-digest; to use it unchecked, remove --clone-from",
}

// outputCheck is the state of confirmEngineMeta within one checkpoint.
type outputCheck struct {
	running chain.Hash
	// withheld holds the closed ledgers from the first batch with unproven meta.
	withheld []chain.Ledger
}

// confirmEngineMeta leaves in batch only ledgers that may be uploaded. If hasUnprovenMeta, they are withheld until
// the session reaches the digest that covers them, and are then prepended to that batch. They are refused while that digest is pending.
func (r *replayer) confirmEngineMeta(batch *chain.Batch, hasUnprovenMeta bool) error {
	if len(batch.Ledgers) == 0 {
		return nil
	}
	l, check, first := r.lease.Load(), &r.outputCheck, batch.Ledgers[0].Sequence
	covered := first.CheckpointRange()
	covered.Last = min(covered.Last, l.CloneDigests.Last)
	expected, isKnown := l.CloneDigests.ByLedger[covered.Last]
	switch {
	case !covered.Contains(first):
		return nil
	case !isKnown && hasUnprovenMeta && l.awaitsDigests(batch.Ledgers[len(batch.Ledgers)-1].Sequence):
		return newClonedMetaError(first, pendingDigestsAnswer)
	case !isKnown:
		return nil
	}
	count := min(len(batch.Ledgers), int(covered.Last-first)+1)
	for index := range count {
		check.running = chain.ComputeRunningDigest(check.running, &batch.Ledgers[index])
	}
	isComplete := batch.Ledgers[count-1].Sequence == covered.Last
	if hasUnprovenMeta || check.withheld != nil {
		check.withheld = append(check.withheld, batch.Ledgers...)
		batch.Ledgers = nil
	}
	if !isComplete {
		return nil
	}
	completed := *check
	*check = outputCheck{}
	if completed.withheld == nil {
		return nil
	}
	if chain.ComputeContentDigest(l.CloneDigests.ByLedger[covered.First-1], completed.running) == expected {
		batch.Ledgers = completed.withheld
		return nil
	}
	for _, source := range l.listInputSources() { // The next attempt asks them first again.
		source.state.inputFailureTime.Store(source.state.rejectionTime.Load())
	}
	return newClonedMetaError(first, protocol.MirrorAnswer{
		URL: "the meta sources", Kind: protocol.AnswerInvalid,
		Reason: "their meta does not give --content-digest, so a clone source must supply it",
	})
}

// hasUnprovenMeta reports whether closed, a prefix of input, has meta from outside the engine that no digest has settled.
func hasUnprovenMeta(closed, input []chain.Ledger) bool {
	for index := range closed {
		if closed[index].Method != chain.MethodExecuted && !input[index].IsStitched {
			return true
		}
	}
	return false
}
