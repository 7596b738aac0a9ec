package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/verify"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/nodeclient"
)

// requireRepair replaces the file key in a copy of original with damaged. verify must find that, and the next run must restore the file.
func requireRepair(t *testing.T, node *nodeclient.Client, original memoryStore, key string, damaged []byte) {
	t.Helper()
	store := newMemoryStore(original.objects)
	store.objects[key] = damaged
	if report, err := verify.RunBackup(t.Context(), clonesource.NewBackup(store), verify.Options{}); err != nil || len(report.DamagedRanges) == 0 || !strings.Contains(report.DamagedRanges[0].Reason, key) {
		t.Errorf("%s: expected it as the first damage, actual %+v and error %v", key, report, err)
	}
	if summary, err := runBackup(t, node, store); err != nil || summary.SegmentsKept == 0 || !bytes.Equal(store.objects[key], original.objects[key]) {
		t.Errorf("%s: expected the original file beside kept segments, actual %+v and error %v", key, summary, err)
	}
}

func flipBit(content []byte, offset int) []byte {
	content = bytes.Clone(content)
	content[offset] ^= 1
	return content
}

func TestBackupRepairsEveryDamagedFile(t *testing.T) {
	node, original := startNode(t, newChain(t, 1), 63, 127, 130, 140), newMemoryStore(nil)
	requireBackup(t, node, original)
	for key, content := range deletePrefixes(original.copyObjects(), clonesource.ManifestKey, "versions", "digests") {
		for _, damaged := range [][]byte{
			flipBit(content, 0), flipBit(content, len(content)/2), flipBit(content, len(content)-1),
			content[:len(content)/2], slices.Concat(content, make([]byte, 100)),
		} {
			requireRepair(t, node, original, key, damaged)
		}
	}
}

func TestBackupRepairsADamagedObject(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: 70, BucketBytes: 33 << 20})
	node, original := startNode(t, source, 63, 70), newMemoryStore(nil)
	_, err := runBackup(t, node, original)
	require.NoError(t, err)
	for key, content := range original.objects {
		if strings.HasPrefix(key, clonesource.ObjectDirectory) {
			requireRepair(t, node, original, key, flipBit(content, 1000))
			return
		}
	}
	t.Fatal("the backup has no object")
}

func TestSkipsCheckRereadsNoListedSegment(t *testing.T) {
	node, store := startNode(t, newChain(t, 1), 63, 127), newMemoryStore(nil)
	requireBackup(t, node, store)
	_, err := backup.Run(t.Context(), node, backup.Options{Concurrency: 1, SkipsCheck: true, Output: observedStore{store, func(key string) {
		if key == clonesource.GetSegmentKey(chain.Range{First: 64, Last: 127}) {
			t.Errorf("the run has read %s", key)
		}
	}}})
	require.NoError(t, err)
}

func TestForgedPendingMergeIsFoundAndRepaired(t *testing.T) {
	const last = 383
	parameters := generatortest.NewPublicParameters(2111, 1)
	source := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, parameters), last)
	ends := []chain.Sequence{63, 127, 191, 255, 319, last}
	node, original, trueSnapshots := startNode(t, source, ends...), newMemoryStore(nil), maps.Clone(source.Snapshots)
	requireBackup(t, node, original)
	// Ledger 384 commits the merge into level 4 that ledger 256 has started.
	if report, err := verify.RunBackup(t.Context(), clonesource.NewBackup(original), verify.Options{}); err != nil || report.UnprovenMergesFrom != 319 {
		t.Errorf("expected unproven merges from checkpoint 319, actual %+v and error %v", report, err)
	}
	for _, forged := range []struct {
		checkpoint chain.Sequence
		level      int
	}{{191, 1}, {191, 3}, {319, 2}, {191, 4}} {
		source.Snapshots = maps.Clone(trueSnapshots)
		source.EditState(t, forged.checkpoint, func(state *archive.State) { state.Levels[forged.level].Next.Output = state.Levels[0].Curr })
		ledgers := forged.checkpoint.CheckpointRange()
		requireRepair(t, node, original, clonesource.GetSegmentKey(ledgers), source.WriteSegment(t, ledgers))
	}

	// A node that has the forged file itself cannot repair it, but its later ledgers are written.
	store := newMemoryStore(nil)
	_, err := runBackup(t, startNode(t, source, ends[:5]...), store)
	require.NoError(t, err)
	if summary, err := runBackup(t, startNode(t, source, ends...), store); !strings.Contains(fmt.Sprint(err), "false pending merge") || summary.LedgersDone != last {
		t.Errorf("expected %d ledgers and a false pending merge, actual %+v and error %v", last, summary, err)
	}
}

// failingStore fails each Get of key with err, until that file is replaced.
type failingStore struct {
	memoryStore
	key      string
	original []byte
	err      error
}

func (s failingStore) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	if key == s.key && &s.copyObjects()[key][0] == &s.original[0] {
		return nil, 0, s.err
	}
	return s.memoryStore.Get(ctx, key, offset)
}

func TestUnreadableSegmentKeepsNoLaterLedgerOut(t *testing.T) {
	source, key := newChain(t, 1), clonesource.GetSegmentKey(chain.Range{First: 64, Last: 127})
	for failure, isRepaired := range map[error]bool{&fs.PathError{Op: "read", Path: key, Err: syscall.EIO}: true, errors.New("InvalidObjectState"): false} {
		store := newMemoryStore(nil)
		requireBackup(t, startNode(t, source, 63, 127), store)
		summary, err := runBackup(t, startNode(t, source, 63, 127, 191), failingStore{store, key, store.objects[key], failure})
		if (err == nil) != isRepaired {
			t.Errorf("%v: expected isRepaired=%v, actual error %v", failure, isRepaired, err)
		}
		requireIntact(t, store, summary)
	}
}

func TestBadSectorInAnyKeptFileIsRepaired(t *testing.T) {
	for _, test := range []struct {
		source    *segmenttest.Chain
		keyPrefix string
	}{
		{newChain(t, 1), ""},
		{segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: 70, BucketBytes: 33 << 20}), clonesource.ObjectDirectory},
	} {
		node, original := startNode(t, test.source, 63, 70), newMemoryStore(nil)
		_, err := runBackup(t, node, original)
		require.NoError(t, err)
		for key, content := range deletePrefixes(original.copyObjects(), clonesource.ManifestKey, "versions") {
			if !strings.HasPrefix(key, test.keyPrefix) {
				continue
			}
			store := failingStore{newMemoryStore(original.objects), key, content, &fs.PathError{Op: "read", Path: key, Err: syscall.EIO}}
			_, err := runBackup(t, node, store)
			if _, _, readError := store.Get(t.Context(), key, 0); err != nil || readError != nil || !bytes.Equal(content, store.objects[key]) {
				t.Errorf("%s: expected a readable replacement, actual errors %v and %v", key, err, readError)
			}
		}
	}
}

func TestChecksOfKeptSegmentsAreLimitedToTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	node, store := startNode(t, newChain(t, 1), 63, 127, 191), newMemoryStore(nil)
	requireBackup(t, node, store)
	var checkCount atomic.Int32
	_, err := backup.Run(t.Context(), node, backup.Options{Concurrency: 8, Output: observedStore{store, func(key string) {
		if ledgers, isSegment := clonesource.ParseSegmentKey(key); isSegment && ledgers.First > 1 {
			if checkCount.Add(1) > 1 {
				t.Error("two checks run on one core")
			}
			time.Sleep(20 * time.Millisecond)
			checkCount.Add(-1)
		}
	}}})
	require.NoError(t, err)
}

func TestBadSectorInTheManifestIsRepairedOnlyByItsNode(t *testing.T) {
	const key = clonesource.ManifestKey
	source, original := newChain(t, 1), newMemoryStore(nil)
	requireBackup(t, startNode(t, source, 63, 127), original)
	files := deletePrefixes(original.copyObjects(), "versions") // A directory has no copy of the manifest.
	store := failingStore{newMemoryStore(files), key, files[key], &fs.PathError{Op: "read", Path: key, Err: syscall.EIO}}
	if _, err := runBackup(t, startNode(t, newChain(t, 2), 63, 127, 191), store); err == nil || !maps.EqualFunc(files, store.copyObjects(), bytes.Equal) {
		t.Errorf("a node of another chain: expected an error and unmodified files, actual error %v", err)
	}
	summary, err := runBackup(t, startNode(t, source, 63, 127, 191), store)
	if err != nil || summary.SegmentsKept != 2 {
		t.Fatalf("expected 2 kept segments, actual %+v and error %v", summary, err)
	}
	requireIntact(t, store.memoryStore, summary)
}

func TestRunWithUnreadableManifestNeverLowersTheBackup(t *testing.T) {
	const key = clonesource.ManifestKey
	source, original := newChain(t, 1), newMemoryStore(nil)
	reported := requireBackup(t, startNode(t, source, 63, 127, 140), original)
	files := deletePrefixes(original.copyObjects(), "versions")
	newStore := func() failingStore {
		return failingStore{newMemoryStore(files), key, files[key], &fs.PathError{Op: "read", Path: key, Err: syscall.EIO}}
	}
	store := newStore()
	if _, err := runBackup(t, startNode(t, source, 63, 127, 130), store); err == nil || !maps.EqualFunc(files, store.copyObjects(), bytes.Equal) {
		t.Errorf("a node at ledger 130: expected an error and unmodified files, actual error %v", err)
	}
	node, store := startNode(t, source, 63, 127, 191), newStore()
	var snapshots []memoryStore // the files that a kill before each write would leave
	store.beforeWrite = func() error {
		snapshots = append(snapshots, newMemoryStore(store.copyObjects()))
		return nil
	}
	requireBackup(t, node, store)
	for _, snapshot := range snapshots {
		requireIntact(t, snapshot, reported)
	}
}

func TestKilledRunWithoutAnyManifestKeepsTheLedgers(t *testing.T) {
	source, original := newChain(t, 1), newMemoryStore(nil)
	requireBackup(t, startNode(t, source, 63, 127, 145), original) // Its short segment overlaps the later ones.
	reported := requireBackup(t, startNode(t, source, 63, 127, 140, 150), original)
	files := deletePrefixes(original.copyObjects(), "versions")
	delete(files, clonesource.ManifestKey)
	store := newMemoryStore(files)
	var snapshots []memoryStore // the files that a kill before each write would leave
	store.beforeWrite = func() error {
		if objects := store.copyObjects(); objects[clonesource.ManifestKey] != nil {
			snapshots = append(snapshots, newMemoryStore(objects))
		}
		return nil
	}
	requireBackup(t, startNode(t, source, 63, 127, 191), store)
	if len(snapshots) == 0 {
		t.Fatal("expected writes after the first manifest, actual none")
	}
	for _, snapshot := range snapshots {
		requireIntact(t, snapshot, reported)
		requireBackup(t, startNode(t, source, 63, 127, 191, 195), snapshot)
	}
}

func TestRepairThatAStoreWritesElsewhereFails(t *testing.T) {
	node, output := startNode(t, newChain(t, 1), 63, 127), newMemoryStore(nil)
	requireBackup(t, node, output)
	delete(output.objects, archive.GetCheckpointPath(archive.CategoryLedger, 127))
	_, err := runBackup(t, node, unsharedStore{output})
	require.ErrorContains(t, err, "the same on every machine")
}
