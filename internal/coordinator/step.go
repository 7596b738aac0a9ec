package coordinator

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/engine"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
)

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
	if err := cmp.Or(l.updateNodeSettings(), l.updateTip(now), l.updateIdentity(), l.updatePrefix(now), l.updateRecovery()); err != nil {
		return err
	}
	l.stores.UpdateMembers(now, l.nodeSettings.StoreTimeout)
	l.updateWorking(now)
	l.updateReported()
	l.updateSettings(now)
	if l.isWorking && l.hasIdentity() {
		l.prefix.Table.KeepSurplus(!l.areSettingsCommitted())
		l.prefix.Table.SetExpectsLedgers(l.network != nil || l.reported.Ledger < l.getTarget())
		l.stores.ExecuteRepairs(now, l.listUploads(now), l.workers.IsScheduling && !l.condition.HasWork)
		if err := l.scheduleWorkers(now); err != nil {
			return err
		}
	}
	if l.isWorking && l.areSettingsCommitted() {
		l.stores.UpdateDrains()
	}
	l.updateCondition(now)
	if l.isReportable {
		l.stores.SetCondition(l.buildWatermarkReply(now))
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
	if l.stores.IsSettled(now) && l.replicas.IsSettled(now.Sub(l.startTime), l.stores.CountMembers(), hasSummary) {
		l.adoptFingerprints()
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
	l.prefix.Table.SetReplicas(l.nodeSettings.Replicas)
	if l.network != nil && !slices.Equal(l.network.URLs, l.nodeSettings.NetworkURLs) {
		l.network.Stop()
		l.network = nil
		l.tip = networktip.View{}
	}
	if l.network == nil && len(l.nodeSettings.NetworkURLs) > 0 {
		l.network, err = networktip.StartMonitor(l.ctx, &l.background, l.relays, l.nodeSettings.NetworkURLs, l.identity.Passphrase,
			l.record.Watermark.Ledger, l.wakeStep)
	}
	if err != nil {
		return &ConfigurationError{err}
	}
	return nil
}

// estimateReplicas is for a migrated node without that setting. It counts the copies, since a lower configured count would delete some.
func (l *leader) estimateReplicas() int {
	return max(cmp.Or(l.options.Replicas, nodesettings.GetDefaultReplicas(l.record)),
		l.prefix.Table.EstimateReplicas(l.record.Watermark.Ledger))
}

// areSettingsCommitted is false while the node may have more replicas than this leader knows.
func (l *leader) areSettingsCommitted() bool { return l.record.Settings.Replicas > 0 }

// updateTip passes the latest view of the network to the scheduler.
func (l *leader) updateTip(now time.Time) error {
	isFollowing := false
	if l.network != nil {
		isFollowing = l.anchorTip(now)
	}
	l.workers.Scheduler.SetFollowing(isFollowing)
	l.workers.Scheduler.SetNetworkDown(isFollowing && now.Sub(cmp.Or(l.tip.AnswerTime, l.startTime)) > l.tip.GetDownDelay())
	if engine.ComputesState(l.identity.Engine) {
		l.workers.Scheduler.SetTip(l.tip.Latest.Ledger)
	}
	return l.checkTrust(now)
}

// updatePrefix stitches the stores' segments.
func (l *leader) updatePrefix(now time.Time) error {
	if err := l.prefix.StitchSegments(now, l.workers.Scheduler); err != nil {
		return newRefusal("%v", err)
	}
	if l.prefix.IsStitchingDue {
		l.wakeStep.Notify()
	}
	if err := l.prefix.CheckTrustedHashes(); err != nil {
		return newRefusal("%v", err)
	}
	l.workers.AnchorConflict = cmp.Or(l.workers.AnchorConflict, l.prefix.GetTrustConflict())
	l.stores.RequestPrefixReads(now)
	return cmp.Or(l.checkTargetIsSyncable(), l.checkContentDigest(now))
}

func (l *leader) updateReported() {
	// Without an identity, status is held back until it can name the cause.
	hasOutcome := l.hasIdentity() || l.identityFailure.Err != nil
	isReportable := l.isWorking && hasOutcome
	if isReportable && l.record.Watermark != l.reported {
		l.reported = l.record.Watermark
		l.prefix.Table.SetReported(l.reported.Ledger)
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
	if !l.workers.IsScheduling {
		isAdopting := !l.isNewNode && l.workers.IsAdopting(now, !l.isAfterFailover)
		awaitsTip := l.network != nil && !l.tip.WasPolled
		if isAdopting || awaitsTip {
			return nil
		}
		if !l.survey.IsDone() {
			return nil
		}
		l.workers.StartScheduling(l.survey.GetEstimate(), l.survey.FindVerifiedCheckpoint(l.prefix.Anchors))
	}
	var reservedThrough chain.Sequence
	if l.prefix.Table.HasUnknownStore() {
		reservedThrough = l.prefix.Floor.Ledger
	} else {
		l.prefix.AnchorFloor()
	}
	if err := l.updateClone(now, reservedThrough); err != nil {
		return err
	}
	if estimate, count := l.survey.ReviseEstimate(l.prefix.Anchors, l.refutedSampleCount); estimate != nil {
		l.refutedSampleCount = count
		l.workers.SetEstimate(*estimate)
	}
	l.workers.Scheduler.SetMirrorCap(now, sourceuse.SumBandwidthCaps(l.distribution.Settings.Mirrors), l.sourceUse.SumMirrorBytes())
	l.workers.Scheduler.SetCloning(l.clone.isActive)
	l.workers.Schedule(now, reservedThrough)
	return nil
}
