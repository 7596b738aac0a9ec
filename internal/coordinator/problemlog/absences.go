package problemlog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/wire/protocol"
)

// Absences holds, by the message of its error, when each present absence began.
type Absences map[string]time.Time

// Update returns the set of messages. Those that s lacks begin at now.
func (s Absences) Update(now time.Time, messages []string) Absences {
	next := Absences{}
	for _, message := range messages {
		next[message] = cmp.Or(s[message], now)
	}
	return next
}

// ListProblems returns the absences that have outlasted a restart.
func (s Absences) ListProblems(now time.Time) (problems []protocol.Problem) {
	for _, message := range slices.Sorted(maps.Keys(s)) {
		if now.Sub(s[message]) >= timers.AbsenceDelay {
			problems = append(problems, protocol.Problem{Party: protocol.PartyCluster, Message: message, Time: s[message]})
		}
	}
	return problems
}
