package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// objectRetryInterval paces the attempts to start an object while its bucket loads.
// They fail until the load has passed the size that needs one.
const objectRetryInterval = maxStoreBackoff

// objectPreparation is the work of the stores on the object of a remoteBucket, ahead of the upload of its segment.
type objectPreparation struct {
	done chan struct{}
	// holders are the stores that have the object, one for each replica, or nil after a failure. They are set before done is closed.
	holders []protocol.Member
	// trusted holds the address of each of holders, until an upload relies on it.
	trusted sync.Map
	// observer is that of the upload, once it waits. Until then the work is not the progress of a lease.
	observer atomic.Pointer[func()]
}

// startObjectPreparation has a store load the bucket, and the stores that should receive its segment make its object meanwhile.
// It drops errors, since the upload repeats what has failed.
func (b *remoteBucket) startObjectPreparation(l *lease) {
	p := &objectPreparation{done: make(chan struct{})}
	b.preparation.Store(p)
	ctx := activity.WithObserver(l.ctx, func() {
		if observe := p.observer.Load(); observe != nil {
			(*observe)()
		}
	})
	loaded := make(chan struct{})
	l.worker.leaseGroup.Go(func() {
		defer close(loaded)
		_ = b.loadAtStore(l, true) // After an error the size is 0.
	})
	l.worker.leaseGroup.Go(func() {
		defer close(p.done)
		for isLoading := true; isLoading && p.holders == nil; {
			select {
			case <-loaded:
				if isLoading = false; !segment.NeedsObject(b.SizeBytes()) {
					return
				}
			case <-time.After(objectRetryInterval):
			}
			p.holders = b.replicateObject(ctx, l)
		}
		for _, store := range p.holders {
			p.trusted.Store(store.Address, nil)
		}
	})
}

// checkNeedsObject reports whether the bucket needs an object, as soon as a store has loaded it or has begun to encode one.
func (b *remoteBucket) checkNeedsObject(l *lease) (bool, error) {
	loaded := make(chan error, 1)
	l.worker.leaseGroup.Go(func() { loaded <- b.loadAtStore(l, false) })
	for {
		select {
		case err := <-loaded:
			return segment.NeedsObject(b.SizeBytes()), err
		case <-time.After(objectRetryInterval):
			if b.getRacedObject(l, b.getSourceAddress(l)).getAvailableBytes(l.getBackgroundContext()) > 0 {
				return true, nil
			}
		}
	}
}

// getSourceAddress returns the store that has the bucket or is asked first for it, or "" if no store is connected.
func (b *remoteBucket) getSourceAddress(l *lease) string {
	connected, _ := b.listConnectedRoutes(l)
	if routes := moveToFront(connected, b.holder.getAddress()); len(routes) > 0 {
		return routes[0].Address
	}
	return ""
}

// getRacedObject returns the bucket's object, whose copies follow the store at sourceAddress.
func (b *remoteBucket) getRacedObject(l *lease, sourceAddress string) *racedObject {
	return &racedObject{id: b.id, getAvailableBytes: func(ctx context.Context) int64 {
		sizeBytes, _ := l.worker.storeClient.FetchObjectProgress(ctx, sourceAddress, b.id.String()) // No copy lags behind 0.
		return sizeBytes
	}}
}

// replicateObject makes one attempt to give the object to the stores of the segment's group or their rivals. It returns those, or nil.
func (b *remoteBucket) replicateObject(ctx context.Context, l *lease) []protocol.Member {
	sourceAddress := b.getSourceAddress(l)
	u := &replicaUpload{lease: l, key: l.getPlacementKey(b.id.Checkpoint), object: b.getRacedObject(l, sourceAddress)}
	u.send = func(ctx context.Context, address string, isRival bool, _ func()) error {
		return b.requestObject(ctx, l, address, sourceAddress, isRival)
	}
	stores := u.chooseStores(ctx, func(stores []protocol.StoreInfo, replicaCount int) [][]protocol.Member {
		return preferGroupWith(u.listGroups(stores, replicaCount), sourceAddress)
	})
	u.holders = append(u.holders, stores...)
	group, ctx := errgroup.WithContext(ctx)
	for _, store := range stores {
		group.Go(func() error { return u.sendOrRace(ctx, store, func() {}) })
	}
	if group.Wait() != nil {
		return nil
	}
	return u.holders
}

// preferGroupWith returns the first of groups that has the store at address, which saves one transfer of an object, or else groups.
func preferGroupWith(groups [][]protocol.Member, address string) [][]protocol.Member {
	for _, group := range groups {
		if slices.ContainsFunc(group, func(store protocol.Member) bool { return store.Address == address }) {
			return [][]protocol.Member{group}
		}
	}
	return groups
}

// requestObject has the store at address encode the object if it is the source, and otherwise copy it from there.
func (b *remoteBucket) requestObject(ctx context.Context, l *lease, address, sourceAddress string, isRival bool) error {
	peerAddress, request := sourceAddress, l.worker.storeClient.ProduceObject
	if peerAddress == address {
		peerAddress = ""
	}
	if isRival {
		request = l.worker.storeClient.RaceObject
	}
	_, err := request(ctx, address, peerAddress, b.id.String())
	return err
}

// waitForObjects waits for the preparations of buckets, or until ctx ends. It returns the holders of the largest object, or nil.
func waitForObjects(ctx context.Context, buckets []*remoteBucket) (holders []protocol.Member) {
	var largestBytes int64
	for _, bucket := range buckets {
		p := bucket.preparation.Load()
		if p == nil {
			continue
		}
		p.observer.Store(new(activity.GetObserver(ctx)))
		select {
		case <-p.done:
		case <-ctx.Done():
			return nil
		}
		if bucket.SizeBytes() > largestBytes {
			holders, largestBytes = p.holders, bucket.SizeBytes()
		}
	}
	return holders
}

// produceObject returns nil once the store at address has the bucket's object.
// If the source cannot supply it, that store loads the bucket itself, unless isRival.
func (b *remoteBucket) produceObject(ctx context.Context, l *lease, address string, isRival bool) error {
	if p := b.preparation.Load(); p != nil {
		if _, isTrusted := p.trusted.LoadAndDelete(address); isTrusted {
			return nil
		}
	}
	err := b.requestObject(ctx, l, address, b.getSourceAddress(l), isRival)
	// A load would not help a store that is full or silent.
	if err != nil && !isRival && !errors.Is(err, storeclient.ErrDiskFull) && !errors.Is(err, storeclient.ErrStalled) {
		route := storeclient.BucketRoute{Address: address, CommitCheckpoint: b.getCommitCheckpoint()}
		if holder := b.holder.getAddress(); holder != address {
			route.PeerAddress = holder
		}
		if _, err = l.worker.storeClient.QueryBucket(ctx, route, b.id.Hash, nil); err == nil {
			_, err = l.worker.storeClient.ProduceObject(ctx, address, "", b.id.String())
		}
	}
	if errors.Is(err, storeclient.ErrMirrorsUnavailable) {
		// The next attempt copies the object from the store that answers.
		present := b.replayer.lease.Load()
		if _, err := b.query(present.ctx, present, new(lookupRound), nil); err != nil {
			return fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
		}
	}
	if errors.Is(err, storeclient.ErrNotFound) || errors.Is(err, storeclient.ErrDiskFull) {
		return fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
	}
	return err
}
