package wait

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRetryFollowsItsSchedule(t *testing.T) {
	for name, test := range map[string]struct {
		schedule        Schedule
		timeout         time.Duration
		expectedSeconds []float64
		expectedResult  bool
	}{
		"constant":      {Constant(2 * time.Second), time.Hour, []float64{0, 2, 4, 6, 8}, true},
		"exponential":   {Exponential(time.Second, 5*time.Second), time.Hour, []float64{0, 1, 3, 7, 12}, true},
		"timeout":       {Constant(2 * time.Second), 5 * time.Second, []float64{0, 2, 4}, false},
		"ended context": {Constant(0), 0, []float64{0}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			start := time.Now()
			var actualSeconds []float64
			actualResult := Retry(ctx, test.schedule, func() bool {
				actualSeconds = append(actualSeconds, time.Since(start).Seconds())
				return len(actualSeconds) == 5
			})
			if actualResult != test.expectedResult || !slices.Equal(actualSeconds, test.expectedSeconds) {
				t.Errorf("%s: expected %t after attempts at %v s, actual %t after %v s",
					name, test.expectedResult, test.expectedSeconds, actualResult, actualSeconds)
			}
		})
	}
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	delays := map[int]time.Duration{0: time.Second, 1: time.Second, 3: 4 * time.Second, 7: time.Minute, 1 << 30: time.Minute}
	for failureCount, expected := range delays {
		if actual := ComputeBackoff(time.Second, time.Minute, failureCount); actual != expected {
			t.Errorf("%d failures: expected %v, actual %v", failureCount, expected, actual)
		}
	}
}
