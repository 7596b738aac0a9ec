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
type Budget struct {
	capacityBytes int64

	mutex     sync.Mutex
	usedBytes int64
	admitted  list.List // of *Grant, oldest first
	waiting   list.List // of *Grant, oldest first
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
	if !b.isWatching {
		b.isWatching = true
		go b.watchSlowReaders()
	}
	b.mutex.Unlock()
	select {
	case <-g.admission:
		return g, nil
	case <-ctx.Done():
		g.Release()
		return nil, fmt.Errorf("timed out waiting for %d bytes of the query memory, which is %d bytes", sizeBytes, b.capacityBytes)
	}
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

func (b *Budget) admitWaiting() {
	for element := b.waiting.Front(); element != nil; {
		g := element.Value.(*Grant)
		element = element.Next()
		b.admit(g)
	}
}

// watchSlowReaders runs while requests wait.
func (b *Budget) watchSlowReaders() {
	for b.abortSlowReaders() {
		time.Sleep(slowReaderDelay / 5)
	}
}

// abortSlowReaders reports whether requests still wait.
func (b *Budget) abortSlowReaders() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isWatching = b.waiting.Len() > 0; !b.isWatching {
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
	b.usedBytes -= g.sizeBytes
	b.admitWaiting()
}
