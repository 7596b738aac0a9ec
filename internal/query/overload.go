package query

import (
	"context"
	"runtime"
	"time"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/machine"
)

// suspensionDelay is how long a request waits for a quorum or a failed store before it gives its permit and memory to others.
const suspensionDelay = 25 * time.Millisecond

// getDefaultMinConcurrentRequests leaves each core enough requests to overlap their reads and calls.
func getDefaultMinConcurrentRequests() int { return max(64, 16*machine.GetCoreCount()) }

// errOverloaded is the reply to a request that is refused at once.
var errOverloaded = newUnavailableError("the store has too many requests in progress; retry later, or at another store")

// acquirePermit refuses a new request unless the store can finish it soon. One that isStarted is only counted.
// Status needs no capacity, and streams wait for each other.
func (a *attempt) acquirePermit(isStarted bool) error {
	if a.cost == costOfStatus || a.cost.isStream {
		return nil
	}
	class := memoryCost{ledgerCount: a.cost.ledgerCount, parallelReadCount: min(a.cost.parallelReadCount, 1)}
	limiter, isKnown := a.handler.limiters.Load(class)
	if !isKnown {
		limiter, _ = a.handler.limiters.LoadOrStore(class, &admission.Limiter{MinLimit: a.handler.options.MinConcurrentRequests})
	}
	if a.permit = limiter.(*admission.Limiter).Acquire(isStarted || a.cost.isNeverRefused); a.permit == nil {
		return errOverloaded
	}
	runtime.Gosched() // Requests that wait for a processor are then counted, or refused, before this one computes.
	return nil
}

// bindContext returns ctx for the calls of the attempt.
func (a *attempt) bindContext(ctx context.Context) context.Context {
	return admission.WithSuspension(context.WithValue(ctx, attemptKey{}, a), func() (resume func()) {
		isSuspended := make(chan struct{})
		timer := time.AfterFunc(suspensionDelay, func() {
			a.suspend()
			close(isSuspended)
		})
		return func() {
			if !timer.Stop() {
				<-isSuspended
				a.resume(ctx)
			}
		}
	})
}

func (a *attempt) suspend() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.suspensionCount++
	if a.permit != nil && a.grant != nil {
		a.permit.Suspend()
		a.suspendedBytes = a.grant.GetSizeBytes()
		a.grant.Release()
		a.grant = nil
	}
}

// resume waits for the memory that suspend has released. If ctx ends first, the next call of the backend fails.
func (a *attempt) resume(ctx context.Context) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.suspensionCount--; a.suspensionCount == 0 && a.suspendedBytes > 0 {
		a.permit.Resume()
		a.grant, _ = a.handler.memory.Acquire(ctx, a.suspendedBytes)
		a.suspendedBytes = 0
	}
}
