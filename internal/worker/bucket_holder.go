package worker

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/wire/storeclient"
)

// maxLateTime is how long the consecutive lookups of a bucket may be late in all, before another store loads it.
// It is below the stall timeout, so that a slow store costs no more than a silent one.
const maxLateTime = storeclient.DefaultStallTimeout / 2

// bucketHolder is the store that answers for a remoteBucket. The zero value has none. It is safe for concurrent use.
type bucketHolder struct {
	mutex    sync.Mutex
	state    holderState
	lateTime time.Duration
	// lateAddresses are the former holders that were late. Lookups return to one only if the present holder fails, so that they end.
	lateAddresses []string
	// changed is closed when state changes. It is nil while nobody has asked for it.
	changed chan struct{}
}

type holderState struct {
	// address is empty until a store has answered. A store that returns after a failure would have to load the bucket again.
	address string
	// isMoving is true while another store loads the bucket, because that one has failed or is late.
	isMoving bool
}

func (h *bucketHolder) getState() (_ holderState, changed <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return h.state, h.changed
}

func (h *bucketHolder) getAddress() string {
	state, _ := h.getState()
	return state.address
}

// waitForMove returns nil once the bucket is moving.
func (h *bucketHolder) waitForMove(ctx context.Context) error {
	for state, changed := h.getState(); !state.isMoving; state, changed = h.getState() {
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// updateState applies update, and reports whether that has changed the state.
func (h *bucketHolder) updateState(update func(*holderState)) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.state
	if update(&h.state); h.state == previous {
		return false
	}
	if h.changed != nil {
		close(h.changed)
	}
	h.changed, h.lateTime = nil, 0
	return true
}

// addLateTime reports whether the holder has exceeded maxLateTime.
func (h *bucketHolder) addLateTime(lateTime time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lateTime += lateTime
	return h.lateTime >= maxLateTime
}

// listRivals records that the holder is late, and returns those of routes that have not been.
func (h *bucketHolder) listRivals(routes []storeclient.BucketRoute) []storeclient.BucketRoute {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !slices.Contains(h.lateAddresses, h.state.address) {
		h.lateAddresses = append(h.lateAddresses, h.state.address)
	}
	wasLate := func(route storeclient.BucketRoute) bool { return slices.Contains(h.lateAddresses, route.Address) }
	return slices.DeleteFunc(slices.Clone(routes), wasLate)
}

func (h *bucketHolder) resetLateTime() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lateTime = 0
}

// startMove has the first of rivals that can load the bucket do so, and then makes it the holder.
// Until then lookups stay at formerAddress, since a store that is only busy answers again much sooner.
func (b *remoteBucket) startMove(l *lease, formerAddress string, rivals []storeclient.BucketRoute) {
	if len(rivals) == 0 {
		return
	}
	if !b.holder.updateState(func(state *holderState) { state.isMoving = true }) {
		return
	}
	ctx := l.ctx
	if b.hasInputs {
		ctx = l.getBackgroundContext()
	}
	l.worker.leaseGroup.Go(func() {
		defer b.holder.updateState(func(state *holderState) { state.isMoving = false })
		startTime := time.Now()
		for index, route := range rivals {
			route = b.completeRoute(route, formerAddress)
			route.AllowsRace = index+1 < len(rivals) && rivals[index+1].Address == route.PeerAddress
			if _, err := l.worker.storeClient.QueryBucket(ctx, route, b.id.Hash, nil); err == nil {
				b.holder.updateState(func(state *holderState) { state.address = route.Address })
				slog.Debug("lookups moved", "hash", b.id.Hash, "from", formerAddress, "to", route.Address, "duration", time.Since(startTime))
				return
			}
		}
	})
}

// replaceAddress makes address the holder, unless a move has replaced former meanwhile.
func (s *holderState) replaceAddress(former, address string) {
	if s.address == former {
		s.address = address
	}
}
