package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// plannedFault is a process fault of the scenario and its state.
type plannedFault struct {
	scenario.ProcessFault
	// previous is the fault from which AfterMilliseconds counts, or nil.
	previous *plannedFault
	// oldDisks holds a copy for each process of the role, once those for restore_old_disk exist.
	oldDisks map[*Process]Disk
	// foreignDisks holds the targets of scenario.ActionForeignDisk, by name.
	foreignDisks map[string]*foreignDisk
	// chunkWorkers has the last worker of each segment, by its first ledger, while a fault of scenario.StageCommit is due.
	chunkWorkers map[chain.Sequence]string

	targets []*Process // nil until it fires
	firedAt time.Time
	// completedAt is firedAt, or the end of a drain.
	completedAt time.Time
	isDraining  bool
	before      *protocol.Status // the status that made it fire
	// returnedAt is zero until the targets are back.
	returnedAt       time.Time
	hasLeaderResumed bool
	// haveWorkersResumed is true once returned targets have gone on with their leases.
	haveWorkersResumed bool
	// unblamedNames lists the targets whose local disk status has yet to blame.
	unblamedNames []string
	// flippedPaths holds, by target, the segment that the blame must name.
	flippedPaths map[string]string
	// flippedBuckets holds the paths of the files of a store's cache that were given damagedRecordMark.
	flippedBuckets []string
	// lookupCounts holds the lookups that each store had answered at the last status, and
	// earlierRetryCount those that the workers had repeated when a fault of scenario.StageLookup fired.
	lookupCounts      map[*Process]int64
	earlierRetryCount int64
	stops             []func() // from Controller.StartFault
	report            FiredFault
	// workersWithoutWrites holds the targets of scenario.ActionFailWrites or scenario.ActionFailChunks whose engine has not failed yet.
	workersWithoutWrites []*Process
	// uninitializedStores holds the targets of scenario.ActionFailWrites that had never opened their segments when it fired.
	uninitializedStores []*Process
	// isolatedSegments holds those on the disks of a zone when it was cut off.
	isolatedSegments []chain.Range
}

// injector fires the process faults as the sync progresses. One goroutine uses it.
type injector struct {
	// arrivals is nil unless an earlier status is applied again.
	arrivals *segmentArrivals

	cluster     Cluster
	foreignNode Cluster // nil unless a fault needs it
	gate        *StageGate
	report      *Report
	source      *cloneSource // nil unless the scenario is a clone
	start       time.Time
	printf      func(format string, arguments ...any)

	faults   []*plannedFault // by ascending AtProgress
	progress float64         // the highest so far
	// affected maps each process that has not returned from a fault to that fault.
	affected map[*Process]*plannedFault
	// outages holds the voters that may not yet vote again after a fault. voterCount is that of the last fault.
	outages    map[*Process]voterOutage
	voterCount int
	// lastEventAt is when a fault last fired or ended, and lastCopyAt when disks were last copied.
	lastEventAt, lastCopyAt time.Time
}

// getLastDisturbanceTime returns the later of lastEventAt and lastCopyAt.
func (i *injector) getLastDisturbanceTime() time.Time {
	if i.lastCopyAt.After(i.lastEventAt) {
		return i.lastCopyAt
	}
	return i.lastEventAt
}

// isOutdated reports whether a status that was requested at invokedAt must not fire a fault. A copy of disks takes time but
// changes no process. So it does not outdate a status that is applied again, whose age listUncommittedSegments allows for.
func (i *injector) isOutdated(invokedAt time.Time) bool {
	if i.arrivals != nil {
		return invokedAt.Before(i.lastEventAt)
	}
	return invokedAt.Before(i.getLastDisturbanceTime())
}

func planFaults(faults []scenario.ProcessFault) []*plannedFault {
	var planned []*plannedFault
	for _, fault := range faults {
		next := &plannedFault{ProcessFault: fault, foreignDisks: map[string]*foreignDisk{}}
		if fault.AfterMilliseconds != nil {
			next.previous = planned[len(planned)-1]
			next.AtProgress = next.previous.AtProgress
		}
		if fault.Indexes != nil {
			next.Count = len(fault.Indexes)
		}
		planned = append(planned, next)
	}
	slices.SortStableFunc(planned, func(a, b *plannedFault) int { return cmp.Compare(a.AtProgress, b.AtProgress) })
	return planned
}

// applyStatus fires the faults that are due. If a fast sync passes several
// points between two statuses, the later faults wait for a fresh status, which
// shows the present leader and busy workers.
func (i *injector) applyStatus(ctx context.Context, observation cluster.Observation) error {
	if i.isOutdated(observation.Invoked) || observation.State == protocol.StateStarting {
		return nil
	}
	i.endOutages(observation.Status, observation.Invoked)
	i.progress = max(i.progress, observation.Progress.Fraction)
	if observation.State == protocol.StateSynced {
		i.progress = 1
	}
	firedProgress := -1.0
	for _, fault := range i.faults {
		switch {
		case fault.isDraining:
			i.advanceDrain(ctx, fault, observation.Status)
		case fault.targets != nil:
			i.addStore(ctx, fault, observation.Status)
			i.checkConsent(fault)
			fault.measureRecovery(observation.Status)
			fault.observeBlame(observation.Status)
			i.measureRestoration(fault, observation.Status)
		case fault.Action == scenario.ActionRestoreOldDisk && fault.oldDisks == nil:
			if i.progress >= fault.AtProgress/2 {
				if err := i.copyDisks(fault); err != nil {
					return fmt.Errorf("copy the disks of role %s: %w", fault.Role, err)
				}
				i.lastCopyAt = time.Now()
			}
		case fault.previous != nil: // fireTimedFaults fires it.
		case i.isDue(fault) && (firedProgress < 0 || firedProgress == fault.AtProgress):
			if targets := i.selectTargets(fault, observation.Status); targets != nil && i.awaitStage(fault, targets, observation.Status) {
				firedProgress = fault.AtProgress
				if err := i.fire(fault, targets, observation.Status); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// fireTimedFaults fires the faults whose AfterMilliseconds have passed. status is the latest, which may be old.
func (i *injector) fireTimedFaults(status *protocol.Status) error {
	for _, fault := range i.faults {
		if !fault.isScheduled() || time.Since(fault.previous.completedAt) < time.Duration(*fault.AfterMilliseconds)*time.Millisecond {
			continue
		}
		if targets := i.selectTargets(fault, status); targets != nil {
			if err := i.fire(fault, targets, status); err != nil {
				return err
			}
		}
	}
	return nil
}

// isScheduled reports whether f waits only for its AfterMilliseconds and its targets.
func (f *plannedFault) isScheduled() bool {
	return f.targets == nil && f.previous != nil && !f.previous.completedAt.IsZero()
}

// isDue reports whether the run has reached fault.AtProgress. A clone may upload all its segments before
// any counts as progress, so the stages of an upload also begin at that fraction of the source's segments.
func (i *injector) isDue(fault *plannedFault) bool {
	isUploadStage := fault.Stage == scenario.StageUpload || fault.Stage == scenario.StageCommit
	return i.progress >= fault.AtProgress || isUploadStage && i.source != nil && i.source.getSentFraction() >= fault.AtProgress
}

func (i *injector) listProcesses(role string) []*Process {
	if role == scenario.RoleAll {
		return slices.Clone(i.cluster.ListProcesses())
	}
	if role == scenario.RoleFollower {
		role = cluster.RoleWorker
	}
	return selectRole(i.cluster, role)
}

// rankProcesses returns, by name, how much a process would lose by fault, and the worker with a follow lease.
func (i *injector) rankProcesses(fault *plannedFault, status *protocol.Status) (priorities map[string]int, followerName string) {
	priorities = map[string]int{status.Leader: 1}
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			priorities[worker.Name]++
			if lease.Kind == protocol.LeaseFollow {
				followerName = worker.Name
			}
			if isChunk(lease) {
				priorities[worker.Name] += 1 + int(lease.Range.Last-min(lease.Uploaded, lease.Range.Last))
			}
		}
	}
	if fault.Stage == scenario.StageCommit {
		fault.recordChunkLeases(status)
		for _, name := range i.listUncommittedWorkers(fault, status) {
			priorities[name] += int(status.Target)
		}
	}
	return priorities, followerName
}

// selectTargets returns nil while fault must wait.
func (i *injector) selectTargets(fault *plannedFault, status *protocol.Status) []*Process {
	if fault.Role == scenario.RoleZone {
		return i.selectZone(fault, status)
	}
	return i.selectProcesses(fault, status)
}

// selectProcesses returns nil while too few processes are available, or while a
// fault of workers would hit only idle ones although work remains.
func (i *injector) selectProcesses(fault *plannedFault, status *protocol.Status) []*Process {
	priorities, followerName := i.rankProcesses(fault, status)
	isTemporary := false
	candidates := slices.DeleteFunc(i.listProcesses(fault.Role), func(process *Process) bool {
		other := i.affected[process]
		isTemporary = isTemporary || other != nil && other.DurationMilliseconds != nil
		return !process.IsRunning() || other != nil || !fault.allowsTarget(process) ||
			fault.Role == scenario.RoleFollower && process.Name != followerName ||
			fault.File != "" && selectFiles(fault, process, status) == nil
	})
	slices.SortStableFunc(candidates, func(a, b *Process) int { return cmp.Compare(priorities[b.Name], priorities[a.Name]) })
	if fault.Stage == scenario.StageLookup {
		candidates = fault.selectLookupStores(candidates)
	}
	switch {
	case len(candidates) == 0:
		return nil
	case fault.Role == scenario.RoleAll && isTemporary:
		return nil
	case fault.Role == scenario.RoleAll:
		return candidates
	case len(candidates) < fault.Count:
		return nil
	case fault.previous != nil:
	case fault.Role == scenario.RoleWorker && priorities[candidates[0].Name] == 0 && i.progress < 1 && status.Halt == nil:
		return nil
	}
	return candidates[:fault.Count]
}

func (f *plannedFault) allowsTarget(process *Process) bool {
	return f.Indexes == nil || slices.ContainsFunc(f.Indexes, func(index int) bool { return process.Name == fmt.Sprint(f.Role, "-", index) })
}

// copyDisks copies the directory of every process that the fault may hit.
func (i *injector) copyDisks(fault *plannedFault) (err error) {
	fault.oldDisks = map[*Process]Disk{}
	for _, process := range i.listProcesses(fault.Role) {
		if fault.oldDisks[process], err = process.CopyDisk(); err != nil {
			return err
		}
	}
	return nil
}

func (i *injector) fire(fault *plannedFault, targets []*Process, status *protocol.Status) error {
	if fault.Stage == scenario.StageLookup {
		fault.earlierRetryCount = i.countLookups().Retries
	}
	fault.targets, fault.before, fault.firedAt = targets, status, time.Now()
	fault.isDraining = fault.Action == scenario.ActionDrain
	if !fault.isDraining {
		fault.completedAt = fault.firedAt
	}
	fault.report = FiredFault{
		Action: fault.Action, Role: fault.Role, Count: int64(len(targets)),
		ProcessFaultResult: &ProcessFaultResult{PlannedProgress: fault.AtProgress, Progress: i.progress, Seconds: time.Since(i.start).Seconds()},
	}
	fault.report.Late = fault.AtProgress < 1 && status.State == protocol.StateSynced
	fault.report.Overlapped = len(i.affected) > 0
	for _, other := range i.faults {
		if other != fault && other.isRecovering() {
			other.report.Overlapped = true
		}
	}
	if fault.IsKilling() {
		killProcesses(targets, fault.Action)
	} else if fault.File != "" || fault.Action == scenario.ActionAddStore {
		fault.returnedAt = fault.firedAt // the process keeps running
	}
	if fault.Stage != "" {
		defer i.gate.release()
	}
	for _, target := range targets {
		if fault.returnedAt.IsZero() {
			i.affected[target] = fault
		}
		fault.report.Targets = append(fault.report.Targets, target.Name)
		i.cancelExpectedBlame(fault, target.Name)
		if err := i.applyAction(fault, target); err != nil {
			return fmt.Errorf("inject %s into %s: %w", fault.Action, target.Name, err)
		}
	}
	i.recordOutages(fault)
	fault.recordIsolatedSegments()
	i.lastEventAt = time.Now()
	i.printf("%5.1fs  %s %v at %.0f%%", fault.report.Seconds, fault.Action, fault.report.Targets, 100*i.progress)
	return nil
}

// applyAction requires that target has been killed if fault.IsKilling.
func (i *injector) applyAction(fault *plannedFault, target *Process) error {
	switch fault.Action {
	case scenario.ActionKill, scenario.ActionCutPower, scenario.ActionDrain, scenario.ActionAddStore:
		return nil
	case scenario.ActionFlipBit, scenario.ActionDeleteFile:
		return fault.damageFiles(target, fault.before)
	case scenario.ActionWipeDisk:
		return target.ReplaceDisk(nil)
	case scenario.ActionRestoreOldDisk:
		return target.ReplaceDisk(fault.oldDisks[target])
	case scenario.ActionForeignDisk:
		return i.insertForeignDisk(fault, target)
	}
	stop, err := target.StartFault(&fault.ProcessFault)
	if err != nil {
		return err
	}
	fault.stops = append(fault.stops, stop)
	if fault.Action == scenario.ActionFillDisk {
		fault.unblamedNames = append(fault.unblamedNames, target.Name)
	} else if fault.IsIOError() {
		fault.expectBlameForIOErrors(target)
	}
	return nil
}

func (f *plannedFault) stopEffects() {
	for _, stop := range f.stops {
		stop()
	}
	f.stops = nil
}

// endExpiredFaults brings back the processes whose fault has lasted its duration.
func (i *injector) endExpiredFaults() error {
	for _, fault := range i.faults {
		if !fault.isTemporarilyActive() || time.Since(fault.firedAt) < time.Duration(*fault.DurationMilliseconds)*time.Millisecond {
			continue
		}
		fault.stopEffects()
		for _, target := range fault.targets {
			delete(i.affected, target)
			if fault.Action == scenario.ActionForeignDisk {
				if err := i.removeForeignDisk(fault, target); err != nil {
					return err
				}
			}
			if fault.IsKilling() {
				target.Start()
			}
		}
		fault.returnedAt = time.Now()
		i.lastEventAt = fault.returnedAt
		i.printf("%5.1fs  %v returned", time.Since(i.start).Seconds(), fault.report.Targets)
	}
	return nil
}

func (f *plannedFault) isTemporarilyActive() bool {
	return f.targets != nil && f.DurationMilliseconds != nil && f.returnedAt.IsZero()
}

// isRecovering reports whether f is in effect, or has ended with its failover or reassignment still to come.
func (f *plannedFault) isRecovering() bool {
	if f.targets == nil || f.report.ReassignmentSeconds+f.report.FailoverSeconds > 0 {
		return false
	}
	return f.returnedAt.IsZero() || !f.hasLeaderResumed && slices.Contains(f.report.Targets, f.before.Leader) ||
		!f.haveWorkersResumed && f.File == "" && len(listReplayLeases(f.before, f.report.Targets)) > 0
}

// isExpectedToServe reports whether process must be connected and, if it is a store, serve its segments.
func (i *injector) isExpectedToServe(process *Process) bool {
	fault := i.affected[process]
	servingActions := []string{scenario.ActionFailWrites, scenario.ActionDelay, scenario.ActionSlowDisk, scenario.ActionSlowLink}
	return fault == nil || slices.Contains(servingActions, fault.Action)
}

// isQuietSince reports whether no fault has fired or ended since moment, and none will fire or end by itself.
func (i *injector) isQuietSince(moment time.Time) bool {
	return i.getLastDisturbanceTime().Before(moment) && !slices.ContainsFunc(i.faults, func(fault *plannedFault) bool {
		// A scheduled fault whose target never returns does not prolong the run.
		isPending := fault.isScheduled() && moment.Sub(fault.previous.completedAt) <= time.Duration(*fault.AfterMilliseconds)*time.Millisecond
		isZoneWaiting := fault.Role == scenario.RoleZone && fault.targets == nil && fault.previous == nil && i.isDue(fault) &&
			moment.Sub(i.getLastDisturbanceTime()) <= 2*zoneRecoveryTimeout
		return isPending || isZoneWaiting || fault.isTemporarilyActive()
	})
}
