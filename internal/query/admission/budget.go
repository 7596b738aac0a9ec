// Package admission shares one memory budget among the requests of the query port.
package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"
)

// slowReaderDelay is the time that a reply must have spent waiting for its client to count as slowly read.
const slowReaderDelay = 500 * time.Millisecond

// Budget admits requests while their memory fits. It is safe for concurrent use.
//
// A request is admitted only if as much again stays free, so large requests
// cannot lock out smaller ones. While requests wait, slowly read replies may hold
// half of the budget, and the newest beyond that are aborted: the older ones still finish.
//
// An admitted request that needs more than its estimate waits for that too. One
// at a time may exceed the capacity, so that such requests never wait for each other.
type Budget struct {
	capacityBytes int64

	mutex     sync.Mutex
	usedBytes int64
	admitted  list.List // of *Grant, oldest first
	waiting   list.List // of *Grant, oldest first
	growing   list.List // of *growth, oldest first
	// overdrawn is the grant that may exceed the capacity, until it is released or the sum fits again.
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

	// The fields below are guarded by the budget's mutex.
	element     *list.Element // in waiting, then in admitted
	isAdmitted  bool
	isAborted   bool
	isReleased  bool
	sizeBytes   int64
	blockedTime time.Duration // in finished writes
	writeStart  time.Time     // zero between writes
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
	g.admission, g.element = make(chan struct{}), b.waiting.PushBack(g)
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

func (b *Budget) newTimeoutError(sizeBytes int64) error {
	return fmt.Errorf("timed out waiting for %d bytes of the query memory, which is %d bytes", sizeBytes, b.capacityBytes)
}

// growth is a call of Grant.Grow that waits.
type growth struct {
	grant     *Grant
	sizeBytes int64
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
	pending := &growth{grant: g, sizeBytes: sizeBytes, done: make(chan struct{})}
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
	if b.usedBytes+sizeBytes-g.sizeBytes > b.capacityBytes {
		if b.overdrawn != nil && b.overdrawn != g {
			return false
		}
		b.overdrawn = g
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

// admit reports whether g fits, and then records it. A request larger than the budget runs alone.
func (b *Budget) admit(g *Grant) bool {
	if b.usedBytes > 0 && b.usedBytes+2*g.sizeBytes > b.capacityBytes {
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
	if b.overdrawn != nil && (b.overdrawn.isReleased || b.usedBytes <= b.capacityBytes) {
		b.overdrawn = nil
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
	now, slowBytes := time.Now(), int64(0)
	for element := b.admitted.Front(); element != nil; element = element.Next() {
		g := element.Value.(*Grant)
		if g.isAborted || g.writeStart.IsZero() || g.blockedTime+now.Sub(g.writeStart) < slowReaderDelay {
			continue
		}
		if slowBytes == 0 || slowBytes+g.sizeBytes <= b.capacityBytes/2 {
			slowBytes += g.sizeBytes
		} else {
			g.isAborted = true
			g.abort()
		}
	}
	return true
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
