package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/condition"
	"ledgersync/internal/coordinator/discovery"
	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/progress"
	"ledgersync/internal/coordinator/replicaset"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/storeset"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/coordinator/workerset"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// idleFactor is the pause after a step as a multiple of its duration. It
	// bounds the share of a core that steps take, whatever the rate of events.
	idleFactor = 2
)

// leader is one leadership. Its parts own their state, and step passes data between them.
// Only this package takes mutex, and it does so around every call of a part but network, which has its own.
type leader struct {
	*server
	term                  *consensus.Term
	termContext           context.Context
	background            sync.WaitGroup
	ctx                   context.Context
	end                   context.CancelCauseFunc
	logger                *slog.Logger
	startTime             time.Time
	wakeStep, wakeCommits wait.Signal
	// isNewNode is true if the record had no identity at the start.
	isNewNode bool
	// isFirstOfProcess is true for the process's first leadership, and isAfterFailover if another coordinator has led during its life.
	isFirstOfProcess, isAfterFailover bool

	mutex sync.Mutex
	// record is the last committed one that the leadership has adopted.
	record *protocol.Record
	// identity has no passphrase or no segment size until a store or the search has given it.
	identity     protocol.Identity
	distribution session.Distribution

	prefix   *prefix.Prefix
	stores   *storeset.Set
	replicas *replicaset.Set
	workers  *workerset.Set
	network  *networktip.Monitor // nil without a trusted network
	// search is nil unless a new node lacks a part of its identity. identityFailure is from its last outcome.
	search          *discovery.Search
	identityFailure discovery.Failure

	// nodeSettings is the record's settings, with estimated replicas if it has none.
	nodeSettings   protocol.NodeSettings
	unsavedAnchors []chain.Anchor
	tip            networktip.View
	trust          networkTrust
	recovery       recoveryState
	absences       problemlog.Absences
	// reported may be given to clients while isReportable is true. reportable is closed meanwhile.
	reported     chain.Watermark
	isReportable bool
	reportable   chan struct{}
	// isWorking is true, and working is closed, once the leader has given the members time to connect.
	isWorking bool
	working   chan struct{}
	// shortageTime is when the present shortage of stores or workers began, or zero.
	shortageTime time.Time
	// digestRequestTime is when the stores were last asked for the running digest that completes the content digest.
	digestRequestTime time.Time
	// settlingTime is when protocol.Record.Stitched was last proposed.
	settlingTime time.Time
	// inputEstimate is set in background, once isSizingInput is true, if the mirrors state their sizes.
	inputEstimate atomic.Pointer[scheduler.Estimate]
	isSizingInput bool
	// refutedSampleCount is the number of the survey's samples that the scheduler's estimate omits.
	refutedSampleCount int

	problems  problemlog.Log
	sourceUse sourceuse.Meter
	waits     progress.WaitMeter
	clone     cloneState
	condition condition.Tracker
	progress  progress.Meter
	summary   summaryState
	timeline  progress.Timeline
}

// newLeader builds the state of a leadership from the record and from this coordinator's replica.
func newLeader(ctx context.Context, s *server, term *consensus.Term) (*leader, error) {
	record := s.getRecord()
	identity, err := selectIdentity(record, &s.options)
	if err != nil {
		return nil, err
	}
	if err := s.seedSettings(ctx, term, record); err != nil {
		return nil, err
	}
	record = s.getRecord()
	l := &leader{
		server: s, term: term, termContext: ctx, wakeCommits: wait.NewSignal(), isFirstOfProcess: !s.hasLed,
		logger: slog.Default(), wakeStep: wait.NewSignal(), record: record,
		isNewNode: record.Identity == protocol.Identity{}, reportable: make(chan struct{}), working: make(chan struct{}),
	}
	l.recovery.generation = record.RecoveryGeneration
	s.stateMutex.Lock()
	l.isAfterFailover = s.hasSeenOtherLeader
	s.stateMutex.Unlock()
	if l.isNewNode {
		identity = cmp.Or(s.restart.identity, identity)
	}
	l.identity = identity
	l.prefix, err = prefix.New(prefix.Options{
		Size: cmp.Or(identity.SegmentSize, s.options.SourceSegmentSize, chain.DefaultSegmentSize), HasMeta: hasMeta(identity),
		TrustedHashes: s.options.TrustedHashes, ContentDigest: s.options.ContentDigest, Problems: &l.problems,
	})
	if err != nil {
		return nil, err
	}
	sessionOutputs := session.Outputs{Logger: l.logger, Problems: &l.problems, SourceUse: &l.sourceUse, Waits: &l.waits, WakeStep: l.wakeStep}
	l.stores = storeset.New(l.prefix, sessionOutputs, record)
	if err := l.restoreContents(ctx); err != nil {
		return nil, err
	}
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.startTime = time.Now()
	l.workers = workerset.New(l.prefix, sessionOutputs, workerset.Options{
		StartTime: l.startTime, ExpectedCount: s.options.Workers, RemoteLevel: s.options.getRemoteLevel(),
		HasMeta: hasMeta(identity), HasWholeCheckpoints: !engine.ComputesState(identity.Engine),
	})
	l.updateReplicas()
	l.stores.Start(l.startTime)
	l.logger.Info("leading", "epoch", term.Epoch, "watermark", l.record.Watermark.Ledger)
	return l, nil
}

// run leads until the term or the leadership ends.
func (l *leader) run() error {
	defer l.background.Wait()
	defer l.startOwnReplica()()
	l.background.Go(func() { l.end(l.runCommits(l.termContext)) })
	ticker := time.NewTicker(timers.TickInterval)
	defer ticker.Stop()
	surveyDone := l.survey.GetDone()
	for {
		time.Sleep(min(idleFactor*l.runStep(), timers.TickInterval))
		select {
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		case <-surveyDone:
			surveyDone = nil
		case <-ticker.C:
		case <-l.wakeStep:
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
