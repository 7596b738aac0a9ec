package worker

import (
	"slices"
	"sync"

	"ledgersync/internal/wire/protocol"
)

// creditRequests limits a worker to one upload that waits for credit at each store. Its other
// segments go to the replica groups that grant credit, so a slow store receives fewer of them and
// delays only one. It is safe for concurrent use. See journal/flow-control.md.
type creditRequests struct {
	mutex     sync.Mutex
	isPending map[string]bool // by store name
	queue     []*groupChoice  // in order of arrival
}

// groupChoice is an upload that waits for a group. It sets chosen, and then closes isChosen.
type groupChoice struct {
	candidates [][]protocol.Member
	chosen     []protocol.Member
	isChosen   chan struct{}
}

// takeGroup waits for the first of candidates in which no store has a pending request. Each of its stores then has one,
// until endRequest. It returns nil if canceled or changed is closed first.
func (r *creditRequests) takeGroup(candidates [][]protocol.Member, canceled, changed <-chan struct{}) (group []protocol.Member) {
	choice := &groupChoice{candidates: candidates, isChosen: make(chan struct{})}
	r.update(func() { r.queue = append(r.queue, choice) })
	select {
	case <-choice.isChosen:
	case <-canceled:
	case <-changed:
	}
	r.update(func() {
		r.queue = slices.DeleteFunc(r.queue, func(other *groupChoice) bool { return other == choice })
		group = choice.chosen
	})
	return group
}

// endRequest must be called once for each store that takeGroup has returned.
func (r *creditRequests) endRequest(store protocol.Member) {
	r.update(func() { delete(r.isPending, store.Name) })
}

// update calls modify under the mutex, and then assigns the free groups to the waiting uploads.
func (r *creditRequests) update(modify func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isPending == nil {
		r.isPending = map[string]bool{}
	}
	modify()
	isFree := func(group []protocol.Member) bool {
		return !slices.ContainsFunc(group, func(store protocol.Member) bool { return r.isPending[store.Name] })
	}
	r.queue = slices.DeleteFunc(r.queue, func(choice *groupChoice) bool {
		index := slices.IndexFunc(choice.candidates, isFree)
		if index < 0 {
			return false
		}
		choice.chosen = choice.candidates[index]
		for _, store := range choice.chosen {
			r.isPending[store.Name] = true
		}
		close(choice.isChosen)
		return true
	})
}
