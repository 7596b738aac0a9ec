// Package admission shares one memory budget among requests.
package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// slowReaderDelay is the time that a reply must have spent waiting for its client to count as slowly read.
	slowReaderDelay = 500 * time.Millisecond
	// preemptionDelay is how long a request waits before it aborts a reply that alone holds over half of the capacity, if that seems stalled.
	preemptionDelay = 2 * time.Second
)

// Budget admits requests while their memory fits. It is safe for concurrent use.
//
// A request fits if as much again, or a quarter of the capacity, stays free, so large requests
// cannot lock out smaller ones. An admitted request that needs more than its estimate waits for that too.
//
// One request that does not fit runs outside the capacity: the one that has waited longest. So no request
// needs an idle store or excludes the others, and growing requests never wait for each other.
//
// While requests wait, slowly read replies may hold half of the capacity, and the
// newest beyond that are spilled to disk, or else aborted: the older ones still finish.
type Budget struct {
	capacityBytes int64

	mutex     sync.Mutex
	usedBytes int64
	admitted  list.List // of *Grant, oldest first
	waiting   list.List // of *Grant, oldest first
	growing   list.List // of *growth, oldest first
	// overdrawn is the grant that does not count against the capacity, until it is released or fits.
	overdrawn *Grant
	// isWatching is true while a goroutine looks for slow readers.
	isWatching bool
}

// NewBudget returns a budget of capacityBytes.
func NewBudget(capacityBytes int64) *Budget { return &Budget{capacityBytes: capacityBytes} }

// Grant is the memory of one admitted request.
type Grant struct {
	budget    *Budget
	abort     func()
	admission chan struct{}
	waitStart time.Time

	// The fields below are guarded by the budget's mutex.
	element    *list.Element // in waiting, then in admitted
	isAdmitted bool
	isAborted  bool
	spill      func() bool // see SetSpill
	isReleased bool
	// hasPreempted is true if another reply was aborted for it.
	hasPreempted bool
	sizeBytes    int64
	blockedTime  time.Duration // in finished writes
	writeStart   time.Time     // zero between writes
}

// Acquire waits until sizeBytes fit or ctx ends. The budget may call abort, which
// must not block, to make a write to the client fail. The caller must call Release.
func (b *Budget) Acquire(ctx context.Context, sizeBytes int64, abort func()) (*Grant, error) {
	g := &Grant{budget: b, abort: abort, sizeBytes: sizeBytes}
	b.mutex.Lock()
	if b.admit(g) {
		b.mutex.Unlock()
		return g, nil
	}
	g.admission, g.waitStart, g.element = make(chan struct{}), time.Now(), b.waiting.PushBack(g)
	b.startWatching()
	b.mutex.Unlock()
	select {
	case <-g.admission:
		return g, nil
	case <-ctx.Done():
		g.Release()
		return nil, b.newTimeoutError(sizeBytes)
	}
}

// TryAcquireProtected returns a grant that is never aborted, since all grants fit in the half
// of the capacity that slow clients may hold. Otherwise it returns nil. abort is as for Acquire, and applies if a grant grows.
func (b *Budget) TryAcquireProtected(sizeBytes int64, abort func()) *Grant {
	g := &Grant{budget: b, abort: abort, sizeBytes: sizeBytes}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedBytes+sizeBytes > b.capacityBytes/2 || !b.admit(g) {
		return nil
	}
	return g
}

// SetSpill gives the budget an alternative to abort. spill must not block, and reports whether writes no longer wait for the client.
func (g *Grant) SetSpill(spill func() bool) {
	g.budget.mutex.Lock()
	defer g.budget.mutex.Unlock()
	g.spill = spill
}

func (b *Budget) newTimeoutError(sizeBytes int64) error {
	return fmt.Errorf("timed out waiting for %d bytes of the query memory, which is %d bytes", sizeBytes, b.capacityBytes)
}

// growth is a call of Grant.Grow that waits.
type growth struct {
	grant     *Grant
	sizeBytes int64
	waitStart time.Time
	done      chan struct{}
}

// Grow raises the grant to at least sizeBytes before the request allocates them. It waits until they fit or ctx ends.
func (g *Grant) Grow(ctx context.Context, sizeBytes int64) error {
	b := g.budget
	b.mutex.Lock()
	if b.grow(g, sizeBytes) {
		b.mutex.Unlock()
		return nil
	}
	pending := &growth{grant: g, sizeBytes: sizeBytes, waitStart: time.Now(), done: make(chan struct{})}
	element := b.growing.PushBack(pending)
	b.startWatching()
	b.mutex.Unlock()
	select {
	case <-pending.done:
		return nil
	case <-ctx.Done():
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.growing.Remove(element)
		return b.newTimeoutError(sizeBytes)
	}
}

// grow reports whether g may have sizeBytes, and then records them.
func (b *Budget) grow(g *Grant, sizeBytes int64) bool {
	if sizeBytes <= g.sizeBytes || g.isReleased {
		return true
	}
	if sizeBytes-g.sizeBytes > b.getFreeBytes() && !b.claimOverdraft(g) {
		return false
	}
	b.usedBytes, g.sizeBytes = b.usedBytes+sizeBytes-g.sizeBytes, sizeBytes
	return true
}

// GetUsedBytes returns the sum of all grants.
func (b *Budget) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

func (b *Budget) getFreeBytes() int64 {
	if b.overdrawn != nil {
		return b.capacityBytes - b.usedBytes + b.overdrawn.sizeBytes
	}
	return b.capacityBytes - b.usedBytes
}

// hasCapacityFor reports whether g, which is waiting or overdrawn, fits.
func (b *Budget) hasCapacityFor(g *Grant) bool {
	return g.sizeBytes+min(g.sizeBytes, b.capacityBytes/4) <= b.getFreeBytes()
}

func (b *Budget) claimOverdraft(g *Grant) bool {
	if b.overdrawn == nil {
		b.overdrawn = g
	}
	return b.overdrawn == g
}

// measureWaits returns how long the oldest Acquire and the oldest Grow have waited, or -1 if none does.
func (b *Budget) measureWaits() (acquireWait, growWait time.Duration) {
	acquireWait, growWait = -1, -1
	if oldest := b.waiting.Front(); oldest != nil {
		acquireWait = time.Since(oldest.Value.(*Grant).waitStart)
	}
	if oldest := b.growing.Front(); oldest != nil {
		growWait = time.Since(oldest.Value.(*growth).waitStart)
	}
	return acquireWait, growWait
}

// admit reports whether g may run, and then records it.
func (b *Budget) admit(g *Grant) bool {
	if !b.hasCapacityFor(g) && !b.claimOverdraft(g) {
		return false
	}
	if g.element != nil {
		b.waiting.Remove(g.element)
		close(g.admission)
	}
	g.isAdmitted, g.element = true, b.admitted.PushBack(g)
	b.usedBytes += g.sizeBytes
	return true
}

// admitWaiting serves the admitted requests first, since they free their memory when they finish.
func (b *Budget) admitWaiting() {
	if b.overdrawn != nil && (b.overdrawn.isReleased || b.hasCapacityFor(b.overdrawn)) {
		b.overdrawn = nil
		if acquireWait, growWait := b.measureWaits(); acquireWait > growWait {
			b.admit(b.waiting.Front().Value.(*Grant))
		}
	}
	for element := b.growing.Front(); element != nil; {
		pending, next := element.Value.(*growth), element.Next()
		if b.grow(pending.grant, pending.sizeBytes) {
			b.growing.Remove(element)
			close(pending.done)
		}
		element = next
	}
	for element := b.waiting.Front(); element != nil; {
		g := element.Value.(*Grant)
		element = element.Next()
		b.admit(g)
	}
}

// startWatching looks for slow readers while requests wait.
func (b *Budget) startWatching() {
	if !b.isWatching {
		b.isWatching = true
		go func() {
			for b.abortSlowReaders() {
				time.Sleep(slowReaderDelay / 5)
			}
		}()
	}
}

// abortSlowReaders reports whether requests still wait.
func (b *Budget) abortSlowReaders() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isWatching = b.waiting.Len()+b.growing.Len() > 0; !b.isWatching {
		return false
	}
	acquireWait, growWait := b.measureWaits()
	now, slowBytes, mayExemptOne, mayPreempt := time.Now(), int64(0), true, max(acquireWait, growWait) >= preemptionDelay
	for element := b.admitted.Front(); element != nil; element = element.Next() {
		g := element.Value.(*Grant)
		if g.isAborted || g.writeStart.IsZero() || g.blockedTime+now.Sub(g.writeStart) < slowReaderDelay {
			continue
		}
		switch {
		case slowBytes+g.sizeBytes <= b.capacityBytes/2:
			slowBytes += g.sizeBytes
		case g.spill != nil && g.spill():
			g.writeStart = now // The end of this write does not show that the client has read.
		case mayExemptOne && g.sizeBytes > b.capacityBytes/2 && (!mayPreempt || !g.seemsStalled(now)):
			mayExemptOne = false
		default:
			g.isAborted = true
			g.abort()
			if g.sizeBytes > b.capacityBytes/2 {
				b.protectOldestWaiters()
			}
		}
	}
	return true
}

// seemsStalled reports whether the client of g, which is writing, may have stopped reading. One that has received data that it had
// made the reply wait for is only slow. So may be one that has replaced another: slow clients that retry would abort each other forever.
// Only the connection's write timeout ends those.
func (g *Grant) seemsStalled(now time.Time) bool {
	return now.Sub(g.writeStart) >= slowReaderDelay && g.blockedTime < slowReaderDelay && !g.hasPreempted
}

func (b *Budget) protectOldestWaiters() {
	if oldest := b.waiting.Front(); oldest != nil {
		oldest.Value.(*Grant).hasPreempted = true
	}
	if oldest := b.growing.Front(); oldest != nil {
		oldest.Value.(*growth).grant.hasPreempted = true
	}
}

// Resize states the memory that the request holds now. It never waits: the memory exists already.
func (g *Grant) Resize(sizeBytes int64) {
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isSmaller := sizeBytes < g.sizeBytes
	b.usedBytes, g.sizeBytes = b.usedBytes+sizeBytes-g.sizeBytes, sizeBytes
	if isSmaller {
		b.admitWaiting()
	}
}

// TimeWrite calls write, which sends to the client, and records how long that takes.
func (g *Grant) TimeWrite(write func()) {
	g.budget.mutex.Lock()
	g.writeStart = time.Now()
	g.budget.mutex.Unlock()
	write()
	g.budget.mutex.Lock()
	defer g.budget.mutex.Unlock()
	g.blockedTime, g.writeStart = g.blockedTime+time.Since(g.writeStart), time.Time{}
}

// IsAborted reports whether the budget has called abort.
func (g *Grant) IsAborted() bool {
	g.budget.mutex.Lock()
	defer g.budget.mutex.Unlock()
	return g.isAborted
}

// Release returns the memory. The holder calls it exactly once.
func (g *Grant) Release() {
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !g.isAdmitted {
		b.waiting.Remove(g.element)
		return
	}
	b.admitted.Remove(g.element)
	b.usedBytes, g.isReleased = b.usedBytes-g.sizeBytes, true
	b.admitWaiting()
}
