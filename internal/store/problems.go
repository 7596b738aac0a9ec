package store

import (
	"errors"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

const (
	// problemRetention is how long an error that has not recurred is reported. The leader then lists it as resolved.
	problemRetention = time.Minute
	maxProblemCount  = 32
)

// problemList holds the recent problems and the conflicts that are not reported yet.
type problemList struct {
	mutex     sync.Mutex
	problems  []protocol.Problem // oldest first
	conflicts []chain.Range
}

// add reports whether the message of problem is new.
func (l *problemList) add(problem protocol.Problem) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousCount := len(l.problems)
	l.problems = append(slices.DeleteFunc(l.problems, func(p protocol.Problem) bool { return p.Message == problem.Message }), problem)
	isNew := len(l.problems) > previousCount
	l.problems = l.problems[max(0, len(l.problems)-maxProblemCount):]
	return isNew
}

func (l *problemList) getRecent() []protocol.Problem {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.problems = slices.DeleteFunc(l.problems, func(p protocol.Problem) bool { return time.Since(p.Time) > problemRetention })
	return slices.Clone(l.problems)
}

func (l *problemList) addConflict(ledgers chain.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.conflicts, ledgers) {
		l.conflicts = append(l.conflicts, ledgers)
	}
}

func (l *problemList) takeConflicts() (conflicts []chain.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conflicts, l.conflicts = l.conflicts, nil
	return conflicts
}

func (s *server) reportProblem(problem protocol.Problem) {
	problem.Source = s.options.Name
	if s.problems.add(problem) {
		s.logger.Error(problem.Message, "party", problem.Party)
		s.problemCount.Add(1)
		s.requestReport()
	}
}

// reportDiskError blames the local disk for err, unless it is nil. A blocked
// disk is reported with the free space instead, for only as long as it lasts.
func (s *server) reportDiskError(err error) {
	if err != nil && !errors.Is(err, vfs.ErrBlocked) {
		s.reportProblem(protocol.Problem{Party: protocol.PartyLocalDisk, Message: err.Error(), Time: time.Now()})
	}
}

// listProblems returns the recent problems, and a blocked read for as long as it lasts.
func (s *server) listProblems() (problems []protocol.Problem, hasBlockedRead bool) {
	problems = s.problems.getRecent()
	if watchdog, isWatched := s.options.FS.(*vfs.Watchdog); isWatched {
		if since, isBlocked := watchdog.GetBlockedReadTime(); isBlocked {
			message := "the disk of " + s.options.Directory + " does not respond to a read"
			return append(problems, protocol.Problem{Party: protocol.PartyLocalDisk, Source: s.options.Name, Message: message, Time: since}), true
		}
	}
	return problems, false
}
