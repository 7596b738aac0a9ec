package worker

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// maxBacklog is the backlog of a replica group up to which an upload looks for no other.
	maxBacklog = 2 * protocol.HeartbeatInterval
	// backlogTimeout keeps the requests to a frozen zone, which most groups have a store in, within one stall timeout of an upload.
	backlogTimeout = storeclient.DefaultStallTimeout / maxComparedGroupCount
	// maxComparedGroupCount bounds the requests for one upload while every store has a backlog.
	maxComparedGroupCount = 3
)

// avoidBacklog returns taken, a result of takeGroup for candidates, or exchanges it for a free one with a shorter backlog.
// Otherwise a slow store would queue one segment of every worker, and finish them long after the other stores.
func (w *worker) avoidBacklog(ctx context.Context, taken []protocol.Member, candidates [][]protocol.Member) []protocol.Member {
	if len(candidates) == 1 {
		return taken
	}
	candidates = slices.Clone(candidates)
	backlog := w.fetchBacklog(ctx, taken)
	for count := 1; count < maxComparedGroupCount && backlog > maxBacklog; count++ {
		other := w.creditRequests.tryTakeGroup(candidates)
		if other == nil {
			break
		}
		if otherBacklog := w.fetchBacklog(ctx, other); otherBacklog < backlog {
			taken, other, backlog = other, taken, otherBacklog
		}
		for _, store := range other {
			w.creditRequests.endRequest(store)
		}
		candidates = slices.DeleteFunc(candidates, func(group []protocol.Member) bool { return slices.Equal(group, other) })
	}
	return taken
}

// fetchBacklog returns the longest backlog of the stores of group. That of a store that does not answer in time is unbounded.
func (w *worker) fetchBacklog(ctx context.Context, group []protocol.Member) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	backlogs := make([]time.Duration, len(group))
	var requests sync.WaitGroup
	for index, store := range group {
		requests.Go(func() {
			var err error
			if backlogs[index], err = w.storeClient.FetchBacklog(ignoreActivity(ctx), store.Address); err != nil {
				backlogs[index] = math.MaxInt64
			}
		})
	}
	requests.Wait()
	return slices.Max(backlogs)
}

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

// tryTakeGroup is takeGroup without waiting.
func (r *creditRequests) tryTakeGroup(candidates [][]protocol.Member) []protocol.Member {
	canceled := make(chan struct{})
	close(canceled)
	return r.takeGroup(candidates, canceled, nil)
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
