// Package wait holds the ways in which a goroutine waits for time or for another goroutine.
package wait

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Signal wakes the one goroutine that receives from it. Notifications that
// arrive before the next receive merge into one.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// ComputeBackoff returns the delay after failureCount consecutive failures: first after
// one, twice as much after each further one, and at most limit.
func ComputeBackoff(first, limit time.Duration, failureCount int) time.Duration {
	delay := first
	for ; failureCount > 1 && delay < limit; failureCount-- {
		delay *= 2
	}
	return min(delay, limit)
}
