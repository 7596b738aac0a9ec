package runner

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// plannedFault is a process fault of the scenario and its state.
type plannedFault struct {
	scenario.ProcessFault
	// oldDisks holds a directory for each process of the role, once the copies for restore_old_disk exist.
	oldDisks string
	// cloneWorkers maps the range of each clone lease seen while a fault of scenario.StageCommit is due to its last worker.
	cloneWorkers map[chain.Range]string

	targets []*cluster.Process // nil until it fires
	firedAt time.Time
	before  *protocol.Status // the status that made it fire
	// returnedAt is zero until the targets are back.
	returnedAt       time.Time
	hasLeaderResumed bool
	// haveWorkersResumed is true once returned targets have gone on with their leases.
	haveWorkersResumed bool
	// unblamedNames lists the targets whose local disk status has yet to blame.
	unblamedNames []string
	// flippedPaths holds, by target, the segment that the blame must name.
	flippedPaths map[string]string
	// flippedBuckets holds, by path, the files of a store's cache as they were after the damage.
	flippedBuckets map[string]fs.FileInfo
	// lookupCounts holds the lookups that each store had answered at the last status, and
	// earlierRetryCount those that the workers had repeated when a fault of scenario.StageLookup fired.
	lookupCounts      map[*cluster.Process]int64
	earlierRetryCount int64
	ioErrorStops      []func() // one for each target that startIOErrors has affected
	report            FiredFault
	// workersWithoutWrites holds the targets of scenario.ActionFailWrites whose engine has not attempted a write.
	workersWithoutWrites []*cluster.Process
	// storesWithoutIdentity holds the targets of scenario.ActionFailWrites that had no identity file when it fired.
	storesWithoutIdentity []*cluster.Process
}

// injector fires the process faults as the sync progresses. One goroutine uses it.
type injector struct {
	// arrivals is nil unless an earlier status is applied again.
	arrivals *segmentArrivals

	cluster       *cluster.Cluster
	partitioner   *partitioner // nil if no fault is a partition
	source        *cloneSource // nil unless the scenario is a clone
	workDirectory string
	start         time.Time
	printf        func(format string, arguments ...any)

	faults   []*plannedFault // by ascending AtProgress
	progress float64         // the highest so far
	// affected maps each process that has not returned from a fault to that fault.
	affected map[*cluster.Process]*plannedFault
	// outages holds the coordinators that may not yet vote again after a fault.
	outages map[*cluster.Process]coordinatorOutage
	// lastEventAt is when a fault last fired or ended.
	lastEventAt time.Time
}

func planFaults(faults []scenario.ProcessFault) []*plannedFault {
	var planned []*plannedFault
	for _, fault := range faults {
		planned = append(planned, &plannedFault{ProcessFault: fault})
	}
	slices.SortStableFunc(planned, func(a, b *plannedFault) int { return cmp.Compare(a.AtProgress, b.AtProgress) })
	return planned
}

// applyStatus fires the faults that are due. If a fast sync passes several
// points between two statuses, the later faults wait for a fresh status, which
// shows the present leader and busy workers.
func (i *injector) applyStatus(observation cluster.Observation) error {
	if observation.Invoked.Before(i.lastEventAt) || observation.State == protocol.StateStarting {
		return nil
	}
	i.endOutages(observation.Coordinators, observation.Invoked)
	i.progress = max(i.progress, observation.Progress.Fraction)
	if observation.State == protocol.StateSynced {
		i.progress = 1
	}
	firedProgress := -1.0
	for index, fault := range i.faults {
		switch {
		case fault.targets != nil:
			fault.measureRecovery(observation.Status)
			fault.observeBlame(observation.Status)
		case fault.Action == scenario.ActionRestoreOldDisk && fault.oldDisks == "":
			if i.progress >= fault.AtProgress/2 {
				fault.oldDisks = filepath.Join(i.workDirectory, "old-disks-"+strconv.Itoa(index))
				if err := i.copyDisks(fault); err != nil {
					return fmt.Errorf("copy the disks of role %s: %w", fault.Role, err)
				}
				i.lastEventAt = time.Now()
			}
		case i.isDue(fault) && (firedProgress < 0 || firedProgress == fault.AtProgress):
			if targets := i.selectTargets(fault, observation.Status); targets != nil && i.awaitStage(fault, targets, observation.Status) {
				firedProgress = fault.AtProgress
				if err := i.fire(fault, targets, observation.Status); err != nil {
					return fmt.Errorf("inject %s into role %s: %w", fault.Action, fault.Role, err)
				}
			}
		}
	}
	return nil
}

// isDue reports whether the run has reached fault.AtProgress. A clone may upload all its segments before
// any counts as progress, so the stages of an upload also begin at that fraction of the source's segments.
func (i *injector) isDue(fault *plannedFault) bool {
	isUploadStage := fault.Stage == scenario.StageUpload || fault.Stage == scenario.StageCommit
	return i.progress >= fault.AtProgress || isUploadStage && i.source != nil && i.source.getSentFraction() >= fault.AtProgress
}

func (i *injector) listProcesses(role string) []*cluster.Process {
	if role == scenario.RoleAll {
		return slices.Clone(i.cluster.Processes)
	}
	if role == scenario.RoleFollower {
		role = cluster.RoleWorker
	}
	return i.cluster.ListProcesses(role)
}

// selectTargets returns nil while too few processes are available, or while a
// fault of workers would hit only idle ones although work remains.
func (i *injector) selectTargets(fault *plannedFault, status *protocol.Status) []*cluster.Process {
	priorities := map[string]int{status.Leader: 1}
	var followerName string
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			priorities[worker.Name]++
			if lease.Kind == protocol.LeaseFollow {
				followerName = worker.Name
			}
			if isChunk(lease) && fault.Stage == scenario.StageCommit && isBeforeCommit(status, lease) {
				priorities[worker.Name] += int(status.Target)
			}
			if isChunk(lease) {
				priorities[worker.Name] += 1 + int(lease.Range.Last-min(lease.Uploaded, lease.Range.Last))
			}
		}
	}
	if fault.Stage == scenario.StageCommit {
		fault.recordCloneLeases(status)
		for _, name := range i.listUncommittedCloneWorkers(fault, status) {
			priorities[name] += int(status.Target)
		}
	}
	isTemporary := false
	candidates := slices.DeleteFunc(i.listProcesses(fault.Role), func(process *cluster.Process) bool {
		pid, _ := process.GetUsage()
		other := i.affected[process]
		isTemporary = isTemporary || other != nil && other.DurationMilliseconds != nil
		return pid == 0 || other != nil || fault.Role == scenario.RoleFollower && process.Name != followerName ||
			fault.File != "" && selectFiles(fault, process, status) == nil
	})
	slices.SortStableFunc(candidates, func(a, b *cluster.Process) int { return cmp.Compare(priorities[b.Name], priorities[a.Name]) })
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
	case fault.Role == scenario.RoleWorker && priorities[candidates[0].Name] == 0 && i.progress < 1 && status.Halt == nil:
		return nil
	}
	return candidates[:fault.Count]
}

// copyDisks copies the directory of every process that the fault may hit, each while it is paused.
func (i *injector) copyDisks(fault *plannedFault) error {
	for _, process := range i.listProcesses(fault.Role) {
		other := i.affected[process]
		mustResume := (other == nil || other.Action != scenario.ActionPause) && pauseProcess(process) == nil
		err := copyDirectory(process.Directory, filepath.Join(fault.oldDisks, process.Name))
		if mustResume {
			_ = process.SendSignal(syscall.SIGCONT) // fails only if the process has ended
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (i *injector) fire(fault *plannedFault, targets []*cluster.Process, status *protocol.Status) error {
	if fault.Stage == scenario.StageLookup {
		fault.earlierRetryCount = i.countLookups().Retries
	}
	fault.targets, fault.before, fault.firedAt = targets, status, time.Now()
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
		cluster.StopProcesses(targets, 0)
	} else if fault.File != "" {
		fault.returnedAt = fault.firedAt // the process keeps running
	}
	if fault.Stage != "" {
		defer i.partitioner.releaseStage()
	}
	for _, target := range targets {
		if fault.returnedAt.IsZero() {
			i.affected[target] = fault
		}
		fault.report.Targets = append(fault.report.Targets, target.Name)
		i.cancelExpectedBlame(fault, target.Name)
		var err error
		switch fault.Action {
		case scenario.ActionPause:
			err = target.SendSignal(syscall.SIGSTOP)
		case scenario.ActionPartition:
			i.partitioner.setDirection(target, cmp.Or(fault.Direction, scenario.DirectionBoth))
		case scenario.ActionFillDisk:
			fault.unblamedNames, err = append(fault.unblamedNames, target.Name), fillDisks(target)
		case scenario.ActionFailWrites, scenario.ActionFailReads, scenario.ActionFailChunks:
			err = fault.startIOErrors(target)
		case scenario.ActionFlipBit, scenario.ActionDeleteFile:
			err = fault.damageFiles(target, status)
		case scenario.ActionWipeDisk:
			err = os.RemoveAll(target.Directory)
		case scenario.ActionRestoreOldDisk:
			if err = os.RemoveAll(target.Directory); err == nil {
				err = os.Rename(filepath.Join(fault.oldDisks, target.Name), target.Directory)
			}
		}
		if err != nil {
			return err
		}
	}
	i.recordOutages(fault, i.cluster.ListProcesses(cluster.RoleCoordinator))
	i.lastEventAt = time.Now()
	i.printf("%5.1fs  %s %v at %.0f%%", fault.report.Seconds, fault.Action, fault.report.Targets, 100*i.progress)
	return nil
}

// endExpiredFaults brings back the processes whose fault has lasted its duration.
func (i *injector) endExpiredFaults() {
	for process, fault := range i.affected {
		if fault.Action == scenario.ActionFillDisk {
			_ = fillDisks(process) // takes what the process has freed; fire has shown that it works
		}
	}
	for _, fault := range i.faults {
		if !fault.isTemporarilyActive() || time.Since(fault.firedAt) < time.Duration(*fault.DurationMilliseconds)*time.Millisecond {
			continue
		}
		for _, target := range fault.targets {
			delete(i.affected, target)
			switch fault.Action {
			case scenario.ActionPause:
				_ = target.SendSignal(syscall.SIGCONT) // an unplanned exit is reported by itself
			case scenario.ActionPartition:
				i.partitioner.setDirection(target, "")
			case scenario.ActionFillDisk:
				freeDisks(target)
			case scenario.ActionFailWrites, scenario.ActionFailReads, scenario.ActionFailChunks:
				fault.stopIOErrors()
			default:
				target.Start()
			}
		}
		fault.returnedAt, i.lastEventAt = time.Now(), time.Now()
		i.printf("%5.1fs  %v returned", time.Since(i.start).Seconds(), fault.report.Targets)
	}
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
func (i *injector) isExpectedToServe(process *cluster.Process) bool {
	fault := i.affected[process]
	return fault == nil || fault.Action == scenario.ActionFailWrites
}

// isQuietSince reports whether no fault has fired or ended since moment, and none will end.
func (i *injector) isQuietSince(moment time.Time) bool {
	return i.lastEventAt.Before(moment) && !slices.ContainsFunc(i.faults, (*plannedFault).isTemporarilyActive)
}

// measureRecovery records when status first shows a new leadership, and when
// it first shows the targets' unfinished ranges as committed or leased to a connected worker.
func (f *plannedFault) measureRecovery(status *protocol.Status) {
	result, seconds := f.report.ProcessFaultResult, time.Since(f.firedAt).Seconds()
	// A leader that returns and goes on is not replaced because of this fault.
	isResumed := !f.returnedAt.IsZero() && status.Epoch == f.before.Epoch && time.Since(f.returnedAt) > time.Second
	if f.hasLeaderResumed = f.hasLeaderResumed || isResumed; !f.hasLeaderResumed && result.FailoverSeconds == 0 && slices.Contains(f.report.Targets, f.before.Leader) && status.Epoch > f.before.Epoch {
		result.FailoverSeconds = seconds
	}
	lost := listReplayLeases(f.before, f.report.Targets)
	if result.ReassignmentSeconds > 0 || f.haveWorkersResumed || len(lost) == 0 || f.File != "" || f.Action == scenario.ActionFillDisk {
		return
	}
	isRevoked := status.Progress.LeasesLost > f.before.Progress.LeasesLost || status.Epoch > f.before.Epoch
	for _, lease := range lost {
		isHeld := slices.ContainsFunc(listReplayLeases(status, f.report.Targets), func(held protocol.LeaseStatus) bool { return held.Range.First == lease.Range.First })
		if isHeld && !isRevoked {
			// The end of a lease that its worker has kept is no reassignment.
			f.haveWorkersResumed = isResumed
			return
		}
		for ledger := lease.Uploaded + 1; ledger <= lease.Range.Last; ledger += chain.Sequence(status.Identity.SegmentSize) {
			if !isCommittedOrLeased(status, ledger) {
				return
			}
		}
	}
	result.ReassignmentSeconds = seconds
}

// isCommittedOrLeased does not rely on the state running, which a range keeps for a moment after its worker has disconnected.
func isCommittedOrLeased(status *protocol.Status, ledger chain.Sequence) bool {
	ledgers := chain.Range{First: ledger, Last: ledger}
	return hasRange(status, protocol.RangeStitched, ledgers) || hasRange(status, protocol.RangeCommitted, ledgers) ||
		slices.ContainsFunc(status.Workers, func(worker protocol.WorkerStatus) bool {
			return slices.ContainsFunc(worker.Leases, func(lease protocol.LeaseStatus) bool {
				return isChunk(lease) && lease.Range.Contains(ledger)
			})
		})
}

// countDataQueries fills in the query counts of the first fault of a store, if it hit only one, up to the next such fault.
// After that an earlier target may still lack its data.
func (i *injector) countDataQueries(history []*checker.Operation) {
	faults := slices.DeleteFunc(slices.Clone(i.faults), func(fault *plannedFault) bool {
		return !slices.ContainsFunc(fault.targets, func(target *cluster.Process) bool { return target.Role == cluster.RoleStore })
	})
	slices.SortFunc(faults, func(a, b *plannedFault) int { return a.firedAt.Compare(b.firedAt) })
	if len(faults) == 0 || len(faults[0].targets) > 1 {
		return
	}
	fault := faults[0]
	end := cmp.Or(fault.returnedAt, time.Now())
	if len(faults) > 1 && faults[1].firedAt.Before(end) {
		end = faults[1].firedAt
	}
	fault.report.DataQueries, fault.report.FailedDataQueries = checker.CountDataQueries(history, fault.firedAt, end, []string{"http://" + fault.targets[0].QueryAddress})
}

// isChunk reports whether lease produces the segments of a bounded range, by replay or from a clone source.
func isChunk(lease protocol.LeaseStatus) bool {
	return lease.Kind == protocol.LeaseReplay || lease.Kind == protocol.LeaseClone
}

func listReplayLeases(status *protocol.Status, workerNames []string) []protocol.LeaseStatus {
	var leases []protocol.LeaseStatus
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			if isChunk(lease) && slices.Contains(workerNames, worker.Name) {
				leases = append(leases, lease)
			}
		}
	}
	return leases
}
