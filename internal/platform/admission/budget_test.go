package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func acquireWithTimeout(t *testing.T, budget *Budget, sizeBytes int64) *Grant {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	grant, _ := budget.Acquire(ctx, sizeBytes)
	return grant
}

// newOverdrawnBudget returns a budget of 100 bytes in which a request of 1,000 runs outside the capacity.
func newOverdrawnBudget(t *testing.T) (*Budget, *Grant) {
	budget := NewBudget(100)
	return budget, acquireWithTimeout(t, budget, 1000)
}

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, overdrawn := newOverdrawnBudget(t)
		first, second := acquireWithTimeout(t, budget, 30), acquireWithTimeout(t, budget, 30)
		if acquireWithTimeout(t, budget, 30) != nil {
			t.Fatal("a third large request was admitted")
		}
		acquireWithTimeout(t, budget, 10).Release()
		time.AfterFunc(time.Second, func() { first.Resize(5) })
		third := acquireWithTimeout(t, budget, 30)
		if actual := budget.GetUsedBytes(); actual != 1065 {
			t.Fatalf("used bytes: expected 1065, actual %d", actual)
		}
		for _, grant := range []*Grant{first, second, third, overdrawn} {
			grant.Release()
		}
		acquireWithTimeout(t, budget, 1000).Release()
	})
}

func TestGrowingRequestsExceedTheCapacityOneAtATimeAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes, finalBytes = 100, 40
		budget := NewBudget(capacityBytes)
		var requests sync.WaitGroup
		for range 50 {
			grant := acquireWithTimeout(t, budget, 1)
			requests.Go(func() {
				for sizeBytes := int64(10); sizeBytes <= finalBytes; sizeBytes += 10 {
					time.Sleep(time.Millisecond)
					if !grant.TryGrow(sizeBytes) {
						grant.Release()
						grant = acquireWithTimeout(t, budget, sizeBytes)
					}
					if grant == nil || budget.GetUsedBytes() > capacityBytes+finalBytes {
						t.Errorf("growth to %d: %d bytes are used, grant %v", sizeBytes, budget.GetUsedBytes(), grant)
						return
					}
				}
				grant.Release()
			})
		}
		requests.Wait()

		first, second := acquireWithTimeout(t, budget, 1), acquireWithTimeout(t, budget, 1)
		if !first.TryGrow(500) || second.TryGrow(capacityBytes+1) {
			t.Error("expected only the first request to exceed the capacity")
		}
		for _, grant := range []*Grant{first, second, second, nil} {
			grant.Release()
		}
		if budget.GetUsedBytes() != 0 || budget.TryAcquire(500) == nil {
			t.Errorf("expected an idle budget after all releases, actual %d used bytes", budget.GetUsedBytes())
		}
	})
}

func TestOversizedAndSmallRequestsDoNotExcludeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		for _, sizeBytes := range []int64{2, 1000, 51, 10} {
			if acquireWithTimeout(t, budget, sizeBytes) == nil {
				t.Errorf("a request of %d bytes was refused with %d bytes in use", sizeBytes, budget.GetUsedBytes())
			}
		}
		if acquireWithTimeout(t, budget, 1000) != nil {
			t.Error("a second oversized request was admitted")
		}
	})
}
