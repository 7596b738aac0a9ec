package runner

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// awaitStage reports whether the sync is in the stage of fault, with the first of targets taking part.
func (i *injector) awaitStage(fault *plannedFault, targets []*Process, status *protocol.Status) bool {
	if fault.Stage == "" || fault.Stage == scenario.StageLookup { // selectTargets has seen the lookups
		return true
	}
	var workerNames []string
	for _, worker := range status.Workers {
		workerNames = append(workerNames, worker.Name)
	}
	chunks := listReplayLeases(status, workerNames)
	if fault.Stage == scenario.StageHandOff {
		return !hasRange(status, protocol.RangeWaiting, chain.Range{First: 1, Last: status.Target}) &&
			!slices.ContainsFunc(chunks, func(lease protocol.LeaseStatus) bool {
				return lease.Replayed+chain.Sequence(status.Identity.SegmentSize) < lease.Range.Last
			})
	}
	// A node whose reports are withheld never reaches a live tip.
	lacksChunk := fault.Stage == scenario.StageCommit && fault.Role == scenario.RoleWorker && len(chunks) == 0
	if lacksChunk || status.State == protocol.StateSynced || status.Halt != nil && status.Halt.Settled {
		i.gate.release() // the fault is reported as not fired
		return false
	}
	held := i.gate.holdStage(fault.Stage)
	if fault.Stage == scenario.StageUpload {
		return held[targets[0].Name] || len(held) > 0 && targets[0].Role == cluster.RoleCoordinator
	}
	return len(held) > 0 && i.hasUncommittedSegment(fault, targets, status)
}

// hasUncommittedSegment reports whether a store has a segment that the coordinator does not know of, with the first of targets taking part.
func (i *injector) hasUncommittedSegment(fault *plannedFault, targets []*Process, status *protocol.Status) bool {
	if fault.Role == scenario.RoleWorker && !slices.ContainsFunc(listReplayLeases(status, []string{targets[0].Name}), func(lease protocol.LeaseStatus) bool {
		return isBeforeCommit(status, lease)
	}) && !slices.Contains(i.listUncommittedCloneWorkers(fault, status), targets[0].Name) {
		return false
	}
	stores := selectRole(i.cluster, cluster.RoleStore)
	if fault.Role == scenario.RoleStore {
		stores = targets[:1]
	}
	return slices.ContainsFunc(stores, func(store *Process) bool {
		return slices.ContainsFunc(listFullSegments(store, status, protocol.RangeRunning, protocol.RangeWaiting), func(path string) bool {
			// An earlier status does not show that a segment is still uncommitted, but a report that must still be withheld does.
			return i.arrivals == nil || time.Since(i.arrivals.absentTimes[path]) < maxReportDelay
		})
	})
}

// segmentArrivals records when segments appear on the stores' disks during one hold of scenario.StageCommit.
type segmentArrivals struct {
	listingTime time.Time
	// absentTimes holds the start of the last listing that lacked each path, or the zero time.
	absentTimes map[string]time.Time
}

func (a *segmentArrivals) recordListing(stores []*Process, status *protocol.Status) {
	if a.absentTimes == nil {
		a.absentTimes = map[string]time.Time{}
	}
	previousTime := a.listingTime
	a.listingTime = time.Now()
	for _, store := range stores {
		for _, path := range listFullSegments(store, status, protocol.RangeRunning, protocol.RangeWaiting) {
			if _, isKnown := a.absentTimes[path]; !isKnown {
				a.absentTimes[path] = previousTime
			}
		}
	}
}

// isBeforeCommit reports whether lease has uploaded a segment that the coordinator does not know of.
func isBeforeCommit(status *protocol.Status, lease protocol.LeaseStatus) bool {
	return lease.Uploaded >= lease.Range.First && hasRange(status, protocol.RangeRunning, chain.Range{First: lease.Uploaded, Last: lease.Uploaded})
}

// recordCloneLeases updates cloneWorkers. A clone lease ends with its upload, so status rarely shows it before its commit.
func (f *plannedFault) recordCloneLeases(status *protocol.Status) {
	if f.cloneWorkers == nil {
		f.cloneWorkers = map[chain.Range]string{}
	}
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			if lease.Kind == protocol.LeaseClone {
				f.cloneWorkers[lease.Range] = worker.Name
			}
		}
	}
}

// listUncommittedCloneWorkers returns the workers that have cloned a segment which is on a store and unknown to the coordinator.
func (i *injector) listUncommittedCloneWorkers(fault *plannedFault, status *protocol.Status) (names []string) {
	if len(fault.cloneWorkers) == 0 {
		return nil
	}
	for _, store := range selectRole(i.cluster, cluster.RoleStore) {
		for _, path := range listFullSegments(store, status, protocol.RangeRunning, protocol.RangeWaiting) {
			for ledgers, name := range fault.cloneWorkers {
				if strings.HasPrefix(filepath.Base(path), fmt.Sprintf("%010d-", ledgers.First)) {
					names = append(names, name)
				}
			}
		}
	}
	return names
}

// listFullSegments returns the paths of the full segments of store whose last ledger is in one of states.
func listFullSegments(store *Process, status *protocol.Status, states ...protocol.RangeState) []string {
	paths := listFiles(store.GetFS(), filepath.Join(store.Directory, "segments"), segmentstore.FileSuffix)
	return slices.DeleteFunc(paths, func(path string) bool {
		var ledgers chain.Range
		_, err := fmt.Sscanf(filepath.Base(path), "%d-%d", &ledgers.First, &ledgers.Last)
		return err != nil || !status.Identity.SegmentSize.IsFull(ledgers) || !slices.ContainsFunc(states, func(state protocol.RangeState) bool {
			return hasRange(status, state, chain.Range{First: ledgers.Last, Last: ledgers.Last})
		})
	})
}

// hasRange reports whether any of ledgers is in state.
func hasRange(status *protocol.Status, state protocol.RangeState, ledgers chain.Range) bool {
	return slices.ContainsFunc(status.Ranges, func(run protocol.RangeStatus) bool {
		return run.State == state && run.First <= ledgers.Last && run.Last >= ledgers.First
	})
}
