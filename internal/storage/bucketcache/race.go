package bucketcache

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// A load that this machine makes slow is raced by another store, and so is one whose link is much slower than that store's.
// One that the mirrors make slow is not, since a second download would only take bandwidth from the first. See journal/served-buckets.md.
const (
	// raceInterval is the time over which the rate of a load is measured.
	raceInterval = defaultStallTimeout / 10
	// minLoadBytesPerSecond is about half of what one core loads.
	minLoadBytesPerSecond = 100 << 20
	// minRivalSpeedup is how much faster a rival must be to continue.
	minRivalSpeedup = 2
	// lostRaceTimeout is how long callers are sent to the rival that has won. That store keeps an idle bucket longer, unless it is full.
	lostRaceTimeout = 15 * useTimeout
	// minLinkSpeedup is how much faster the earlier loads of a rival must have been to show that this store's link is slow.
	minLinkSpeedup = 2 * minRivalSpeedup
)

// ErrRivalLoaded tells a caller of UseOrRace to ask the rival, which has loaded the bucket before this cache.
var ErrRivalLoaded = errors.New("another store has loaded the bucket first")

// Rival is the same bucket in the cache of another store.
type Rival interface {
	// Load calls LoadTentatively there.
	Load(ctx context.Context, urgency Urgency) error
	// GetLoadedBytes calls Cache.GetLoadedBytes there.
	GetLoadedBytes(ctx context.Context) (int64, error)
	// GetLoadRate calls Cache.GetLoadRate there.
	GetLoadRate(ctx context.Context) (bytesPerSecond int64, _ error)
}

// loadAverage is the smoothed size and time of the recent downloads. Their ratio weighs a download by its size.
type loadAverage struct{ sizeBytes, seconds float64 }

func (c *Cache) recordDownload(sizeBytes int64, duration time.Duration) {
	const keptShare = 0.75
	if duration < streamIdleTimeout { // Most of it was buffered before its first read.
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.downloads = loadAverage{keptShare*c.downloads.sizeBytes + float64(sizeBytes), keptShare*c.downloads.seconds + duration.Seconds()}
}

// GetLoadRate returns the bytes of content that a recent download delivered in a second, or 0 before the first.
func (c *Cache) GetLoadRate() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.downloads.sizeBytes / max(c.downloads.seconds, time.Millisecond.Seconds()))
}

type entryKey struct{}

// BeginWait tells the cache that the fetch that has ctx waits for other loads until end is called, so that it
// is not raced for its lack of progress. A load with UrgencyState is raced anyway, since every later chunk would wait for one slow input.
func BeginWait(ctx context.Context) (end func()) {
	if loading, isFetch := ctx.Value(entryKey{}).(*entry); isFetch && loading.getUrgency() != UrgencyState {
		return loading.beginWait()
	}
	return func() {}
}

func (e *entry) beginWait() (end func()) {
	e.waitState.Add(1)
	return func() { e.waitState.Add(1) }
}

// MeterSource returns source, the compressed input of the fetch that has ctx. The time between its reads is this machine's.
func MeterSource(ctx context.Context, source io.Reader) io.Reader {
	if loading, isFetch := ctx.Value(entryKey{}).(*entry); isFetch {
		return &meteredSource{source: source, entry: loading}
	}
	return source
}

type meteredSource struct {
	source     io.Reader
	entry      *entry
	returnTime time.Time // of the last read
}

func (m *meteredSource) Read(buffer []byte) (int, error) {
	if !m.returnTime.IsZero() {
		m.entry.localTime.Add(int64(time.Since(m.returnTime)))
	}
	count, err := m.source.Read(buffer)
	m.returnTime = time.Now()
	return count, err
}

// GetLoadedBytes returns how much content the fetch of a bucket has delivered in all its attempts, or 0.
func (c *Cache) GetLoadedBytes(hash chain.Hash) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[hash]; cached != nil {
		return cached.loadedBytes.Load()
	}
	return 0
}

// LoadTentatively returns nil once a bucket is cached. A fetch that it starts ends with ctx, unless Use has been called for the bucket.
func (c *Cache) LoadTentatively(ctx context.Context, hash chain.Hash, fetch bucketlist.FetchFunc) error {
	cached, err := c.findOrFetch(ctx, hash, fetch, demandWhileWaiting)
	if err != nil {
		return err
	}
	err = cached.waitForLoad(ctx, nil)
	c.abandonLoad(cached, hash, demandWhileWaiting)
	return err
}

// abandonLoad ends the load of loading, unless a caller has asked for it with a higher demand than ended.
func (c *Cache) abandonLoad(loading *entry, hash chain.Hash, ended demand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if loading.demand > ended || loading.bucket != nil || c.entries[hash] != loading {
		return
	}
	delete(c.entries, hash)
	loading.cancel()
	if ended == demandUntilRivalLoads {
		maps.DeleteFunc(c.lostRaceTimes, func(_ chain.Hash, lostAt time.Time) bool { return time.Since(lostAt) >= lostRaceTimeout })
		c.lostRaceTimes[hash] = time.Now()
	}
}

// startRace watches the load of loading until it ends, unless that has been started. It returns loading.rivalLoaded.
func (c *Cache) startRace(loading *entry, hash chain.Hash, rival Rival) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if loading.rivalLoaded == nil && loading.ctx.Err() == nil {
		loaded := make(chan struct{})
		loading.rivalLoaded = loaded
		c.fetches.Go(func() {
			if c.watchLoad(loading, rival) {
				slog.Info("another store has loaded a bucket first", "hash", hash, "local_bytes", loading.loadedBytes.Load())
				c.abandonLoad(loading, hash, demandUntilRivalLoads)
				close(loaded)
			}
		})
	}
	return loading.rivalLoaded
}

// watchLoad reports whether rival has loaded the bucket before the load of e has ended. Each lost race doubles the time to the next.
func (c *Cache) watchLoad(e *entry, rival Rival) bool {
	for interval := raceInterval; ; {
		startBytes, startLocalTime, startWaitState := e.loadedBytes.Load(), e.localTime.Load(), e.waitState.Load()
		if !wait.Sleep(e.ctx, interval) {
			return false
		}
		bytesPerSecond := float64(e.loadedBytes.Load()-startBytes) / interval.Seconds()
		if bytesPerSecond >= minLoadBytesPerSecond || e.waiterCount.Load() == 0 {
			continue
		}
		isLocallyBound := time.Duration(e.localTime.Load()-startLocalTime) > interval/2
		// Its disk may block, or it may not reach the mirrors. The rival's download then takes nothing from it.
		isBlocked := bytesPerSecond == 0 && startWaitState%2 == 0 && e.waitState.Load() == startWaitState
		if !isLocallyBound && !isBlocked && !c.hasSlowerLink(e, rival, bytesPerSecond) {
			continue
		}
		if e.runRace(rival) {
			return true
		}
		interval *= 2
	}
}

// hasSlowerLink reports whether rival has downloaded much faster than both this cache and the load of e, which advances at
// bytesPerSecond. Neither a load without progress nor one slow file among fast ones says anything about the link.
func (c *Cache) hasSlowerLink(e *entry, rival Rival, bytesPerSecond float64) bool {
	if bytesPerSecond == 0 {
		return false
	}
	rivalRate, err := rival.GetLoadRate(e.ctx)
	return err == nil && float64(rivalRate) > minLinkSpeedup*max(bytesPerSecond, float64(c.GetLoadRate()))
}

// runRace has rival load the bucket for as long as that is much faster or neither has begun, and reports whether it has finished.
func (e *entry) runRace(rival Rival) bool {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	startBytes := e.loadedBytes.Load()
	monitor.Go(func() {
		defer cancel()
		for wait.Sleep(ctx, raceInterval) {
			rivalBytes, err := rival.GetLoadedBytes(ctx)
			if err != nil || rivalBytes < minRivalSpeedup*(e.loadedBytes.Load()-startBytes) {
				return
			}
		}
	})
	return rival.Load(ctx, e.getUrgency()) == nil
}
