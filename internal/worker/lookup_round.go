package worker

import "sync"

// lookupRound counts the requests that one query sends to the buckets of a state. The zero value has none. It is safe for concurrent use.
type lookupRound struct {
	mutex         sync.Mutex
	pendingCounts map[string]int // by the address of each store that has been asked
}

// beginRequest counts a request to the store at address as pending, until end is called.
func (r *lookupRound) beginRequest(address string) (end func()) {
	r.addPending(address, 1)
	return func() { r.addPending(address, -1) }
}

func (r *lookupRound) addPending(address string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCounts == nil {
		r.pendingCounts = map[string]int{}
	}
	r.pendingCounts[address] += count
}

// isHalfAnswered reports whether the pending requests are late. While most stores keep the
// worker waiting, the cause is its own link or the load of the whole node, and no other store would be faster.
func (r *lookupRound) isHalfAnswered() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	answeredCount := 0
	for _, pendingCount := range r.pendingCounts {
		if pendingCount == 0 {
			answeredCount++
		}
	}
	return answeredCount >= len(r.pendingCounts)/2
}
