package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

const (
	// problemLifetime is how long status lists an error that has not recurred.
	problemLifetime = time.Hour
	maxProblems     = 100
)

// problemLog holds recent errors, oldest first.
type problemLog []protocol.Problem

// addProblem records and logs an error, or renews an equal one.
func (l *leader) addProblem(now time.Time, problem protocol.Problem) {
	problem.Time = now
	position := slices.IndexFunc(l.problems, func(other protocol.Problem) bool { return other.Message == problem.Message })
	if position < 0 {
		l.logger.Error(problem.Message, "party", problem.Party, "source", problem.Source)
	} else {
		l.problems = slices.Delete(l.problems, position, position+1)
	}
	l.problems = append(l.problems[max(0, len(l.problems)+1-maxProblems):], problem)
}

func (l *leader) listProblems(now time.Time) []protocol.Problem {
	problems := []protocol.Problem{}
	for _, block := range l.condition.listedBlocks[:min(len(l.condition.listedBlocks), maxProblems)] {
		problem := protocol.Problem{Party: protocol.PartyReplay, Message: block.Message, Time: block.Since}
		if block.File != nil {
			problem.Party = protocol.PartyMirror
			if block.File.Range.First > 0 {
				problem.Range = &block.File.Range
			}
		}
		problems = append(problems, problem)
	}
	if isClosed(l.survey.done) && l.survey.unsupported != nil {
		problems = append(problems, protocol.Problem{Party: protocol.PartyReplay, Message: l.survey.unsupported.Error(), Time: l.startTime})
	}
	if l.network.err != nil {
		problems = append(problems, protocol.Problem{Party: protocol.PartyTrust, Message: l.network.err.Error(), Time: now})
	}
	problems = append(problems, l.listStoreProblems(now)...)
	for _, name := range slices.Sorted(maps.Keys(l.workers)) {
		problems = append(problems, l.workers[name].problems...)
	}
	for _, problem := range slices.Backward(l.problems) {
		if now.Sub(problem.Time) < problemLifetime {
			problems = append(problems, problem)
		}
	}
	return problems[:min(len(problems), 4*maxProblems)]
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
	now, target, counters := time.Now(), l.getTarget(), l.scheduler.GetCounters()
	l.mirrorUse.applyStats(l.getProcessName(), l.survey.pool.GetStats())
	status := &protocol.Status{
		State: l.condition.state, Watermark: l.reported.Ledger, Target: target, TipAgeSeconds: l.getTipAge(now).Seconds(),
		UnavailableRanges: l.listUnavailableRanges(protocol.MaxStatusRanges),
		HeaderHash:        l.reported.Boundary.HeaderHash, StateHash: l.reported.Boundary.StateHash, ContentDigest: l.reported.ContentDigest,
		Errors: l.listProblems(now), Mirrors: l.mirrorUse.listStatus(l.listMirrors()), Workers: l.scheduler.ListWorkers(),
		Identity: l.metadata.Identity, Replicas: l.options.Replicas, Leader: l.options.Name, Epoch: l.metadata.Record.Epoch,
		Following: len(l.options.NetworkURLs) > 0, Progress: l.condition.progress, Ranges: l.scheduler.ListRanges(l.reported.Ledger, target),
		Halt: l.condition.halt,
	}
	progress := &status.Progress
	progress.LedgersCommitted = l.countCommitted()
	progress.LedgersAnchored, progress.Transactions = l.anchors.CountLedgers(), l.stitcher.CountTransactions()
	progress.Leases, progress.Splits, progress.LeasesLost, progress.SegmentsRedone = counters.Leases, counters.Splits, counters.LeasesLost, counters.SegmentsRedone
	progress.SegmentsUnderReplicated = l.table.CountUnderReplicated()
	for _, address := range l.listMembers() {
		store := l.stores[address.Name]
		status.Stores = append(status.Stores, protocol.StoreStatus{
			Name: store.Name, Address: store.Address, Connected: store.session != nil, Draining: store.Draining, DiskFull: store.DiskFull,
			Segments: store.SegmentCount, StoredBytes: store.storedBytes, FreeBytes: store.freeBytes,
		})
	}
	return status
}

// countCommitted returns the committed ledgers. They are measured at intervals, in which the watermark may pass them.
func (l *leader) countCommitted() uint64 {
	if !l.unavailable.IsEmpty() {
		return l.condition.progress.LedgersCommitted
	}
	return max(l.condition.progress.LedgersCommitted, uint64(l.reported.Ledger))
}

// getTipAge returns the time since the watermark ledger closed, or since the
// node last reached a new tip if that is shorter. A simulated chain's close
// times lie in the past.
func (l *leader) getTipAge(now time.Time) time.Duration {
	if l.reported.Ledger == 0 {
		return 0
	}
	age := now.Sub(time.Unix(l.reported.CloseTime, 0))
	if len(l.options.NetworkURLs) > 0 && !l.condition.caughtUpTime.IsZero() {
		age = min(age, now.Sub(l.condition.caughtUpTime))
	}
	return max(age, 0)
}
