package bucketcache_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

const bucketBytes = 600_000

var requireNoError = segmenttest.RequireNoError

type fixture struct {
	*bucketcache.Cache
	fileSystem              *memfs.FS
	fetchCount, damageCount atomic.Int64
}

func getContent(hash chain.Hash) []byte { return bytes.Repeat(hash[:3], bucketBytes/3) }

func newFixture(t *testing.T, capacityBytes int64) *fixture {
	f := &fixture{fileSystem: memfs.New()}
	requireNoError(t, f.fileSystem.MkdirAll("/cache"))
	requireNoError(t, vfs.WriteFile(f.fileSystem, "/cache/leftover", []byte("of an earlier process")))
	f.Cache = bucketcache.New(bucketcache.Options{
		FS: f.fileSystem, Directory: "/cache", CapacityBytes: capacityBytes,
		ReportDamage: func(error) { f.damageCount.Add(1) },
		Fetch: func(_ context.Context, hash chain.Hash, restart func() io.Writer) error {
			f.fetchCount.Add(1)
			_, _ = restart().Write([]byte("a rejected attempt"))
			_, err := io.CopyBuffer(restart(), io.MultiReader(bytes.NewReader(getContent(hash))), make([]byte, 7001))
			return err
		},
	})
	t.Cleanup(f.Close)
	return f
}

func (f *fixture) requireBucket(t *testing.T, hash chain.Hash) {
	t.Helper()
	file, err := f.Open(t.Context(), hash)
	requireNoError(t, err)
	defer file.Close()
	if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, getContent(hash)) {
		t.Fatalf("bucket %s: read %d of %d bytes, %v", hash, len(actual), bucketBytes, err)
	}
}

func (f *fixture) listFiles(t *testing.T) []string {
	names, err := f.fileSystem.List("/cache")
	requireNoError(t, err)
	return names
}

func TestLeastRecentlyUsedBucketIsEvicted(t *testing.T) {
	f := newFixture(t, 2*bucketBytes)
	for _, id := range []byte{1, 2, 1, 3, 1} {
		f.requireBucket(t, chain.Hash{id})
	}
	if names := f.listFiles(t); f.fetchCount.Load() != 3 || f.Contains(chain.Hash{2}) || len(names) != 2 {
		t.Fatalf("expected 3 fetches and buckets 1 and 3, actual %d and %q", f.fetchCount.Load(), names)
	}
	if f.Purge(); len(f.listFiles(t)) != 0 || f.fileSystem.GetOpenFileCount() != 0 {
		t.Fatalf("files remain after Purge: %q", f.listFiles(t))
	}
}

func TestFailedFetchLeavesNoFile(t *testing.T) {
	oversized, fullDisk := newFixture(t, bucketBytes-1), newFixture(t, bucketBytes)
	fullDisk.fileSystem.SetCapacity(1000)
	for expected, f := range map[string]*fixture{"capacity": oversized, "no space": fullDisk} {
		if _, err := f.Open(t.Context(), chain.Hash{1}); err == nil || !strings.Contains(err.Error(), expected) || len(f.listFiles(t)) != 0 {
			t.Fatalf("expected an error with %q and no file, actual %v and %q", expected, err, f.listFiles(t))
		}
	}
}

func TestScrubDiscardsDamagedFiles(t *testing.T) {
	hash := chain.Hash{1, 2}
	for name, replacement := range map[string][]byte{"deleted": nil, "truncated": getContent(hash)[:300_000], "changed": getContent(chain.Hash{2})} {
		f := newFixture(t, bucketBytes)
		f.requireBucket(t, hash)
		requireNoError(t, f.Scrub(t.Context(), io.Discard))
		path := "/cache/" + f.listFiles(t)[0]
		if requireNoError(t, f.fileSystem.Remove(path)); replacement != nil {
			requireNoError(t, vfs.WriteFile(f.fileSystem, path, replacement))
		}
		if f.Scrub(t.Context(), io.Discard) == nil || f.damageCount.Load() != 1 {
			t.Fatalf("%s: the damage was not reported", name)
		}
		f.requireBucket(t, hash)
	}
}

func TestStalledFetchIsAbandoned(t *testing.T) {
	cache := bucketcache.New(bucketcache.Options{
		FS: memfs.New(), Directory: "/cache", StallTimeout: time.Millisecond,
		Fetch: func(ctx context.Context, _ chain.Hash, _ func() io.Writer) error {
			<-ctx.Done()
			return ctx.Err()
		},
	})
	defer cache.Close()
	if _, err := cache.Open(t.Context(), chain.Hash{1}); err == nil || !strings.Contains(err.Error(), "no mirror sent data") {
		t.Fatalf("expected a stall, actual %v", err)
	}
}
