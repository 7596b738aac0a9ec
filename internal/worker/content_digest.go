package worker

import (
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// Below --content-digest, other meta than the clone source's would halt the node as protocol.OutcomeOtherDigest, for good.
// The meta of an input is checked as it is fetched, and meta that the engine fetches itself before it is uploaded.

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

// awaitsDigests reports whether ledger needs meta that only the network has besides the clone sources, and that nothing can check yet.
func (l *lease) awaitsDigests(ledger *chain.Ledger) bool {
	isCovered := ledger.Sequence.CheckpointRange().First <= l.CloneDigests.Last
	return l.CloneDigests.IsPending && isCovered && ledger.Sequence > l.node.getStitchedLedger() && l.needsClonedMeta(ledger)
}

// outputCheck is the state of confirmEngineMeta within one checkpoint.
type outputCheck struct {
	running chain.Hash
	// withheld holds the closed ledgers from the first batch with meta that the engine has fetched.
	withheld []chain.Ledger
}

// confirmEngineMeta leaves in batch only ledgers that may be uploaded. If hasEngineMeta, they are withheld until
// the session reaches the digest that covers them, and are then prepended to that batch.
func (r *replayer) confirmEngineMeta(batch *chain.Batch, hasEngineMeta bool) error {
	if len(batch.Ledgers) == 0 {
		return nil
	}
	l, check, first := r.lease.Load(), &r.outputCheck, batch.Ledgers[0].Sequence
	covered := first.CheckpointRange()
	covered.Last = min(covered.Last, l.CloneDigests.Last)
	expected, isKnown := l.CloneDigests.ByLedger[covered.Last]
	if !isKnown || !covered.Contains(first) {
		return nil
	}
	count := min(len(batch.Ledgers), int(covered.Last-first)+1)
	for index := range count {
		check.running = chain.ComputeRunningDigest(check.running, &batch.Ledgers[index])
	}
	isComplete := batch.Ledgers[count-1].Sequence == covered.Last
	if hasEngineMeta || check.withheld != nil {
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

// hasEngineMeta reports whether the engine has fetched meta to close input, of which closed is a prefix.
func hasEngineMeta(closed, input []chain.Ledger) bool {
	for index := range closed {
		if closed[index].Method != chain.MethodExecuted && input[index].Meta == nil && !input[index].IsStitched {
			return true
		}
	}
	return false
}
