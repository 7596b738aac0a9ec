package httpclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
)

// maxGateWait is how long RetryGate.Wait blocks. The caller may have another server.
const maxGateWait = 2 * time.Second

// ErrRetryAfter reports a request that was not sent, since the server's Retry-After has not elapsed.
var ErrRetryAfter = errors.New("its Retry-After allows no request")

// RetryGate delays all requests to one server until its Retry-After has elapsed.
// It is safe for concurrent use. A nil RetryGate delays nothing.
type RetryGate struct {
	mutex      sync.Mutex
	retryTime  time.Time
	statusCode int // of the reply that set retryTime
}

// RecordReply records a failed reply. delay is the result of ParseRetryAfter.
func (g *RetryGate) RecordReply(statusCode int, delay time.Duration) {
	if g == nil || delay <= 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if retryTime := time.Now().Add(delay); retryTime.After(g.retryTime) {
		g.retryTime, g.statusCode = retryTime, statusCode
	}
}

// Wait returns nil once a request may be sent. If that takes over maxGateWait, it returns ErrRetryAfter without waiting.
func (g *RetryGate) Wait(ctx context.Context) error {
	if g == nil {
		return nil
	}
	for deadline := time.Now().Add(maxGateWait); ; {
		g.mutex.Lock()
		retryTime, statusCode := g.retryTime, g.statusCode
		g.mutex.Unlock()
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
