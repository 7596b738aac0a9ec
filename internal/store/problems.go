package store

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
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
	storeName string
	logger    *slog.Logger
	// wakeSession is notified of each new problem or conflict.
	wakeSession wait.Signal
	totalCount  atomic.Uint64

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
	l.wakeSession.Notify()
}

func (l *problemList) takeConflicts() (conflicts []chain.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conflicts, l.conflicts = l.conflicts, nil
	return conflicts
}

func (l *problemList) reportProblem(problem protocol.Problem) {
	problem.Source = l.storeName
	isNew := l.add(problem)
	if isNew {
		l.logger.Error(problem.Message, "party", problem.Party)
		l.totalCount.Add(1)
		l.wakeSession.Notify()
	}
}

// reportDiskError blames the local disk for err, unless it is nil. A blocked
// disk is reported with the free space instead, for only as long as it lasts.
func (l *problemList) reportDiskError(err error) {
	if err != nil && !errors.Is(err, vfs.ErrBlocked) {
		l.reportProblem(protocol.Problem{Party: protocol.PartyLocalDisk, Message: err.Error(), Time: time.Now()})
	}
}
