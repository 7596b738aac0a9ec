package bucketcache_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/coreslot"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
)

// blockDelay keeps a load on its stream slot. A bucket of the fixture then takes loadDuration.
const (
	blockDelay   = 60 * time.Millisecond
	loadDuration = 49 * blockDelay
)

// startLoad asks for a bucket with rank, and returns the time until it has loaded.
func (f *fixture) startLoad(hash chain.Hash, rank bucketcache.Rank, fetch bucketlist.FetchFunc) <-chan time.Duration {
	result, startTime := make(chan time.Duration, 1), time.Now()
	go func() {
		if err := f.Use(bucketcache.WithRank(f.t.Context(), rank), hash, fetch, func(*bucketlist.ServedBucket) error { return nil }); err != nil {
			f.t.Errorf("load with rank %+v: %v", rank, err)
		}
		result <- time.Since(startTime)
	}()
	synctest.Wait()
	return result
}

func (f *fixture) addBuckets(count int) (hashes []chain.Hash) {
	for range count {
		hashes = append(hashes, f.addBucket())
	}
	return hashes
}

func TestLoadsEndInTheOrderOfTheirRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		ranks := []bucketcache.Rank{
			{Urgency: bucketcache.UrgencyBackground, Checkpoint: 63}, {Urgency: bucketcache.UrgencyBackground, Checkpoint: 127},
			{Checkpoint: 383}, {Checkpoint: 319}, {Checkpoint: 255}, {Checkpoint: 191},
		}
		var results []<-chan time.Duration
		for index, hash := range f.addBuckets(len(ranks)) {
			results = append(results, f.startLoad(hash, ranks[index], f.newSlowFetch(blockDelay, 0)))
		}
		var durations []time.Duration
		for _, result := range results {
			durations = append(durations, <-result)
		}
		isOrdered := max(durations[4], durations[5]) < min(durations[2], durations[3]) &&
			max(durations[2], durations[3]) < min(durations[0], durations[1])
		if !isOrdered || durations[5] > loadDuration*11/10 {
			t.Fatalf("expected the last two loads after about %v, and the first two last; actual %v", loadDuration, durations)
		}
	})
}

func TestQueuedLoadSendsNoRequestUntilAnUrgentCallerPromotesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		hashes, fetch := f.addBuckets(3), f.newSlowFetch(blockDelay, 0)
		newer := bucketcache.Rank{Checkpoint: 127}
		first, second := f.startLoad(hashes[0], newer, fetch), f.startLoad(hashes[1], newer, fetch)
		background := f.startLoad(hashes[2], bucketcache.Rank{Urgency: bucketcache.UrgencyBackground, Checkpoint: 63}, fetch)
		if time.Sleep(time.Second); f.fetchCount.Load() != 2 {
			t.Errorf("expected 2 fetches, actual %d", f.fetchCount.Load())
		}
		if duration := <-f.startLoad(hashes[2], bucketcache.Rank{Checkpoint: 63}, fetch); duration > loadDuration*12/10 {
			t.Errorf("expected the promoted load after about %v, actual %v", loadDuration, duration)
		}
		_, _, _ = <-first, <-second, <-background
	})
}

func TestStalledLoadsDoNotHoldBackAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		hashes, fetch := f.addBuckets(3), f.newSlowFetch(time.Second, 0)
		first, second := f.startLoad(hashes[0], bucketcache.Rank{}, fetch), f.startLoad(hashes[1], bucketcache.Rank{}, fetch)
		if duration := <-f.startLoad(hashes[2], bucketcache.Rank{Urgency: bucketcache.UrgencyBackground}, f.fetch); duration > time.Second/2 {
			t.Errorf("expected the background load within 500ms, actual %v", duration)
		}
		_, _ = <-first, <-second
	})
}

func TestUninterruptibleLoadYieldsToNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		hashes, fetch := f.addBuckets(3), f.newSlowFetch(blockDelay, 0)
		merge := func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
			bucketcache.BeginUninterruptible(ctx)
			return fetch(ctx, hash, consume)
		}
		background := f.startLoad(hashes[0], bucketcache.Rank{Urgency: bucketcache.UrgencyBackground}, merge)
		first, second := f.startLoad(hashes[1], bucketcache.Rank{}, fetch), f.startLoad(hashes[2], bucketcache.Rank{}, fetch)
		if duration := <-background; duration > loadDuration*11/10 {
			t.Errorf("expected the load after about %v, actual %v", loadDuration, duration)
		}
		_, _ = <-first, <-second
	})
}

func TestRivalTakesAQueuedLoadOnlyIfItIsUrgent(t *testing.T) {
	for urgency, expectedError := range map[bucketcache.Urgency]error{
		bucketcache.UrgencyState:      bucketcache.ErrRivalLoaded,
		bucketcache.UrgencyScan:       bucketcache.ErrRivalLoaded,
		bucketcache.UrgencyBackground: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			local, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
			hash, rival := local.addBucket(), cacheRival{other, other.addBucket(), 0}
			hashes, fetch := local.addBuckets(2), local.newSlowFetch(blockDelay, 0)
			first, second := local.startLoad(hashes[0], bucketcache.Rank{}, fetch), local.startLoad(hashes[1], bucketcache.Rank{}, fetch)
			ctx := bucketcache.WithRank(t.Context(), bucketcache.Rank{Urgency: urgency, Checkpoint: 127})
			err := local.UseOrRace(ctx, hash, local.fetch, rival, func(*bucketlist.ServedBucket) error { return nil })
			_, _ = <-first, <-second
			if fetchCount := local.fetchCount.Load() + other.fetchCount.Load(); !errors.Is(err, expectedError) || fetchCount != 3 {
				t.Fatalf("urgency=%d: expected error %v and 3 fetches, actual %v and %d", urgency, expectedError, err, fetchCount)
			}
		})
	}
}

func TestLoadWaitsWhileAMoreUrgentOneIsFast(t *testing.T) {
	const bytesPerSecond = 1000 * int64(time.Second) / int64(blockDelay)
	for busyBytesPerSecond, expectsWait := range map[int64]bool{bytesPerSecond / 2: true, bytesPerSecond * 10: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 1<<20)
			f.Close()
			f.Cache = bucketcache.New(bucketcache.Options{
				Directory: t.TempDir(), CapacityBytes: 1 << 20, Cores: coreslot.NewPool(4), StreamCount: 4, BusyBytesPerSecond: busyBytesPerSecond,
			})
			defer f.Close()
			hashes := f.addBuckets(2)
			state := f.startLoad(hashes[0], bucketcache.Rank{Checkpoint: 127}, f.newSlowFetch(blockDelay, 0))
			time.Sleep(4 * blockDelay)
			scan, startTime := f.startLoad(hashes[1], bucketcache.Rank{Urgency: bucketcache.UrgencyScan, Checkpoint: 63}, f.fetch), time.Now()
			f.YieldToUrgentLoads(t.Context())
			yieldTime := time.Since(startTime)
			for name, duration := range map[string]time.Duration{"other work": yieldTime, "the load for a scan": <-scan} {
				if hasWaited := duration > loadDuration/2; hasWaited != expectsWait {
					t.Errorf("%s, with BusyBytesPerSecond=%d: expected a wait: %t, actual %v", name, busyBytesPerSecond, expectsWait, duration)
				}
			}
			<-state
		})
	}
}
