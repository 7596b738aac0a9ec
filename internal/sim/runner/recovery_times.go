package runner

import (
	"cmp"
	"slices"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// measureRecovery records when status first shows a new leadership, and when
// it first shows the targets' unfinished ranges as committed or leased to a connected worker.
func (f *plannedFault) measureRecovery(status *protocol.Status) {
	result, seconds := f.report.ProcessFaultResult, time.Since(f.firedAt).Seconds()
	// A leader that returns and goes on is not replaced because of this fault.
	isResumed := !f.returnedAt.IsZero() && status.Epoch == f.before.Epoch && time.Since(f.returnedAt) > time.Second
	if f.hasLeaderResumed = f.hasLeaderResumed ||
		isResumed; !f.hasLeaderResumed && result.FailoverSeconds == 0 && slices.Contains(f.report.Targets, f.before.Leader) &&
		status.Epoch > f.before.Epoch {
		result.FailoverSeconds = seconds
	}
	lost := listReplayLeases(f.before, f.report.Targets)
	if result.ReassignmentSeconds > 0 || f.haveWorkersResumed || len(lost) == 0 || f.File != "" || f.Action == scenario.ActionFillDisk {
		return
	}
	isRevoked := status.Progress.LeasesLost > f.before.Progress.LeasesLost || status.Epoch > f.before.Epoch
	for _, lease := range lost {
		isHeld := slices.ContainsFunc(
			listReplayLeases(status, f.report.Targets),
			func(held protocol.LeaseStatus) bool { return held.Range.First == lease.Range.First },
		)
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
		return !slices.ContainsFunc(fault.targets, func(target *Process) bool { return target.Role == cluster.RoleStore })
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
	fault.report.DataQueries, fault.report.FailedDataQueries = checker.CountDataQueries(
		history,
		fault.firedAt,
		end,
		[]string{"http://" + fault.targets[0].QueryAddress},
	)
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
