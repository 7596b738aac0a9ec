package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/condition"
	"ledgersync/internal/coordinator/discovery"
	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/progress"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// idleFactor is the pause after a step as a multiple of its duration. It
	// bounds the share of a core that steps take, whatever the rate of events.
	idleFactor = 2
)

// leader is one leadership. Its parts own their state, and step passes data between them.
// hub.mutex guards every part but network, which has its own.
type leader struct {
	*server
	*hub
	term        *consensus.Term
	termContext context.Context
	background  sync.WaitGroup
	wakeCommits wait.Signal
	// isNewNode is true if the record had no identity at the start.
	isNewNode bool
	// isFirstOfProcess is true for the process's first leadership, and followsOtherLeader if another coordinator has led during its life.
	isFirstOfProcess, followsOtherLeader bool

	prefix   *prefix
	stores   *storeSet
	replicas *replicaSet
	workers  *workerSet
	network  *networktip.Monitor // nil without a trusted network
	// search is nil unless a new node lacks a part of its identity. identityFailure is from its last outcome.
	search          *discovery.Search
	identityFailure discovery.Failure

	// nodeSettings is the record's settings, with estimated replicas if it has none.
	nodeSettings   protocol.NodeSettings
	unsavedAnchors []chain.Anchor
	tip            networktip.View
	trust          networkTrust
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
	// settlingTime is when protocol.Record.Stitched was last proposed.
	settlingTime time.Time
	// inputEstimate is set in background, once isSizingInput is true, if the mirrors state their sizes.
	inputEstimate atomic.Pointer[scheduler.Estimate]
	isSizingInput bool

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
		isNewNode: record.Identity == protocol.Identity{}, reportable: make(chan struct{}), working: make(chan struct{}),
	}
	s.stateMutex.Lock()
	l.followsOtherLeader = s.hasSeenOtherLeader
	s.stateMutex.Unlock()
	if l.isNewNode {
		identity = cmp.Or(s.restart.identity, identity)
	}
	l.hub = newHub(identity, record)
	l.prefix = newPrefix(cmp.Or(identity.SegmentSize, s.options.SourceSegmentSize, chain.DefaultSegmentSize), &l.problems)
	l.prefix.clones = cloning.New(l.prefix.size, l.prefix.anchors, s.options.ContentDigest, hasMeta(identity))
	l.prefix.digestCheck.expected = s.options.ContentDigest
	l.prefix.trustedHashes.anchors = s.options.TrustedHashes
	if err := l.prefix.anchors.Add(s.options.TrustedHashes...); err != nil {
		return nil, err
	}
	l.stores = newStoreSet(l.hub, s.options.NodeID, l.prefix)
	if err := l.restoreContents(ctx); err != nil {
		return nil, err
	}
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.startTime = time.Now()
	l.workers = newWorkerSet(l.hub, l.prefix, s.options.Workers, l.options.getRemoteLevel())
	l.updateReplicas()
	l.stores.updateRoles(l.startTime)
	l.logger.Info("leading", "epoch", term.Epoch, "watermark", l.record.Watermark.Ledger)
	return l, nil
}

// restoreContents loads the anchors, the receipts and the summary of this coordinator's replica.
func (l *leader) restoreContents(ctx context.Context) error {
	contents := l.replica.GetContents()
	anchors, err := l.selectValidAnchors(ctx, contents.Anchors)
	if err != nil {
		return err
	}
	l.replicas = newReplicaSet(l.hub, replication.NewSource(l.term.Epoch, l.record.Anchors.Revision, contents.Summary, l))
	l.replicas.coordinatorNames[l.options.Address] = l.options.Name
	for _, batch := range anchors {
		if err := l.prefix.anchors.Add(batch...); err != nil {
			return newMismatchError(err)
		}
		l.replicas.source.AddAnchors(batch)
	}
	if err := l.updateRecord(); err != nil {
		return err
	}
	if err := l.extendReceipts(contents.Receipts); err != nil {
		return newMismatchError(err)
	}
	l.RestoreSummary(contents.Summary)
	return nil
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

// startOwnReplica keeps this coordinator's replica current. stop saves the last summary there.
func (l *leader) startOwnReplica() (stop func()) {
	stopping, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		l.replicas.writeOwnReplica(l.options.Name, l.replica, stopping)
	}()
	return func() {
		l.mutex.Lock()
		l.saveSummary()
		l.mutex.Unlock()
		close(stopping)
		select {
		case <-done:
		case <-time.After(timers.ReplyTimeout):
		}
	}
}

// runStep runs one step, unless the leadership has ended, and returns its duration.
func (l *leader) runStep() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return 0
	}
	now := time.Now()
	if err := l.step(now); err != nil {
		l.end(err)
	}
	l.metrics.stepSeconds.Observe(time.Since(now).Seconds())
	return time.Since(now)
}

// step advances every part and queues the resulting messages. An error ends the leadership.
func (l *leader) step(now time.Time) error {
	if err := l.updateRecord(); err != nil {
		return err
	}
	if err := cmp.Or(l.updateNodeSettings(), l.updateTip(now), l.updateIdentity(), l.updatePrefix(now)); err != nil {
		return err
	}
	l.stores.updateMembers(now, l.nodeSettings.StoreTimeout)
	l.updateWorking(now)
	l.updateReported()
	l.updateSettings(now)
	if l.isWorking && l.hasIdentity() {
		l.prefix.table.KeepSurplus(!l.areSettingsCommitted())
		l.stores.executeRepairs(now, l.listUploads(now), l.workers.isScheduling && !l.condition.HasWork)
		if err := l.scheduleWorkers(now); err != nil {
			return err
		}
	}
	if l.isWorking && l.areSettingsCommitted() {
		l.stores.updateDrains()
	}
	l.updateCondition(now)
	if l.isReportable {
		l.stores.setCondition(l.buildWatermarkReply(now))
	}
	l.updateReplicas()
	l.updateSummary(now)
	l.wakeCommits.Notify()
	return l.checkReachability(now)
}

func (l *leader) updateWorking(now time.Time) {
	if l.isWorking {
		return
	}
	hasSummary := l.summary.restored.Version != replication.Version{}
	if l.stores.isSettled(now) && l.replicas.isSettled(now, len(l.stores.members), hasSummary) {
		l.isWorking = true
		close(l.working)
	}
}

// updateNodeSettings adopts the record's settings, and follows a change of the network.
func (l *leader) updateNodeSettings() (err error) {
	l.nodeSettings = l.record.Settings
	if !l.areSettingsCommitted() {
		l.nodeSettings.Replicas = l.estimateReplicas()
	}
	l.prefix.table.SetReplicas(l.nodeSettings.Replicas)
	if l.network != nil && !slices.Equal(l.network.Urls, l.nodeSettings.NetworkURLs) {
		l.network.Stop()
		l.network = nil
		l.tip = networktip.View{}
	}
	if l.network == nil && len(l.nodeSettings.NetworkURLs) > 0 {
		l.network, err = networktip.StartMonitor(l.ctx, &l.background, l.relays, l.nodeSettings.NetworkURLs, l.identity.Passphrase, l.wakeStep)
	}
	if err != nil {
		return &ConfigurationError{err}
	}
	return nil
}

// estimateReplicas is for a migrated node without that setting. It counts the copies, since a lower configured count would delete some.
func (l *leader) estimateReplicas() int {
	return max(cmp.Or(l.options.Replicas, nodesettings.GetDefaultReplicas(l.record)),
		l.prefix.table.EstimateReplicas(l.record.Watermark.Ledger))
}

// areSettingsCommitted is false while the node may have more replicas than this leader knows.
func (l *leader) areSettingsCommitted() bool { return l.record.Settings.Replicas > 0 }

// updateTip passes the latest view of the network to the scheduler.
func (l *leader) updateTip(now time.Time) error {
	isFollowing := l.network != nil && l.anchorTip(now)
	l.workers.scheduler.SetFollowing(isFollowing)
	l.workers.scheduler.SetNetworkDown(isFollowing && now.Sub(cmp.Or(l.tip.AnswerTime, l.startTime)) > l.tip.GetDownDelay())
	if engine.ComputesState(l.identity.Engine) {
		l.workers.scheduler.SetTip(l.tip.Latest.Ledger)
	}
	return l.checkTrust(now)
}

// updatePrefix stitches the stores' segments.
func (l *leader) updatePrefix(now time.Time) error {
	if err := l.prefix.stitchSegments(now, l.workers.scheduler); err != nil {
		return err
	}
	if l.prefix.isStitchingDue {
		l.wakeStep.Notify()
	}
	if err := l.prefix.checkTrustedHashes(l.options.TrustedHashes); err != nil {
		return err
	}
	l.workers.anchorConflict = cmp.Or(l.workers.anchorConflict, l.prefix.trustedHashes.conflict)
	l.stores.requestLedgerReads(now)
	l.stores.requestRowChecks(now)
	return cmp.Or(l.checkTargetIsSyncable(), l.checkContentDigest(now))
}

func (l *leader) updateReported() {
	// Without an identity, status is held back until it can name the cause.
	isReportable := l.isWorking && (l.hasIdentity() || l.identityFailure.Err != nil)
	if isReportable && l.record.Watermark != l.reported {
		l.reported = l.record.Watermark
		l.prefix.table.SetReported(l.reported.Ledger)
	}
	switch {
	case isReportable && !l.isReportable:
		close(l.reportable)
		l.logger.Info("ready", "epoch", l.term.Epoch, "watermark", l.reported.Ledger)
	case !isReportable && l.isReportable:
		l.reportable = make(chan struct{})
	}
	l.isReportable = isReportable
}

// scheduleWorkers runs the scheduler once it knows the chain and the running leases.
func (l *leader) scheduleWorkers(now time.Time) error {
	if !l.workers.isScheduling {
		isAdopting := !l.isNewNode && l.workers.isAdopting(now, !l.followsOtherLeader)
		awaitsTip := l.network != nil && !l.tip.WasPolled
		if isAdopting || awaitsTip || !l.survey.IsDone() {
			return nil
		}
		l.workers.startScheduling(l.survey.GetEstimate(), l.survey.FindVerifiedCheckpoint(l.prefix.anchors))
	}
	var heldThrough chain.Sequence
	if l.prefix.table.HasUnknownStore() {
		heldThrough = l.prefix.floor.Ledger
	} else {
		l.prefix.anchorFloor()
	}
	if err := l.updateClone(now, heldThrough); err != nil {
		return err
	}
	l.workers.reviseEstimate(l.survey)
	l.workers.scheduler.SetMirrorCap(now, sourceuse.SumBandwidthCaps(l.settings.Mirrors), l.sourceUse.SumMirrorBytes())
	l.workers.scheduler.SetCloning(l.clone.isActive)
	l.workers.schedule(now, heldThrough, l.prefix.stitcher)
	return nil
}

// getTarget returns the ledger that the node is syncing to.
func (l *leader) getTarget() chain.Sequence {
	return max(l.findLastSyncable(max(l.prefix.anchors.GetHighest(), l.tip.Latest.Ledger)), l.reported.Ledger, l.options.ContentDigest.Ledger)
}

// findLastSyncable returns the highest ledger up to limit at which the engine can end a segment.
func (l *leader) findLastSyncable(limit chain.Sequence) chain.Sequence {
	if engine.ComputesState(l.identity.Engine) {
		return limit
	}
	return limit.LastCheckpoint()
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
