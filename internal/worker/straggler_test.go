package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/wait"
)

func TestStragglerIsRepeatedOnceWhenItsLeaseWaitsForIt(t *testing.T) {
	for name, test := range map[string]struct {
		uploadTime, awaitedTime, expected time.Duration
	}{
		"fast upload":         {4 * time.Second, 0, 4 * time.Second},
		"awaited straggler":   {time.Minute, 0, time.Minute + 4500*time.Millisecond},
		"awaited later":       {time.Minute, 10 * time.Second, 70 * time.Second},
		"replay is not ended": {time.Minute, time.Hour, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			isAwaited := func() bool { return time.Since(startTime) >= test.awaitedTime }
			requireNoError(t, retryStraggler(t.Context(), 4e6, isAwaited, func(ctx context.Context) error {
				wait.Sleep(ctx, test.uploadTime)
				return ctx.Err()
			}))
			requireEqual(t, name, test.expected, time.Since(startTime))
		})
	}
}
