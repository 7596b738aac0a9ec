// Package coreslot shares a fixed number of cores among CPU-bound tasks by priority, which goroutines lack.
// A task gives way only when it calls Acquire again. See journal/store-scheduling.md.
package coreslot

import (
	"slices"
	"sync"
	"time"
)

const (
	// idleTimeout is how long a stream keeps its slot for one block. One that takes longer is waiting for the network or the disk.
	idleTimeout = 10 * time.Millisecond
	// waitTimeout is when a stream processes a block without a slot, so that its peers never see it stall.
	waitTimeout = 200 * time.Millisecond
)

// Pool is safe for concurrent use.
type Pool struct {
	idleTimeout time.Duration

	mutex     sync.Mutex
	freeCount int
	waiters   []*Task // by descending priority, and then in order of arrival
}

// NewPool returns a pool of slotCount slots.
func NewPool(slotCount int) *Pool { return NewStreamPool(slotCount, idleTimeout) }

// NewStreamPool returns a pool whose slots return idleTimeout after AcquireForBlock. With a long one they also share a link.
func NewStreamPool(slotCount int, idleTimeout time.Duration) *Pool {
	return &Pool{freeCount: slotCount, idleTimeout: idleTimeout}
}

// Task is one user of a Pool. It belongs to one goroutine.
type Task struct {
	pool    *Pool
	granted chan struct{}
	idle    *time.Timer

	// Guarded by Pool.mutex.
	priority  int
	holdsSlot bool
}

// NewTask returns a task without a slot. The caller ends it with Release.
func (p *Pool) NewTask() *Task { return &Task{pool: p, granted: make(chan struct{}, 1)} }

// Acquire returns once t holds a slot and no task of a higher priority waits for one.
func (t *Task) Acquire(priority int) {
	if t.joinQueue(priority) {
		<-t.granted
	}
}

// joinQueue reports false if t may keep the slot that it holds. Otherwise t.granted receives its next one.
func (t *Task) joinQueue(priority int) bool {
	p := t.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if t.holdsSlot && (len(p.waiters) == 0 || p.waiters[0].priority <= priority) {
		return false
	}
	index := slices.IndexFunc(p.waiters, func(other *Task) bool { return other.priority < priority })
	if index < 0 {
		index = len(p.waiters)
	}
	t.priority, p.waiters = priority, slices.Insert(p.waiters, index, t)
	t.returnSlot()
	return true
}

// leaveQueue reports whether t has received a slot meanwhile.
func (t *Task) leaveQueue() bool {
	p := t.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, t); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
	} else {
		<-t.granted
	}
	return t.holdsSlot
}

// AcquireForBlock is Acquire for the next block of a stream, which may block on I/O. It
// waits at most waitTimeout, and the slot returns by itself after the pool's idle timeout.
func (t *Task) AcquireForBlock(priority int) (hasSlot bool) {
	hasSlot = true
	if t.idle != nil {
		t.idle.Stop()
	}
	if t.joinQueue(priority) {
		select {
		case <-t.granted:
		case <-time.After(waitTimeout):
			hasSlot = t.leaveQueue()
		}
	}
	if t.idle == nil {
		t.idle = time.AfterFunc(t.pool.idleTimeout, t.Release)
	} else {
		t.idle.Reset(t.pool.idleTimeout)
	}
	return hasSlot
}

// Release returns the slot, if t holds one. Any goroutine may call it.
func (t *Task) Release() {
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	t.returnSlot()
}

// returnSlot frees the slot of t, if it has one, and grants the free slots. It requires Pool.mutex.
func (t *Task) returnSlot() {
	p := t.pool
	if t.holdsSlot {
		t.holdsSlot = false
		p.freeCount++
	}
	for ; p.freeCount > 0 && len(p.waiters) > 0; p.waiters = p.waiters[1:] {
		p.freeCount--
		p.waiters[0].holdsSlot = true
		p.waiters[0].granted <- struct{}{}
	}
}
