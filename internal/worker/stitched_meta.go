package worker

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// preferStitchedMeta gives the ledgers of input that are stitched already the meta that they were
// stitched with. Sources may differ in what no hash covers, and another copy could never
// replace a short segment. The engine proves it like any other. A failure only leaves input as it is.
func (r *replayer) preferStitchedMeta(input []chain.Ledger) {
	l := r.lease.Load()
	for index := range min(len(input), l.countStitchedLedgers(input[0].Sequence)) {
		input[index].IsStitched = true
	}
	prover, isProver := l.node.engine.(*meta.Engine)
	if r.isAboveWatermark || !isProver || !prover.MayUseMeta(&input[len(input)-1]) {
		return
	}
	stores, _, _ := l.worker.getStores()
	records, _ := l.worker.storeClient.FetchStitchedMeta(l.ctx, stores, chain.Range{First: input[0].Sequence, Last: input[len(input)-1].Sequence})
	r.isAboveWatermark = len(records) < len(input) && !input[len(records)].IsStitched
	for index, record := range records {
		stitched, err := ledgermeta.Canonicalize(record)
		if err != nil || stitched.Hash != input[index].Hash {
			return
		}
		if fetched, err := ledgermeta.Canonicalize(input[index].Meta); err == nil && !bytes.Equal(fetched.Meta, stitched.Meta) {
			l.worker.problems.addWarning(protocol.PartyMirror, fmt.Errorf("ledger %d has other meta in a source than in the stitched copy, which is kept; no hash covers the difference", stitched.Sequence))
		}
		stitched.IsStitched, stitched.StitchedMeta = true, stitched.Meta
		input[index] = stitched
	}
}

// countStitchedLedgers returns the number of stitched ledgers from first to the end of its checkpoint.
func (l *lease) countStitchedLedgers(first chain.Sequence) int {
	for last := first.Checkpoint(); last >= first && len(l.StitchedDigests) > 0; last-- {
		if _, found := l.StitchedDigests[last]; found {
			return int(last-first) + 1
		}
	}
	return 0
}

// confirmStitchedMeta leaves in batch, which is closed from input, only ledgers that may be uploaded. Stitched ledgers are withheld until
// the session reaches the digest that covers them, and are then prepended to that batch.
func (r *replayer) confirmStitchedMeta(batch *chain.Batch, input []chain.Ledger) error {
	l := r.lease.Load()
	prover, isProver := l.node.engine.(*meta.Engine)
	if !isProver {
		return nil
	}
	if l.countStitchedLedgers(batch.Ledgers[0].Sequence) == 0 {
		l.preferRetrySource(prover, batch.Ledgers, input)
		l.extendReplayedDigest(batch.Ledgers)
		return nil
	}
	for index := range batch.Ledgers {
		batch.Ledgers[index].StitchedMeta = input[index].StitchedMeta
	}
	r.unconfirmed, batch.Ledgers = append(r.unconfirmed, batch.Ledgers...), nil
	count := l.countStitchedLedgers(r.unconfirmed[0].Sequence)
	if count > len(r.unconfirmed) {
		return nil
	}
	batch.Ledgers, r.unconfirmed = r.unconfirmed, nil
	return l.selectStitchedMeta(prover, batch.Ledgers[:count])
}

// selectStitchedMeta gives closed, the stitched ledgers of one checkpoint, the meta that has their
// stitched digest. If no store has a copy, only that digest and the fingerprints tell which source they came from.
func (l *lease) selectStitchedMeta(prover *meta.Engine, closed []chain.Ledger) error {
	previous, isKnown := l.getCheckpointDigest(closed[0].Sequence - 1)
	if !isKnown {
		return nil // Only the stitcher, which has the earlier segments, can compare closed with the watermark's digest.
	}
	expected := l.StitchedDigests[closed[len(closed)-1].Sequence]
	fingerprints := l.StitchedFingerprints[min(len(l.StitchedFingerprints), int(closed[0].Sequence-l.Range.First)):]
	err := prover.SelectStitchedMeta(l.ctx, closed, fingerprints, func(running chain.Hash) bool { return chain.ComputeContentDigest(previous, running) == expected })
	mismatch, isMismatch := errors.AsType[*meta.StitchedMetaError](err)
	if !isMismatch {
		return err
	}
	failure := protocol.FileFailure{Path: "the stitched meta", Range: mismatch.Range.First.CheckpointRange()}
	for _, current := range mismatch.Copies {
		answer := protocol.MirrorAnswer{URL: current.Source, Kind: protocol.AnswerInvalid, Reason: "it differs from the stitched copy in a value that no hash covers"}
		if cause := getFileFailure(current.Err); cause != nil && len(cause.Answers) > 0 {
			answer = cause.Answers[0]
		}
		failure.Answers = append(failure.Answers, answer)
	}
	return &mirror.NoGoodCopyError{Failure: failure}
}

// preferRetrySource gives closed, stitched ledgers without a digest or a stored copy, the meta of one source for the whole
// retry. Only a later digest tests that choice, and a choice for each checkpoint would almost never match it.
func (l *lease) preferRetrySource(prover *meta.Engine, closed, input []chain.Ledger) {
	last := closed[len(closed)-1].Sequence
	mayBeRetry := last < l.RetryCheckpoint || l.Kind == protocol.LeaseFollow // A follow lease does not state that.
	if !mayBeRetry || l.hasSourceOutage || input[0].StitchedMeta != nil || !l.hasDigestFrom(last) ||
		!slices.ContainsFunc(closed, func(ledger chain.Ledger) bool { return ledger.Method == chain.MethodProvenMeta }) {
		return
	}
	copies := l.node.meta.ListCopies(l.ctx, closed)
	l.hasSourceOutage = slices.ContainsFunc(copies, func(current engine.MetaCopy) bool { return mirror.IsTransientFailure(current.Err) })
	if len(copies) > 0 {
		prover.PreferCopy(closed, copies[l.sourceSeed%len(copies)].Ledgers)
	}
}

// hasDigestFrom reports whether ledger or a later one has a stitched digest.
func (l *lease) hasDigestFrom(ledger chain.Sequence) bool {
	return len(l.StitchedDigests) > 0 && slices.Max(slices.Collect(maps.Keys(l.StitchedDigests))) >= ledger
}

// replayedDigest holds the digests of a lease's own output, for the stitched checkpoints that StitchedDigests omits.
type replayedDigest struct {
	checkpoint chain.Anchor // the content digest at the last such checkpoint ledger
	running    chain.Hash
}

// getCheckpointDigest returns the stitched content digest at checkpoint, or else the replayed one.
func (l *lease) getCheckpointDigest(checkpoint chain.Sequence) (digest chain.Hash, isKnown bool) {
	if digest, isKnown = l.StitchedDigests[checkpoint]; isKnown {
		return digest, true
	}
	return l.replayedDigest.checkpoint.Hash, l.replayedDigest.checkpoint.Ledger == checkpoint
}

// extendReplayedDigest adds closed, consecutive ledgers of one checkpoint, if a later ledger has a stitched digest.
func (l *lease) extendReplayedDigest(closed []chain.Ledger) {
	digest, last := &l.replayedDigest, closed[len(closed)-1].Sequence
	if !l.hasDigestFrom(last) {
		return
	}
	for index := range closed {
		digest.running = chain.ComputeRunningDigest(digest.running, &closed[index])
	}
	if previous, isKnown := l.getCheckpointDigest(last.CheckpointRange().First - 1); isKnown && last.IsCheckpoint() {
		digest.checkpoint = chain.Anchor{Ledger: last, Hash: chain.ComputeContentDigest(previous, digest.running)}
	}
}
