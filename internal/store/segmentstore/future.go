package segmentstore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"ledgersync/internal/wire/protocol"
)

// openTimeout is how long a request waits for a new store to hear from the leader.
const openTimeout = 8 * protocol.HeartbeatInterval

// Future is a Store that opens once its process knows the identity of the node's data. It is safe for concurrent use.
type Future struct {
	storeName string
	store     atomic.Pointer[Store]
	opened    chan struct{}
}

// NewFuture returns a Future without a Store.
func NewFuture(storeName string) *Future {
	return &Future{storeName: storeName, opened: make(chan struct{})}
}

// SetStore may be called once.
func (f *Future) SetStore(store *Store) {
	f.store.Store(store)
	close(f.opened)
}

// GetStore returns nil before SetStore.
func (f *Future) GetStore() *Store { return f.store.Load() }

// Opened returns a channel that SetStore closes.
func (f *Future) Opened() <-chan struct{} { return f.opened }

// WaitForStore returns an error if SetStore is not called within openTimeout.
func (f *Future) WaitForStore(ctx context.Context) (*Store, error) {
	select {
	case <-f.opened:
		return f.GetStore(), nil
	case <-time.After(openTimeout):
		return nil, fmt.Errorf("store %s has not joined the cluster yet", f.storeName)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
