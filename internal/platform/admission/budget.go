// Package admission shares a memory budget among requests, and refuses those that exceed the throughput.
package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync"
)

// Budget admits requests while their memory fits. It is safe for concurrent use.
//
// A request fits if as much again, or a quarter of the capacity, stays free, so large requests cannot lock out smaller ones.
// One request that does not fit runs outside the capacity: the one that has waited longest. So no request needs an idle store.
// No holder of a grant waits for more, so holders never wait for each other.
// A semaphore does neither: it admits in order of arrival, and a holder cannot state that its size has changed.
type Budget struct {
	capacityBytes int64

	mutex     sync.Mutex
	usedBytes int64
	waiting   list.List // of *Grant, oldest first
	// outside is the grant that does not count against the capacity, until it is released or fits.
	outside *Grant
}

// NewBudget returns a budget of capacityBytes.
func NewBudget(capacityBytes int64) *Budget { return &Budget{capacityBytes: capacityBytes} }

// Grant is the memory of one admitted request.
type Grant struct {
	budget    *Budget
	admission chan struct{}

	// The fields below are guarded by the budget's mutex.
	element   *list.Element // nil unless the request waits
	sizeBytes int64
}

// TryAcquire returns nil unless sizeBytes are available at once. The caller must call Release.
func (b *Budget) TryAcquire(sizeBytes int64) *Grant {
	g := &Grant{budget: b, sizeBytes: sizeBytes}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.admit(g) {
		return nil
	}
	return g
}

// Acquire waits until sizeBytes are available or ctx ends. The caller must call Release.
func (b *Budget) Acquire(ctx context.Context, sizeBytes int64) (*Grant, error) {
	g := &Grant{budget: b, sizeBytes: sizeBytes}
	b.mutex.Lock()
	if b.admit(g) {
		b.mutex.Unlock()
		return g, nil
	}
	g.admission = make(chan struct{})
	g.element = b.waiting.PushBack(g)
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

// HasWaitingRequest reports whether a call of Acquire waits.
func (b *Budget) HasWaitingRequest() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waiting.Len() > 0
}

func (b *Budget) getFreeBytes() int64 {
	if b.outside != nil {
		return b.capacityBytes - b.usedBytes + b.outside.sizeBytes
	}
	return b.capacityBytes - b.usedBytes
}

// hasCapacityFor reports whether g, which is waiting or outside, fits.
func (b *Budget) hasCapacityFor(g *Grant) bool {
	return g.sizeBytes+min(g.sizeBytes, b.capacityBytes/4) <= b.getFreeBytes()
}

// claimOutside reports whether g may run outside the capacity.
func (b *Budget) claimOutside(g *Grant) bool {
	if b.outside == nil {
		b.outside = g
	}
	return b.outside == g
}

// admit reports whether g may run, and then records it.
func (b *Budget) admit(g *Grant) bool {
	if !b.hasCapacityFor(g) && !b.claimOutside(g) {
		return false
	}
	if g.element != nil {
		b.waiting.Remove(g.element)
		g.element = nil
		close(g.admission)
	}
	b.usedBytes += g.sizeBytes
	return true
}

func (b *Budget) admitWaiting() {
	if b.outside != nil && b.hasCapacityFor(b.outside) {
		b.outside = nil
	}
	for element := b.waiting.Front(); element != nil; {
		g := element.Value.(*Grant)
		element = element.Next()
		b.admit(g)
	}
}

// GetSizeBytes returns the memory that the grant holds.
func (g *Grant) GetSizeBytes() int64 {
	g.budget.mutex.Lock()
	defer g.budget.mutex.Unlock()
	return g.sizeBytes
}

// TryGrow raises the grant to at least sizeBytes, unless the request would have to wait for them.
func (g *Grant) TryGrow(sizeBytes int64) bool {
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	addedBytes := max(sizeBytes-g.sizeBytes, 0)
	if addedBytes > b.getFreeBytes() && !b.claimOutside(g) {
		return false
	}
	b.usedBytes += addedBytes
	g.sizeBytes += addedBytes
	return true
}

// Resize states the memory that the request holds now. It never waits: the memory exists already.
func (g *Grant) Resize(sizeBytes int64) {
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes += sizeBytes - g.sizeBytes
	g.sizeBytes = sizeBytes
	b.admitWaiting()
}

// Release returns the memory. It has no effect on nil, or if it is repeated. No other call may follow.
func (g *Grant) Release() {
	if g == nil {
		return
	}
	b := g.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if g.element != nil {
		b.waiting.Remove(g.element)
		g.element = nil
		return
	}
	b.usedBytes -= g.sizeBytes
	g.sizeBytes = 0
	b.admitWaiting()
}
