package httpclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
)

// ErrRetryAfter reports a request that was not sent, since the server's Retry-After has not elapsed.
var ErrRetryAfter = errors.New("its Retry-After allows no request")

// ParseRetryAfter returns the delay that a Retry-After value states, at most 10 minutes, or 0 if it states none.
func ParseRetryAfter(value string, now time.Time) time.Duration {
	if seconds, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(0, min(date.Sub(now), maxRetryAfter))
	}
	return 0
}

// ComputeBackoff returns the jittered delay after consecutive failures. The first retry is immediate.
func ComputeBackoff(failureCount int) time.Duration {
	if failureCount <= 1 {
		return 0
	}
	return addJitter(wait.ComputeBackoff(minBackoff, MaxBackoff, failureCount-1))
}

func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }

// Breaker is the circuit breaker of one server: it holds the server's Retry-After, and the backoff
// after consecutive failures. Its zero value is closed. It is safe for concurrent use.
type Breaker struct {
	mutex          sync.Mutex
	retryAfterTime time.Time
	statusCode     int // of the reply that set retryAfterTime
	backoffTime    time.Time
	failureCount   int
	// firstFailure and lastFailure bound the consecutive failures.
	firstFailure, lastFailure time.Time
}

// RecordRetryAfter allows no request for delay, which a reply with statusCode has stated.
func (b *Breaker) RecordRetryAfter(statusCode int, delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if until := time.Now().Add(delay); delay > 0 && until.After(b.retryAfterTime) {
		b.retryAfterTime, b.statusCode = until, statusCode
	}
}

// RecordAnswer ends the consecutive failures. The server has given a definite answer, even if a bad one.
func (b *Breaker) RecordAnswer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failureCount = 0
}

// RecordFailure records the transient failure of a request that started at start. isThrottled is as in ComputeDelay.
func (b *Breaker) RecordFailure(start time.Time, isThrottled bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount > 0 && !start.After(b.lastFailure) { // Requests that were in flight together count as one failure.
		return
	}
	b.lastFailure = time.Now()
	if b.failureCount++; b.failureCount == 1 {
		b.firstFailure = b.lastFailure
	}
	if until := b.lastFailure.Add(b.computeDelay(b.failureCount, isThrottled)); until.After(b.backoffTime) {
		b.backoffTime = until
	}
}

// ComputeDelay is ComputeBackoff, but if isThrottled, as after a 429, it stays a fraction of the time without a success.
// With exponential backoff, the process that has waited longest for a shared server would be the least likely to get its next free slot.
func (b *Breaker) ComputeDelay(failureCount int, isThrottled bool) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.computeDelay(failureCount, isThrottled)
}

func (b *Breaker) computeDelay(failureCount int, isThrottled bool) time.Duration {
	if !isThrottled {
		return ComputeBackoff(failureCount)
	}
	return min(ComputeBackoff(failureCount), addJitter(max(minBackoff, time.Since(b.firstFailure)/16)))
}

// GetOutageDuration returns how long every request has failed transiently.
func (b *Breaker) GetOutageDuration() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount == 0 {
		return 0
	}
	return time.Since(b.firstFailure)
}

// GetRetryAfterTime returns the time before which the server has asked for no request. It is zero if the server never has.
func (b *Breaker) GetRetryAfterTime() time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.retryAfterTime
}

// IsOpen reports whether Retry-After or the backoff forbids a request at now.
func (b *Breaker) IsOpen(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return now.Before(b.retryAfterTime) || now.Before(b.backoffTime)
}

// WaitForRetryAfter returns nil once Retry-After has elapsed. If that takes over maxWait, it returns ErrRetryAfter without waiting.
func (b *Breaker) WaitForRetryAfter(ctx context.Context, maxWait time.Duration) error {
	for deadline := time.Now().Add(maxWait); ; {
		b.mutex.Lock()
		retryTime, statusCode := b.retryAfterTime, b.statusCode
		b.mutex.Unlock()
		switch delay := time.Until(retryTime); {
		case delay <= 0:
			return nil
		case retryTime.After(deadline):
			return fmt.Errorf("HTTP status %d, and %w until %s", statusCode, ErrRetryAfter, retryTime.UTC().Format(time.RFC3339))
		case !wait.Sleep(ctx, delay):
			return context.Cause(ctx)
		}
	}
}
