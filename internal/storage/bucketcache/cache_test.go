package bucketcache_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/coreslot"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
)

// fixture is a cache whose fetches come from memory.
type fixture struct {
	*bucketcache.Cache
	t                       *testing.T
	directory               string
	contents                map[chain.Hash][]byte
	fetchCount, damageCount atomic.Int32
}

func newFixture(t *testing.T, capacityBytes int64) *fixture {
	f := &fixture{t: t, directory: filepath.Join(t.TempDir(), "cache"), contents: map[chain.Hash][]byte{}}
	if err := errors.Join(os.Mkdir(f.directory, 0o700), os.WriteFile(filepath.Join(f.directory, "leftover"), []byte("of an earlier process"), 0o600)); err != nil {
		t.Fatal(err)
	}
	f.Cache = bucketcache.New(bucketcache.Options{
		Cores: coreslot.NewPool(2), StreamCount: 2,
		Directory: f.directory, CapacityBytes: capacityBytes, StallTimeout: 2 * time.Second, ReportDamage: func(error) { f.damageCount.Add(1) },
	})
	t.Cleanup(f.Close)
	return f
}

// addBucket returns the hash of a bucket of 48 bytes for each of 1,000 removed accounts.
func (f *fixture) addBucket() chain.Hash {
	var content []byte
	for account := range uint32(1000) {
		content = append(content, 0x80, 0, 0, 44, 0, 0, 0, byte(bucketlist.Dead), 0, 0, 0, 0, 0, 0, 0, 0)
		content = append(binary.BigEndian.AppendUint32(content, account), bytes.Repeat([]byte{byte(len(f.contents))}, 28)...)
	}
	f.contents[sha256.Sum256(content)] = content
	return sha256.Sum256(content)
}

func (f *fixture) fetch(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	f.fetchCount.Add(1)
	return consume(bytes.NewReader(f.contents[hash]))
}

func (f *fixture) readBucket(hash chain.Hash, fetch bucketlist.FetchFunc) error {
	return f.Use(f.t.Context(), hash, fetch, func(bucket *bucketlist.ServedBucket) error {
		var actual bytes.Buffer
		_, err := bucket.WriteTo(&actual)
		if err == nil && !bytes.Equal(f.contents[hash], actual.Bytes()) {
			f.t.Errorf("bucket %s has other content", hash)
		}
		return err
	})
}

func (f *fixture) requireResult(hash chain.Hash, fetch bucketlist.FetchFunc, expected error) {
	f.t.Helper()
	if err := f.readBucket(hash, fetch); !errors.Is(err, expected) {
		f.t.Fatalf("expected error %v, actual %v", expected, err)
	}
}

func (f *fixture) requireFiles(expectedCount int) []string {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.directory, "*"))
	if err != nil || len(paths) != expectedCount {
		f.t.Fatalf("expected %d files, actual %q, error %v", expectedCount, paths, err)
	}
	return paths
}

func TestConcurrentCallersShareOneFetch(t *testing.T) {
	f := newFixture(t, 1<<20)
	hash := f.addBucket()
	f.requireResult(hash, nil, bucketcache.ErrNotCached)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			if err := f.readBucket(hash, f.fetch); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if f.requireResult(hash, nil, nil); f.fetchCount.Load() != 1 {
		t.Fatalf("expected 1 fetch, actual %d", f.fetchCount.Load())
	}
}

func TestBucketsInUseAreNotEvictedForAnother(t *testing.T) {
	f := newFixture(t, 100_000)
	first, second, third := f.addBucket(), f.addBucket(), f.addBucket()
	f.requireResult(first, f.fetch, nil)
	f.requireResult(second, f.fetch, nil)
	f.requireResult(third, f.fetch, bucketcache.ErrNoSpace)
	f.requireResult(first, nil, nil)
	f.requireFiles(2)
	f.EvictIdle(0)
	f.requireFiles(0)
	f.requireResult(third, f.fetch, nil)
}

func TestLeastRecentlyUsedBucketIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 100_000)
		first, second, third := f.addBucket(), f.addBucket(), f.addBucket()
		for _, hash := range []chain.Hash{first, second, first, third, first} {
			f.requireResult(hash, f.fetch, nil)
			time.Sleep(time.Hour)
		}
		if f.requireFiles(2); f.fetchCount.Load() != 3 || f.Contains(second) {
			t.Fatalf("expected 3 fetches and the eviction of the second bucket, actual %d fetches", f.fetchCount.Load())
		}
	})
}

func TestBucketAboveTheCapacityLeavesNoFile(t *testing.T) {
	f := newFixture(t, 47_999)
	f.requireResult(f.addBucket(), f.fetch, bucketcache.ErrNoSpace)
	f.requireFiles(0)
}

func TestFailingDiskIsReportedAsNoSpace(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.EvictIdle(0) // removes the directory
	if err := os.WriteFile(f.directory, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	f.requireResult(f.addBucket(), f.fetch, bucketcache.ErrNoSpace)
}

func TestRejectedAttemptLeavesNoTrace(t *testing.T) {
	f := newFixture(t, 50_000)
	hash := f.addBucket()
	f.requireResult(hash, func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		if consume(io.MultiReader(bytes.NewReader(f.contents[hash][:24_000]), iotest.ErrReader(io.ErrUnexpectedEOF))) == nil {
			t.Error("expected the error of the first attempt")
		}
		return f.fetch(ctx, hash, consume)
	}, nil)
	f.requireFiles(1)
}

func TestFailedFetchLeavesNoFile(t *testing.T) {
	f := newFixture(t, 1<<20)
	hash, failure := f.addBucket(), errors.New("no good copy")
	f.requireResult(hash, func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		return errors.Join(f.fetch(ctx, hash, consume), failure)
	}, failure)
	f.requireFiles(0)
	f.requireResult(hash, f.fetch, nil)
}

func TestScrubDiscardsDamagedFiles(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 24_000) },
		"changed": func(path string) error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err == nil {
				_, err = file.WriteAt([]byte{0xff}, 5000)
			}
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1<<20)
			hash := f.addBucket()
			f.requireResult(hash, f.fetch, nil)
			if err := errors.Join(f.Scrub(t.Context(), io.Discard), damageFile(f.requireFiles(1)[0])); err != nil {
				t.Fatal(err)
			}
			if err := f.Scrub(t.Context(), io.Discard); !errors.Is(err, bucketlist.ErrDamaged) || f.damageCount.Load() != 1 {
				t.Fatalf("expected one report of damage, actual %d and error %v", f.damageCount.Load(), err)
			}
			f.requireResult(hash, nil, bucketcache.ErrNotCached)
			f.requireResult(hash, f.fetch, nil)
		})
	}
}

func TestDeletedFileStaysReadable(t *testing.T) {
	f := newFixture(t, 1<<20)
	hash := f.addBucket()
	f.requireResult(hash, f.fetch, nil)
	if err := errors.Join(os.Remove(f.requireFiles(1)[0]), f.Scrub(t.Context(), io.Discard)); err != nil {
		t.Fatal(err)
	}
	f.requireResult(hash, nil, nil)
}

func TestStalledFetchIsAbandoned(t *testing.T) {
	f := newFixture(t, 1<<20)
	err := f.readBucket(f.addBucket(), func(ctx context.Context, _ chain.Hash, _ func(io.Reader) error) error {
		<-ctx.Done()
		return ctx.Err()
	})
	if err == nil || !strings.Contains(err.Error(), "no mirror sent data") {
		t.Fatalf("expected the stall as the error, actual %v", err)
	}
	f.requireFiles(0)
}

func TestReadOfACachedBucketIsNotProgressOfAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		f.requireResult(f.addBucket(), f.fetch, nil)
		f.requireResult(f.addBucket(), func(ctx context.Context, _ chain.Hash, _ func(io.Reader) error) error {
			for range 60 {
				time.Sleep(time.Second)
				if err := f.Scrub(ctx, io.Discard); err != nil {
					return err
				}
			}
			return errors.New("the fetch was not abandoned")
		}, bucketcache.ErrStalled)
	})
}

func TestFetchMayWaitWhileOthersAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		advancing, queued := f.addBucket(), f.addBucket()
		fetchSlowly := func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
			for range 60 {
				if time.Sleep(time.Second); hash == advancing {
					activity.Note(ctx)
				}
			}
			return f.fetch(ctx, hash, consume)
		}
		result := make(chan error, 1)
		go func() { result <- f.readBucket(advancing, fetchSlowly) }()
		if err := errors.Join(f.readBucket(queued, fetchSlowly), <-result); err != nil {
			t.Fatal(err)
		}
	})
}
