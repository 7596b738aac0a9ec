package runner

import (
	"fmt"
	"path/filepath"
	"slices"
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
	if fault.Role == scenario.RoleWorker {
		return slices.Contains(i.listUncommittedWorkers(fault, status), targets[0].Name)
	}
	stores := selectRole(i.cluster, cluster.RoleStore)
	if fault.Role == scenario.RoleStore {
		stores = targets[:1]
	}
	return len(i.listUncommittedSegments(stores, status)) > 0
}

// listUncommittedSegments returns the paths of the segments of stores that the coordinator does not know of.
func (i *injector) listUncommittedSegments(stores []*Process, status *protocol.Status) (paths []string) {
	for _, store := range stores {
		paths = append(paths, listFullSegments(store, status, protocol.RangeRunning, protocol.RangeWaiting)...)
	}
	// An earlier status does not show that a segment is still uncommitted, but a report that must still be withheld does.
	return slices.DeleteFunc(paths, func(path string) bool {
		return i.arrivals != nil && time.Since(i.arrivals.absentTimes[path]) >= maxReportDelay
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

// recordChunkLeases updates chunkWorkers. The hold delays each status, which thus rarely shows a lease between upload and commit.
func (f *plannedFault) recordChunkLeases(status *protocol.Status) {
	if f.chunkWorkers == nil {
		f.chunkWorkers = map[chain.Sequence]string{}
	}
	size := status.Identity.SegmentSize
	for _, worker := range status.Workers {
		for _, lease := range listReplayLeases(status, []string{worker.Name}) {
			for first := lease.Range.First; first <= lease.Range.Last; first = size.Range(size.Index(first)).Last + 1 {
				f.chunkWorkers[first] = worker.Name
			}
		}
	}
}

// listUncommittedWorkers returns the workers that have uploaded a segment which is on a store and unknown to the coordinator.
func (i *injector) listUncommittedWorkers(fault *plannedFault, status *protocol.Status) (names []string) {
	for _, path := range i.listUncommittedSegments(selectRole(i.cluster, cluster.RoleStore), status) {
		if name, isKnown := fault.chunkWorkers[parseSegmentPath(path).First]; isKnown {
			names = append(names, name)
		}
	}
	return names
}

// parseSegmentPath returns the ledgers of a segment file, or zero.
func parseSegmentPath(path string) (ledgers chain.Range) {
	if _, err := fmt.Sscanf(filepath.Base(path), "%d-%d", &ledgers.First, &ledgers.Last); err != nil {
		return chain.Range{}
	}
	return ledgers
}

// listFullSegments returns the paths of the full segments of store whose last ledger is in one of states.
func listFullSegments(store *Process, status *protocol.Status, states ...protocol.RangeState) []string {
	paths := listFiles(store.GetFS(), filepath.Join(store.Directory, "segments"), segmentstore.FileSuffix)
	return slices.DeleteFunc(paths, func(path string) bool {
		ledgers := parseSegmentPath(path)
		return !status.Identity.SegmentSize.IsFull(ledgers) || !slices.ContainsFunc(states, func(state protocol.RangeState) bool {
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
