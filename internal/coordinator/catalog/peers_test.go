package catalog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSettledMemberHoldsAStatusRequestUntilItHasNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &member{options: Options{Name: "member"}}
		known := m.getStatus()
		requireDelay := func(description string, known status, expected time.Duration) {
			start := time.Now()
			if _, err := m.serveStatus(t.Context(), &known); err != nil || time.Since(start) != expected {
				t.Errorf("%s: expected a reply after %v, actual after %v with error %v", description, expected, time.Since(start), err)
			}
		}
		requireDelay("not settled", known, 0)
		m.updateSettled(true, known)
		requireDelay("first request", status{Name: "member"}, 0)
		m.storedIndex.Store(7)
		requireDelay("only the index has changed", known, maxReplyDelay)
		time.AfterFunc(time.Millisecond, func() { m.updateSettled(true, status{Name: "member", IsRaftLeader: true}) })
		requireDelay("the status changes", known, time.Millisecond)
		m.updateSettled(true, known)
		time.AfterFunc(time.Millisecond, func() { m.updateSettled(false, known) })
		requireDelay("the leader is lost", known, time.Millisecond)
	})
}
