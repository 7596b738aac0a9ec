package index

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

const (
	testDirectory    = "/store/index"
	testAccountCount = 5
	testAssetCount   = 4
)

var allLedgers = chain.Range{First: 1, Last: math.MaxUint32}

// failer is the part of testing.T that rapid.T also has.
type failer interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
}

func getTestHash(number int) chain.Hash { return sha256.Sum256(fmt.Append(nil, number)) }

func getTrustLineKey(account, asset int) Key {
	accountKey := getTestHash(account)
	return NewEntryKey(slices.Concat([]byte{0, 0, 0, 1, 0, 0, 0, 0}, accountKey[:], fmt.Append(nil, asset)))
}

// listTestKeys returns the keys of a ledger of the test chain.
func listTestKeys(ledger chain.Sequence) []Key {
	number := int(ledger)
	keys := []Key{NewTransactionKey(getTestHash(number)), NewAccountKey(getTestHash(0))}
	if number%3 != 0 {
		keys = append(keys, NewAccountKey(getTestHash(number%testAccountCount)), getTrustLineKey(number%testAccountCount, number/7%testAssetCount))
	}
	return keys
}

func encodeRun(entries []Entry) []byte {
	builder := NewBuilder(chain.Hash{})
	for _, entry := range entries {
		stored := newEntry(entry.Key, entry.Ledger)
		stored.Flags |= entry.Flags
		builder.entries = append(builder.entries, stored)
	}
	var run bytes.Buffer
	if err := builder.Finish(&run); err != nil {
		panic(err)
	}
	return run.Bytes()
}

func buildTestRun(id SegmentID) []byte {
	var entries []Entry
	for ledger := id.Range.First; ledger <= id.Range.Last; ledger++ {
		for _, key := range listTestKeys(ledger) {
			entries = append(entries, Entry{Key: key, Ledger: ledger})
		}
	}
	return encodeRun(entries)
}

func listTestSegments(count int) []SegmentID {
	segments := make([]SegmentID, count)
	for i := range segments {
		segments[i].Range = chain.Range{First: chain.Sequence(2*i + 1), Last: chain.Sequence(2*i + 2)}
	}
	return segments
}

type testIndex struct {
	*Index
	loadCount, damageCount atomic.Int64
}

func openTestIndex(t failer, fileSystem vfs.FS, segments []SegmentID) *testIndex {
	t.Helper()
	x := new(testIndex)
	var err error
	x.Index, err = Open(Options{
		FS: fileSystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler),
		LoadRun: func(id SegmentID) ([]byte, error) {
			x.loadCount.Add(1)
			return buildTestRun(id), nil
		},
		ReportDamage: func(error) { x.damageCount.Add(1) },
	}, segments)
	require.NoError(t, err)
	x.waitUntilPending(0)
	return x
}

// waitUntilPending waits until at most count segments need a run.
func (x *Index) waitUntilPending(count int) {
	for x.CountPendingSegments() > count {
		time.Sleep(time.Millisecond)
	}
}

// waitUntilIdle waits for the end of all merges and reloads.
func (x *Index) waitUntilIdle() {
	for {
		x.mutex.Lock()
		isBusy := x.isReloading || slices.ContainsFunc(slices.Collect(maps.Values(x.mergeCounts)), func(count int) bool { return count > 0 })
		x.mutex.Unlock()
		if !isBusy {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func collectSearch(snapshot *Snapshot, key Key, within chain.Range, order Order) (ledgers []chain.Sequence, err error) {
	for ledger, err := range snapshot.Search(key, within, order) {
		if err != nil {
			return nil, err
		}
		ledgers = append(ledgers, ledger)
	}
	return ledgers, nil
}

// checkSnapshot compares the searches of snapshot with a scan of the ledgers of segments.
func checkSnapshot(t failer, snapshot *Snapshot, segments []SegmentID, within chain.Range) {
	t.Helper()
	isCovered := map[chain.Sequence]bool{}
	for _, id := range segments {
		for ledger := id.Range.First; ledger <= id.Range.Last; ledger++ {
			isCovered[ledger] = true
		}
	}
	var expectedCoverage []chain.Range
	expected := map[Key][]chain.Sequence{NewBucketKey(chain.Hash{}): nil}
	newest := map[Key]chain.Sequence{}
	for _, ledger := range slices.Sorted(maps.Keys(isCovered)) {
		if !isCovered[ledger-1] {
			expectedCoverage = append(expectedCoverage, chain.Range{First: ledger})
		}
		expectedCoverage[len(expectedCoverage)-1].Last = ledger
		for _, key := range listTestKeys(ledger) {
			if within.Contains(ledger) {
				expected[key] = slices.Compact(append(expected[key], ledger))
			}
			if key.getKind() == kindTrustLine && ledger <= within.Last {
				newest[key] = ledger
			}
		}
	}
	if actual := listCurrentRanges(snapshot); !slices.Equal(actual, expectedCoverage) {
		t.Fatalf("coverage: expected %v, actual %v", expectedCoverage, actual)
	}
	for key, ledgers := range expected {
		for _, order := range []Order{Ascending, Descending} {
			if actual, err := collectSearch(snapshot, key, within, order); err != nil || !slices.Equal(actual, ledgers) {
				t.Fatalf("key %x within %s, order %d: expected %v, actual %v, error %v", key, within, order, ledgers, actual, err)
			}
			slices.Reverse(ledgers)
		}
	}
	var keySets []KeySet
	for account := range testAccountCount {
		keySets = append(keySets, NewTrustLineSet(getTestHash(account)))
	}
	actualNewest, err := snapshot.SearchNewest(keySets, within.Last)
	require.NoError(t, err)
	if !maps.Equal(actualNewest, newest) {
		t.Fatalf("trust lines as of %d: expected %v, actual %v", within.Last, newest, actualNewest)
	}
}

func checkIndex(t failer, x *testIndex, segments []SegmentID) {
	t.Helper()
	snapshot := x.Acquire()
	defer snapshot.Release()
	checkSnapshot(t, snapshot, segments, allLedgers)
}

func addSegments(t failer, x *testIndex, segments []SegmentID) {
	t.Helper()
	for _, id := range segments {
		require.NoError(t, x.Add(id, buildTestRun(id)))
		x.waitUntilIdle()
	}
}

func TestIndexAgreesWithAScan(t *testing.T) {
	drawRange := func(r *rapid.T, maxCount int) chain.Range {
		first := rapid.IntRange(1, 120).Draw(r, "first")
		return chain.Range{First: chain.Sequence(first), Last: chain.Sequence(first + rapid.IntRange(0, maxCount).Draw(r, "extraLedgers"))}
	}
	rapid.Check(t, func(r *rapid.T) {
		fileSystem := memfs.New()
		x := openTestIndex(r, fileSystem, nil)
		defer func() { require.NoError(r, x.Close()) }()
		var segments []SegmentID
		r.Repeat(map[string]func(*rapid.T){
			"add": func(r *rapid.T) {
				for range rapid.IntRange(1, 25).Draw(r, "count") {
					id := SegmentID{Range: drawRange(r, 3)}
					require.NoError(r, x.Add(id, buildTestRun(id)))
					if !slices.Contains(segments, id) {
						segments = append(segments, id)
					}
				}
			},
			"remove": func(r *rapid.T) {
				ledgers := drawRange(r, 30)
				segments = slices.DeleteFunc(segments, func(id SegmentID) bool {
					if ledgers.Covers(id.Range) {
						x.Remove(id)
					}
					return ledgers.Covers(id.Range)
				})
			},
			"restart": func(r *rapid.T) {
				require.NoError(r, x.Close())
				x = openTestIndex(r, fileSystem, segments)
			},
			"search": func(r *rapid.T) {
				snapshot := x.Acquire()
				defer snapshot.Release()
				checkSnapshot(r, snapshot, segments, drawRange(r, 120))
			},
		})
	})
}

func TestRunCountStaysSmallAndRestartDoesNotRebuild(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(1500)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(segments), func(i, j int) { segments[i], segments[j] = segments[j], segments[i] })
	x := openTestIndex(t, fileSystem, nil)
	addSegments(t, x, segments[:10])
	early := x.Acquire()
	var group sync.WaitGroup
	for part := range slices.Chunk(segments[10:], 400) {
		group.Go(func() {
			for _, id := range part {
				err := x.Add(id, buildTestRun(id))
				snapshot := x.Acquire()
				found, searchErr := collectSearch(snapshot, listTestKeys(id.Range.First)[0], allLedgers, Ascending)
				snapshot.Release()
				if err != nil || searchErr != nil || !slices.Equal(found, []chain.Sequence{id.Range.First}) {
					t.Errorf("segment %s after Add: found %v, errors %v and %v", id.Range, found, err, searchErr)
				}
			}
		})
	}
	group.Wait()
	x.waitUntilIdle()
	checkSnapshot(t, early, segments[:10], allLedgers)
	early.Release()
	if len(x.runs) >= flushRunCount+mergeFanIn {
		t.Errorf("%d segments left %d runs", len(segments), len(x.runs))
	}
	require.NoError(t, x.Close())
	if count := fileSystem.GetOpenFileCount(); count != 0 {
		t.Errorf("%d files are open after Close", count)
	}

	x = openTestIndex(t, fileSystem, segments)
	defer x.Close()
	if count := x.loadCount.Load(); count >= flushRunCount {
		t.Errorf("restart loaded %d runs from segments", count)
	}
	checkIndex(t, x, segments)
}

func TestMergeDropsRemovedSegments(t *testing.T) {
	segments := listTestSegments(flushRunCount * mergeFanIn)
	x := openTestIndex(t, memfs.New(), nil)
	defer x.Close()
	addSegments(t, x, segments[:flushRunCount])
	x.Remove(segments[0])
	addSegments(t, x, segments[flushRunCount:])
	checkIndex(t, x, segments[1:])
	scan := newCursor(x.runs[0].runReader, true)
	for isValid := scan.seekFirst(); isValid; isValid = scan.moveNext() {
		if len(x.runs) != 1 || segments[0].Range.Contains(scan.getEntry().Ledger) {
			t.Fatalf("expected one run without the removed segment, actual %d runs and entry %v", len(x.runs), scan.getEntry())
		}
	}
}

func TestSegmentWithOtherContentIsReloaded(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(flushRunCount)
	x := openTestIndex(t, fileSystem, nil)
	addSegments(t, x, segments)
	require.NoError(t, x.Close())
	segments[3].Digest++
	x = openTestIndex(t, fileSystem, segments)
	defer x.Close()
	if count := x.loadCount.Load(); count != 1 {
		t.Errorf("expected 1 loaded run, actual %d", count)
	}
}

func TestDamagedFileIsRebuilt(t *testing.T) {
	flipBit := func(fraction float64) func([]byte) []byte {
		return func(content []byte) []byte {
			content[int(fraction*float64(len(content)-1))] ^= 4
			return content
		}
	}
	damages := map[string]func([]byte) []byte{
		"deleted":   nil,
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
		"zeroed":    func(content []byte) []byte { return make([]byte, len(content)) },
	}
	for i := range 21 {
		damages[fmt.Sprintf("bit at %d%%", 5*i)] = flipBit(float64(i) / 20)
	}
	for name, damage := range damages {
		for variant := range 4 {
			isRestarted, hasParity := variant&1 != 0, variant&2 != 0
			fileSystem, segments := memfs.New(), listTestSegments(flushRunCount)
			x := openTestIndex(t, fileSystem, nil)
			addSegments(t, x, segments)
			path := x.runs[0].path
			content, err := vfs.ReadFile(fileSystem, path)
			require.NoError(t, err)
			require.NoError(t, fileSystem.Remove(path))
			if !hasParity {
				require.NoError(t, fileSystem.Remove(path+paritySuffix))
			}
			if damage != nil {
				require.NoError(t, vfs.WriteFile(fileSystem, path, damage(content)))
			}
			if isRestarted {
				require.NoError(t, x.Close())
				x = openTestIndex(t, fileSystem, segments)
			}
			if err := x.Scrub(t.Context(), io.Discard); err == nil && x.loadCount.Load()+x.damageCount.Load() == 0 {
				t.Errorf("%s, isRestarted=%t, hasParity=%t: damage was not detected", name, isRestarted, hasParity)
			}
			x.waitUntilIdle()
			require.NoError(t, x.Scrub(t.Context(), io.Discard))
			checkIndex(t, x, segments)
			require.NoError(t, x.Close())
		}
	}
}

func TestDamageWithoutParityFailsASearchOrMergeAndStartsTheRebuild(t *testing.T) {
	for _, isFoundByMerge := range []bool{false, true} {
		fileSystem, segments := memfs.New(), listTestSegments(flushRunCount*mergeFanIn)
		x := openTestIndex(t, fileSystem, nil)
		addSegments(t, x, segments[:flushRunCount])
		require.NoError(t, fileSystem.Remove(x.runs[0].path+paritySuffix))
		file, err := fileSystem.OpenReadWrite(x.runs[0].path)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 20)
		require.NoError(t, errors.Join(err, file.Close()))
		if !isFoundByMerge {
			snapshot := x.Acquire()
			if found, err := collectSearch(snapshot, listTestKeys(1)[0], allLedgers, Ascending); !errors.Is(err, ErrCorrupt) {
				t.Errorf("expected ErrCorrupt, actual %v with ledgers %v", err, found)
			}
			snapshot.Release()
		}
		addSegments(t, x, segments[flushRunCount:])
		checkIndex(t, x, segments)
		if count := x.damageCount.Load(); count != 1 {
			t.Errorf("isFoundByMerge=%t: expected 1 report of damage, actual %d", isFoundByMerge, count)
		}
		require.NoError(t, x.Close())
	}
}

func TestUnloadableSegmentStaysOutsideTheCoverage(t *testing.T) {
	segments := listTestSegments(3)
	x, err := Open(Options{FS: memfs.New(), Directory: testDirectory, Logger: slog.New(slog.DiscardHandler), LoadRun: func(id SegmentID) ([]byte, error) {
		if id == segments[1] {
			return nil, errors.New("injected failure")
		}
		return buildTestRun(id), nil
	}}, segments)
	require.NoError(t, err)
	defer x.Close()
	x.waitUntilPending(1)
	checkIndex(t, &testIndex{Index: x}, []SegmentID{segments[0], segments[2]})
	require.NoError(t, x.Add(segments[1], buildTestRun(segments[1])))
	checkIndex(t, &testIndex{Index: x}, segments)
}

func TestPowerLossAtEveryWriteOfAMerge(t *testing.T) {
	segments := listTestSegments(flushRunCount * mergeFanIn)
	base := memfs.New()
	x := openTestIndex(t, base, nil)
	addSegments(t, x, segments[:len(segments)-1])
	require.NoError(t, x.Close())
	names, err := base.List(testDirectory)
	require.NoError(t, err)
	for writeCount, hasLostPower := 0, true; hasLostPower; writeCount++ {
		fileSystem := memfs.New()
		require.NoError(t, fileSystem.MkdirAll(testDirectory))
		for _, name := range names {
			content, err := vfs.ReadFile(base, filepath.Join(testDirectory, name))
			require.NoError(t, errors.Join(err, vfs.WriteFile(fileSystem, filepath.Join(testDirectory, name), content)))
		}
		x = openTestIndex(t, fileSystem, segments[:len(segments)-1])
		fileSystem.CutPowerAfter(writeCount)
		last := segments[len(segments)-1]
		require.NoError(t, x.Add(last, buildTestRun(last)))
		for !fileSystem.HasLostPower() && !x.hasOneRun() {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, x.Close())
		hasLostPower = fileSystem.HasLostPower()

		x = openTestIndex(t, fileSystem.Reboot(rand.New(rand.NewPCG(uint64(writeCount), 0))), segments)
		checkIndex(t, x, segments)
		if x.loadCount.Load() > flushRunCount || x.damageCount.Load() > 0 {
			t.Errorf("power loss after %d writes: %d runs loaded, %d damaged", writeCount, x.loadCount.Load(), x.damageCount.Load())
		}
		require.NoError(t, x.Close())
	}
}

func (x *Index) hasOneRun() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.runs) == 1
}

func TestFullDiskBoundsMemoryAndRecovers(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(maxMemoryRunCount+1)
	x := openTestIndex(t, fileSystem, nil)
	defer x.Close()
	fileSystem.SetCapacity(100)
	for i, id := range segments {
		if err := x.Add(id, buildTestRun(id)); vfs.IsDiskFull(err) != (i == maxMemoryRunCount) {
			t.Fatalf("segment %d: unexpected result %v", i, err)
		}
	}
	fileSystem.SetCapacity(math.MaxInt64)
	x.waitUntilIdle()
	addSegments(t, x, segments[maxMemoryRunCount:])
	checkIndex(t, x, segments)
}

func listCurrentRanges(snapshot *Snapshot) []chain.Range {
	var ranges rangeMultiset
	coverage := snapshot.GetCoverage()
	for _, ledgers := range slices.Concat(coverage[PartHistory].Ranges, coverage[PartRecent].Ranges) {
		ranges.add(ledgers)
	}
	return ranges.getUnion().Ranges
}
