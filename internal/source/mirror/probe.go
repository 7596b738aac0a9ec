package mirror

import (
	"context"
	"time"
)

type probeKey struct{}

// WithProbe returns a context whose fetches report the mirrors' present answers. They repeat a transient failure
// twice instead of until the transient timeout. Other fetches cannot delay them: they ignore the backoff
// of a mirror, though not its Retry-After, and share one connection beyond its MaxConcurrency.
func WithProbe(ctx context.Context) context.Context { return context.WithValue(ctx, probeKey{}, true) }

// IsProbe reports whether ctx derives from WithProbe.
func IsProbe(ctx context.Context) bool { return ctx.Value(probeKey{}) != nil }

// isBlocked reports whether the breaker of m allows f no request at now.
func (f *fetch) isBlocked(m *mirror, now time.Time) bool {
	if f.isProbe {
		return now.Before(m.breaker.GetRetryAfterTime())
	}
	return m.breaker.IsOpen(now)
}

// reserveProbeSlot returns a candidate whose reserved connection f may use, or nil. It requires Pool.mutex.
func (f *fetch) reserveProbeSlot(now time.Time) *mirror {
	for _, m := range f.listCandidates(nil, now) {
		if m.probeFetch == nil || m.probeFetch == f && len(f.running) == 0 {
			m.probeFetch = f
			return m
		}
	}
	return nil
}
