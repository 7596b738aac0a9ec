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
