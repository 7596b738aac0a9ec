package derivation

import (
	"context"
	"slices"
	"sync"
)

// slotPool bounds concurrent work, and gives a free slot to the newest and to the oldest waiter in turn. Clients give up after a timeout
// and retry, so in order of arrival each would get its slot just before its timeout, and none would finish. In the reverse
// order, clients that repeat their requests would starve an old waiter. It is safe for concurrent use.
type slotPool struct {
	mutex        sync.Mutex
	freeCount    int
	waiters      []chan struct{} // oldest first
	isOldestNext bool
}

// acquireSlot waits for a slot until ctx ends. Unless it fails, the caller must call releaseSlot.
func (p *slotPool) acquireSlot(ctx context.Context) error {
	granted := make(chan struct{})
	p.update(func() { p.waiters = append(p.waiters, granted) })
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	p.update(func() {
		if index := slices.Index(p.waiters, granted); index >= 0 {
			p.waiters = slices.Delete(p.waiters, index, index+1)
		} else {
			p.freeCount++
		}
	})
	return ctx.Err()
}

func (p *slotPool) releaseSlot() { p.update(func() { p.freeCount++ }) }

// update calls modify under the mutex, and then grants the free slots.
func (p *slotPool) update(modify func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for modify(); p.freeCount > 0 && len(p.waiters) > 0; p.freeCount-- {
		index := len(p.waiters) - 1
		if p.isOldestNext {
			index = 0
		}
		close(p.waiters[index])
		p.waiters, p.isOldestNext = slices.Delete(p.waiters, index, index+1), !p.isOldestNext
	}
}
