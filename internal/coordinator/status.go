package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/wire/protocol"
)

// reportableWait is how long a request waits for a leader that cannot report yet, before it gets the cause.
const reportableWait = 1500 * time.Millisecond

// errWatermarkAdopted makes the caller try again.
var errWatermarkAdopted = errors.New("the leader has just adopted the watermark of another leader")

// awaitLinearizable returns nil once the leader's state may be reported: no later leadership had
// begun at some moment after the call started. A refusal names what the leader is waiting for.
func (l *leader) awaitLinearizable(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(l.ctx, reportableWait)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	l.mutex.Lock()
	reportable := l.reportable
	l.mutex.Unlock()
	select {
	case <-reportable:
	case <-waitContext.Done():
	}
	if err := l.term.Confirm(ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isConfirmed := l.confirmLeadership(waitContext)
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	if !isConfirmed || !isClosed(reportable) {
		return newRefusal("%s", l.describeWait())
	}
	if l.reported.Ledger < l.machine.GetFloor() {
		return errWatermarkAdopted
	}
	return nil
}

// describeWait returns why the watermark is not reported, and after protocol.ProgressSeparator the progress.
func (l *leader) describeWait() string {
	if !l.machine.IsRecovered() {
		return l.describeColdStart()
	}
	cause := l.stores.describeWait()
	if err := l.getIdentityFailure().err; err != nil {
		cause += ". Also, " + err.Error()
	} else if l.finder != nil {
		cause = "looking for the network passphrase"
	} else if halt := l.condition.getHalt(0); halt != nil {
		cause += ". Also, the sync is halted: " + halt.Message
	}
	return fmt.Sprintf("%s%s%.1f%% of the work up to ledger %d is committed", cause, protocol.ProgressSeparator, 100*l.progress.Fraction, l.getTarget())
}

func (l *leader) getWatermark(ctx context.Context, _ *protocol.Empty) (*protocol.WatermarkReply, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reply := &protocol.WatermarkReply{Watermark: l.reported, State: l.condition.state, Target: l.getTarget(), Following: l.network != nil}
	if reply.Following {
		if reply.NotCurrent = l.tip.describeDoubt(time.Now()); reply.NotCurrent == "" && reply.State != protocol.StateSynced {
			reply.NotCurrent = fmt.Sprintf("state is %s, expected %s", reply.State, protocol.StateSynced)
		}
	}
	if ranges := l.prefix.listUnavailableRanges(l.reported.Ledger, 1); len(ranges) > 0 {
		reply.NotCurrent = fmt.Sprintf("state is %s: no connected store has ledgers %s", protocol.StateRepairing, ranges[0])
	}
	return reply, nil
}

func (l *leader) getStatus(ctx context.Context, _ *protocol.Empty) (*protocol.Status, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.buildStatus(), nil
}

func (l *leader) buildStatus() *protocol.Status {
	now, target, counters, mirrors := time.Now(), l.getTarget(), l.sumCounters(), listMirrors(&l.nodeSettings)
	l.mirrorUse.applyStats(l.getProcessName(), l.survey.pool.GetStats())
	status := &protocol.Status{
		State: l.condition.state, Watermark: l.reported.Ledger, Target: target, TipAgeSeconds: l.getTipAge(now).Seconds(),
		UnavailableRanges: l.prefix.listUnavailableRanges(l.reported.Ledger, protocol.MaxStatusRanges),
		HeaderHash:        l.reported.Boundary.HeaderHash, StateHash: l.reported.Boundary.StateHash, ContentDigest: l.reported.ContentDigest,
		Mirrors:    append(l.mirrorUse.listStatus(mirrors), l.mirrorUse.listMetaStatus(&l.nodeSettings)...),
		Provenance: l.listProvenance(protocol.MaxStatusRanges),
		Workers:    l.workers.listStatus(), Stores: l.stores.listStatus(),
		Identity: l.identity, Replicas: l.nodeSettings.Replicas, Leader: l.options.Name, Epoch: l.machine.GetState().Record.Epoch,
		Coordinators: l.listCoordinators(), Settings: describeSettings(&l.nodeSettings, l.options.Stores),
		Following: l.network != nil, Progress: l.progress.Progress, Ranges: l.workers.scheduler.ListRanges(l.reported.Ledger, target),
		Halt: l.condition.getHalt(l.reported.Ledger), LostLeases: counters.LostLeases,
	}
	if !l.tip.answerTime.IsZero() {
		status.TipEvidenceAgeSeconds = new(now.Sub(l.tip.answerTime).Seconds())
	}
	if l.network == nil || l.tip.describeDoubt(now) == "" && now.Sub(l.tip.answerTime) <= l.tip.getDownDelay() {
		status.LagLedgers = new(target - l.reported.Ledger)
	}
	status.Errors, status.ResolvedErrors = l.listProblems(now, mirrors)
	progress := &status.Progress
	progress.LedgersCommitted, progress.Fraction = l.countCommitted(), l.getCommittedFraction(target)
	progress.LedgersAnchored, progress.Transactions = l.prefix.anchors.CountLedgers(), l.prefix.stitcher.CountTransactions()
	progress.Leases, progress.Splits, progress.LeasesLost, progress.SegmentsRedone = counters.Leases, counters.Splits, counters.LeasesLost, counters.SegmentsRedone
	progress.SegmentsUnderReplicated = l.prefix.table.CountUnderReplicated()
	l.addCloneStatus(status)
	return status
}

func (l *leader) listCoordinators() []protocol.CoordinatorStatus {
	list := []protocol.CoordinatorStatus{{Name: l.options.Name, Version: buildinfo.GetInfo().String(), Connected: true}}
	for _, peer := range l.term.ListPeers() {
		list = append(list, protocol.CoordinatorStatus{Name: peer.Name, Version: peer.Build, Connected: peer.HasAnswered})
	}
	slices.SortFunc(list, func(a, b protocol.CoordinatorStatus) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

func describeSettings(settings *protocol.NodeSettings, storeCount int) protocol.SettingsStatus {
	return protocol.SettingsStatus{
		Stores: storeCount, TransientTimeoutSeconds: settings.TransientTimeout.Seconds(),
		PublishGraceSeconds: settings.PublishGrace.Seconds(), StoreTimeoutSeconds: settings.StoreTimeout.Seconds(),
	}
}

// listProblems returns the errors whose cause remains, and the recent ones whose cause is gone.
func (l *leader) listProblems(now time.Time, mirrors []protocol.MirrorConfig) (present, resolved []protocol.Problem) {
	present = l.updateDerivedProblems(now, mirrors)
	logged, resolved := l.problems.list(now)
	present = append(slices.Clip(present), logged...)
	return present[:min(len(present), 4*maxProblems)], resolved
}

// updateDerivedProblems returns the errors that follow from the leader's present state, and records those that have ended.
func (l *leader) updateDerivedProblems(now time.Time, mirrors []protocol.MirrorConfig) (present []protocol.Problem) {
	present = append([]protocol.Problem{}, l.condition.listProblems()...)
	add := func(party protocol.Party, since time.Time, message string) {
		present = append(present, protocol.Problem{Party: party, Message: message, Time: since})
	}
	if outage := l.findMirrorOutage(now, mirrors); outage != nil && (l.condition.hasWork || len(l.condition.dueBlocks) > 0) {
		present = append(present, *outage)
	}
	if search := l.getIdentityFailure(); search.err != nil && search.block == nil {
		add(search.party, search.since, search.err.Error())
	}
	if l.survey.predictsHalt(l.reported.Ledger) && len(listMetaSources(&l.nodeSettings)) == 0 {
		add(protocol.PartyReplay, l.startTime, l.survey.unsupported.Error())
	}
	switch doubt := l.tip.describeDoubt(now); {
	case l.tip.err != nil:
		add(protocol.PartyTrust, l.tip.errorTime, l.tip.err.Error())
	case l.tip.unhealthy != nil:
		add(protocol.PartyTrust, l.tip.unhealthyTime, l.tip.unhealthy.Error())
	case l.tip.wasPolled && doubt != "":
		add(protocol.PartyTrust, cmp.Or(l.tip.advanceTime, l.tip.answerTime), doubt)
	}
	if l.network != nil && l.tip.err == nil {
		for _, failure := range l.network.client.ListFailures(now) {
			add(protocol.PartyTrust, failure.Since, failure.Err.Error())
		}
	}
	for _, message := range listIgnoredKeys(&l.nodeSettings, &l.options, len(l.machine.GetState().Record.Members)) {
		add(protocol.PartyCluster, l.startTime, message)
	}
	present = slices.Concat(present, l.absences.listProblems(now), l.stores.listProblems(l.nodeSettings.Replicas), l.workers.listProblems())
	l.problems.setDerived(now, present)
	return present
}

// countCommitted returns the committed ledgers. They are measured at intervals, in which the watermark may pass them.
func (l *leader) countCommitted() uint64 {
	if !l.prefix.unavailable.IsEmpty() {
		return l.progress.LedgersCommitted
	}
	return max(l.progress.LedgersCommitted, uint64(l.reported.Ledger))
}

// getTipAge returns the time since the watermark ledger closed, or since the
// node last reached a new tip if that is shorter. A simulated chain's close
// times lie in the past.
func (l *leader) getTipAge(now time.Time) time.Duration {
	if l.reported.Ledger == 0 {
		return 0
	}
	age := now.Sub(time.Unix(l.reported.CloseTime, 0))
	if l.network != nil && !l.condition.caughtUpTime.IsZero() {
		age = min(age, now.Sub(l.condition.caughtUpTime))
	}
	return max(age, 0)
}
