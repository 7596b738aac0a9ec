package workerset

import (
	"context"
	"errors"
	"time"

	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/wire/protocol"
)

var errWorkerLeft = errors.New("the worker has left")

// Session is the connection of one worker.
type Session struct {
	session.Session
	workers *Set
	name    string
	// pending collects the leases and cancellations for the next command.
	pending     protocol.WorkerCommand
	noWorkLeft  bool
	clonedBytes uint64               // as last reported
	waits       protocol.WorkerWaits // as last reported
}

// NewSession returns a session that connect can add. It reads no state of s.
func (s *Set) NewSession(ctx context.Context, hello *protocol.Hello) *Session {
	w := &Session{Session: session.New(ctx, hello), workers: s, name: hello.Name}
	w.Fetcher.Name = sourceuse.WorkerPrefix + w.name
	return w
}

// Connect replaces the session of the same name by current, and applies its first report.
func (s *Set) Connect(now time.Time, current *Session, report *protocol.WorkerReport) {
	if previous := s.sessions[current.name]; previous != nil {
		previous.End(session.ErrReplaced)
	}
	s.sessions[current.name] = current
	current.ApplyReport(now, report)
}

// ApplyReport records the next report of the process.
func (w *Session) ApplyReport(now time.Time, report *protocol.WorkerReport) {
	s := w.workers
	if report.Hello == nil {
		s.outputs.Waits.AddWorkerWaits(w.waits, report.Waits)
	}
	w.Problems = report.Problems
	w.waits = report.Waits
	for _, warning := range report.Warnings {
		if warning.Party == protocol.PartyMirror { // The sources still differ.
			s.outputs.Problems.Add(now, warning, nil)
		} else {
			s.outputs.Problems.Add(now, warning, problemlog.IsAlwaysResolved)
		}
	}
	s.outputs.SourceUse.ApplyReport(sourceuse.WorkerPrefix+w.name, report.Hello != nil, report.Mirrors)
	s.VerifiedCheckpoint = max(s.VerifiedCheckpoint, report.VerifiedCheckpoint)
	for i := range report.Results {
		w.logResult(now, &report.Results[i])
	}
	w.applyCloneReport(now, report)
	if err := s.Scheduler.ApplyReport(now, w.name, report); err != nil {
		s.AnchorConflict = err
	}
	if report.Hello != nil || len(report.Results) > 0 {
		s.outputs.WakeStep.Notify()
	}
	if report.Leaving {
		w.End(errWorkerLeft) // The worker waits for this acknowledgement.
	}
}

func (w *Session) logResult(now time.Time, result *protocol.LeaseResult) {
	s := w.workers
	s.outputs.Logger.Debug("lease ended", "worker", w.name, "kind", result.Kind, "range", result.Range.String(), "outcome",
		result.Outcome, "message", result.Message)
	if result.Outcome == protocol.OutcomeLocalError {
		// Each failed attempt renews it, and the worker lists an error that persists.
		s.outputs.Problems.AddLeaseFailure(now, result.BuildProblem(w.name))
	}
}

// BuildCommand returns the next command, with everything that is queued.
func (w *Session) BuildCommand() *protocol.WorkerCommand {
	command := w.pending
	w.pending = protocol.WorkerCommand{}
	command.Settings, command.Stores = w.TakeUpdates(w.workers.distribution)
	if command.Settings != nil {
		command.Settings = new(*command.Settings)
		command.Settings.CloneSources = nil // A worker gets the URLs, which may hold a token, only with a lease that needs them.
	}
	command.Tip = w.workers.Scheduler.GetTip()
	command.StitchedLedger = w.workers.prefix.GetStitchedLedger()
	command.NoWorkLeft = w.noWorkLeft && len(command.Leases) == 0
	return &command
}

// Disconnect removes the session from its set, unless another has replaced it. The cause is nil if the leadership has ended.
func (w *Session) Disconnect(now time.Time, cause error) {
	if s := w.workers; s.sessions[w.name] == w {
		delete(s.sessions, w.name)
		s.Scheduler.DisconnectWorker(now, w.name)
		s.prefix.Clones.DisconnectWorker(w.name)
		if cause != nil && !w.noWorkLeft {
			s.outputs.Logger.Info("worker disconnected", "worker", w.name, "cause", cause)
		}
	}
}
