package coordinator

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/recovery"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	tickInterval = 50 * time.Millisecond
	// idleFactor is the pause after a step as a multiple of its duration. It
	// bounds the share of a core that steps take, whatever the rate of events.
	idleFactor = 2
)

// leader is one leadership. Its parts own their state, and step passes data between them.
// hub.mutex guards every part but network and finder, which have their own.
type leader struct {
	*server
	*hub
	term       *catalog.Term
	background sync.WaitGroup

	machine *recovery.Machine
	prefix  *prefix
	stores  *storeSet
	fence   *fence
	workers *workerSet
	writer  *catalogWriter
	network *networkMonitor // nil without a trusted network
	finder  *passphraseFinder

	// nodeSettings is the machine's settings with what this coordinator's configuration adds.
	nodeSettings protocol.NodeSettings
	tip          tipView
	trust        networkTrust
	absences     absenceSet
	// reported may be given to clients while isReportable is true. reportable is closed meanwhile.
	reported     chain.Watermark
	isReportable bool
	reportable   chan struct{}
	// isWorking is true once the leader has given the stores time to connect.
	isWorking bool
	// committedTime is the last step at which the stores had persisted the members and the settings, or the first step.
	committedTime time.Time

	clone     cloneState
	condition condition
	progress  progressMeter
	counters  counterState
	timeline  timeline
}

func newLeader(ctx context.Context, s *server, term *catalog.Term) (*leader, error) {
	stored, err := loadMetadata(ctx, term, s.options)
	if err != nil {
		return nil, err
	}
	isSizeAssumed := s.assumeSegmentSize(&stored.Identity)
	l := &leader{server: s, term: term, hub: newHub(stored.Identity), reportable: make(chan struct{})}
	l.isSegmentSizeAssumed = isSizeAssumed
	l.machine = recovery.New(stored.State, recovery.Config{
		StoreCount: s.options.Stores, StoreNames: s.options.StoreNames, Coordinators: s.options.listCoordinators(),
		HasStableAddresses: !s.options.IsSupervised,
	}, term.IsColdStart())
	l.condition.lastHalt = stored.LastHalt
	l.fence = newFence(l.hub)
	l.prefix = newPrefix(stored.Identity.SegmentSize, &l.problems)
	l.prefix.clones = cloning.New(l.prefix.size, l.prefix.anchors, s.options.ContentDigest, hasMeta(stored.Identity))
	l.prefix.digestCheck.expected, l.prefix.trustedHashes.anchors = s.options.ContentDigest, s.options.TrustedHashes
	if err := l.prefix.anchors.Add(s.options.TrustedHashes...); err != nil {
		return nil, err
	}
	if err := l.revokeAnchors(ctx, &stored); err != nil {
		return nil, err
	}
	l.prefix.stitcher.SetTailFingerprints(stored.TailFingerprints)
	l.prefix.stitcher.SetTailProvenance(stored.TailProvenance)
	if err := loadPrefix(ctx, term, l.prefix); err != nil {
		return nil, err
	}
	l.prefix.stitcher.AddRecordedDigests(stored.TailDigests.Start, stored.TailDigests.Values)
	if err := loadValues(ctx, term, countersKey, func(counters auditCounters) error { l.counters.restore(counters, &l.mirrorUse); return nil }); err != nil {
		return nil, err
	}
	if term.IsColdStart() {
		l.mirrorUse.forgetProcess(s.getProcessName())
	}
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.startTime = time.Now()
	l.stores = newStoreSet(l.hub, l.machine, l.prefix)
	l.workers = newWorkerSet(l.hub, l.prefix, s.options.Workers, l.options.getRemoteLevel())
	l.writer = newCatalogWriter(term, stored, len(l.prefix.stitcher.GetReceipts()))
	l.logger.Info("leading", "watermark", l.machine.GetState().Record.Watermark.Ledger, "cold_start", term.IsColdStart())
	return l, nil
}

// run leads until the term or the leadership ends.
func (l *leader) run() error {
	defer l.background.Wait()
	l.background.Go(func() { l.end(l.saveCatalog()) })
	l.background.Go(l.runHandovers)
	l.background.Go(l.runMemberConfirmations)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	surveyDone := l.survey.done
	for {
		l.mutex.Lock()
		now := time.Now()
		if err := l.step(now); err != nil {
			l.end(err)
		}
		l.mutex.Unlock()
		l.metrics.stepSeconds.Observe(time.Since(now).Seconds())
		time.Sleep(min(idleFactor*time.Since(now), tickInterval))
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

// step advances every part and queues the resulting messages. An error ends the leadership.
func (l *leader) step(now time.Time) error {
	if isRecovered, err := l.recoverState(now); !isRecovered || err != nil {
		return err
	}
	if err := cmp.Or(l.updateNodeSettings(), l.updateTip(now), l.updateIdentity(), l.updateWatermark(now)); err != nil {
		return err
	}
	l.stores.updateMembers(now, l.nodeSettings.StoreTimeout)
	l.isWorking = l.isWorking || l.stores.isSettled(now)
	if l.machine.IsCommitted() || l.committedTime.IsZero() {
		l.committedTime = now
	}
	l.updateReported()
	l.updateSettings()
	if l.isWorking && l.hasIdentity() {
		l.stores.executeRepairs(now, l.listUploads(now), l.isReportable, l.workers.isScheduling && !l.condition.hasWork)
		if err := l.scheduleWorkers(now); err != nil {
			return err
		}
	}
	l.updateCondition(now)
	l.writer.unsavedAnchors = append(l.writer.unsavedAnchors, l.workers.scheduler.GetWalker().TakeProven()...)
	l.writer.wake.Notify()
	return nil
}

// updateNodeSettings adds this coordinator's configuration to the node's settings, and follows a change of the network.
func (l *leader) updateNodeSettings() (err error) {
	record := l.machine.GetState().Record
	l.nodeSettings = mergeSettings(l.restoreFlaggedSources(record.Settings), l.options, len(record.Members))
	// A node of format 1 has no stored settings. Its inventories give the replicas, since a lower configured count would delete copies.
	isUpgrade := record.Settings.Revision == 0 && record.Watermark.Ledger > 0 && !l.options.ReplacesSettings
	if isUpgrade {
		l.nodeSettings.Replicas = max(l.nodeSettings.Replicas, l.prefix.table.EstimateReplicas(record.Watermark.Ledger))
	}
	if (!isUpgrade || !l.prefix.table.HasUnknownStore()) && !reflect.DeepEqual(l.nodeSettings, record.Settings) {
		if err := checkSettingsSize(&l.nodeSettings, &record.Settings); err != nil {
			return &FlagError{newRefusal("with the configured sources, %v; configure fewer or shorter URLs", err)}
		}
		l.machine.SetSettings(l.nodeSettings)
	}
	l.prefix.table.SetReplicas(l.nodeSettings.Replicas)
	if l.network != nil && !slices.Equal(l.network.urls, l.nodeSettings.NetworkURLs) {
		l.network.stop()
		l.network, l.tip = nil, tipView{}
	}
	if l.network == nil && len(l.nodeSettings.NetworkURLs) > 0 {
		l.network, err = startNetworkMonitor(l.ctx, &l.background, l.relays, l.nodeSettings.NetworkURLs, l.identity.Passphrase, l.wakeStep)
	}
	return err
}

// updateTip passes the latest view of the network to the scheduler.
func (l *leader) updateTip(now time.Time) error {
	isFollowing := l.network != nil && l.anchorTip(now)
	l.workers.scheduler.SetFollowing(isFollowing)
	l.workers.scheduler.SetNetworkDown(isFollowing && now.Sub(cmp.Or(l.tip.answerTime, l.startTime)) > l.tip.getDownDelay())
	if engine.ComputesState(l.identity.Engine) {
		l.workers.scheduler.SetTip(l.tip.latest.Ledger)
	}
	return l.checkTrust(now)
}

// updateIdentity looks for the passphrase until the catalog, a store or a source has given it.
func (l *leader) updateIdentity() error {
	if isClosed(l.survey.done) && l.survey.intervalError != nil && l.prefix.floor.Ledger == 0 {
		return &ConfigurationError{l.survey.intervalError}
	}
	if l.updateSegmentSize(time.Now()); l.identity.Passphrase == "" {
		if l.finder == nil {
			l.finder = startPassphraseFinder(l.ctx, &l.background, l.survey, l.relays, l.nodeSettings, l.wakeStep)
		}
		l.finder.setStores(l.stores)
		search := l.finder.update(l.nodeSettings)
		if l.identity.Passphrase = search.passphrase; !search.isFinal {
			return nil
		}
		return &ConfigurationError{search.err}
	}
	if l.finder != nil {
		l.finder.stop()
		l.finder = nil
	}
	if l.network != nil {
		l.network.client.RequirePassphrase(l.identity.Passphrase)
	}
	return nil
}

// updateWatermark stitches the stores' segments, and gives the end of the prefix to the machine.
func (l *leader) updateWatermark(now time.Time) error {
	if err := l.prefix.raiseFloor(l.machine.GetState().Record.Watermark); err != nil {
		return err
	}
	if err := l.prefix.stitchSegments(now, l.workers.scheduler); err != nil {
		return err
	}
	if err := l.prefix.checkTrustedHashes(l.options.TrustedHashes); err != nil {
		return err
	}
	l.workers.anchorConflict = cmp.Or(l.workers.anchorConflict, l.prefix.trustedHashes.conflict)
	l.stores.requestLedgerReads(now)
	l.stores.requestRowChecks(now)
	if err := cmp.Or(l.checkTargetIsSyncable(), l.checkContentDigest(now)); err != nil {
		return err
	}
	l.machine.Advance(l.prefix.floor)
	l.machine.Step()
	return nil
}

func (l *leader) updateReported() {
	reported, isReportable := l.machine.GetReported()
	// Without an identity, status is held back until it can name the cause.
	isReportable = isReportable && l.isWorking && (l.hasIdentity() || l.getIdentityFailure().err != nil)
	if isReportable && reported != l.reported {
		l.reported = reported
		l.stores.setReported(reported.Ledger)
	}
	switch {
	case isReportable && !l.isReportable:
		close(l.reportable)
		l.logger.Info("ready", "epoch", l.machine.GetState().Record.Epoch, "watermark", l.reported.Ledger)
	case !isReportable && l.isReportable:
		l.reportable = make(chan struct{})
	}
	l.isReportable = isReportable
}

// scheduleWorkers runs the scheduler once it knows the chain and the running leases.
func (l *leader) scheduleWorkers(now time.Time) error {
	if !l.workers.isScheduling {
		isNewNode := l.machine.GetState().Record.Epoch == 1
		if !isNewNode && l.workers.isAdopting(now, l.term.IsColdStart()) || !isClosed(l.survey.done) || l.network != nil && !l.tip.wasPolled {
			return nil
		}
		l.workers.startScheduling(l.survey.estimate, l.survey.findVerifiedCheckpoint(l.prefix.anchors))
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
	l.workers.scheduler.SetCloning(l.clone.isActive)
	l.workers.schedule(now, heldThrough, l.prefix.stitcher)
	return nil
}

// updateSettings replaces what the sessions distribute if it is out of date, and then wakes them.
func (l *leader) updateSettings() {
	if !l.hasIdentity() {
		return
	}
	node := &l.nodeSettings
	settings := &protocol.Settings{
		Identity: l.identity, Replicas: node.Replicas, Mirrors: l.selectMirrors(listMirrors(node)), MetaSources: listMetaSources(node), NetworkURLs: node.NetworkURLs,
		TransientTimeout: node.TransientTimeout, ReadThrough: l.options.ReadThrough, RemoteLevel: l.options.getRemoteLevel(),
	}
	fetcherCount := max(1, len(l.workers.sessions))
	if l.options.ReadThrough {
		fetcherCount += len(l.stores.members)
	}
	for i := range settings.Mirrors {
		settings.Mirrors[i].MaxMbitPerSecond /= float64(fetcherCount)
	}
	for i := range settings.MetaSources {
		settings.MetaSources[i].MaxMbitPerSecond /= float64(max(1, len(l.workers.sessions)))
	}
	if l.distribute(settings, l.prefix.table.ListStores()) {
		l.stores.wakeSessions()
		l.workers.wakeSessions()
	}
}

// getTarget returns the ledger that the node is syncing to.
func (l *leader) getTarget() chain.Sequence {
	return max(l.findLastSyncable(max(l.prefix.anchors.GetHighest(), l.tip.latest.Ledger)), l.reported.Ledger, l.options.ContentDigest.Ledger)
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
