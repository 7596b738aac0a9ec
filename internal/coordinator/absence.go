package coordinator

import (
	"maps"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

// absenceSet holds, by the message of its error, when each present absence began.
type absenceSet map[string]time.Time

// updateAbsences records which processes the node lacks, and which the consensus cannot use. The stores' set reports its own.
func (l *leader) updateAbsences(now time.Time) {
	var messages []string
	needsWorker := l.network != nil || l.condition.state != protocol.StateSynced
	if needsWorker && len(l.workers.sessions) == 0 {
		messages = append(messages, "no worker is connected, so the node gains no ledger; start one")
	}
	for _, coordinator := range l.listCoordinators() {
		if !coordinator.Connected {
			messages = append(messages, "coordinator "+coordinator.Name+" does not answer; restart it before another fails")
		}
	}
	status, _ := l.member.GetStatus()
	l.replicas.setVoters(now, status.Voters)
	messages = append(messages, status.Problems...)
	previous := l.absences
	l.absences = absenceSet{}
	for _, message := range messages {
		if l.absences[message] = previous[message]; previous[message].IsZero() {
			l.absences[message] = now
		}
	}
}

func (s absenceSet) listProblems(now time.Time) (problems []protocol.Problem) {
	for _, message := range slices.Sorted(maps.Keys(s)) {
		if now.Sub(s[message]) >= absenceDelay {
			problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Message: message, Time: s[message]})
		}
	}
	return problems
}
