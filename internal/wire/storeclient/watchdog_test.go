package storeclient

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestStallTimeoutIsLongerWhileTheStoreAnswersOtherRequests(t *testing.T) {
	for name, test := range map[string]struct {
		otherAddress            string
		otherDuration, expected time.Duration
	}{
		"another store answers": {"b", time.Minute, 3 * time.Second},
		"the store stops":       {"a", 4 * time.Second, 7 * time.Second},
		"the store answers":     {"a", time.Minute, 15 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, startTime := &Client{StallTimeout: DefaultStallTimeout}, time.Now()
			silent, other := client.startWatchdog(t.Context(), nil), client.startWatchdog(t.Context(), nil)
			silent.mutex.Lock() // its timer is running
			silent.address, other.address = "a", test.otherAddress
			silent.mutex.Unlock()
			other.stop()
			for ; silent.ctx.Err() == nil; synctest.Wait() {
				if time.Since(startTime) <= test.otherDuration {
					other.noteResponse()
				}
				time.Sleep(time.Second)
			}
			if actual := time.Since(startTime); actual != test.expected || !errors.Is(silent.resolveCause(silent.ctx.Err()), ErrStalled) {
				t.Errorf("%s: expected a stall after %v, actual %v", name, test.expected, actual)
			}
		})
	}
}
