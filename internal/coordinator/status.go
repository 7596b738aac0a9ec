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
	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/survival"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// reportableWait is how long a request waits for a leader that cannot report yet, before it gets the cause.
const reportableWait = consensus.FailureTimeout + protocol.HeartbeatInterval

// errRecordNotAdopted makes the caller try again.
var errRecordNotAdopted = errors.New("the leader has not adopted the committed watermark yet")

// awaitLinearizable returns nil once the leader's state may be reported. A refusal names what the leader is waiting for.
func (l *leader) awaitLinearizable(ctx context.Context) error {
	l.awaitRecovery(ctx)
	record, err := l.awaitState(ctx, l.getReportable())
	if err != nil {
		return err
	}
	return l.checkRecovery(record)
}

func (l *leader) getReportable() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.reportable
}

// awaitState returns a record that was the committed one after the call started, once ready is closed and the leader has adopted it.
func (l *leader) awaitState(ctx context.Context, ready <-chan struct{}) (*protocol.Record, error) {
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
		return nil, err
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
		return nil, errNotLeader
	case !isClosed(ready):
		return nil, newRefusal("%s", l.describeWait())
	case l.isReportable && l.reported.Ledger < record.Watermark.Ledger:
		return nil, errRecordNotAdopted
	}
	return record, nil
}

// describeWait returns why the watermark is not reported, and after protocol.ProgressSeparator the progress.
func (l *leader) describeWait() string {
	cause := "waiting for the stores to list their segments"
	var absent []string
	for _, store := range l.stores.ListStatus() {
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
	return l.appendProgress(cause)
}

func (l *leader) appendProgress(cause string) string {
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
	reply := &protocol.WatermarkReply{
		Epoch: l.term.Epoch, Watermark: l.reported, State: l.condition.State, Target: l.getTarget(), Following: l.network != nil,
	}
	if reply.Following {
		reply.Tip = l.tip.Latest.Ledger
		reply.NotCurrent = l.tip.DescribeDoubt(now)
	}
	if ranges := l.prefix.ListUnavailableRanges(l.reported.Ledger, 1); len(ranges) > 0 {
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
		UnavailableRanges: l.prefix.ListUnavailableRanges(l.reported.Ledger, protocol.MaxStatusRanges),
		HeaderHash:        l.reported.Boundary.HeaderHash, StateHash: l.reported.Boundary.StateHash, ContentDigest: l.reported.ContentDigest,
		Mirrors:    append(l.sourceUse.ListStatus(mirrors), l.sourceUse.ListMetaStatus(&l.nodeSettings)...),
		Provenance: l.listProvenance(protocol.MaxStatusRanges),
		Workers:    l.workers.ListStatus(), Stores: l.stores.ListStatus(),
		Identity: completeIdentity(l.identity, "", l.prefix.Size), Replicas: l.nodeSettings.Replicas, Leader: l.options.Name, Epoch: l.term.Epoch,
		Coordinators: l.listCoordinators(), Settings: nodesettings.Describe(&l.nodeSettings, l.stores.CountMembers()),
		Following: l.network != nil, Progress: l.progress.Progress, Ranges: l.workers.Scheduler.ListRanges(l.reported.Ledger, target),
		Halt: l.condition.GetHalt(l.reported.Ledger), LostLeases: counters.LostLeases,
	}
	if len(status.UnavailableRanges) == 0 {
		status.SyncedLedger = new(l.reported.Ledger)
	}
	status.SettingsDifferences = nodesettings.ListDifferences(&l.nodeSettings, l.options.getConfiguration())
	memberStatus, _ := l.member.GetStatus()
	status.Voters = append([]string{}, memberStatus.Voters...)
	l.addSurvivalStatus(now, status)
	if !l.tip.AnswerTime.IsZero() {
		status.TipEvidenceAgeSeconds = new(now.Sub(l.tip.AnswerTime).Seconds())
	}
	isTipCurrent := l.tip.DescribeDoubt(now) == "" && now.Sub(l.tip.AnswerTime) <= l.tip.GetDownDelay()
	if l.network == nil || isTipCurrent {
		status.LagLedgers = new(target - l.reported.Ledger)
	}
	status.Errors, status.ResolvedErrors = l.listProblems(now, mirrors)
	counts := &status.Progress
	counts.LedgersCommitted, counts.Fraction = l.countCommitted(), l.getCommittedFraction(target)
	counts.LedgersAnchored, counts.Transactions = l.prefix.Anchors.CountLedgers(), l.prefix.Stitcher.CountTransactions()
	counts.Leases = counters.Leases
	counts.Splits = counters.Splits
	counts.LeasesLost = counters.LeasesLost
	counts.SegmentsRedone = counters.SegmentsRedone
	counts.SegmentsUnderReplicated = l.prefix.Table.CountUnderReplicated()
	l.addCloneStatus(status)
	return status
}

// FormatName returns the name of the coordinator at index in the configured addresses.
func FormatName(index int) string { return "coordinator-" + strconv.Itoa(index) }

func (l *leader) listCoordinators() []protocol.CoordinatorStatus {
	list := []protocol.CoordinatorStatus{{Name: l.options.Name, Zone: l.options.Zone, Version: buildinfo.GetInfo().String(), Connected: true}}
	connected := []string{l.options.Address}
	for address, coordinator := range l.replicas.ListCoordinators() {
		list = append(list, coordinator)
		connected = append(connected, address)
	}
	for index, address := range l.options.Coordinators {
		// A coordinator may state another form of its address than the configured one.
		if len(list) < len(l.options.Coordinators) && !slices.Contains(connected, address) {
			list = append(list, protocol.CoordinatorStatus{Name: cmp.Or(l.replicas.CoordinatorNames[address], FormatName(index))})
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
	return l.prefix.ListProvenance(l.reported.Ledger, limit, defaultMethod)
}

// addSurvivalStatus sets the fields Zones, RestartRisks and Placement of status, which has its voters and coordinators.
func (l *leader) addSurvivalStatus(now time.Time, status *protocol.Status) {
	counts := l.prefix.Table.CountPlacement()
	status.Placement = protocol.PlacementStatus{
		Groups: len(l.prefix.Table.GetHomeGroups()), SegmentsMisplaced: counts.MisplacedCount, SegmentsSharingZone: counts.SharingZoneCount,
	}
	l.replicas.SetVoters(now, status.Voters)
	node := survival.Node{
		Members: l.stores.ListMembers(), Voters: status.Voters, Replicas: status.Replicas, ConfinedCounts: counts.ConfinedCounts,
		Holdings: l.prefix.Table.ListHoldings(), HasJustChanged: now.Sub(l.replicas.ChangeTime) < timers.FailoverDelay,
	}
	for _, coordinator := range status.Coordinators {
		node.Members = append(node.Members, survival.Member{
			Name: coordinator.Name, Zone: coordinator.Zone, IsConnected: coordinator.Connected,
			CanVote: coordinator.Connected && !l.replicas.HasFailure(coordinator.Name),
		})
	}
	node.RecallZones(l.replicas.Zones)
	status.Zones = node.ListZones()
	status.RestartRisks = node.ListRestartRisks()
}

// addCloneStatus completes status while a clone runs.
func (l *leader) addCloneStatus(status *protocol.Status) {
	c, planner := &l.clone, l.prefix.Clones
	running := planner.ListRunning()
	for index := range status.Workers {
		worker := &status.Workers[index]
		for _, ledgers := range running[worker.Name] {
			worker.Leases = append(worker.Leases, protocol.LeaseStatus{
				Kind: protocol.LeaseClone, Range: ledgers, Replayed: ledgers.First - 1, Uploaded: ledgers.First - 1,
			})
		}
	}
	if !c.isActive || status.State == protocol.StateSynced {
		return
	}
	var sources []string
	for _, url := range l.options.CloneSources {
		// The monitor has reported an error.
		if source, err := clonesource.Open(url); err == nil && !slices.Contains(sources, source.String()) {
			sources = append(sources, source.String())
		}
	}
	if planner.HasFound() {
		sources = append(sources, cloning.FoundSourceName)
	}
	if len(sources) == 0 { // A node that only awaits the inventories of its stores is not cloning.
		return
	}
	status.Clone = &protocol.CloneStatus{
		Sources: sources, SourceLedger: planner.GetEnd(), SourceSyncing: c.awaitsSourceSync, BytesPerSecond: l.progress.CloneBytesPerSecond,
	}
	isIdleForSource := c.awaitsSourceSync && len(running) == 0
	if status.Progress.Limit == protocol.LimitMirrors || isIdleForSource {
		status.Progress.Limit = protocol.LimitCloneSource
	}
}
