package runner

import (
	"fmt"
	"maps"
	"net"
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

// minUploadReadBytes tells the body of an upload from a handshake or a request without one.
const minUploadReadBytes = 4096

// maxReportDelay is how long one report is withheld, so that the stores keep their sessions.
const maxReportDelay = time.Second

// stageHold keeps a sync in a stage that otherwise lasts milliseconds. For
// scenario.StageUpload the proxies withhold the end of each upload, and for
// scenario.StageCommit the stores' reports to the coordinators.
type stageHold struct {
	stage        string
	senders      []*cluster.Process
	receiverRole string
	released     chan struct{}
	// held has both ends of each held connection. The partitioner's mutex guards it.
	held map[*cluster.Process]bool
}

func needsProxies(fault scenario.ProcessFault) bool {
	return fault.Action == scenario.ActionPartition || fault.Stage == scenario.StageUpload || fault.Stage == scenario.StageCommit
}

// holdStage starts a hold unless one is active, and returns the processes that a hold of stage has caught.
func (p *partitioner) holdStage(stage string, processes *cluster.Cluster) map[*cluster.Process]bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stage == nil {
		senderRole, receiverRole := cluster.RoleWorker, cluster.RoleStore
		if stage == scenario.StageCommit {
			senderRole, receiverRole = cluster.RoleStore, cluster.RoleCoordinator
		}
		p.stage = &stageHold{
			stage: stage, senders: processes.ListProcesses(senderRole), receiverRole: receiverRole,
			released: make(chan struct{}), held: map[*cluster.Process]bool{},
		}
		p.announceChange()
	}
	if p.stage.stage != stage {
		return nil
	}
	return maps.Clone(p.stage.held)
}

// releaseStage ends the hold, if there is one. A nil p is allowed.
func (p *partitioner) releaseStage() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stage != nil {
		close(p.stage.released)
		p.stage = nil
	}
}

// holdForStage waits while a hold applies to content, which travels to the owner of l. It returns the part that is still to be sent.
func (p *partitioner) holdForStage(l *link, destination net.Conn, content []byte) []byte {
	p.mutex.Lock()
	hold, changedAt := p.stage, p.changedAt
	p.mutex.Unlock()
	if hold == nil || l.owner.Role != hold.receiverRole || hold.stage == scenario.StageUpload && len(content) < minUploadReadBytes {
		return content
	}
	caller := p.identifyCaller(l, changedAt)
	if !slices.Contains(hold.senders, caller) {
		return content
	}
	timeout := time.After(maxReportDelay)
	if hold.stage == scenario.StageUpload {
		timeout = nil
		sentCount, _ := destination.Write(content[:len(content)-1]) // the next write fails too
		content = content[sentCount:]
	}
	p.mutex.Lock()
	hold.held[caller], hold.held[l.owner] = true, true
	p.mutex.Unlock()
	select {
	case <-hold.released:
		p.waitUntilOpen(l, true)
	case <-timeout:
	case <-p.ctx.Done():
	}
	return content
}

// awaitStage reports whether the sync is in the stage of fault, with the first of targets taking part.
func (i *injector) awaitStage(fault *plannedFault, targets []*cluster.Process, status *protocol.Status) bool {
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
		i.partitioner.releaseStage() // the fault is reported as not fired
		return false
	}
	held := i.partitioner.holdStage(fault.Stage, i.cluster)
	if fault.Stage == scenario.StageUpload {
		return held[targets[0]] || len(held) > 0 && targets[0].Role == cluster.RoleCoordinator
	}
	if fault.Role == scenario.RoleWorker && !slices.ContainsFunc(listReplayLeases(status, []string{targets[0].Name}), func(lease protocol.LeaseStatus) bool {
		return isBeforeCommit(status, lease)
	}) && !slices.Contains(i.listUncommittedCloneWorkers(fault, status), targets[0].Name) {
		return false
	}
	stores := i.cluster.ListProcesses(cluster.RoleStore)
	if fault.Role == scenario.RoleStore {
		stores = targets[:1]
	}
	return len(held) > 0 && slices.ContainsFunc(stores, func(store *cluster.Process) bool {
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

func (a *segmentArrivals) recordListing(stores []*cluster.Process, status *protocol.Status) {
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
	for _, store := range i.cluster.ListProcesses(cluster.RoleStore) {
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
func listFullSegments(store *cluster.Process, status *protocol.Status, states ...protocol.RangeState) []string {
	paths, _ := filepath.Glob(filepath.Join(store.Directory, "segments", "*"+segmentstore.FileSuffix))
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
