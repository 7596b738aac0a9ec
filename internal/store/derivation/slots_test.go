package derivation

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/wait"
)

func TestClientsThatTimeOutAndRetryAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, slotCount, workDuration, timeout = 40, 2, 4 * time.Second, 10 * time.Second
		pool := &slotPool{freeCount: slotCount}
		// A third of the slots' time may go to attempts that time out.
		overall, cancel := context.WithTimeout(t.Context(), clientCount*workDuration/slotCount*3/2)
		defer cancel()
		var clients sync.WaitGroup
		var finishedCount, runningCount atomic.Int32
		attempt := func() (isFinished bool) {
			ctx, cancel := context.WithTimeout(overall, timeout)
			defer cancel()
			if pool.acquireSlot(ctx) != nil {
				return false
			}
			defer pool.releaseSlot()
			defer runningCount.Add(-1)
			if count := runningCount.Add(1); count > slotCount {
				t.Errorf("expected at most %d slots in use, actual %d", slotCount, count)
			}
			return wait.Sleep(ctx, workDuration)
		}
		for range clientCount {
			clients.Go(func() {
				for overall.Err() == nil {
					if attempt() {
						finishedCount.Add(1)
						return
					}
				}
			})
			time.Sleep(timeout / clientCount)
		}
		if clients.Wait(); finishedCount.Load() != clientCount || pool.freeCount != slotCount {
			t.Errorf("expected %d finished clients and %d free slots, actual %d and %d", clientCount, slotCount, finishedCount.Load(), pool.freeCount)
		}
	})
}

func TestClientsThatRepeatTheirRequestsStarveNoWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, workDuration = 9, 100 * time.Millisecond
		pool := &slotPool{freeCount: 1}
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), 2*clientCount*workDuration)
					err := pool.acquireSlot(ctx)
					if cancel(); err != nil {
						t.Errorf("a waiter had no slot after %d other requests", 2*clientCount)
						return
					}
					time.Sleep(workDuration)
					pool.releaseSlot()
				}
			})
		}
		clients.Wait()
	})
}
