package worker

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/wire/protocol"
)

// problemKind identifies a problem. A later one of the same kind replaces it.
type problemKind struct {
	name  string
	party protocol.Party
	// lifetime is how long it is reported after its last occurrence, unless it is cleared.
	lifetime time.Duration
}

// problemLifetime outlasts the retries of a request, and the search for another leader.
const problemLifetime = httpclient.LongStallTimeout

var (
	problemDiskFull = problemKind{"disk is full", protocol.PartyLocalDisk, problemLifetime}
	problemDamage   = problemKind{"local file is damaged", protocol.PartyLocalDisk, 10 * problemLifetime}
	problemUpload   = problemKind{"no store accepts a segment", protocol.PartyCluster, problemLifetime}
	problemLookup   = problemKind{"no store answers for a deep bucket", protocol.PartyCluster, problemLifetime}
	problemMirrors  = problemKind{"no store can fetch a deep bucket", protocol.PartyMirror, 5 * problemLifetime}
	problemNetwork  = problemKind{"the network does not answer", protocol.PartyTrust, problemLifetime}
	problemWindow   = problemKind{"the network does not retain a needed ledger", protocol.PartyTrust, problemLifetime}
)

// raisedProblem has the latest message and the time of the first occurrence, by which the leader identifies a problem that persists.
type raisedProblem struct {
	protocol.Problem
	expiryTime time.Time
}

// problemSet holds the problems to report. It is safe for concurrent use.
type problemSet struct {
	source   string
	mutex    sync.Mutex
	problems map[problemKind]raisedProblem
	warnings []protocol.Problem // since the last report
	// leaseFailure is the latest local error of a lease.
	leaseFailure raisedProblem
}

// maxWarnings bounds the warnings in one report. The log has the others.
const maxWarnings = 4

// addWarning logs an event that the worker has overcome, and reports it once.
func (s *problemSet) addWarning(party protocol.Party, warning error) {
	slog.Warn(warning.Error())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.warnings) < maxWarnings {
		s.warnings = append(s.warnings, protocol.Problem{Party: party, Source: s.source, Message: "warning: " + warning.Error()})
	}
}

func (s *problemSet) recordLeaseFailure(result *protocol.LeaseResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaseFailure.Problem = result.BuildProblem(s.source)
	s.leaseFailure.expiryTime = time.Now().Add(problemLifetime)
}

// repeatLeaseFailure reports a recent local error again. No leader acknowledges a result, and the last one may have been cut off.
func (s *problemSet) repeatLeaseFailure() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.leaseFailure.expiryTime) && len(s.warnings) < maxWarnings {
		s.warnings = append(s.warnings, s.leaseFailure.Problem)
	}
}

func (s *problemSet) takeWarnings() []protocol.Problem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	warnings := s.warnings
	s.warnings = nil
	return warnings
}

func (s *problemSet) raiseProblem(kind problemKind, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, problem := time.Now(), s.problems[kind]
	if now.After(problem.expiryTime) {
		slog.Warn(kind.name, "error", err)
		problem.Problem = protocol.Problem{Party: kind.party, Source: s.source, Time: now}
	}
	problem.Message, problem.expiryTime = kind.name+": "+err.Error(), now.Add(kind.lifetime)
	if s.problems == nil {
		s.problems = map[problemKind]raisedProblem{}
	}
	s.problems[kind] = problem
}

func (s *problemSet) clearProblem(kind problemKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.problems, kind)
}

func (s *problemSet) listProblems() []protocol.Problem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var problems []protocol.Problem
	for _, problem := range s.problems {
		if !time.Now().After(problem.expiryTime) {
			problems = append(problems, problem.Problem)
		}
	}
	slices.SortFunc(problems, func(a, b protocol.Problem) int { return cmp.Compare(a.Message, b.Message) })
	return problems
}
