package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	faultTickInterval    = 5 * time.Millisecond
	memorySampleInterval = 200 * time.Millisecond
)

// watch is the part of a run in which the cluster works, faults fire and clients query.
type watch struct {
	*run
	recorder  *checker.Recorder
	startedAt time.Time
	// stopNetwork stops the closing of ledgers and waits for it. It is idempotent.
	stopNetwork func() error

	liveMeter *liveMeter // nil unless the chain grows

	latest        *protocol.Status // nil before the first
	latestInvoked time.Time
	arrivals      segmentArrivals
	// followUntil is the live ledger that the node must reach, or 0 until it is synced and no fault is pending.
	followUntil chain.Sequence
	// activity changes whenever the sync advances, last at activeAt.
	activity string
	activeAt time.Time
}

// watchCluster returns the outcome and the last status once the faults are over
// and the node is at the tip or halted, or when it has stalled.
func (r *run) watchCluster(ctx context.Context, recorder *checker.Recorder) (string, *protocol.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	var perSecond float64
	if r.Scenario.Queries != nil {
		perSecond = r.Scenario.Queries.PerSecond
	}
	clients.Go(func() { recorder.Run(ctx, r.workload, perSecond) })
	w := &watch{run: r, recorder: recorder, stopNetwork: r.startNetwork(ctx), startedAt: time.Now(), activeAt: time.Now()}
	defer w.stopNetwork() //nolint:errcheck // an outcome has seen its error
	if r.Scenario.Live != nil {
		w.liveMeter = &liveMeter{ctx: ctx, network: r.environment.network}
		defer func() {
			cancel()
			r.report.LiveLatency = w.liveMeter.finish()
		}()
	}
	reporter := progress.Start(r.Diagnostics, "sync", "ledgers")
	defer reporter.Finish()
	r.injector.printf = reporter.Printf

	observations := r.cluster.WatchStatus(ctx)
	faultTicks, memoryTicks := time.Tick(faultTickInterval), time.Tick(memorySampleInterval)
	for {
		select {
		case <-ctx.Done():
			return "", nil, ctx.Err()
		case <-faultTicks:
			if err := w.applyTick(ctx); err != nil {
				return "", w.latest, err
			}
		case refusal := <-r.cluster.Waits():
			r.waitCause = refusal.Reason
			r.injector.removeLostMembers(ctx, r.waitCause)
		case <-memoryTicks:
			r.sampleMemory()
			if w.isStalled() {
				return OutcomeStalled, w.latest, w.stopNetwork()
			}
		case exit := <-r.cluster.GetExits():
			reporter.Printf("%s ended: %v", exit.Name, exit.Err)
			if r.injector.acceptRefusal(exit) {
				continue
			}
			if r.report.addViolation(checker.ViolationCrash, "%s ended by itself: %v", exit.Name, exit.Err); exit.Permanent {
				return OutcomeStalled, w.latest, w.stopNetwork()
			}
		case observation := <-observations:
			reporter.Update(statustext.GetProgress(observation.Status))
			if outcome, err := w.applyStatus(ctx, observation); outcome != "" || err != nil {
				return outcome, w.latest, err
			}
		}
	}
}

func (w *watch) applyTick(ctx context.Context) error {
	if err := w.injector.endExpiredFaults(); err != nil {
		return err
	}
	if err := w.injector.fireTimedFaults(w.latest); err != nil {
		return err
	}
	return w.reapplyHeldStatus(ctx)
}

func (w *watch) isStalled() bool {
	quietSince := time.Now().Add(-w.StallTimeout - w.Timeout)
	if w.Timeout > 0 && w.startedAt.Before(quietSince) && w.injector.isQuietSince(quietSince) {
		return true
	}
	idleSince := time.Now().Add(-w.StallTimeout)
	return w.activeAt.Before(idleSince) && w.injector.isQuietSince(idleSince)
}

func (r *run) startNetwork(ctx context.Context) (stop func() error) {
	if r.Scenario.Live == nil {
		return func() error { return nil }
	}
	// A ledger whose closing is interrupted would leave the network unusable, so ctx only ends the waits.
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		for ticks := time.Tick(r.Scenario.Live.GetCloseInterval()); ; {
			select {
			case <-ctx.Done():
				result <- nil
				return
			case <-ticks:
				if err := r.environment.network.CloseLedger(context.WithoutCancel(ctx)); err != nil {
					result <- fmt.Errorf("close a live ledger: %w", err)
					return
				}
			}
		}
	}()
	return sync.OnceValue(func() error {
		cancel()
		return <-result
	})
}

// reapplyHeldStatus gives the injector the latest status again while the stores' reports are withheld.
// The stores confirm each status, so that hold also delays the next one.
func (w *watch) reapplyHeldStatus(ctx context.Context) error {
	if hold := w.injector.gate.getHold(); hold == nil || hold.stage != scenario.StageCommit {
		w.arrivals = segmentArrivals{}
		return nil
	}
	w.arrivals.recordListing(selectRole(w.injector.cluster, cluster.RoleStore), w.latest)
	w.injector.arrivals = &w.arrivals
	defer func() { w.injector.arrivals = nil }()
	return w.injector.applyStatus(ctx, cluster.Observation{Status: w.latest, Invoked: w.latestInvoked})
}

// applyStatus returns the outcome, or "" while the run continues.
func (w *watch) applyStatus(ctx context.Context, observation cluster.Observation) (string, error) {
	status := observation.Status
	w.latest, w.latestInvoked, w.waitCause = status, observation.Invoked, ""
	w.recorder.RecordLeaderStatus(observation.Invoked, status)
	w.checkHealthyParties(status)
	w.measureLag(status)
	w.report.SegmentsRedone += max(0, status.Progress.SegmentsRedone-w.redoneCount)
	w.redoneCount = status.Progress.SegmentsRedone
	if activity := describeActivity(status); activity != w.activity {
		w.activity, w.activeAt = activity, time.Now()
	}
	isSynced := status.State == protocol.StateSynced && status.Watermark >= w.environment.getReachable(w.environment.manifest.Tip)
	isHalted := status.Halt != nil && status.Halt.Settled && w.repairedAt.IsZero()
	w.liveMeter.applyStatus(status, isSynced, w.listEndpoints())
	if err := w.recordFirstOutcome(ctx, isSynced, isHalted); err != nil {
		return "", err
	}
	if err := w.injector.applyStatus(ctx, observation); err != nil || !w.injector.isQuietSince(observation.Invoked) {
		return "", err
	}
	if !w.areProcessesRestored(status) || w.injector.isAwaitingBlame() {
		return "", nil
	}
	if isHalted {
		return scenario.OutcomeHalted, w.stopNetwork()
	}
	if !isSynced {
		return "", nil
	}
	if w.followUntil == 0 {
		w.followUntil = w.environment.getTip() + chain.Sequence(w.FollowLedgers)
		if w.environment.reference.HasNoMeta && w.FollowLedgers > 0 {
			w.followUntil = w.followUntil.Checkpoint()
		}
	}
	if w.Scenario.Live != nil && w.environment.getTip() < w.followUntil {
		w.activeAt = time.Now()
		return "", nil
	}
	if err := w.stopNetwork(); err != nil || status.Watermark < w.environment.getReachable(w.environment.getTip()) {
		return "", err
	}
	return scenario.OutcomeSynced, nil
}

// describeActivity leaves out the follower, which advances even when the history is stuck,
// and the leases of a settled halt, which replay the same ledgers at each retry.
func describeActivity(status *protocol.Status) string {
	isHalted := status.Halt != nil && status.Halt.Settled
	var replayedSum uint64
	for _, worker := range status.Workers {
		for _, lease := range worker.Leases {
			if !lease.Kind.IsOpenEnded() && !lease.Loading && !isHalted {
				replayedSum += uint64(lease.Replayed) + 1 - uint64(lease.Range.First)
			}
		}
	}
	return fmt.Sprint(status.Watermark, min(status.Progress.LedgersAnchored, status.Watermark+1), replayedSum,
		status.Progress.SegmentsUnderReplicated, status.Placement.SegmentsMisplaced)
}

// areProcessesRestored reports whether every store and worker that is expected
// to run is connected and, unless a store is gone permanently, every segment has its replicas.
func (w *watch) areProcessesRestored(status *protocol.Status) bool {
	connected := map[string]bool{}
	for _, store := range status.Stores {
		connected[store.Name] = store.Connected
	}
	for _, worker := range status.Workers {
		connected[worker.Name] = true
	}
	if slices.ContainsFunc(w.injector.faults, func(fault *plannedFault) bool { return fault.isDraining }) {
		return false
	}
	isStoreLost := false
	for _, process := range w.cluster.ListProcesses() {
		if !w.injector.isExpectedToServe(process) {
			isStoreLost = isStoreLost || process.Role == cluster.RoleStore
		} else if process.Role != cluster.RoleCoordinator && !connected[process.Name] {
			return false
		}
	}
	return (isStoreLost || status.Progress.SegmentsUnderReplicated == 0) && w.injector.isPlacementRestored(status)
}

func (w *watch) recordFirstOutcome(ctx context.Context, isSynced, isHalted bool) error {
	report, seconds := w.report, time.Since(w.injector.start).Seconds()
	switch {
	case !w.repairedAt.IsZero():
		if isSynced && report.SecondsToResume == 0 {
			report.SecondsToResume = time.Since(w.repairedAt).Seconds()
		}
	case isSynced && report.SecondsToSynced == nil:
		report.SecondsToSynced = &seconds
		return w.recordCosts(ctx)
	case isHalted && report.SecondsToHalted == 0:
		report.SecondsToHalted = seconds
		return w.recordCosts(ctx)
	}
	return nil
}

func (r *run) recordCosts(ctx context.Context) error {
	r.report.CoreSeconds, r.report.CoreSecondsByRole = 0, map[string]float64{}
	for _, process := range r.cluster.ListProcesses() {
		cpuTime, _ := process.GetUsage()
		r.report.CoreSecondsByRole[process.Role] += cpuTime.Seconds()
		r.report.CoreSeconds += cpuTime.Seconds()
	}
	r.sampleMemory()
	counters, err := r.environment.mirrors.readCounters(ctx)
	r.report.MirrorBytesFetched = 0
	r.report.LakeBytesFetched = 0
	for _, mirror := range counters {
		r.report.MirrorBytesFetched += mirror.BodyBytes - mirror.LakeBytes
		r.report.LakeBytesFetched += mirror.LakeBytes
	}
	return err
}

func (r *run) sampleMemory() {
	for _, process := range r.cluster.ListProcesses() {
		_, anonymousBytes := process.GetUsage()
		r.report.PeakAnonymousBytes[process.Role] = max(r.report.PeakAnonymousBytes[process.Role], anonymousBytes)
	}
}
