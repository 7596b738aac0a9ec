// Package workerset passes the workers' reports to the scheduler, and builds their commands. It does no I/O.
package workerset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// How long a new leader waits for running workers to restate their leases. After
// a failover they may first have to notice that the old leader is silent.
const (
	warmWorkerWait = 6 * protocol.HeartbeatInterval
	coldWorkerWait = 8 * timers.TickInterval
)

// Set is the workers' sessions and the scheduler of their leases.
type Set struct {
	options      Options
	outputs      session.Outputs
	distribution session.Distribution
	prefix       *prefix.Prefix
	Scheduler    *scheduler.Scheduler
	sessions     map[string]*Session

	// AnchorConflict is a contradiction among the anchors. No lease starts after it.
	AnchorConflict error

	// scheduledSettings and scheduledInput are the sources at the last call of schedule.
	scheduledSettings *protocol.Settings
	scheduledInput    cloneInput

	IsScheduling bool
	Estimate     scheduler.Estimate
	// VerifiedCheckpoint is the highest checkpoint that a mirror has published.
	VerifiedCheckpoint chain.Sequence
	// AwaitsDigests is protocol.CloneDigests.IsPending.
	AwaitsDigests bool
	// cloneResults waits for the next step. ClonedBytes is what the workers have fetched from clone sources.
	cloneResults []protocol.CloneResult
	ClonedBytes  uint64
}

// Options configures a set.
type Options struct {
	// StartTime is that of the leadership.
	StartTime time.Time
	// ExpectedCount is the number of workers expected at the start, or 0 if unknown.
	ExpectedCount int
	// RemoteLevel is protocol.Settings.RemoteLevel.
	RemoteLevel int
	// HasMeta is true if the engine's segments have meta, and HasWholeCheckpoints if they can end only at a checkpoint.
	HasMeta, HasWholeCheckpoints bool
}

// New returns a set without sessions.
func New(stitched *prefix.Prefix, sessionOutputs session.Outputs, options Options) *Set {
	return &Set{
		options: options, outputs: sessionOutputs, prefix: stitched, sessions: map[string]*Session{},
		Scheduler: scheduler.New(scheduler.Config{
			SegmentSize: stitched.Size, FirstLeaseID: protocol.LeaseID(rand.Uint64() >> 1), ExpectedWorkers: options.ExpectedCount,
			WholeCheckpoints: options.HasWholeCheckpoints, Anchors: stitched.Anchors, RemoteLevel: options.RemoteLevel,
		}),
	}
}

// CountConnected returns the number of sessions.
func (s *Set) CountConnected() int { return len(s.sessions) }

// ListFetchers returns the connected workers by name.
func (s *Set) ListFetchers() (fetchers []*sourceuse.Fetcher) {
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		fetchers = append(fetchers, &s.sessions[name].Fetcher)
	}
	return fetchers
}

// addBadSnapshotProblem lists the file of a snapshot that the scheduler has ruled out, if a mirror should have it.
func (s *Set) addBadSnapshotProblem(now time.Time, result *protocol.LeaseResult) {
	start := result.Range.First
	if result.File == nil || start > s.VerifiedCheckpoint || s.distribution.HasOnlyBackups() {
		return
	}
	if result.File.Path == archive.GetCheckpointPath(archive.CategoryLedger, result.File.Range.Last) {
		return // replay cannot pass a header file, so it is listed as a block for as long as it matters
	}
	s.outputs.Problems.Add(now, protocol.Problem{
		Party: protocol.PartyMirror, Message: "a start snapshot is unusable, so an earlier chunk replays through it: " + result.Message,
	}, func() bool { return s.prefix.GetStitchedLedger() >= start })
}

// Distribute sends current to every worker.
func (s *Set) Distribute(current session.Distribution) {
	s.distribution = current
	for _, w := range s.sessions {
		w.Wake.Notify()
	}
}

// IsAdopting reports whether running workers may still restate their leases.
func (s *Set) IsAdopting(now time.Time, isColdStart bool) bool {
	wait := warmWorkerWait
	if isColdStart {
		wait = coldWorkerWait
	}
	if now.Sub(s.options.StartTime) >= wait {
		return false
	}
	return s.options.ExpectedCount == 0 || len(s.sessions) < s.options.ExpectedCount
}

// StartScheduling adopts the results of the survey.
func (s *Set) StartScheduling(estimate scheduler.Estimate, verifiedCheckpoint chain.Sequence) {
	s.SetEstimate(estimate)
	s.VerifiedCheckpoint = max(s.VerifiedCheckpoint, verifiedCheckpoint)
	s.IsScheduling = true
}

// SetEstimate replaces the estimate of the work.
func (s *Set) SetEstimate(estimate scheduler.Estimate) {
	s.Estimate = estimate
	s.Scheduler.SetEstimate(estimate)
}

// Schedule queues the scheduler's leases. It leases no ledger up to reservedThrough.
func (s *Set) Schedule(now time.Time, reservedThrough chain.Sequence) {
	stitched := s.prefix.Stitcher
	if !slices.ContainsFunc(s.distribution.StoreList, func(store protocol.StoreInfo) bool { return store.Connected }) {
		return // uploads would only queue
	}
	previous, input := s.scheduledSettings, s.getCloneInput()
	hasOtherSources := previous != nil && previous != s.distribution.Settings && !haveSameSources(previous, s.distribution.Settings)
	size, next := s.prefix.Size, stitched.GetWatermark().Ledger+1
	if hasOtherSources || input.extends(s.scheduledInput, size.Range(size.Index(next)).First, next) {
		s.Scheduler.RetryBlocks(now)
	}
	s.scheduledSettings = s.distribution.Settings
	s.scheduledInput = input
	s.Scheduler.SetSuspended(s.AnchorConflict != nil)
	s.Scheduler.ReserveThrough(reservedThrough)
	s.Scheduler.SetVerifiedCheckpoint(s.VerifiedCheckpoint)
	s.Scheduler.SetTransientTimeout(s.distribution.Settings.TransientTimeout)
	actions := s.Scheduler.Schedule(now)
	for _, result := range s.Scheduler.TakeBadSnapshots() {
		s.addBadSnapshotProblem(now, &result)
	}
	for _, action := range actions {
		s.outputs.Logger.Debug("lease", "worker", action.Worker, "id", action.Lease.ID, "kind", action.Lease.Kind, "range",
			action.Lease.Range.String(), "cancel", action.Cancel)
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
				w.Fetcher.LeaseTime = now
			}
			w.pending.Leases = append(w.pending.Leases, action.Lease)
			w.noWorkLeft = false
		}
		w.Wake.Notify()
	}
}

// haveSameSources ignores the caps.
func haveSameSources(a, b *protocol.Settings) bool {
	isSame := func(a, b protocol.MirrorConfig) bool { return a.URL == b.URL && a.IsTrusted == b.IsTrusted }
	return slices.EqualFunc(a.Mirrors, b.Mirrors, isSame) && slices.EqualFunc(a.MetaSources, b.MetaSources, isSame) &&
		slices.Equal(a.NetworkURLs, b.NetworkURLs)
}

// ReleaseWorkers tells the surplus workers whether they may exit.
func (s *Set) ReleaseWorkers(isIdle bool) {
	for _, w := range s.sessions {
		w.noWorkLeft = false
	}
	if !isIdle {
		return
	}
	for _, name := range s.Scheduler.ListSurplusWorkers() {
		if w := s.sessions[name]; w != nil {
			w.noWorkLeft = true
		}
	}
}

// ListStatus returns the scheduler's workers, with the version and the zone of each connected one.
func (s *Set) ListStatus() []protocol.WorkerStatus {
	list := s.Scheduler.ListWorkers()
	for index, worker := range list {
		if w := s.sessions[worker.Name]; w != nil {
			list[index].Version = w.Build
			list[index].Zone = w.Zone
		}
	}
	return list
}

// ListProblems returns the errors of the workers, of the anchors and of the scheduler.
func (s *Set) ListProblems() (problems []protocol.Problem) {
	for _, name := range slices.Sorted(maps.Keys(s.sessions)) {
		problems = append(problems, s.sessions[name].Problems...)
	}
	if s.AnchorConflict != nil {
		problems = append(problems, protocol.Problem{
			Party: protocol.PartyTrust, Time: s.options.StartTime,
			Message: "the sync is suspended; correct the trusted hashes, or run 'ledgersync settings set network=URL': " + s.AnchorConflict.Error(),
		})
	}
	return append(problems, s.Scheduler.ListProblems()...)
}

// IsConnected reports whether the worker name has a session.
func (s *Set) IsConnected(name string) bool { return s.sessions[name] != nil }
