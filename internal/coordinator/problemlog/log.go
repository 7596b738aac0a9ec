// Package problemlog keeps the errors that status lists, and notes when their causes end.
package problemlog

import (
	"log/slog"
	"slices"
	"time"

	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/replication"
	"ledgersync/internal/wire/protocol"
)

const (
	// problemLifetime is how long status keeps an error that has not recurred.
	problemLifetime = time.Hour
	// MinDuration is how long an error counts as present, so that a client which polls sees it.
	MinDuration = 3 * timers.AbsenceDelay
	MaxEntries  = 100
)

// Log holds recent errors, oldest first. The zero value is empty.
type Log struct {
	entries []loggedProblem
	// derived is the last argument of SetDerived.
	derived []protocol.Problem
	// revision grows when an entry is added or ends.
	revision int
}

type loggedProblem struct {
	protocol.Problem
	isResolved func() bool // nil if the cause stays
	endTime    time.Time   // zero while the cause remains
	// isLeaseFailure is true for an entry of AddLeaseFailure.
	isLeaseFailure bool
	// isRestored is true for an entry of RestoreEntries.
	isRestored bool
}

// Add records and logs an error, or renews an equal one. isResolved, if not nil, tells when its cause is gone.
func (p *Log) Add(now time.Time, problem protocol.Problem, isResolved func() bool) {
	problem.Time = now
	if index := slices.IndexFunc(p.entries, func(other loggedProblem) bool { return other.Message == problem.Message }); index < 0 {
		slog.Error(problem.Message, "party", problem.Party, "source", problem.Source)
	} else {
		p.entries = slices.Delete(p.entries, index, index+1)
	}
	p.appendEntry(loggedProblem{Problem: problem, isResolved: isResolved})
}

// AddLeaseFailure is add for a local error of the worker problem.Source. It replaces the previous one of
// that worker unless it has ended, since the message of a cause that persists changes with the lease.
func (p *Log) AddLeaseFailure(now time.Time, problem protocol.Problem) {
	p.entries = slices.DeleteFunc(p.entries, func(other loggedProblem) bool {
		if !other.isLeaseFailure || other.Source != problem.Source {
			return false
		}
		return other.endTime.IsZero() && other.Message != problem.Message
	})
	p.Add(now, problem, IsAlwaysResolved)
	p.entries[len(p.entries)-1].isLeaseFailure = true
}

// appendEntry keeps at most MaxEntries entries. It evicts the oldest ended one, or else the oldest.
func (p *Log) appendEntry(entry loggedProblem) {
	p.revision++
	p.entries = append(p.entries, entry)
	if len(p.entries) > MaxEntries {
		index := max(0, slices.IndexFunc(p.entries, func(other loggedProblem) bool { return !other.endTime.IsZero() }))
		p.entries = slices.Delete(p.entries, index, index+1)
	}
}

// SetDerived records as resolved each problem of the previous call that current no longer has.
func (p *Log) SetDerived(now time.Time, current []protocol.Problem) {
	for _, problem := range p.derived {
		if !slices.ContainsFunc(current, func(other protocol.Problem) bool { return p.continuesProblem(other, problem) }) {
			p.entries = slices.DeleteFunc(p.entries, func(other loggedProblem) bool {
				return other.Message == problem.Message && !other.endTime.IsZero()
			})
			p.appendEntry(loggedProblem{Problem: problem, endTime: now})
		}
	}
	p.derived = slices.Clone(current)
}

// continuesProblem reports whether current is the derived problem previous. The text of one that lasts may change, but its time does not.
func (p *Log) continuesProblem(current, previous protocol.Problem) bool {
	if current.Message == previous.Message {
		return true
	}
	if current.Party != previous.Party || !current.Time.Equal(previous.Time) {
		return false
	}
	return !slices.ContainsFunc(p.derived, func(other protocol.Problem) bool { return other.Message == current.Message })
}

// List returns the errors whose cause remains and the others, newest first.
func (p *Log) List(now time.Time) (present, resolved []protocol.Problem) {
	for index, entry := range slices.Backward(p.entries) {
		switch age := now.Sub(entry.Time); {
		case !entry.endTime.IsZero():
			hasRecurred := slices.ContainsFunc(p.derived, func(other protocol.Problem) bool { return other.Message == entry.Message })
			if !hasRecurred && now.Sub(entry.endTime) < problemLifetime {
				resolved = append(resolved, entry.Problem)
			}
		case age >= problemLifetime:
		case age >= MinDuration && entry.isResolved != nil && entry.isResolved():
			p.entries[index].endTime = now
			p.revision++
			resolved = append(resolved, entry.Problem)
		default:
			present = append(present, entry.Problem)
		}
	}
	return present, resolved
}

// CopyEntries returns the entries for the summary.
func (p *Log) CopyEntries() (saved []replication.Problem) {
	for _, entry := range p.entries {
		saved = append(saved, replication.Problem{Problem: entry.Problem, EndTime: entry.endTime, IsLasting: entry.isResolved == nil})
	}
	return saved
}

// RestoreEntries inserts the entries of an earlier leadership before the present ones. isResolved replaces their own conditions.
func (p *Log) RestoreEntries(saved []replication.Problem, isResolved func() bool) {
	present := slices.DeleteFunc(p.entries, func(entry loggedProblem) bool { return entry.isRestored })
	p.entries = nil
	for _, problem := range saved {
		entry := loggedProblem{Problem: problem.Problem, endTime: problem.EndTime, isRestored: true}
		if !problem.IsLasting {
			entry.isResolved = isResolved
		}
		if !slices.ContainsFunc(present, func(other loggedProblem) bool { return other.Message == problem.Message }) {
			p.appendEntry(entry)
		}
	}
	for _, entry := range present {
		p.appendEntry(entry)
	}
}

// IsAlwaysResolved is the argument of Add for an event without a lasting cause.
func IsAlwaysResolved() bool { return true }

// GetRevision returns a number that grows when an entry is added or ends.
func (p *Log) GetRevision() int { return p.revision }
