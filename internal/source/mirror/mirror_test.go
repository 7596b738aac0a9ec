package mirror

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

func TestConcurrencyAfter429GrowsSlowlyAndRecovers(t *testing.T) {
	m, start := newMirror("mirror"), time.Unix(1e9, 0)
	m.configure(nil, protocol.MirrorConfig{})
	m.inFlight = 5
	m.applyBackoff(&statusError{code: http.StatusTooManyRequests, retryAfter: time.Second}, start, start)
	for elapsed := time.Second; elapsed <= time.Minute; elapsed += 10 * time.Millisecond {
		if m.recordSuccess(archive.CategoryLedger, start.Add(elapsed)); elapsed < 5*time.Second && int(m.window) != 4 {
			t.Fatalf("window after %s: expected the 4 accepted requests, actual %.1f", elapsed, m.window)
		}
	}
	if m.window != DefaultMaxConcurrency {
		t.Errorf("window after a minute: expected %d, actual %.1f", DefaultMaxConcurrency, m.window)
	}
}

func TestBackoffAfter429GrowsWithTimeAndNotWithAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMirror("mirror")
		for start := time.Now(); time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
			now := time.Now()
			if m.breaker.IsOpen(now) {
				continue
			}
			m.applyBackoff(&statusError{code: http.StatusTooManyRequests}, now, now)
			if m.breaker.IsOpen(now.Add(time.Second / 16)) {
				t.Fatalf("delay after %s: expected at most %s, actual more", now.Sub(start), time.Second/16)
			}
		}
	})
}
