package index

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func openTestShard(t *testing.T, fileSystem vfs.FS, slice Slice) *Shard {
	shard, err := OpenShard(Options{FS: fileSystem, Directory: "/shard", Logger: slog.New(slog.DiscardHandler)}, slice, "node")
	require.NoError(t, err)
	t.Cleanup(func() { _ = shard.Close() })
	return shard
}

func (s *Shard) getLastContiguous() chain.Sequence {
	snapshot := s.Acquire()
	defer snapshot.Release()
	return snapshot.GetLastContiguous()
}

// newPageSource returns the fetchPages of stores that each have one run.
func newPageSource(t *testing.T, runs map[chain.Range][]Entry) func(*PageRequest) ([]*EntryPage, error) {
	var snapshots []*Snapshot
	for ledgers, entries := range runs {
		x := openTestIndex(t, memfs.New(), nil)
		require.NoError(t, x.Add(SegmentID{Range: ledgers}, encodeRun(entries)))
		snapshots = append(snapshots, x.Acquire())
		require.NoError(t, x.Close())
	}
	return func(request *PageRequest) (pages []*EntryPage, _ error) {
		for _, snapshot := range snapshots {
			page, err := snapshot.ReadPage(request)
			require.NoError(t, err)
			pages = append(pages, page)
		}
		return pages, nil
	}
}

func TestShardsTogetherHaveEveryEntryOnce(t *testing.T) {
	const lastLedger, sliceCount = 3 * maxPageEntries / 2, 7 // The entries of one key exceed a page.
	var expected, actual []Entry
	for ledger := chain.Sequence(1); ledger <= lastLedger; ledger++ {
		expected = append(expected, newEntry(NewAccountKey(getTestHash(0)), ledger))
	}
	for _, kind := range shardedKinds {
		for i := range sliceCount { // the first and the last key of each slice
			start, end := Slice{Index: i, Count: sliceCount}.getBounds(kind)
			last := Key{Prefix: uint64(kind)<<kindShift | (end.Key.Prefix-2)&(1<<kindShift-1)}
			expected = append(expected, newEntry(start.Key, 1), newEntry(last, lastLedger))
		}
	}
	slices.SortFunc(expected, compareEntries)
	runs := map[chain.Range][]Entry{{First: 1, Last: 70_000}: nil, {First: 500, Last: 900}: nil, {First: 60_000, Last: lastLedger}: nil}
	for ledgers := range runs {
		runs[ledgers] = slices.DeleteFunc(slices.Clone(expected), func(entry Entry) bool { return !ledgers.Contains(entry.Ledger) })
	}
	fetchPages := newPageSource(t, runs)
	for i := range sliceCount {
		shard := openTestShard(t, memfs.New(), Slice{Index: i, Count: sliceCount})
		require.NoError(t, shard.AddLedgers(chain.Range{First: 1, Last: 69_000}, fetchPages))
		require.NoError(t, shard.AddLedgers(chain.Range{First: 69_001, Last: lastLedger}, fetchPages))
		readers := []*runReader{shard.runs[0].runReader, shard.runs[1].runReader}
		_, err := visitEntries(readers, &Entry{}, &endEntry, func(entry *Entry, _ int) bool {
			if slice := FindSlice(entry.Key, sliceCount); slice != shard.Slice {
				t.Fatalf("shard %d has the entry %v of slice %d", i, *entry, slice.Index)
			}
			actual = append(actual, *entry)
			return true
		})
		require.NoError(t, err)
	}
	if slices.SortFunc(actual, compareEntries); !slices.Equal(actual, expected) {
		t.Errorf("expected %d entries, actual %d", len(expected), len(actual))
	}
}

func TestShardKeepsOnlyWholeFilesOfItsSlice(t *testing.T) {
	fileSystem, slice := memfs.New(), Slice{Index: 1, Count: 2}
	fetchPages := newPageSource(t, map[chain.Range][]Entry{{First: 1, Last: 1000}: {newEntry(Key{Prefix: 1 << 60}, 5)}})
	shard := openTestShard(t, fileSystem, slice)
	requireLast := func(step string, expected chain.Sequence) {
		t.Helper()
		shard.waitUntilIdle()
		if actual := shard.getLastContiguous(); actual != expected {
			t.Fatalf("%s: expected ledgers up to %d, actual %d", step, expected, actual)
		}
	}
	for first := chain.Sequence(1); first < 200; first += 10 { // more than a merge takes
		require.NoError(t, shard.AddLedgers(chain.Range{First: first, Last: first + 9}, fetchPages))
		shard.waitUntilIdle()
	}
	cause := errors.New("injected failure")
	failFetch := func(*PageRequest) ([]*EntryPage, error) { return nil, cause }
	if err := shard.AddLedgers(chain.Range{First: 201, Last: 300}, failFetch); !errors.Is(err, cause) {
		t.Fatalf("expected the injected failure, actual %v", err)
	}
	require.NoError(t, shard.Close())
	shard = openTestShard(t, fileSystem, slice)
	requireLast("after a restart", 200)

	merged := slices.IndexFunc(shard.runs, func(current *run) bool { return len(current.segments) > 1 })
	require.NoError(t, fileSystem.Remove(shard.runs[merged].path+paritySuffix))
	overwriteBytes(t, fileSystem, shard.runs[merged].path, 0, 4)
	if err := shard.Scrub(t.Context(), io.Discard); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("expected ErrCorrupt, actual %v", err)
	}
	requireLast("after damage", 0)
	require.NoError(t, shard.AddLedgers(chain.Range{First: 1, Last: 300}, fetchPages))
	requireLast("after another copy", 300)

	require.NoError(t, shard.Close())
	shard = openTestShard(t, fileSystem, Slice{Index: 1, Count: 3})
	requireLast("with another slice", 0)
	if names, err := fileSystem.List("/shard"); err != nil || len(names) > 0 {
		t.Errorf("expected no files, actual %v, error %v", names, err)
	}
}

// No segment vouches for the entries of a shard, so those of another chain would make transactions "not found".
func TestShardOfAnotherNodeIsDeleted(t *testing.T) {
	fileSystem, slice, ledgers := memfs.New(), Slice{Index: 1, Count: 2}, chain.Range{First: 1, Last: 63}
	shard := openTestShard(t, fileSystem, slice)
	require.NoError(t, errors.Join(shard.AddLedgers(ledgers, newPageSource(t, map[chain.Range][]Entry{ledgers: nil})), shard.Close()))
	other, err := OpenShard(Options{FS: fileSystem, Directory: "/shard"}, slice, "other node")
	require.NoError(t, err)
	defer other.Close()
	if names, err := fileSystem.List("/shard"); other.getLastContiguous() != 0 || len(names) > 0 || err != nil {
		t.Fatalf("expected an empty shard, actual ledgers up to %d in %v, error %v", other.getLastContiguous(), names, err)
	}
}
