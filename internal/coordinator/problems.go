package coordinator

import (
	"log/slog"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

const (
	// problemLifetime is how long status keeps an error that has not recurred.
	problemLifetime = time.Hour
	// minProblemDuration is how long an error counts as present, so that a client which polls sees it.
	minProblemDuration = 15 * time.Second
	maxProblems        = 100
)

// problemLog holds recent errors, oldest first. The zero value is empty.
type problemLog struct{ entries []loggedProblem }

type loggedProblem struct {
	protocol.Problem
	isResolved func() bool // nil if the cause stays
	hasEnded   bool
}

// add records and logs an error, or renews an equal one. isResolved, if not nil, tells when its cause is gone.
func (p *problemLog) add(now time.Time, problem protocol.Problem, isResolved func() bool) {
	problem.Time = now
	if index := slices.IndexFunc(p.entries, func(other loggedProblem) bool { return other.Message == problem.Message }); index < 0 {
		slog.Error(problem.Message, "party", problem.Party, "source", problem.Source)
	} else {
		p.entries = slices.Delete(p.entries, index, index+1)
	}
	p.entries = append(p.entries[max(0, len(p.entries)+1-maxProblems):], loggedProblem{Problem: problem, isResolved: isResolved})
}

// addEnded records as resolved each of a process's previous problems that current no longer has.
func (p *problemLog) addEnded(previous, current []protocol.Problem) {
	for _, problem := range previous {
		// The text of a problem that lasts may change, but its time does not.
		if !slices.ContainsFunc(current, func(other protocol.Problem) bool {
			return other.Message == problem.Message || other.Time.Equal(problem.Time)
		}) {
			p.entries = append(p.entries[max(0, len(p.entries)+1-maxProblems):], loggedProblem{Problem: problem, hasEnded: true})
		}
	}
}

// list returns the errors whose cause remains and the others, newest first.
func (p *problemLog) list(now time.Time) (present, resolved []protocol.Problem) {
	for index, entry := range slices.Backward(p.entries) {
		switch age := now.Sub(entry.Time); {
		case age >= problemLifetime:
		case entry.hasEnded, age >= minProblemDuration && entry.isResolved != nil && entry.isResolved():
			p.entries[index].hasEnded = true
			resolved = append(resolved, entry.Problem)
		default:
			present = append(present, entry.Problem)
		}
	}
	return present, resolved
}

func isAlwaysResolved() bool { return true }
