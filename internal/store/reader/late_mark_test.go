package reader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// The last miss has no errUnmarked, since the mark arrives between the miss and its explanation.
func TestReadSucceedsIfTheMarkArrivesDuringAnyMiss(t *testing.T) {
	errMiss := errors.New("no store has a copy")
	r := new(Reader)
	r.options.ObserveWait = func(Wait, time.Duration) {}
	r.local.Store(new(localStore))
	for unmarkedCount := range 2 * len(retryDelays) {
		for _, isMarkedInTheEnd := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				attemptCount := 0
				err := r.runAttempts(t.Context(), "", func(*localStore, time.Time) error {
					attemptCount++
					switch {
					case attemptCount <= unmarkedCount:
						return errors.Join(errMiss, errUnmarked)
					case attemptCount == unmarkedCount+1 || !isMarkedInTheEnd:
						return errMiss
					}
					return nil
				})
				maxAttemptCount := max(unmarkedCount+2, len(retryDelays)+1)
				if (err == nil) != isMarkedInTheEnd || attemptCount > maxAttemptCount {
					t.Errorf("after %d unmarked misses: expected success %t within %d attempts, actual %v after %d",
						unmarkedCount, isMarkedInTheEnd, maxAttemptCount, err, attemptCount)
				}
			})
		}
	}
}
