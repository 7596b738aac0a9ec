package mirror

import (
	"net/http"
	"testing"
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
	m, start := newMirror("mirror"), time.Unix(1e9, 0)
	for now := start; now.Sub(start) < time.Second; now = m.blockedUntil.Add(time.Millisecond) {
		m.applyBackoff(&statusError{code: http.StatusTooManyRequests}, now, now)
		if delay := m.blockedUntil.Sub(now); delay > time.Second/16 {
			t.Fatalf("delay after %s: expected at most %s, actual %s", now.Sub(start), time.Second/16, delay)
		}
	}
}
