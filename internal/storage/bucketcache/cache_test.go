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
	"time"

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
	t.Parallel()
	f := &fixture{t: t, directory: t.TempDir(), contents: map[chain.Hash][]byte{}}
	f.Cache = bucketcache.New(bucketcache.Options{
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
	f := newFixture(t, 1<<20)
	hash := f.addBucket()
	f.requireResult(hash, f.fetch, nil)
	file, err := os.OpenFile(f.requireFiles(1)[0], os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte{0xff}, 5000)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	if err := f.Scrub(t.Context(), io.Discard); !errors.Is(err, bucketlist.ErrDamaged) || f.damageCount.Load() != 1 {
		t.Fatalf("expected one report of damage, actual %d and error %v", f.damageCount.Load(), err)
	}
	f.requireResult(hash, nil, bucketcache.ErrNotCached)
	f.requireResult(hash, f.fetch, nil)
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
