package worker

import (
	"context"
	"slices"
	"sync"

	"ledgersync/internal/wire/protocol"
)

// creditRequests limits a worker to one upload that waits for credit at each store. Its other
// segments go to the stores that grant credit, so a slow store receives fewer of them and
// delays only one. It is safe for concurrent use. See journal/flow-control.md.
type creditRequests struct {
	mutex     sync.Mutex
	isPending map[string]bool // by store name
	queue     []*storeChoice  // in order of arrival
}

// storeChoice is an upload that waits for a store. chosen is closed if no candidate is left.
type storeChoice struct {
	candidates *[]protocol.Member
	chosen     chan protocol.Member
}

// takeStore removes a store from candidates and returns it. With needsCredit that is the first one
// without a pending request, for which it waits. The request is then pending until endRequest,
// which is idempotent. isFound is false if candidates is empty or ctx has ended.
func (r *creditRequests) takeStore(ctx context.Context, candidates *[]protocol.Member, needsCredit bool) (store protocol.Member, endRequest func(), isFound bool) {
	if !needsCredit {
		r.update(func() {
			if isFound = len(*candidates) > 0 && ctx.Err() == nil; isFound {
				store, *candidates = (*candidates)[0], (*candidates)[1:]
			}
		})
		return store, func() {}, isFound
	}
	choice := &storeChoice{candidates: candidates, chosen: make(chan protocol.Member, 1)}
	r.update(func() { r.queue = append(r.queue, choice) })
	defer context.AfterFunc(ctx, func() { r.update(func() { *candidates = nil }) })()
	store, isFound = <-choice.chosen
	return store, sync.OnceFunc(func() { r.update(func() { delete(r.isPending, store.Name) }) }), isFound
}

// update calls modify under the mutex, and then assigns the free stores to the waiting uploads.
func (r *creditRequests) update(modify func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isPending == nil {
		r.isPending = map[string]bool{}
	}
	modify()
	r.queue = slices.DeleteFunc(r.queue, func(choice *storeChoice) bool {
		candidates := *choice.candidates
		index := slices.IndexFunc(candidates, func(store protocol.Member) bool { return !r.isPending[store.Name] })
		switch {
		case index >= 0:
			r.isPending[candidates[index].Name] = true
			choice.chosen <- candidates[index]
			*choice.candidates = slices.Delete(candidates, index, index+1)
		case len(candidates) == 0:
			close(choice.chosen)
		default:
			return false
		}
		return true
	})
}
