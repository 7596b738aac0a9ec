package wait

import (
	"context"
	"time"
)

// Schedule returns the delay after failureCount consecutive failures, which is at least 1.
type Schedule func(failureCount int) time.Duration

// Constant returns the schedule that always waits for interval.
func Constant(interval time.Duration) Schedule {
	return func(int) time.Duration { return interval }
}

// Exponential returns the schedule of ComputeBackoff.
func Exponential(first, limit time.Duration) Schedule {
	return func(failureCount int) time.Duration { return ComputeBackoff(first, limit, failureCount) }
}

// Retry calls attempt until it returns true, with the delays of schedule between the calls. It returns
// false if ctx ends first. It calls attempt at least once, even if ctx has already ended.
func Retry(ctx context.Context, schedule Schedule, attempt func() (isDone bool)) bool {
	for failureCount := 1; !attempt(); failureCount++ {
		if !Sleep(ctx, schedule(failureCount)) {
			return false
		}
	}
	return true
}

// ComputeBackoff returns the delay after failureCount consecutive failures: first after one, twice as much after
// each further one, and at most limit. It is for state machines, which store a retry time instead of calling Retry.
func ComputeBackoff(first, limit time.Duration, failureCount int) time.Duration {
	delay := first
	for ; failureCount > 1 && delay < limit; failureCount-- {
		delay *= 2
	}
	return min(delay, limit)
}
