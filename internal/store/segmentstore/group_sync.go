package segmentstore

import (
	"sync"

	"ledgersync/internal/platform/wait"
)

// groupSync lets concurrent writers share one sync.
type groupSync struct {
	runSync   func() error
	syncMutex wait.Mutex // held during a sync
	mutex     sync.Mutex
	next      *syncGroup // the group whose sync has not started
}

type syncGroup struct {
	done chan struct{}
	err  error
}

func newGroupSync(runSync func() error) *groupSync {
	return &groupSync{runSync: runSync}
}

// wait returns the result of a sync that starts after the call.
func (g *groupSync) wait() error {
	g.mutex.Lock()
	if group := g.next; group != nil {
		g.mutex.Unlock()
		<-group.done
		return group.err
	}
	group := &syncGroup{done: make(chan struct{})}
	g.next = group
	g.mutex.Unlock()

	g.syncMutex.Lock()
	defer g.syncMutex.Unlock()
	g.mutex.Lock()
	g.next = nil
	g.mutex.Unlock()
	group.err = g.runSync()
	close(group.done)
	return group.err
}
