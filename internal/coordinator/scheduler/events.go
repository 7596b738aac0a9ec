package scheduler

import (
	"hash/crc32"
	"slices"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/wire/protocol"
)

// rateInterval is the shortest time over which a lease's rate is measured.
const rateInterval = protocol.HeartbeatInterval * 8 / 5

// drainDelay exceeds the time in which a worker writes its last ledgers and uploads them to stores that keep up.
// A worker that ends within it keeps its session, and can take over the next chunk without a load.
const drainDelay = 4 * protocol.HeartbeatInterval

// ApplyReport records a report of the named worker. A report with a Hello
// connects the worker and replaces its leases by those that it lists. The error
// is a trust.ConflictError.
func (s *Scheduler) ApplyReport(now time.Time, name string, report *protocol.WorkerReport) error {
	index, found := s.findWorker(name)
	if !found {
		s.workers = slices.Insert(s.workers, index, newWorker(name))
	}
	w := s.workers[index]
	w.connected = true
	w.leaving = report.Leaving
	w.retainedLedger = report.RetainedLedger
	w.exitsWhenIdle = report.ExitsWhenIdle
	w.slotCount = max(1, report.ChunkSlots)
	if len(report.Mirrors) > 0 {
		w.fetchedBytes = 0
		for _, stats := range report.Mirrors {
			w.fetchedBytes += stats.BytesFetched
		}
	}
	for i := range report.Results {
		if result := &report.Results[i]; result.Kind == protocol.LeaseProbe {
			s.applyProbeReport(now, &result.LeaseProgress, result)
		} else if err := s.applyResult(now, w, result); err != nil {
			return err
		}
	}
	if report.Hello != nil {
		s.adoptLeases(now, w, report.Leases)
	}
	for _, progress := range report.Leases {
		if l := w.findLease(progress.ID); l != nil {
			s.applyProgress(now, l, progress)
		} else if progress.Kind == protocol.LeaseProbe {
			s.applyProbeReport(now, &progress, nil)
		}
	}
	return nil
}

func newWorker(name string) *worker {
	return &worker{name: name, nameHash: crc32.ChecksumIEEE([]byte(name)), passedParts: map[protocol.Part]bool{}}
}

// DisconnectWorker records the end of the named worker's session.
func (s *Scheduler) DisconnectWorker(now time.Time, name string) {
	if index, found := s.findWorker(name); found {
		s.workers[index].connected = false
		s.workers[index].disconnectTime = now
		s.dropProbes(s.workers[index])
	}
}

func (w *worker) findLease(id protocol.LeaseID) *lease {
	for _, l := range w.leases {
		if l.ID == id {
			return l
		}
	}
	return nil
}

// adoptLeases makes the leases of a new session the worker's. Schedule then
// resolves their overlaps with leases that were given out meanwhile.
func (s *Scheduler) adoptLeases(now time.Time, w *worker, reported []protocol.LeaseProgress) {
	for _, l := range slices.Backward(w.leases) {
		if !slices.ContainsFunc(reported, func(progress protocol.LeaseProgress) bool { return progress.ID == l.ID }) {
			s.loseLease(now, l)
		}
	}
	s.dropProbes(w)
	for _, progress := range reported {
		if l := w.findLease(progress.ID); progress.Kind == protocol.LeaseProbe {
			s.actions = append(s.actions, Action{Worker: w.name, Lease: protocol.Lease{ID: progress.ID}, Cancel: true})
		} else if l == nil {
			w.addLease(now, progress)
		} else if l.Range.Last < progress.Range.Last {
			s.restateLease(l) // the previous session lost the message
		}
	}
}

func (s *Scheduler) applyProgress(now time.Time, l *lease, progress protocol.LeaseProgress) {
	if progress.Activity != l.Activity || progress.Uploaded != l.Uploaded {
		l.activityTime = now
		if !l.isRetry && !l.Kind.IsOpenEnded() {
			s.activityTime = now
		}
	}
	if progress.Uploaded != l.Uploaded {
		s.recordSegmentTiming(now, l)
		l.resultTime = now
		l.isStraggler = false
		if l.Kind == protocol.LeaseReplay {
			l.worker.fault = fault{} // It can fetch the input of a whole segment.
		}
	}
	if l.Loading && !progress.Loading {
		if l.loadsSnapshot && !progress.HasUnusualStart {
			s.recordLoadTime(s.size.Index(l.Range.First), now.Sub(l.startTime).Seconds())
		}
		l.rateLedger = progress.Replayed
		l.rateTime = now
	}
	if now.Sub(l.settlingTime) >= reportGrace {
		l.settled = l.settling
		l.settling = progress.Uploaded
		l.settlingTime = now
	}
	if progress.Replayed != l.Replayed {
		l.replayTime = now
	}
	hasOnlyUploads := progress.Replayed >= l.Range.Last && now.Sub(l.replayTime) >= drainDelay
	l.isDraining = l.isFirstAttempt() && hasOnlyUploads
	progress.Kind = l.Kind
	progress.Range = l.Range
	l.LeaseProgress = progress
	s.updateRates(now, l)
}

func (s *Scheduler) updateRates(now time.Time, l *lease) {
	elapsed := now.Sub(l.rateTime)
	isLoadedChunk := l.Kind == protocol.LeaseReplay && !l.Loading
	hasSample := elapsed >= rateInterval && l.Replayed > l.rateLedger
	if isLoadedChunk && hasSample {
		estimate := s.estimate
		rate := (estimate.GetWorkThrough(l.Replayed) - estimate.GetWorkThrough(l.rateLedger)) / elapsed.Seconds()
		// A sample weighs by its share of the last tenth of the lease's age, so
		// that a long lease is not split because of one slow merge.
		weight := min(1, elapsed.Seconds()/max(1, now.Sub(l.startTime).Seconds()/10))
		if l.rate == 0 {
			weight = 1
		}
		l.rate += (rate - l.rate) * weight
		l.rateLedger = l.Replayed
		l.rateTime = now
		s.workRate += (l.rate*max(1, float64(l.worker.countRunningChunks())/float64(l.worker.slotCount)) - s.workRate) / 8
	}
}

func (s *Scheduler) applyResult(now time.Time, w *worker, result *protocol.LeaseResult) error {
	l := w.findLease(result.ID)
	if l == nil {
		l = w.addLease(now, result.LeaseProgress) // it ended while the worker had no session
	}
	s.applyProgress(now, l, result.LeaseProgress)
	if result.Outcome != protocol.OutcomeDone {
		w.failureTime = now
		if l.Kind == protocol.LeaseFollow {
			w.replacementTime = now
		}
	}
	if result.Outcome == protocol.OutcomeLocalError {
		w.retryTime = now.Add(min(minBackoff<<min(w.failureCount, 8), stallTimeout))
		w.failureCount++
		s.loseLease(now, l)
		return nil
	}
	w.failureCount = 0
	if result.File != nil {
		result.File.VerifiedCheckpoint = l.verifiedCheckpoint
	}
	s.releaseLease(now, l)
	switch {
	case result.Kind == protocol.LeaseWalk:
		defer s.updateWalkBlock(&failure{*result, l})
		return s.walker.ApplyResult(now, result)
	case l.Kind == protocol.LeaseFollow && s.hasOtherFollower(now, &failure{*result, l}): // which reports any failure that concerns the chain
		s.followRetryTime = now.Add(trust.RetryInterval)
	case result.Outcome == protocol.OutcomeBadSnapshot:
		s.applySnapshotFailure(now, &failure{*result, l})
	case result.Outcome != protocol.OutcomeDone:
		s.addBlock(now, &failure{*result, l})
	}
	return nil
}
