package worker

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// Credit gives a slow store fewer segments, but one object can be more than a store's share of a whole sync. So a transfer
// of an object that lags behind its source is raced by one to another store, the rival. See journal/large-objects.md.
const (
	// raceInterval is the time over which the rate of a transfer is measured.
	raceInterval = httpclient.StallTimeout / 5
	// maxObjectLag is how long a transfer may need for the bytes that its source has already.
	maxObjectLag = 4 * raceInterval
	// maxRivalLagRatio is the part of the first transfer's lag up to which a rival continues.
	// A rival that wins costs a later move into the replica group, so it must gain more than noise.
	maxRivalLagRatio = 0.75
)

// racedObject is an object that is being transferred.
type racedObject struct {
	id segment.ObjectID
	// getAvailableBytes returns how much of the object its source has.
	getAvailableBytes func(context.Context) int64
}

// findLargestObject returns nil if the segment in s has no object.
func (s *spool) findLargestObject(l *lease) (largest *racedObject) {
	largestBytes := int64(-1)
	addObject := func(object *racedObject, sizeBytes int64) {
		if sizeBytes > largestBytes {
			largest, largestBytes = object, sizeBytes
		}
	}
	for id, object := range s.objects {
		addObject(&racedObject{id, func(context.Context) int64 { return object.sizeBytes }}, object.sizeBytes)
	}
	for _, object := range s.clonedObjects {
		addObject(&racedObject{object.id, func(context.Context) int64 { return object.getFetchedBytes() }}, max(object.statedBytes, 0))
	}
	for _, bucket := range s.remoteObjects {
		addObject(bucket.getRacedObject(l, bucket.getSourceAddress(l)), bucket.SizeBytes())
	}
	return largest
}

// sendOrRace calls u.send for store, which is one of u.holders. If a rival finishes first, it replaces store there.
func (u *replicaUpload) sendOrRace(ctx context.Context, store protocol.Member, onGranted func()) error {
	if u.object == nil {
		return u.send(ctx, store.Address, false, onGranted)
	}
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	var hasRivalWon bool
	monitor.Go(func() {
		if hasRivalWon = u.watchTransfer(ctx, store); hasRivalWon {
			cancel()
		}
	})
	err := u.send(ctx, store.Address, false, onGranted)
	// The monitor needs u.mutex, whose holder may be waiting for another upload's request to end.
	onGranted()
	cancel()
	if monitor.Wait(); hasRivalWon {
		u.removeHolder(store)
		// A copy outlives its request, and would go on taking the link of the slow store. After an error it only wastes time.
		u.worker.leaseGroup.Go(func() {
			_ = u.worker.storeClient.ReleaseObject(ignoreActivity(context.WithoutCancel(ctx)), store.Address, u.object.id.String())
		})
		return nil
	}
	return err
}

// watchTransfer reports whether a rival of store has finished before ctx has ended. Each lost race doubles the time to the next.
func (u *replicaUpload) watchTransfer(ctx context.Context, store protocol.Member) bool {
	tried := []protocol.Member{store}
	own := &transferMeter{upload: u, address: store.Address}
	for interval := raceInterval; wait.Sleep(ctx, interval); {
		// Before its first byte, a transfer waits for credit or for its source.
		lag := own.measureLag(ctx, u.object.getAvailableBytes(ignoreActivity(ctx)), interval)
		if own.startBytes = own.sizeBytes; own.sizeBytes == 0 || lag <= maxObjectLag.Seconds() {
			continue
		}
		rival, isFound := u.addRival(store, tried)
		if !isFound {
			return false
		}
		if u.runRace(ctx, own, rival) {
			slog.Info("another store has received an object first", "id", u.object.id, "store", store.Name, "rival", rival.Name)
			return true
		}
		u.removeHolder(rival)
		own.startBytes, tried, interval = own.sizeBytes, append(tried, rival), 2*interval
	}
	return false
}

// runRace sends to rival for as long as that is projected to finish well before own, and reports whether it has finished.
func (u *replicaUpload) runRace(ctx context.Context, own *transferMeter, rival protocol.Member) bool {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, other := time.Now(), &transferMeter{upload: u, address: rival.Address}
	monitor.Go(func() {
		defer cancel()
		for wait.Sleep(ctx, raceInterval) {
			availableBytes, elapsed := u.object.getAvailableBytes(ignoreActivity(ctx)), time.Since(startTime)
			// The rival is asked first, since a slow store also answers late.
			if other.measureLag(ctx, availableBytes, elapsed) > maxRivalLagRatio*own.measureLag(ctx, availableBytes, elapsed) {
				return
			}
		}
	})
	return u.send(ctx, rival.Address, true, func() {}) == nil
}

// addRival adds to u.holders the first store, other than tried, that could replace store without sharing a zone with another holder.
func (u *replicaUpload) addRival(store protocol.Member, tried []protocol.Member) (_ protocol.Member, isFound bool) {
	stores, _, _ := u.worker.getStores()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(u.holders), func(holder protocol.Member) bool { return holder == store })
	candidates, _ := protocol.SplitByZone(stores, u.listUntried(stores, tried), others)
	if len(candidates) == 0 {
		return protocol.Member{}, false
	}
	u.holders = append(u.holders, candidates[0])
	return candidates[0], true
}

func (u *replicaUpload) removeHolder(store protocol.Member) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.holders = slices.DeleteFunc(u.holders, func(holder protocol.Member) bool { return holder == store })
}

// transferMeter measures how the object of upload grows on the store at address.
type transferMeter struct {
	upload                *replicaUpload
	address               string
	startBytes, sizeBytes int64
}

// measureLag returns the seconds that the store needs to reach availableBytes, if it has grown from startBytes in elapsed.
func (m *transferMeter) measureLag(ctx context.Context, availableBytes int64, elapsed time.Duration) float64 {
	// A store that does not answer has made no progress.
	client := m.upload.worker.storeClient
	if sizeBytes, err := client.FetchObjectProgress(ignoreActivity(ctx), m.address, m.upload.object.id.String()); err == nil {
		m.sizeBytes = sizeBytes
	}
	return float64(max(availableBytes-m.sizeBytes, 0)) / float64(max(m.sizeBytes-m.startBytes, 1)) * elapsed.Seconds()
}

// ignoreActivity returns ctx for requests that are not the progress of a lease.
func ignoreActivity(ctx context.Context) context.Context {
	return activity.WithObserver(ctx, func() {})
}
