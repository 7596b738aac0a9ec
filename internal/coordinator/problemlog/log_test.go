package problemlog

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestErrorIsResolvedOnceItsCauseIsGone(t *testing.T) {
	var log Log
	now, isRepaired := time.Now(), false
	log.Add(now, protocol.Problem{Message: "lost"}, func() bool { return isRepaired })
	log.SetDerived(now, []protocol.Problem{{Message: "disk full", Time: now}})
	log.SetDerived(now, nil)
	for _, expectedCount := range []int{1, 0} {
		if present, resolved := log.List(now.Add(MinDuration)); len(present) != expectedCount || len(resolved) != 2-expectedCount {
			t.Fatalf("repaired %t: expected %d present errors of 2, actual %+v and %+v", isRepaired, expectedCount, present, resolved)
		}
		isRepaired = true
	}
}
