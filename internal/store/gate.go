package store

import "sync"

// requestGate lets a store wait for its requests, so that none outlives Run.
type requestGate struct {
	mutex    sync.Mutex
	isClosed bool
	running  sync.WaitGroup
}

// enter reports false after close. Otherwise the caller must call leave.
func (g *requestGate) enter() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed {
		g.running.Add(1)
	}
	return !g.isClosed
}

func (g *requestGate) leave() { g.running.Done() }

// close returns once every request has left.
func (g *requestGate) close() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.running.Wait()
}
