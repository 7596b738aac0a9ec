package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/source/pendingmerge"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// lease is a running lease. The embedded assignment is immutable; last holds its present end.
type lease struct {
	protocol.Lease
	worker *worker
	node   *node
	// ctx carries the lease itself, for the engine's source. It ends when the lease is cancelled or aborted.
	ctx   context.Context
	abort context.CancelCauseFunc

	last, replayed, uploaded atomic.Uint32
	isLoading                atomic.Bool
	activity                 atomic.Uint64
	uploadCount              atomic.Int32 // unfinished ones
	stage                    atomic.Int32
	// storeWaitCount is the number of states whose deep buckets it waits for, and bucketFetchCount that of the buckets it fetches itself.
	storeWaitCount, bucketFetchCount atomic.Int32
	// sampledLedgerCount is worker.closedLedgerCount at the last report.
	sampledLedgerCount atomic.Uint64

	// remoteLevel is the first level that a new session leaves to the stores, or 0 for a whole snapshot.
	remoteLevel int
	// assignedFirst is the coordinator's Range.First, after which a fallback may start.
	assignedFirst              chain.Sequence
	hasUnusualStart, isShallow atomic.Bool
	// hasStoredState is set once a store has supplied a state file.
	hasStoredState atomic.Bool
	// homes holds the bucketHome of each bucket of the start snapshot, by hash.
	homes sync.Map
	// inputOrigins holds the inputSource of each checkpoint whose input came from a clone source.
	inputOrigins sync.Map
	// replayedDigest belongs to the goroutine that closes ledgers.
	replayedDigest replayedDigest
	// sourceSeed selects the source of preferRetrySource. It is random, since retries rotate through the workers.
	sourceSeed int
	// hasSourceOutage ends preferRetrySource, which would wait for a transient timeout at each checkpoint. It belongs to the same goroutine.
	hasSourceOutage bool
}

type leaseKey struct{}

// newLease requires w.mutex.
func newLease(ctx context.Context, w *worker, assignment protocol.Lease) *lease {
	l := &lease{Lease: assignment, worker: w, node: w.node, assignedFirst: assignment.Range.First, sourceSeed: rand.Int()}
	if assignment.Kind == protocol.LeaseReplay || assignment.MayBeShallow {
		l.remoteLevel = w.remoteLevel
	}
	l.ctx, l.abort = context.WithCancelCause(activity.WithObserver(context.WithValue(ctx, leaseKey{}, l), l.noteActivity))
	l.last.Store(uint32(assignment.Range.Last))
	l.replayed.Store(uint32(assignment.Range.First - 1))
	l.uploaded.Store(uint32(assignment.Range.First - 1))
	l.isLoading.Store(assignment.Kind != protocol.LeaseWalk)
	return l
}

// getLease returns the lease whose work ctx belongs to.
func getLease(ctx context.Context) *lease { return ctx.Value(leaseKey{}).(*lease) }

func (l *lease) getUploaded() chain.Sequence { return chain.Sequence(l.uploaded.Load()) }

// getBackgroundContext returns the context of work that the lease does not wait for, and that is therefore not its progress.
func (l *lease) getBackgroundContext() context.Context {
	return activity.WithObserver(l.ctx, func() {})
}

// noteActivity counts progress other than that of an upload. A follower with an unfinished
// upload advances only by that, although it goes on closing ledgers.
func (l *lease) noteActivity() {
	if !l.Kind.IsOpenEnded() || l.uploadCount.Load() == 0 {
		l.activity.Add(1)
	}
}

// sampleProgress returns the state to report.
func (l *lease) sampleProgress() protocol.LeaseProgress {
	if count := l.worker.closedLedgerCount.Load(); l.sampledLedgerCount.Swap(count) != count && l.getStage() == stageMemory {
		l.noteActivity()
	}
	return protocol.LeaseProgress{
		ID: l.ID, Kind: l.Kind, Range: chain.Range{First: l.Range.First, Last: chain.Sequence(l.last.Load())},
		Loading: l.isLoading.Load(), HasUnusualStart: l.hasUnusualStart.Load(), IsShallow: l.isShallow.Load(), Activity: l.activity.Load(),
		Replayed: chain.Sequence(l.replayed.Load()), Uploaded: l.getUploaded(),
	}
}

// run does the work of the lease. It returns the result, the replayer if a later lease can continue it, and the failure.
func (l *lease) run() (result protocol.LeaseResult, reusable *replayer, err error) {
	err = l.checkAssignment()
	switch {
	case err != nil:
	case l.Kind == protocol.LeaseReplay:
		reusable, err = l.replayChunk()
	case l.Kind.IsOpenEnded():
		err = l.followTip()
	case l.Kind == protocol.LeaseWalk:
		result.Walk, err = l.walkRange()
	case l.Kind == protocol.LeaseProbe && l.Probe != nil:
		result.IsIntermittent, err = l.runProbe()
	default:
		err = fmt.Errorf("unknown lease kind %q", l.Kind)
	}
	if l.ctx.Err() != nil {
		err = context.Cause(l.ctx)
	}
	result.LeaseProgress, result.Outcome = l.sampleProgress(), protocol.OutcomeDone
	if err != nil {
		l.classifyFailure(l.blameCloneSource(err), &result)
	}
	return result, reusable, err
}

func (l *lease) checkAssignment() error {
	segmentSize := l.node.identity.SegmentSize
	aligned := segmentSize.Range(segmentSize.Index(l.Range.First))
	isShort := l.Kind == protocol.LeaseReplay && l.Range.Last <= aligned.Last && (l.Range.First - 1).IsCheckpoint()
	switch {
	case l.Range.First == 0 || !l.Kind.IsOpenEnded() && l.Range.Count() == 0:
		return fmt.Errorf("the lease has the invalid range %s", l.Range)
	case l.Kind != protocol.LeaseWalk && l.Kind != protocol.LeaseProbe && aligned.First != l.Range.First && !isShort:
		return fmt.Errorf("lease range %s does not start a segment of %d ledgers", l.Range, segmentSize)
	}
	return nil
}

// snapshotError is a failure to load the start snapshot or its header.
type snapshotError struct {
	error
	start chain.Anchor
}

func (e snapshotError) Unwrap() error { return e.error }

// classifyFailure names the responsible party in result.
func (l *lease) classifyFailure(err error, result *protocol.LeaseResult) {
	result.Outcome, result.Message, result.Ledger = protocol.OutcomeLocalError, err.Error(), result.Replayed+1
	_, isSnapshot := errors.AsType[snapshotError](err)
	_, isDiskError := errors.AsType[*bucketlist.DiskError](err)
	unsupported, isUnsupported := errors.AsType[*engine.UnsupportedError](err)
	_, isUnknownProtocol := errors.AsType[*archive.UnknownProtocolError](err)
	unreadable := archive.FindUnreadableLedger(err)
	divergence, isDivergence := errors.AsType[*engine.DivergenceError](err)
	switch file := getFileFailure(err); {
	case vfs.IsDiskFull(err):
		l.worker.problems.raiseProblem(problemDiskFull, err)
	case isDiskError: // also a divergence after which a bucket file failed verification
		l.worker.problems.raiseProblem(problemDamage, err)
	case needsWholeSnapshot(err): // Only a whole snapshot can show that a file is needed, or that the engine is at fault.
	case isSnapshot && (file != nil || isUnsupported || isUnknownProtocol || errors.Is(err, pendingmerge.ErrUnproven)):
		result.Outcome, result.File, result.Part = protocol.OutcomeBadSnapshot, file, findFailedPart(err)
	case file != nil:
		result.Outcome, result.File, result.Part = protocol.OutcomeNoGoodCopy, file, findFailedPart(err)
	case isUnsupported:
		result.Outcome, result.Ledger = protocol.OutcomeUnsupported, unsupported.Ledger
	case unreadable != nil:
		result.Outcome, result.Ledger = protocol.OutcomeUnsupported, unreadable.Ledger
	case isUnknownProtocol:
		result.Outcome = protocol.OutcomeUnsupported
	case isDivergence:
		result.Outcome, result.Ledger = protocol.OutcomeDiverged, divergence.Ledger
	}
	if result.Outcome == protocol.OutcomeLocalError {
		result.Party = findParty(err)
	}
}
