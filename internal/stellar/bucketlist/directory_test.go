package bucketlist

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const fixtureAccountCount = 200

// directoryFixture is a published list that consists of one bucket.
type directoryFixture struct {
	bucketServer
	levels [LevelCount]Level
	hash   chain.Hash
}

func newDirectoryFixture(t *testing.T) *directoryFixture {
	var changes []Change
	for number := range fixtureAccountCount {
		changes = append(changes, Change{Init, newAccountEntry(number, 1)})
	}
	list := New(nil)
	defer list.Close()
	require.NoError(t, list.AddBatch(1, 19, changes))
	fixture := &directoryFixture{}
	fixture.levels, _ = fixture.publishSnapshot(t, list)
	fixture.hash = fixture.levels[0].Curr
	return fixture
}

func (f *directoryFixture) restoreList(t *testing.T, directory *Directory) *List {
	t.Helper()
	list, err := Restore(t.Context(), directory, 1, f.levels, f.fetchBucket)
	require.NoError(t, err)
	t.Cleanup(list.Close)
	return list
}

func (f *directoryFixture) requireFetchCount(t *testing.T, expected int32) {
	t.Helper()
	if actual := f.fetchCount.Load(); actual != expected {
		t.Fatalf("fetch count: expected %d, actual %d", expected, actual)
	}
}

func requireFileCount(t *testing.T, directory *Directory, expected int) {
	t.Helper()
	if entries, _ := os.ReadDir(directory.path); len(entries) != expected {
		t.Fatalf("expected %d files, actual %v", expected, entries)
	}
}

func requireFixtureEntries(t *testing.T, list *List) {
	t.Helper()
	for number := range fixtureAccountCount {
		entry := newAccountEntry(number, 1)
		requireEntry(t, list, getEntryKey(t, entry), entry)
	}
}

func isDamageError(err error) bool {
	var diskError *DiskError
	return errors.As(err, &diskError) && errors.Is(err, ErrDamaged)
}

// flipBit changes the file in place. A negative offset counts from its end.
func flipBit(path string, offset int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	offset = (offset + len(data)) % len(data)
	_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
	return err
}

// Locks belong to open files, so concurrent calls behave as separate processes do.
func TestConcurrentRestoresFetchOnce(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{StallTimeout: time.Hour})
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			list, err := Restore(t.Context(), directory, 1, fixture.levels, fixture.fetchBucket)
			if err != nil {
				t.Error(err)
				return
			}
			list.Close()
		})
	}
	group.Wait()
	fixture.requireFetchCount(t, 1)
}

func TestStalledDownloadIsBypassed(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{StallTimeout: 50 * time.Millisecond})
	stalled, err := directory.claimDownload(fixture.hash)
	require.NoError(t, err)
	defer stalled.close()
	requireFixtureEntries(t, fixture.restoreList(t, directory))
}

func TestWaitForDownloadEndsWithContext(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{StallTimeout: time.Hour})
	active, err := directory.claimDownload(fixture.hash)
	require.NoError(t, err)
	defer active.close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := Restore(ctx, directory, 1, fixture.levels, fixture.fetchBucket); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("expected a deadline error, actual %v", err)
	}
}

func TestPartialDownloadsAreDiscarded(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{StallTimeout: time.Hour})
	garbage := strings.Repeat("x", 2*blockSizeBytes)
	require.NoError(t, os.WriteFile(directory.getTemporaryPath(fixture.hash.String()+"-0"), []byte(garbage), 0o644))
	list, err := Restore(t.Context(), directory, 1, fixture.levels, func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		if err := consume(io.MultiReader(strings.NewReader(garbage), iotest.ErrReader(io.ErrUnexpectedEOF))); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("first attempt: expected the read error, actual %v", err)
		}
		return fixture.fetchBucket(ctx, hash, consume)
	})
	require.NoError(t, err)
	defer list.Close()
	requireFixtureEntries(t, list)
	require.NoError(t, list.Verify())
	requireFileCount(t, directory, 1)
}

func TestDamagedFileIsFetchedAgain(t *testing.T) {
	for name, damage := range map[string]func(string) error{
		"content":   func(path string) error { return flipBit(path, 100) },
		"slots":     func(path string) error { return flipBit(path, -1000) },
		"filter":    func(path string) error { return flipBit(path, -int(footerSizeBytes)-1) },
		"footer":    func(path string) error { return flipBit(path, -20) },
		"truncated": func(path string) error { return os.Truncate(path, 5000) },
		"empty":     func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			var reportCount atomic.Int32
			fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{ReportDamage: func(err error) {
				if isDamageError(err) {
					reportCount.Add(1)
				}
			}})
			fixture.restoreList(t, directory).Close()
			require.NoError(t, damage(directory.getBucketPath(fixture.hash)))
			requireFixtureEntries(t, fixture.restoreList(t, directory))
			fixture.requireFetchCount(t, 2)
			if reportCount.Load() != 1 {
				t.Errorf("damage reports: expected 1, actual %d", reportCount.Load())
			}
		})
	}
}

func TestDamageToOpenFileIsNeverServed(t *testing.T) {
	for name, damage := range map[string]func(string) error{
		"bit flip":  func(path string) error { return flipBit(path, 100) },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{})
			list := fixture.restoreList(t, directory)
			source := list.levels[0].curr
			firstKey := getEntryKey(t, source.getRecord(0).getPayload())
			require.NoError(t, damage(directory.getBucketPath(fixture.hash)))

			if _, _, err := list.Get(nil, firstKey); !isDamageError(err) {
				t.Errorf("Get: expected damage, actual %v", err)
			}
			if _, err := source.WriteTo(io.Discard); !isDamageError(err) {
				t.Errorf("WriteTo: expected damage, actual %v", err)
			}
			if err := list.Verify(); !isDamageError(err) {
				t.Errorf("Verify: expected damage, actual %v", err)
			}
			requireFixtureEntries(t, fixture.restoreList(t, directory))
		})
	}
}

func TestMergeOfTruncatedFileFails(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{})
	list := fixture.restoreList(t, directory)
	require.NoError(t, os.Truncate(directory.getBucketPath(fixture.hash), 0))
	description := merge{older: list.levels[0].curr, newer: buildTestBucket(t, Change{Live, newAccountEntry(1, 2)})}
	if _, err := description.run(directory, nil); !isDamageError(err) {
		t.Fatalf("expected damage, actual %v", err)
	}
}

func TestDeletedDirectoryIsTolerated(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{})
	list := fixture.restoreList(t, directory)
	require.NoError(t, os.RemoveAll(directory.path))
	requireFixtureEntries(t, list)
	requireFixtureEntries(t, fixture.restoreList(t, directory))
}

func TestOnlyUnreferencedFilesAreEvicted(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{MaxUnreferencedBytes: 1})
	require.NoError(t, os.WriteFile(filepath.Join(directory.path, "merge-ABANDONED"+temporaryExtension), nil, 0o644))
	first, second := fixture.restoreList(t, directory), fixture.restoreList(t, directory)
	first.Close()
	requireFileCount(t, directory, 1)
	second.Close()
	requireFileCount(t, directory, 0)
}

func TestForeignFilesAreNotEvicted(t *testing.T) {
	directory := openTestDirectory(t, DirectoryOptions{})
	for _, name := range []string{"download" + temporaryExtension, "backup" + bucketExtension} {
		path := filepath.Join(directory.path, name)
		require.NoError(t, os.WriteFile(path, []byte("content"), 0o644))
		directory.evictFiles(0)
		_, err := os.Stat(path)
		require.NoError(t, err)
	}
}

func TestSupersededMergeOutputsAreRemoved(t *testing.T) {
	directory := openTestDirectory(t, DirectoryOptions{MaxMemoryBucketBytes: 1})
	list := New(directory)
	defer list.Close()
	for ledger := chain.Sequence(1); ledger <= 200; ledger++ {
		require.NoError(t, list.AddBatch(ledger, 19, []Change{{Init, newAccountEntry(int(ledger), ledger)}}))
	}
	expected := 0
	for _, current := range list.levels {
		for _, member := range []*bucket{current.curr, current.snap} {
			if member != nil && member.file != nil {
				expected++
			}
		}
	}
	requireFileCount(t, directory, expected)
}

// The two inputs of each merge exceed MaxMemoryBucketBytes, and its output does not.
func TestSupersededMergeOutputsOfAnySizeAreRemoved(t *testing.T) {
	directory := openTestDirectory(t, DirectoryOptions{MaxMemoryBucketBytes: 3 * len(newAccountEntry(0, 0)) / 2})
	list := New(directory)
	defer list.Close()
	for ledger := chain.Sequence(1); ledger <= 200; ledger++ {
		require.NoError(t, list.AddBatch(ledger, 19, []Change{{Live, newAccountEntry(0, ledger)}}))
	}
	if paths, _ := filepath.Glob(filepath.Join(directory.path, "*")); len(paths) == 0 || len(paths) > 2*LevelCount {
		t.Errorf("expected at most two files for each level, actual %d", len(paths))
	}
}

func TestFullDiskEvictsAndIsReported(t *testing.T) {
	fixture, directory := newDirectoryFixture(t), openTestDirectory(t, DirectoryOptions{})
	fixture.restoreList(t, directory).Close()
	err := directory.retryIfFull(func() error { return &os.PathError{Op: "write", Err: syscall.ENOSPC} })
	if !vfs.IsDiskFull(newDiskError(directory.path, err)) {
		t.Errorf("expected a full disk, actual %v", err)
	}
	requireFileCount(t, directory, 0)
}

func TestFetchedBucketWithoutContentIsNoDiskError(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir(), DirectoryOptions{})
	require.NoError(t, err)
	_, err = directory.LoadServed(t.Context(), sha256.Sum256(nil), func(_ context.Context, _ chain.Hash, consume func(io.Reader) error) error {
		return consume(strings.NewReader(""))
	})
	if _, isDiskError := errors.AsType[*DiskError](err); err == nil || isDiskError {
		t.Fatalf("expected an error of the content, actual %v", err)
	}
}
