package trust

import (
	"time"

	"ledgersync/internal/platform/httpclient"
)

const (
	// RetryInterval is the least time between two attempts at a file without a good copy.
	RetryInterval = httpclient.StallTimeout / 2
	// retrySpacing separates the attempts at different files.
	retrySpacing = RetryInterval / 20
)

// RetryQueue gives out the times of retries, so that their rate is bounded however many files have no good copy.
type RetryQueue struct{ lastTime time.Time }

// ReserveTime returns when to try a file again that failed at now. The one that
// the watermark waits for is urgent, and does not wait for the others.
func (q *RetryQueue) ReserveTime(now time.Time, isUrgent bool) time.Time {
	retryTime := now.Add(RetryInterval)
	if isUrgent {
		return retryTime
	}
	if next := q.lastTime.Add(retrySpacing); next.After(retryTime) {
		retryTime = next
	}
	q.lastTime = retryTime
	return retryTime
}
