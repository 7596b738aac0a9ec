package worker

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// replayer is an engine session and its position. It may outlive a lease.
type replayer struct {
	session  engine.Session
	ledger   chain.Sequence // the last closed ledger
	boundary chain.Boundary // after ledger
	// lease is the lease that it serves.
	lease atomic.Pointer[lease]
	// provisional is set while the session's snapshot has pending merges that are not checked.
	provisional *provisionalStart
	// deep is nil if the session holds every level.
	deep *deepSource
	// isAboveWatermark is set once a store has lacked a ledger that the lease does not know as stitched.
	isAboveWatermark bool
	// unconfirmed holds the closed ledgers of the present checkpoint while they end before its stitched digest.
	unconfirmed []chain.Ledger
	outputCheck outputCheck
}

// noteActivity counts progress for the present lease. The session keeps it for its background merges.
func (r *replayer) noteActivity() { r.lease.Load().noteActivity() }

// close closes the session. A nil r is allowed.
func (r *replayer) close() {
	if r != nil {
		r.session.Close()
	}
}

// openReplayer loads the snapshot of start, which is nil before genesis.
func (l *lease) openReplayer(start *chain.Ledger) (*replayer, error) {
	r := &replayer{}
	r.lease.Store(l)
	if start != nil {
		r.ledger, r.boundary = start.Sequence, chain.Boundary{HeaderHash: start.Hash, StateHash: start.StateHash}
	}
	opener := l.node.engine
	if wrap := l.worker.options.WrapEngine; wrap != nil {
		opener = wrap(opener, r.noteActivity)
	}
	startTime := time.Now()
	if err := r.openSession(opener, start); err != nil {
		return nil, snapshotError{err, chain.Anchor{Ledger: r.ledger, Hash: r.boundary.HeaderHash}}
	}
	l.worker.metrics.snapshotSeconds.Observe(time.Since(startTime).Seconds())
	if l.isShallow.Store(r.deep != nil); r.deep != nil {
		slog.Info("snapshot loaded", "range", l.Range, "remote_level", r.deep.firstLevel, "duration", time.Since(startTime))
	} else if start != nil {
		slog.Info("snapshot loaded", "range", l.Range, "duration", time.Since(startTime))
	}
	return r, nil
}

// openAnchoredReplayer fetches the header of start and loads its snapshot. start.Ledger is 0 before genesis.
func (l *lease) openAnchoredReplayer(start chain.Anchor) (*replayer, error) {
	if start.Ledger == 0 {
		return l.openReplayer(nil)
	}
	headers, err := l.node.source.getHeaders(l.ctx, start)
	if err != nil {
		return nil, snapshotError{fmt.Errorf("fetch the header of snapshot ledger %d: %w", start.Ledger, err), start}
	}
	return l.openReplayer(&headers[len(headers)-1])
}

// closeLedgers closes input, consecutive ledgers of one checkpoint, and passes
// all that it closed to sink, also after an error.
func (r *replayer) closeLedgers(input []chain.Ledger, horizon, tip chain.Sequence, sink *segmentSink) error {
	limitBytes := r.lease.Load().worker.memory.advanceBytes
	if _, ok := r.session.(engine.Prefetcher); ok {
		limitBytes = math.MaxInt64 // it has been promised whole checkpoints
	}
	for len(input) > 0 {
		count := 0
		for sizeBytes := int64(0); count < len(input) && sizeBytes < limitBytes; count++ {
			sizeBytes += countUnpackedBytes(input[count : count+1])
		}
		if err := r.advanceSession([][]chain.Ledger{input[:count]}, horizon, tip, sink); err != nil {
			return err
		}
		dropPackedMeta(input[:count])
		input = input[count:]
	}
	return nil
}

// advanceSession makes one call to the engine. Several inputs require an engine.GroupAdvancer.
func (r *replayer) advanceSession(inputs [][]chain.Ledger, horizon, tip chain.Sequence, sink *segmentSink) error {
	l := r.lease.Load()
	if first := &inputs[0][0]; first.Sequence != r.ledger+1 || first.PreviousHash != r.boundary.HeaderHash {
		return partyError{fmt.Errorf("the trusted hashes contradict each other: ledger %d follows hash %s, but ledger %d has hash %s",
			first.Sequence, first.PreviousHash, r.ledger, r.boundary.HeaderHash), protocol.PartyTrust}
	}
	for index := range inputs {
		var err error
		if inputs[index], err = unpackInput(inputs[index]); err != nil {
			return err
		}
		r.preferStitchedMeta(inputs[index])
	}
	l.setStage(stageEngine)
	batches, err := r.advanceProvisionally(func() ([]chain.Batch, error) {
		if len(inputs) > 1 {
			return r.session.(engine.GroupAdvancer).AdvanceGroup(l.ctx, inputs, horizon)
		}
		batch, err := r.session.Advance(l.ctx, inputs[0], horizon)
		return []chain.Batch{batch}, err
	})
	l.setStage(stageOutput)
	for index, batch := range batches {
		if len(batch.Ledgers) == 0 {
			continue
		}
		last, closedCount := batch.Ledgers[len(batch.Ledgers)-1], len(batch.Ledgers)
		isUnchecked := hasUnprovenMeta(batch.Ledgers, inputs[index])
		batchErr := r.confirmStitchedMeta(&batch, inputs[index])
		if batchErr == nil {
			batchErr = r.confirmEngineMeta(&batch, isUnchecked)
		}
		if batchErr == nil {
			batchErr = l.addOmittedBuckets(batch)
		}
		if batchErr != nil {
			for _, discarded := range batches[index:] {
				discarded.Snapshot.Release()
			}
			return batchErr
		}
		r.ledger, r.boundary = last.Sequence, chain.Boundary{HeaderHash: last.Hash, StateHash: last.StateHash}
		l.replayed.Store(uint32(last.Sequence))
		l.noteActivity()
		l.worker.closedLedgerCount.Add(1)
		l.worker.metrics.ledgers.Add(float64(closedCount))
		if len(batch.Ledgers) > 0 {
			sink.addBatch(batch, tip)
		}
	}
	return err
}

// takeGroup returns next and the checkpoints up to last that have arrived
// after it, as far as the engine can close them in one call. The lease ends at end.
func (r *replayer) takeGroup(next []chain.Ledger, input *prefetcher, last, end chain.Sequence) [][]chain.Ledger {
	group := [][]chain.Ledger{next}
	if _, ok := r.session.(engine.GroupAdvancer); !ok {
		return group
	}
	sizeBytes, previousHash := countUnpackedBytes(next), next[len(next)-1].Hash
	for ledgers := range input.iterateReady {
		newest := &ledgers[len(ledgers)-1]
		sizeBytes += countUnpackedBytes(ledgers)
		if sizeBytes > input.lease.worker.memory.advanceBytes || newest.Sequence > last || ledgers[0].PreviousHash != previousHash {
			break
		}
		group, previousHash = append(group, ledgers), newest.Hash
	}
	for range group[1:] {
		_, _ = input.takeCheckpoint(end) // It has arrived without an error.
	}
	return group
}

// announceInput tells an engine that works ahead about next and the input that is ready after it.
func (r *replayer) announceInput(next []chain.Ledger, input *prefetcher) {
	var announce func([]chain.Ledger)
	switch session := r.session.(type) {
	case engine.Prefetcher:
		announce = func(ledgers []chain.Ledger) { session.Prefetch(input.lease.ctx, ledgers) }
	case engine.Announcer:
		announce = session.Announce
	default:
		return
	}
	announce(next)
	for ledgers := range input.iterateReady {
		announce(ledgers)
	}
}

// replayChunk runs a LeaseReplay. It returns the replayer if that ends at a segment boundary.
func (l *lease) replayChunk() (*replayer, error) {
	start, anchors, err := splitAnchors(l.Range, l.Anchors)
	if err != nil {
		return nil, err
	}
	if index := l.RetryCheckpoint.CheckpointIndex() - l.Range.First.CheckpointIndex(); l.RetryCheckpoint != 0 && index >= 0 && index < len(anchors) {
		if _, err := l.fetchInput(l.ctx, anchors[index], func(int64) {}); err != nil && archive.FindUnreadableLedger(err) == nil {
			return nil, err
		}
	}
	input := startPrefetcher(l, anchors, l.worker.memory.input)
	defer input.stop()
	r := l.worker.takeRetainedReplayer(start, l.remoteLevel > 0)
	if r == nil {
		if r, err = l.openWhilePreparing(start, input); err != nil {
			return nil, err
		}
	}
	r.lease.Store(l)
	if l.isLoading.Store(false); r.deep != nil {
		r.deep.prepareChanges(r.ledger)
	}

	sink := startSink(l, l.worker.memory.batches, r.boundary)
	for r.ledger < l.getEnd(r.ledger) && err == nil {
		err = l.replaySegment(r, input, sink)
	}
	input.stop()
	sink.finish()
	if segmentSize := l.node.identity.SegmentSize; err != nil || segmentSize.Range(segmentSize.Index(r.ledger)).Last != r.ledger {
		r.close()
		return nil, err
	}
	return r, nil
}

// replaySegment closes ledgers up to the end of the next aligned range, or of the lease.
func (l *lease) replaySegment(r *replayer, input *prefetcher, sink *segmentSink) error {
	// workingSetFactor is the memory of a running chunk over the input of one checkpoint.
	const workingSetFactor = 12
	segmentSize, budget := l.node.identity.SegmentSize, l.worker.memory.workingSets
	aligned, reservedBytes := segmentSize.Range(segmentSize.Index(r.ledger+1)), int64(0)
	defer func() { budget.releaseBytes(reservedBytes) }()
	for end := l.getEnd(r.ledger); r.ledger < min(end, aligned.Last); end = l.getEnd(r.ledger) {
		if input.isLastOversized() {
			l.setStage(stageOutput)
			sink.unwrittenBatches.Wait()
		}
		l.setStage(stageInput)
		ledgers, err := input.takeCheckpoint(end)
		if err != nil {
			return cmp.Or(r.closeLedgers(ledgers[:min(len(ledgers), int(end-r.ledger))], end, 0, sink), err)
		}
		if ledgers[0].Sequence == aligned.First {
			l.setStage(stageMemory)
			reservedBytes = budget.reserveBytes(l.ctx, workingSetFactor*countBytes(ledgers))
		}
		ledgers = ledgers[:min(len(ledgers), int(end-r.ledger))]
		r.announceInput(ledgers, input)
		if group := r.takeGroup(ledgers, input, min(end, aligned.Last), end); len(group) > 1 {
			err = r.advanceSession(group, end, 0, sink)
		} else {
			err = r.closeLedgers(ledgers, end, 0, sink)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getEnd returns the last ledger to close, given that replayed is closed.
func (l *lease) getEnd(replayed chain.Sequence) chain.Sequence {
	last, segmentSize := chain.Sequence(l.last.Load()), l.node.identity.SegmentSize
	if replayed <= last {
		return last
	}
	return min(segmentSize.Range(segmentSize.Index(replayed)).Last, l.Range.Last)
}

// splitAnchors returns the anchor before ledgers, and one anchor for each checkpoint that ledgers intersects.
func splitAnchors(ledgers chain.Range, anchors []chain.Anchor) (start chain.Anchor, checkpoints []chain.Anchor, err error) {
	for ledger := ledgers.First - 1; ; ledger = min((ledger + 1).Checkpoint(), ledgers.Last) {
		index, found := slices.BinarySearchFunc(anchors, ledger, func(anchor chain.Anchor, target chain.Sequence) int {
			return cmp.Compare(anchor.Ledger, target)
		})
		switch {
		case ledger == 0:
		case !found:
			return start, nil, fmt.Errorf("the lease of range %s has no anchor for ledger %d", ledgers, ledger)
		case ledger < ledgers.First:
			start = anchors[index]
		default:
			checkpoints = append(checkpoints, anchors[index])
		}
		if ledger == ledgers.Last {
			return start, checkpoints, nil
		}
	}
}
