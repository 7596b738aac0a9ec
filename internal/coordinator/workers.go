package coordinator

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// How long a new leader waits for running workers to restate their leases. After
// a failover they may first have to notice that the old leader is silent.
const (
	warmWorkerWait = 6 * protocol.HeartbeatInterval
	coldWorkerWait = 8 * timers.TickInterval
)

var errWorkerLeft = errors.New("the worker has left")

// workerSet is the workers' sessions and the scheduler of their leases.
type workerSet struct {
	*hub
	prefix        *prefix
	scheduler     *scheduler.Scheduler
	sessions      map[string]*workerSession
	expectedCount int // 0 if unknown

	// anchorConflict is a contradiction among the anchors. No lease starts after it.
	anchorConflict error

	// scheduledSettings and scheduledInput are the sources at the last call of schedule.
	scheduledSettings *protocol.Settings
	scheduledInput    cloneInput

	isScheduling bool
	estimate     scheduler.Estimate
	// refutedSampleCount is the number of the survey's samples that estimate omits.
	refutedSampleCount int
	// verifiedCheckpoint is the highest checkpoint that a mirror has published.
	verifiedCheckpoint chain.Sequence
	// awaitsDigests is protocol.CloneDigests.IsPending.
	awaitsDigests bool
	// cloneResults waits for the next step. clonedBytes is what the workers have fetched from clone sources.
	cloneResults []protocol.CloneResult
	clonedBytes  uint64
}

type workerSession struct {
	session
	workers *workerSet
	name    string
	// pending collects the leases and cancellations for the next command.
	pending     protocol.WorkerCommand
	noWorkLeft  bool
	clonedBytes uint64               // as last reported
	waits       protocol.WorkerWaits // as last reported
}

func newWorkerSet(h *hub, stitched *prefix, expectedCount, remoteLevel int) *workerSet {
	return &workerSet{hub: h, prefix: stitched, sessions: map[string]*workerSession{}, expectedCount: expectedCount, scheduler: scheduler.New(scheduler.Config{
		SegmentSize: stitched.size, FirstLeaseID: protocol.LeaseID(rand.Uint64() >> 1), ExpectedWorkers: expectedCount,
		WholeCheckpoints: !engine.ComputesState(h.identity.Engine), Anchors: stitched.anchors, RemoteLevel: remoteLevel,
	})}
}

func (s *workerSet) runSession(ctx context.Context, stream transport.Stream[protocol.WorkerCommand, protocol.WorkerReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	w := &workerSession{session: newSession(ctx, report.Hello), workers: s, name: report.Hello.Name}
	w.fetcher.Name = sourceuse.WorkerPrefix + w.name
	defer w.end(nil)
	s.mutex.Lock()
	if err = s.checkHello(report.Hello); err == nil {
		if previous := s.sessions[w.name]; previous != nil {
			previous.end(errReplaced)
		}
		s.sessions[w.name] = w
		w.applyReport(time.Now(), report)
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return serveSession(s.hub, &w.session, stream, w)
}

func (w *workerSession) applyReport(now time.Time, report *protocol.WorkerReport) {
	s := w.workers
	if report.Hello == nil {
		s.waits.AddWorkerWaits(w.waits, report.Waits)
	}
	w.problems, w.waits = report.Problems, report.Waits
	for _, warning := range report.Warnings {
		if warning.Party == protocol.PartyMirror { // The sources still differ.
			s.problems.Add(now, warning, nil)
		} else {
			s.problems.Add(now, warning, problemlog.IsAlwaysResolved)
		}
	}
	s.sourceUse.ApplyReport(sourceuse.WorkerPrefix+w.name, report.Hello != nil, report.Mirrors)
	s.verifiedCheckpoint = max(s.verifiedCheckpoint, report.VerifiedCheckpoint)
	for i := range report.Results {
		w.logResult(now, &report.Results[i])
	}
	w.applyCloneReport(now, report)
	if err := s.scheduler.ApplyReport(now, w.name, report); err != nil {
		s.anchorConflict = err
	}
	if report.Hello != nil || len(report.Results) > 0 {
		s.wakeStep.Notify()
	}
	if report.Leaving {
		w.end(errWorkerLeft) // The worker waits for this acknowledgement.
	}
}

func (w *workerSession) logResult(now time.Time, result *protocol.LeaseResult) {
	s := w.workers
	s.logger.Debug("lease ended", "worker", w.name, "kind", result.Kind, "range", result.Range.String(), "outcome", result.Outcome, "message", result.Message)
	if result.Outcome == protocol.OutcomeLocalError {
		// Each failed attempt renews it, and the worker lists an error that persists.
		s.problems.AddLeaseFailure(now, protocol.Problem{Party: protocol.PartyLocalDisk, Source: w.name, Message: result.Message})
	}
}

// addBadSnapshotProblem lists the file of a snapshot that the scheduler has ruled out, if a mirror should have it.
func (s *workerSet) addBadSnapshotProblem(now time.Time, result *protocol.LeaseResult) {
	start := result.Range.First
	if result.File == nil || start > s.verifiedCheckpoint || s.hasOnlyBackups() {
		return
	}
	if result.File.Path == archive.GetCheckpointPath(archive.CategoryLedger, result.File.Range.Last) {
		return // replay cannot pass a header file, so it is listed as a block for as long as it matters
	}
	s.problems.Add(now, protocol.Problem{
		Party: protocol.PartyMirror, Message: "a start snapshot is unusable, so an earlier chunk replays through it: " + result.Message,
	}, func() bool { return s.prefix.getStitchedLedger() >= start })
}

func (w *workerSession) buildCommand() *protocol.WorkerCommand {
	command := w.pending
	w.pending = protocol.WorkerCommand{}
	if command.Settings, command.Stores = w.takeUpdates(w.workers.hub); command.Settings != nil {
		command.Settings = new(*command.Settings)
		command.Settings.CloneSources = nil // A worker gets the URLs, which may hold a token, only with a lease that needs them.
	}
	command.Tip = w.workers.scheduler.GetTip()
	command.StitchedLedger = w.workers.prefix.getStitchedLedger()
	command.NoWorkLeft = w.noWorkLeft && len(command.Leases) == 0
	return &command
}

func (w *workerSession) disconnect(now time.Time, cause error) {
	if s := w.workers; s.sessions[w.name] == w {
		delete(s.sessions, w.name)
		s.scheduler.DisconnectWorker(now, w.name)
		s.prefix.clones.DisconnectWorker(w.name)
		if s.ctx.Err() == nil && !w.noWorkLeft {
			s.logger.Info("worker disconnected", "worker", w.name, "cause", cause)
		}
	}
}

func (s *workerSet) wakeSessions() {
	for _, w := range s.sessions {
		w.wake.Notify()
	}
}

// isAdopting reports whether running workers may still restate their leases.
func (s *workerSet) isAdopting(now time.Time, isColdStart bool) bool {
	wait := warmWorkerWait
	if isColdStart {
		wait = coldWorkerWait
	}
	return now.Sub(s.startTime) < wait && (s.expectedCount == 0 || len(s.sessions) < s.expectedCount)
}

func (s *workerSet) startScheduling(estimate scheduler.Estimate, verifiedCheckpoint chain.Sequence) {
	s.scheduler.SetEstimate(estimate)
	s.estimate, s.verifiedCheckpoint, s.isScheduling = estimate, max(s.verifiedCheckpoint, verifiedCheckpoint), true
}

// reviseEstimate removes the samples of chainSurvey that the anchors have refuted from the estimate.
func (s *workerSet) reviseEstimate(chainSurvey *survey.Survey) {
	if estimate, count := chainSurvey.ReviseEstimate(s.prefix.anchors, s.refutedSampleCount); estimate != nil {
		s.estimate = *estimate
		s.refutedSampleCount = count
		s.scheduler.SetEstimate(s.estimate)
	}
}

// schedule queues the scheduler's leases. It leases no ledger up to heldThrough.
func (s *workerSet) schedule(now time.Time, heldThrough chain.Sequence, stitched *stitcher.Stitcher) {
	if !slices.ContainsFunc(s.storeList, func(store protocol.StoreInfo) bool { return store.Connected }) {
		return // uploads would only queue
	}
	previous, input := s.scheduledSettings, s.getCloneInput()
	hasOtherSources := previous != nil && previous != s.settings && !haveSameSources(previous, s.settings)
	size, next := s.prefix.size, stitched.GetWatermark().Ledger+1
	if hasOtherSources || input.extends(s.scheduledInput, size.Range(size.Index(next)).First, next) {
		s.scheduler.RetryBlocks(now)
	}
	s.scheduledSettings, s.scheduledInput = s.settings, input
	s.scheduler.SetSuspended(s.anchorConflict != nil)
	s.scheduler.HoldThrough(heldThrough)
	s.scheduler.SetVerifiedCheckpoint(s.verifiedCheckpoint)
	s.scheduler.SetTransientTimeout(s.settings.TransientTimeout)
	actions := s.scheduler.Schedule(now)
	for _, result := range s.scheduler.TakeBadSnapshots() {
		s.addBadSnapshotProblem(now, &result)
	}
	for _, action := range actions {
		s.logger.Debug("lease", "worker", action.Worker, "id", action.Lease.ID, "kind", action.Lease.Kind, "range", action.Lease.Range.String(), "cancel", action.Cancel)
		w := s.sessions[action.Worker]
		if w == nil {
			continue // its next session restates its leases
		}
		if action.Cancel {
			w.pending.Cancel = append(w.pending.Cancel, action.Lease.ID)
		} else {
			action.Lease.StitchedDigests = stitched.SelectDigests(action.Lease.Range)
			action.Lease.StitchedFingerprints = stitched.SelectFingerprints(action.Lease.Range)
			s.addCloneFields(&action.Lease)
			if action.IsNew {
				w.fetcher.LeaseTime = now
			}
			w.pending.Leases, w.noWorkLeft = append(w.pending.Leases, action.Lease), false
		}
		w.wake.Notify()
	}
}

// haveSameSources ignores the caps.
func haveSameSources(a, b *protocol.Settings) bool {
	isSame := func(a, b protocol.MirrorConfig) bool { return a.URL == b.URL && a.IsTrusted == b.IsTrusted }
	return slices.EqualFunc(a.Mirrors, b.Mirrors, isSame) && slices.EqualFunc(a.MetaSources, b.MetaSources, isSame) && slices.Equal(a.NetworkURLs, b.NetworkURLs)
}

// releaseWorkers tells the surplus workers whether they may exit.
func (s *workerSet) releaseWorkers(isIdle bool) {
	for _, w := range s.sessions {
		w.noWorkLeft = false
	}
	if !isIdle {
		return
	}
	for _, name := range s.scheduler.ListSurplusWorkers() {
		if w := s.sessions[name]; w != nil {
			w.noWorkLeft = true
		}
	}
}

func (s *workerSet) listStatus() []protocol.WorkerStatus {
	list := s.scheduler.ListWorkers()
	for index, worker := range list {
		if w := s.sessions[worker.Name]; w != nil {
			list[index].Version = w.build
			list[index].Zone = w.zone
		}
	}
	return list
}

func (s *workerSet) listProblems() (problems []protocol.Problem) {
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		problems = append(problems, s.sessions[name].problems...)
	}
	if s.anchorConflict != nil {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyTrust, Time: s.startTime,
			Message: "the sync is suspended; correct the trusted hashes, or run 'ledgersync settings set network=URL': " + s.anchorConflict.Error(),
		})
	}
	return append(problems, s.scheduler.ListProblems()...)
}

func (s *workerSet) isConnected(name string) bool { return s.sessions[name] != nil }
