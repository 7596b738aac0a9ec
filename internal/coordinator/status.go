package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// reportableWait is how long a request waits for a leader that cannot report yet, before it gets the cause.
const reportableWait = consensus.FailureTimeout + protocol.HeartbeatInterval

// errRecordNotAdopted makes the caller try again.
var errRecordNotAdopted = errors.New("the leader has not adopted the committed watermark yet")

// awaitLinearizable returns nil once the leader's state may be reported. A refusal names what the leader is waiting for.
func (l *leader) awaitLinearizable(ctx context.Context) error {
	return l.awaitState(ctx, l.getReportable())
}

func (l *leader) getReportable() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reportable
}

// awaitState returns nil once ready is closed, and the leader has adopted a record that was the committed one after the call started.
func (l *leader) awaitState(ctx context.Context, ready <-chan struct{}) error {
	if !isClosed(ready) {
		select {
		case <-ready:
		case <-time.After(reportableWait):
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	record, err := l.callWithQuorum(ctx, l.term.Read)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	isBehind := l.record != record
	l.mutex.Unlock()
	if isBehind {
		l.runStep()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.ctx.Err() != nil:
		return errNotLeader
	case !isClosed(ready):
		return newRefusal("%s", l.describeWait())
	case l.isReportable && l.reported.Ledger < record.Watermark.Ledger:
		return errRecordNotAdopted
	}
	return nil
}

// describeWait returns why the watermark is not reported, and after protocol.ProgressSeparator the progress.
func (l *leader) describeWait() string {
	cause := "waiting for the stores to list their segments"
	var absent []string
	for _, store := range l.stores.listStatus() {
		if !store.Connected {
			absent = append(absent, store.Name)
		}
	}
	switch {
	case l.isWorking && l.identity.Passphrase == "":
		cause = "looking for the network passphrase"
	case l.isWorking:
		cause = "waiting for the segment size, or for the members to save the node's identity"
	case len(absent) > 0:
		cause = fmt.Sprintf("waiting for the stores %v to connect", absent)
	}
	return fmt.Sprintf("%s%s%.1f%% of the work up to ledger %d is committed",
		cause, protocol.ProgressSeparator, 100*l.getCommittedFraction(l.getTarget()), l.getTarget())
}

func (l *leader) getWatermark(ctx context.Context, _ *protocol.Empty) (*protocol.WatermarkReply, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.buildWatermarkReply(time.Now()), nil
}

func (l *leader) buildWatermarkReply(now time.Time) *protocol.WatermarkReply {
	reply := &protocol.WatermarkReply{Watermark: l.reported, State: l.condition.State, Target: l.getTarget(), Following: l.network != nil}
	if reply.Following {
		if reply.NotCurrent = l.tip.DescribeDoubt(now); reply.NotCurrent == "" && reply.State != protocol.StateSynced {
			reply.NotCurrent = fmt.Sprintf("state is %s, expected %s", reply.State, protocol.StateSynced)
		}
	}
	if ranges := l.prefix.listUnavailableRanges(l.reported.Ledger, 1); len(ranges) > 0 {
		reply.NotCurrent = fmt.Sprintf("state is %s: no connected store has ledgers %s", protocol.StateRepairing, ranges[0])
		reply.HasOnlyGap = !reply.Following || l.tip.DescribeDoubt(now) == ""
	}
	return reply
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
	now, target, counters, mirrors := time.Now(), l.getTarget(), l.sumCounters(), l.nodeSettings.Mirrors
	l.sourceUse.ApplyStats(l.getProcessName(), l.survey.GetPool().GetStats())
	status := &protocol.Status{
		State: l.condition.State, Watermark: l.reported.Ledger, Target: target, TipAgeSeconds: l.getTipAge(now).Seconds(),
		UnavailableRanges: l.prefix.listUnavailableRanges(l.reported.Ledger, protocol.MaxStatusRanges),
		HeaderHash:        l.reported.Boundary.HeaderHash, StateHash: l.reported.Boundary.StateHash, ContentDigest: l.reported.ContentDigest,
		Mirrors:    append(l.sourceUse.ListStatus(mirrors), l.sourceUse.ListMetaStatus(&l.nodeSettings)...),
		Provenance: l.listProvenance(protocol.MaxStatusRanges),
		Workers:    l.workers.listStatus(), Stores: l.stores.listStatus(),
		Identity: completeIdentity(l.identity, "", l.prefix.size), Replicas: l.nodeSettings.Replicas, Leader: l.options.Name, Epoch: l.term.Epoch,
		Coordinators: l.listCoordinators(), Settings: nodesettings.Describe(&l.nodeSettings, len(l.stores.members)),
		Following: l.network != nil, Progress: l.progress.Progress, Ranges: l.workers.scheduler.ListRanges(l.reported.Ledger, target),
		Halt: l.condition.GetHalt(l.reported.Ledger), LostLeases: counters.LostLeases,
	}
	if len(status.UnavailableRanges) == 0 {
		status.SyncedLedger = new(l.reported.Ledger)
	}
	status.SettingsDifferences = nodesettings.ListDifferences(&l.nodeSettings, l.options.getConfiguration())
	memberStatus, _ := l.member.GetStatus()
	status.Voters = append([]string{}, memberStatus.Voters...)
	l.addZoneStatus(status, memberStatus.VoterZones)
	if !l.tip.AnswerTime.IsZero() {
		status.TipEvidenceAgeSeconds = new(now.Sub(l.tip.AnswerTime).Seconds())
	}
	if l.network == nil || l.tip.DescribeDoubt(now) == "" && now.Sub(l.tip.AnswerTime) <= l.tip.GetDownDelay() {
		status.LagLedgers = new(target - l.reported.Ledger)
	}
	status.Errors, status.ResolvedErrors = l.listProblems(now, mirrors)
	counts := &status.Progress
	counts.LedgersCommitted, counts.Fraction = l.countCommitted(), l.getCommittedFraction(target)
	counts.LedgersAnchored, counts.Transactions = l.prefix.anchors.CountLedgers(), l.prefix.stitcher.CountTransactions()
	counts.Leases, counts.Splits, counts.LeasesLost, counts.SegmentsRedone = counters.Leases, counters.Splits, counters.LeasesLost,
		counters.SegmentsRedone
	counts.SegmentsUnderReplicated = l.prefix.table.CountUnderReplicated()
	l.addCloneStatus(status)
	return status
}

// FormatName returns the name of the coordinator at index in the configured addresses.
func FormatName(index int) string { return "coordinator-" + strconv.Itoa(index) }

func (l *leader) listCoordinators() []protocol.CoordinatorStatus {
	list := []protocol.CoordinatorStatus{{Name: l.options.Name, Zone: l.options.Zone, Version: buildinfo.GetInfo().String(), Connected: true}}
	connected := []string{l.options.Address}
	for name, session := range l.replicas.coordinators {
		list = append(list, protocol.CoordinatorStatus{Name: name, Zone: session.zone, Version: session.build, Connected: true})
		connected = append(connected, session.hello.Address)
	}
	for index, address := range l.options.Coordinators {
		// A coordinator may state another form of its address than the configured one.
		if len(list) < len(l.options.Coordinators) && !slices.Contains(connected, address) {
			list = append(list, protocol.CoordinatorStatus{Name: cmp.Or(l.replicas.coordinatorNames[address], FormatName(index))})
		}
	}
	slices.SortFunc(list, func(a, b protocol.CoordinatorStatus) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

// getTipAge returns the time since the watermark ledger closed, or since the
// node last reached a new tip if that is shorter. A simulated chain's close
// times lie in the past.
func (l *leader) getTipAge(now time.Time) time.Duration {
	if l.reported.Ledger == 0 {
		return 0
	}
	age := now.Sub(time.Unix(l.reported.CloseTime, 0))
	if l.network != nil && !l.condition.CaughtUpTime.IsZero() {
		age = min(age, now.Sub(l.condition.CaughtUpTime))
	}
	return max(age, 0)
}

// listProvenance returns how the first reported ledgers were obtained, in at most limit elements.
func (l *leader) listProvenance(limit int) []chain.Provenance {
	defaultMethod := chain.MethodFiles
	if engine.GetCapabilities(l.identity.Engine).Has(chain.CapabilityMeta) {
		defaultMethod = chain.MethodExecuted
	}
	runs := l.prefix.stitcher.ListProvenance(l.reported.Ledger, limit, defaultMethod)
	return l.prefix.stitcher.AppendFloorProvenance(runs, l.reported.Ledger, limit, func(index int) []*chain.Receipt {
		return collectReceipts(l.prefix.findReadableChain(index))
	})
}
