package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/wait"
)

func acquireWithTimeout(t *testing.T, budget *Budget, sizeBytes int64, abort func()) *Grant {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	grant, _ := budget.Acquire(ctx, sizeBytes, abort)
	return grant
}

// newOverdrawnBudget returns a budget of 100 bytes in which a request of 1,000 runs outside the capacity.
func newOverdrawnBudget(t *testing.T) (*Budget, *Grant) {
	budget := NewBudget(100)
	return budget, acquireWithTimeout(t, budget, 1000, nil)
}

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, overdrawn := newOverdrawnBudget(t)
		first, second := acquireWithTimeout(t, budget, 30, nil), acquireWithTimeout(t, budget, 30, nil)
		if acquireWithTimeout(t, budget, 30, nil) != nil {
			t.Fatal("a third large request was admitted")
		}
		acquireWithTimeout(t, budget, 10, nil).Release()
		time.AfterFunc(time.Second, func() { first.Resize(5) })
		third := acquireWithTimeout(t, budget, 30, nil)
		if actual := budget.GetUsedBytes(); actual != 1065 {
			t.Fatalf("used bytes: expected 1065, actual %d", actual)
		}
		for _, grant := range []*Grant{first, second, third, overdrawn} {
			grant.Release()
		}
		acquireWithTimeout(t, budget, 1000, nil).Release()
		time.Sleep(time.Second)
	})
}

func TestOnlyTheNewestSlowReadersAreAbortedAndOnlyUnderPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, _ := newOverdrawnBudget(t)
		var grants []*Grant
		for range 9 {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			grant := acquireWithTimeout(t, budget, 10, cancel)
			grants = append(grants, grant)
			go func() {
				defer grant.Release()
				grant.TimeWrite(func() { <-ctx.Done() })
			}()
		}
		time.Sleep(time.Minute)
		if slices.ContainsFunc(grants, (*Grant).IsAborted) {
			t.Fatal("a reply was aborted although no request waited")
		}
		acquireWithTimeout(t, budget, 10, nil).Release()
		for index, grant := range grants {
			if expected := index >= 5; grant.IsAborted() != expected {
				t.Errorf("reply %d aborted: expected %t, actual %t", index, expected, !expected)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestGrowingRequestsExceedTheCapacityOneAtATimeAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes, finalBytes = 100, 40
		budget := NewBudget(capacityBytes)
		var requests sync.WaitGroup
		for range 50 {
			grant := acquireWithTimeout(t, budget, 1, nil)
			requests.Go(func() {
				defer grant.Release()
				for sizeBytes := int64(10); sizeBytes <= finalBytes; sizeBytes += 10 {
					time.Sleep(time.Millisecond)
					if err := grant.Grow(t.Context(), sizeBytes); err != nil || budget.GetUsedBytes() > capacityBytes+finalBytes {
						t.Errorf("growth to %d: %d bytes are used, error %v", sizeBytes, budget.GetUsedBytes(), err)
					}
				}
			})
		}
		requests.Wait()

		first, second := acquireWithTimeout(t, budget, 1, nil), acquireWithTimeout(t, budget, 1, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if first.Grow(ctx, 500) != nil || second.Grow(ctx, capacityBytes+1) == nil {
			t.Error("expected the first request to exceed the capacity, and the second to time out")
		}
		first.Release()
		second.Release()
		if second.Grow(t.Context(), 50) != nil || budget.GetUsedBytes() != 0 {
			t.Errorf("%d bytes are used after all releases", budget.GetUsedBytes())
		}
		time.Sleep(time.Second)
	})
}

func TestOversizedAndSmallRequestsDoNotExcludeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		for _, sizeBytes := range []int64{2, 1000, 51, 10} {
			if acquireWithTimeout(t, budget, sizeBytes, nil) == nil {
				t.Errorf("a request of %d bytes was refused with %d bytes in use", sizeBytes, budget.GetUsedBytes())
			}
		}
		if acquireWithTimeout(t, budget, 1000, nil) != nil {
			t.Error("a second oversized request was admitted")
		}
		time.Sleep(time.Second)
	})
}

func TestOversizedSlowReaderIsAbortedOnceAnotherRequestNeedsItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		slow := acquireWithTimeout(t, budget, 1000, cancel)
		go func() {
			defer slow.Release()
			slow.TimeWrite(func() { <-ctx.Done() })
		}()
		time.Sleep(time.Minute)
		if acquireWithTimeout(t, budget, 10, nil) == nil || slow.IsAborted() {
			t.Error("expected a small request to run beside the slow reader")
		}
		if acquireWithTimeout(t, budget, 1000, nil) == nil || !slow.IsAborted() {
			t.Error("expected an oversized request to replace the slow reader")
		}
		time.Sleep(time.Second)
	})
}

func TestOversizedReaderThatKeepsReadingIsNotPreempted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		reading := acquireWithTimeout(t, budget, 1000, func() {})
		go func() {
			defer reading.Release()
			for range 80 {
				reading.TimeWrite(func() { time.Sleep(64 * time.Millisecond) })
			}
		}()
		if acquireWithTimeout(t, budget, 1000, nil) == nil || reading.IsAborted() {
			t.Error("expected the second request to run after the first has finished")
		}
		time.Sleep(time.Second)
	})
}

func TestOversizedDownloadsThatRetryFinishAtAnyRate(t *testing.T) {
	for _, writeDuration := range []time.Duration{520 * time.Millisecond, 3 * time.Second, 29 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			budget, deadline := NewBudget(100), time.Now().Add(time.Hour)
			attemptDownload := func() (isComplete bool) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				grant := acquireWithTimeout(t, budget, 1000, cancel)
				if grant == nil {
					return false
				}
				defer grant.Release()
				for range 20 {
					grant.TimeWrite(func() { wait.Sleep(ctx, writeDuration) })
				}
				return !grant.IsAborted()
			}
			var clients sync.WaitGroup
			for range 3 {
				clients.Go(func() {
					for ; !attemptDownload(); time.Sleep(time.Second) {
						if time.Now().After(deadline) {
							t.Errorf("%v for each write: a download has not finished", writeDuration)
							return
						}
					}
				})
			}
			clients.Wait()
			time.Sleep(time.Second)
		})
	}
}
