package bucketcache_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
)

// delayedReader waits before each read, which returns at most 1,000 bytes.
type delayedReader struct {
	ctx    context.Context
	source io.Reader
	delay  time.Duration
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	if !wait.Sleep(r.ctx, r.delay) {
		return 0, r.ctx.Err()
	}
	activity.Note(r.ctx)
	return r.source.Read(buffer[:min(len(buffer), 1000)])
}

// newSlowFetch takes 49 times the sum of the delays for a bucket of the fixture.
func (f *fixture) newSlowFetch(sourceDelay, localDelay time.Duration) bucketlist.FetchFunc {
	return func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		f.fetchCount.Add(1)
		source := bucketcache.MeterSource(ctx, delayedReader{ctx, bytes.NewReader(f.contents[hash]), sourceDelay})
		return consume(delayedReader{ctx, source, localDelay})
	}
}

// cacheRival implements bucketcache.Rival.
type cacheRival struct {
	*fixture
	hash       chain.Hash
	localDelay time.Duration
}

func (r cacheRival) Load(ctx context.Context, urgency bucketcache.Urgency) error {
	return r.LoadTentatively(bucketcache.WithRank(ctx, bucketcache.Rank{Urgency: urgency}), r.hash, r.newSlowFetch(0, r.localDelay))
}

func (r cacheRival) GetLoadedBytes(context.Context) (int64, error) {
	return r.Cache.GetLoadedBytes(r.hash), nil
}

func (r cacheRival) GetLoadRate(context.Context) (int64, error) { return r.Cache.GetLoadRate(), nil }

func TestLoadOverASlowLinkIsRacedOnlyByAStoreThatHasLoadedFaster(t *testing.T) {
	for earlierDelay, expectedError := range map[time.Duration]error{50 * time.Millisecond: bucketcache.ErrRivalLoaded, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			local, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
			hash, rival := local.addBucket(), cacheRival{other, other.addBucket(), 0}
			other.requireResult(other.addBucket(), other.newSlowFetch(earlierDelay, 0), nil)
			err := local.UseOrRace(t.Context(), hash, local.newSlowFetch(time.Second, 0), rival, func(*bucketlist.ServedBucket) error { return nil })
			if !errors.Is(err, expectedError) {
				t.Fatalf("with an earlier delay of %v at the rival: expected error %v, actual %v", earlierDelay, expectedError, err)
			}
		})
	}
}

func TestOneSlowFileIsNotRacedAfterFastLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
		hash, rival := local.addBucket(), cacheRival{other, other.addBucket(), 0}
		for _, f := range []*fixture{local, other} {
			f.requireResult(f.addBucket(), f.newSlowFetch(50*time.Millisecond, 0), nil)
		}
		err := local.UseOrRace(t.Context(), hash, local.newSlowFetch(time.Second, 0), rival, func(*bucketlist.ServedBucket) error { return nil })
		if err != nil || other.fetchCount.Load() != 1 {
			t.Fatalf("expected no error and 1 fetch of the rival, actual %v and %d", err, other.fetchCount.Load())
		}
	})
}

func TestSlowLoadIsRacedOnlyIfAnotherMachineHelps(t *testing.T) {
	for name, test := range map[string]struct {
		sourceDelay, localDelay, rivalDelay time.Duration
		expectedError                       error
		maxDuration                         time.Duration
		maxRivalFetchCount                  int32
	}{
		"slow machine":         {0, 700 * time.Millisecond, 100 * time.Millisecond, bucketcache.ErrRivalLoaded, 10 * time.Second, 1},
		"slow source":          {time.Second, 0, 0, nil, 50 * time.Second, 0},
		"equally slow machine": {0, 700 * time.Millisecond, 700 * time.Millisecond, nil, 50 * time.Second, 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				local, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
				hash, startTime := local.addBucket(), time.Now()
				rival := cacheRival{other, other.addBucket(), test.rivalDelay}
				fetch := local.newSlowFetch(test.sourceDelay, test.localDelay)
				err := local.UseOrRace(t.Context(), hash, fetch, rival, func(*bucketlist.ServedBucket) error { return nil })
				if !errors.Is(err, test.expectedError) || time.Since(startTime) > test.maxDuration {
					t.Fatalf("expected %v within %v, actual %v after %v", test.expectedError, test.maxDuration, err, time.Since(startTime))
				}
				time.Sleep(5 * time.Minute)
				err = local.UseOrRace(t.Context(), hash, fetch, rival, func(*bucketlist.ServedBucket) error { return nil })
				if !errors.Is(err, test.expectedError) || local.fetchCount.Load() != 1 || local.Contains(hash) != (err == nil) {
					t.Fatalf("expected the same result without another fetch, and no load after a lost race; actual %v", err)
				}
				local.requireResult(hash, fetch, nil)
				synctest.Wait()
				if other.fetchCount.Load() > test.maxRivalFetchCount || other.Contains(hash) != (err != nil) {
					t.Fatalf("expected at most %d fetches of the rival, and its bucket only if it won; actual %d fetches, bucket: %t",
						test.maxRivalFetchCount, other.fetchCount.Load(), other.Contains(hash))
				}
			})
		})
	}
}

func TestTentativeLoadContinuesOnceItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		hash, fetch := f.addBucket(), f.newSlowFetch(0, time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		go func() { _ = f.LoadTentatively(ctx, hash, fetch) }()
		synctest.Wait()
		if f.requireResult(hash, fetch, nil); f.fetchCount.Load() != 1 {
			t.Fatalf("expected 1 fetch, actual %d", f.fetchCount.Load())
		}
	})
}

func TestLostLoadContinuesForACallerWithoutARival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
		hash, fetch := local.addBucket(), local.newSlowFetch(0, 700*time.Millisecond)
		rival, result := cacheRival{other, other.addBucket(), 0}, make(chan error, 1)
		go func() { result <- local.UseOrRace(t.Context(), hash, fetch, rival, nil) }()
		local.requireResult(hash, fetch, nil)
		if err := <-result; !errors.Is(err, bucketcache.ErrRivalLoaded) || local.fetchCount.Load() != 1 {
			t.Fatalf("expected ErrRivalLoaded and 1 fetch, actual %v and %d", err, local.fetchCount.Load())
		}
	})
}

func TestLoadWithoutProgressIsRacedUnlessAScanWaitsForOtherLoads(t *testing.T) {
	for _, test := range []struct {
		urgency       bucketcache.Urgency
		isWaiting     bool
		expectedError error
	}{
		{bucketcache.UrgencyScan, false, bucketcache.ErrRivalLoaded},
		{bucketcache.UrgencyScan, true, nil},
		{bucketcache.UrgencyState, true, bucketcache.ErrRivalLoaded},
	} {
		synctest.Test(t, func(t *testing.T) {
			local, other := newFixture(t, 1<<20), newFixture(t, 1<<20)
			hash, rival := local.addBucket(), cacheRival{other, other.addBucket(), 0}
			fetch := func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
				if test.isWaiting {
					defer bucketcache.BeginWait(ctx)()
				}
				for range 5 {
					wait.Sleep(ctx, time.Second)
					activity.Note(ctx)
				}
				return local.fetch(ctx, hash, consume)
			}
			ctx := bucketcache.WithRank(t.Context(), bucketcache.Rank{Urgency: test.urgency})
			err := local.UseOrRace(ctx, hash, fetch, rival, func(*bucketlist.ServedBucket) error { return nil })
			if !errors.Is(err, test.expectedError) {
				t.Fatalf("case %+v: actual error %v", test, err)
			}
		})
	}
}
