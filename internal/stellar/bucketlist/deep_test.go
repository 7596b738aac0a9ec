package bucketlist

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// restoreShallow returns the shallow list of checkpoint. Its state has no pending merges, as one from a mirror.
func (h *deepHistory) restoreShallow(t *testing.T, directory *Directory, checkpoint chain.Sequence, options DeepOptions) (*List, *fakeDeepSource) {
	source := &fakeDeepSource{t: t, history: h, firstLevel: options.FirstLevel}
	state := &archive.State{CurrentLedger: checkpoint}
	for index, published := range h.levels[checkpoint] {
		state.Levels[index].Curr, state.Levels[index].Snap = published.Curr, published.Snap
	}
	options.Source = source
	list, err := RestoreShallow(t.Context(), directory, state, &h.bucketServer, options)
	require.NoError(t, err)
	t.Cleanup(list.Close)
	return list, source
}

// findFirstShallowStart returns the first checkpoint at which a merge without shadows is pending into firstLevel.
func (h *deepHistory) findFirstShallowStart(firstLevel int) chain.Sequence {
	checkpoint := chain.Sequence(1).Checkpoint()
	for GetMergeVersionLedger(checkpoint, firstLevel) < h.protocol12Ledger {
		checkpoint += chain.CheckpointLedgers
	}
	return checkpoint
}

// listScanPrefixes returns the prefixes of keys that a shallow list can scan.
func listScanPrefixes(keys [][]byte) (prefixes [][]byte) {
	for _, ledgerKey := range keys {
		entryType := xdr.LedgerEntryType(binary.BigEndian.Uint32(ledgerKey))
		if residentTypes&(1<<entryType) != 0 {
			prefixes = append(prefixes, ledgerKey[:4])
		}
		if entryType <= xdr.LedgerEntryTypeData {
			prefixes = append(prefixes, ledgerKey[:4+accountIDSizeBytes])
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return slices.CompactFunc(prefixes, bytes.Equal)
}

func scanEntries(t failer, list *List, keyPrefix []byte) (entries []byte) {
	require.NoError(t, list.Scan(keyPrefix, func(entry []byte) { entries = append(entries, entry...) }))
	return entries
}

// requireEqualReads compares every Get and Scan, after it has prefetched a random part of them.
func requireEqualReads(t *testing.T, random *rand.Rand, keys [][]byte, whole, shallow *List) {
	prefixes, prefetch := listScanPrefixes(keys), shallow.NewPrefetch(random.IntN(16) == 0)
	for range random.IntN(len(keys) / 4) {
		prefetch.AddKey(keys[random.IntN(len(keys))])
	}
	for range random.IntN(3) {
		prefetch.AddScan(prefixes[random.IntN(len(prefixes))])
	}
	require.NoError(t, prefetch.Fetch(nil))
	for _, ledgerKey := range keys {
		expected, _, err := whole.Get(nil, ledgerKey)
		require.NoError(t, err)
		actual, isFound, err := shallow.Get(nil, ledgerKey)
		if err != nil || !bytes.Equal(expected, actual) || isFound != (expected != nil) {
			t.Fatalf("ledger %d: key %x: expected %x, actual %x, %v", whole.Ledger(), ledgerKey, expected, actual, err)
		}
	}
	for _, prefix := range prefixes {
		if len(prefix) == 4 && shallow.deep.SkipsResidents {
			continue
		}
		if expected, actual := scanEntries(t, whole, prefix), scanEntries(t, shallow, prefix); !bytes.Equal(expected, actual) {
			t.Fatalf("ledger %d: scan of %x: expected %x, actual %x", whole.Ledger(), prefix, expected, actual)
		}
	}
}

// requireEqualSnapshots returns the number of remote buckets among the new ones, and of those with shadows.
func (h *deepHistory) requireEqualSnapshots(t *testing.T, whole, shallow *List) (remoteCount, shadowCount int) {
	expectedLevels, expectedBuckets, err := whole.GetSnapshot()
	require.NoError(t, err)
	actualLevels, actualBuckets, err := shallow.GetSnapshot()
	require.NoError(t, err)
	if expectedLevels != actualLevels || !slices.EqualFunc(expectedBuckets, actualBuckets, func(a, b chain.Bucket) bool { return a.Hash() == b.Hash() }) {
		t.Fatalf("ledger %d: expected %d new buckets and %v, actual %d and %v", whole.Ledger(), len(expectedBuckets), expectedLevels, len(actualBuckets), actualLevels)
	}
	for index, actual := range actualBuckets {
		if remote, isRemote := actual.(chain.RemoteBucket); isRemote {
			expected := !HasNoShadows(h.contents[actual.Hash()])
			if remote.HasShadows() != expected {
				t.Fatalf("ledger %d: HasShadows of bucket %s: expected %v, actual %v", whole.Ledger(), actual.Hash(), expected, remote.HasShadows())
			}
			if remoteCount++; expected {
				shadowCount++
			}
		}
		actual.Release()
		expectedBuckets[index].Release()
	}
	return remoteCount, shadowCount
}

// sessionCounts is what the sessions of a test have met.
type sessionCounts struct{ remoteBuckets, bucketsWithShadows, overlays, rebases, rotations int }

// compareSession advances a whole and a shallow list from start to last.
func (h *deepHistory) compareSession(t *testing.T, random *rand.Rand, start, last chain.Sequence, options DeepOptions, counts *sessionCounts) {
	whole, err := Restore(t.Context(), nil, start, *h.levels[start], h.fetchBucket)
	require.NoError(t, err)
	defer whole.Close()
	var directory *Directory
	if last-start < 8192 && random.IntN(2) == 0 { // The overlay is then a file, and with a small cache the resident entries too.
		directory = openTestDirectory(t, DirectoryOptions{MaxMemoryBucketBytes: 2048})
	}
	shallow, _ := h.restoreShallow(t, directory, start, options)
	requireEqualReads(t, random, h.keys, whole, shallow)
	for whole.Ledger() < last {
		h.addNextLedger(t, whole)
		if h.addNextLedger(t, shallow); whole.Hash() != shallow.Hash() {
			t.Fatalf("hash of ledger %d: expected %s, actual %s", whole.Ledger(), whole.Hash(), shallow.Hash())
		}
		if whole.Ledger().IsCheckpoint() {
			remoteCount, shadowCount := h.requireEqualSnapshots(t, whole, shallow)
			counts.remoteBuckets, counts.bucketsWithShadows = counts.remoteBuckets+remoteCount, counts.bucketsWithShadows+shadowCount
		}
		// The engine goes back to a clone, which a rebase of the original must not affect.
		var clone *List
		if shallow.deep.overlay.getSizeBytes() > options.MaxOverlayBytes && whole.Ledger().IsCheckpoint() {
			clone = shallow.Clone()
		}
		isRebased, err := shallow.RebaseIfLarge()
		if require.NoError(t, err); isRebased != (clone != nil) {
			t.Fatalf("ledger %d: RebaseIfLarge: expected %v, actual %v", whole.Ledger(), clone != nil, isRebased)
		}
		if isRebased {
			counts.rebases++
			requireEqualReads(t, random, h.keys, whole, clone)
			clone.Close()
		}
		if isRebased || isSpillLedger(whole.Ledger(), options.FirstLevel-1) || random.Uint32N(uint32(last-start)) < 20 {
			requireEqualReads(t, random, h.keys, whole, shallow)
			requireEqualScan(t, random, h.keys, whole, shallow)
			counts.overlays += min(shallow.deep.overlay.getRecordCount(), 1)
			counts.rotations += min(shallow.deep.remote.previous.count, 1)
		}
	}
}

func TestShallowListEqualsWholeList(t *testing.T) {
	for _, test := range []struct {
		last, protocol12Ledger chain.Sequence
		minInterval            float64
		firstLevels            []int
	}{
		{36_863, 3_000, 20, []int{5, 6}},
		{36_863, 9_000, 20, []int{5, 6, 7}},
		{36_863, 9_000, 9_000, []int{5, 6}}, // Most buckets have no record, and so equal hashes.
		{270_335, 40_000, 500, []int{5, 7, 8}},
		{1_581_055, 150_000, 5_000, []int{8, 9, 10}}, // Level 10 commits twice.
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			h := newDeepHistory(t, uint64(test.protocol12Ledger), test.last, test.protocol12Ledger, test.minInterval)
			random := rand.New(rand.NewPCG(uint64(test.last), 1))
			var counts sessionCounts
			for _, firstLevel := range test.firstLevels {
				first, interval := h.findFirstShallowStart(firstLevel), getSpillInterval(firstLevel-1)
				// The last start is directly before the deepest commit of the history.
				deepest := getLastSpill(test.last, int(math.Log2(float64(test.last))-1)/2) - 1
				for index, start := range []chain.Sequence{first, first + interval - chain.CheckpointLedgers, (first + chain.Sequence(random.Uint32N(uint32(test.last-first)))).Checkpoint(), max(deepest, first)} {
					options := DeepOptions{FirstLevel: firstLevel, MaxCacheBytes: []int{1 << 20, 1024}[index%2], MaxOverlayBytes: []int{math.MaxInt, 0, 2000, 500}[index]}
					last := min(start+[]chain.Sequence{40, 9, 9, 5}[index]*interval, test.last)
					h.compareSession(t, random, start, last, options, &counts)
					if index == 2 {
						options.SkipsResidents = true
						h.compareSession(t, random, start, last, options, &counts)
					}
				}
			}
			if t.Logf("%+v", counts); min(counts.remoteBuckets, counts.overlays, counts.rebases, counts.rotations) == 0 || test.minInterval <= 500 && counts.bucketsWithShadows == 0 {
				t.Errorf("expected no count to be 0, actual %+v", counts)
			}
		})
	}
}

func TestPrefetchedReadsAreNoMisses(t *testing.T) {
	h := newDeepHistory(t, 1, 8191, 2, 500)
	list, source := h.restoreShallow(t, nil, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 1 << 20})
	prefetch := list.NewPrefetch(false)
	for _, prefix := range listScanPrefixes(h.keys) {
		prefetch.AddScan(prefix)
	}
	for _, ledgerKey := range h.keys {
		if xdr.LedgerEntryType(binary.BigEndian.Uint32(ledgerKey)) == xdr.LedgerEntryTypeContractData {
			prefetch.AddKey(ledgerKey)
		}
	}
	require.NoError(t, prefetch.Fetch(nil))
	for _, ledgerKey := range h.keys {
		_, _, err := list.Get(nil, ledgerKey)
		require.NoError(t, err)
	}
	_, _, err := list.Get(nil, getEntryKey(t, newAccountEntry(1000, 0)))
	if err != nil || source.missCount != 1 {
		t.Errorf("expected one miss, for the key that was not prefetched, actual %d, %v", source.missCount, err)
	}
}

func TestLargeResidentEntriesAreAFileWhileAListUsesThem(t *testing.T) {
	h, directory := newDeepHistory(t, 1, 8191, 2, 500), openTestDirectory(t, DirectoryOptions{})
	list, _ := h.restoreShallow(t, directory, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 100})
	clone, file := list.Clone(), list.deep.remote.resident.file
	if file == nil {
		t.Fatal("the resident entries are in memory")
	}
	list.Close()
	require.NoError(t, flipBit(file.getPath(), int(file.footer.ContentSize)-1))
	if err := clone.Scan(binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeLiquidityPool)), func([]byte) {}); !isDamageError(err) {
		t.Errorf("scan of a damaged file: expected a DiskError, actual %v", err)
	}
	clone.Close()
	list, _ = h.restoreShallow(t, directory, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 100})
	list.Close()
	if _, err := os.Stat(file.getPath()); !os.IsNotExist(err) {
		t.Errorf("expected no file after Close, actual %v", err)
	}
}

func TestFailedQueryIsNeverAnAbsentEntry(t *testing.T) {
	h := newDeepHistory(t, 1, 8191, 2, 500)
	whole, err := Restore(t.Context(), nil, h.last, *h.levels[h.last], h.fetchBucket)
	require.NoError(t, err)
	defer whole.Close()
	list, source := h.restoreShallow(t, nil, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 1 << 20})
	source.queryErr = errors.New("the store is away")
	prefetch, absentKey := list.NewPrefetch(false), getEntryKey(t, newDataEntry(1000, "name", 0))
	for _, ledgerKey := range h.keys {
		prefetch.AddKey(ledgerKey)
	}
	_, _, getErr := list.Get(nil, absentKey)
	for index, err := range []error{prefetch.Fetch(nil), getErr, list.Scan(absentKey[:4+accountIDSizeBytes], nil), list.Scan(absentKey[:4], nil)} {
		if !errors.Is(err, ErrDeepUnavailable) {
			t.Errorf("call %d: expected ErrDeepUnavailable, actual %v", index, err)
		}
	}
	source.queryErr = nil
	requireEqualReads(t, rand.New(rand.NewPCG(1, 1)), h.keys, whole, list)
}

func TestDeepScheduleMatchesAList(t *testing.T) {
	t.Parallel()
	// Every ledger modifies one entry, so that a bucket names its newest ledger.
	const last = 100_031
	h := &deepHistory{levels: map[chain.Sequence]*[LevelCount]Level{}}
	list := New(nil)
	defer list.Close()
	for ledger := chain.Sequence(1); ledger <= last; ledger++ {
		require.NoError(t, list.AddBatch(ledger, 19, []Change{{Kind: Live, Data: newAccountEntry(0, ledger)}}))
		if !ledger.IsCheckpoint() {
			continue
		}
		levels, _ := h.publishSnapshot(t, list)
		h.levels[ledger] = &levels
		for level := FirstProvableLevel; level < LevelCount; level++ {
			var expected chain.Sequence
			if snap := list.levels[level-1].snap; snap.getRecordCount() > 0 {
				expected = chain.Sequence(binary.BigEndian.Uint32(snap.getRecord(0).getPayload()))
			}
			for _, id := range []BucketID{{level, true}, {level, false}} {
				var newest chain.Sequence
				if described := list.getBucket(id); described.getRecordCount() > 0 {
					newest = chain.Sequence(binary.BigEndian.Uint32(described.getRecord(0).getPayload()))
				}
				if actual := (Position{ledger, id}).GetNewestLedger(); actual != newest {
					t.Fatalf("newest ledger of %+v at %d: expected %d, actual %d", id, ledger, newest, actual)
				}
			}
			if actual := GetMergeVersionLedger(ledger, level); actual != expected {
				t.Fatalf("GetMergeVersionLedger(%d, %d): expected %d, actual %d", ledger, level, expected, actual)
			}
		}
	}
	for checkpoint := chain.Sequence(63); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		for level := MinDeepLevel; level < LevelCount; level++ {
			next := GetNextDeepChange(checkpoint, level)
			for later := checkpoint; later <= min(next, last) && checkpoint%1024 < 128; later += chain.CheckpointLedgers {
				if isChanged := h.levels[later][level-1].Snap != h.levels[checkpoint][level-1].Snap; isChanged != (later == next) {
					t.Fatalf("GetNextDeepChange(%d, %d) is %d, but whether %d has another snap is %v", checkpoint, level, next, later, isChanged)
				}
			}
		}
	}
}

// A lease has the anchors of its own ledgers and of ListDeepCheckpoints, and may rebase at any checkpoint.
func TestDeepCheckpointsCoverEveryRebase(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		firstLevel, start := MinDeepLevel+random.IntN(LevelCount-MinDeepLevel), chain.Sequence(random.Uint32N(4<<20)).Checkpoint()
		ledgers := chain.Range{First: start + 1, Last: (start + 1 + chain.Sequence(random.Uint32N(1<<random.IntN(18)))).Checkpoint()}
		listed := ListDeepCheckpoints(ledgers, firstLevel)
		for checkpoint := start; checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
			var needed []chain.Sequence
			for _, part := range ListDeepParts(checkpoint, firstLevel) {
				needed = append(needed, part.Checkpoint)
			}
			for level := firstLevel; GetMergeVersionLedger(checkpoint, level) > 0; level++ {
				needed = append(needed, GetMergeVersionLedger(checkpoint, level).Checkpoint(), GetNextDeepChange(checkpoint, level))
			}
			for _, ledger := range needed {
				if _, isListed := slices.BinarySearch(listed, ledger); !isListed && !ledgers.Contains(ledger) {
					t.Fatalf("ListDeepCheckpoints(%s, %d) lacks %d, which checkpoint %d needs", ledgers, firstLevel, ledger, checkpoint)
				}
			}
		}
	}
}

func TestCommitCheckpointIsTheFirstThatListsABucket(t *testing.T) {
	t.Parallel()
	h := newDeepHistory(t, 1, 140_031, 0, 20)
	for checkpoint := range h.levels {
		for level := FirstProvableLevel; level < LevelCount; level++ {
			for _, isCurr := range []bool{false, true} {
				position := Position{checkpoint, BucketID{Level: level, IsCurr: isCurr}}
				if hash := h.getHash(position); !hash.IsZero() && position.GetCommitCheckpoint() != h.commitCheckpoints[hash] {
					t.Fatalf("commit checkpoint of %+v: expected %d, actual %d", position, h.commitCheckpoints[hash], position.GetCommitCheckpoint())
				}
			}
		}
	}
}

func TestPrefetchOmitsLocalKeysWithoutCausingAMiss(t *testing.T) {
	h := newDeepHistory(t, 1, 8191, 2, 500)
	whole, err := Restore(t.Context(), nil, h.last, *h.levels[h.last], h.fetchBucket)
	require.NoError(t, err)
	defer whole.Close()
	list, source := h.restoreShallow(t, nil, h.last, DeepOptions{FirstLevel: MinDeepLevel, MaxCacheBytes: 1 << 20})
	prefetch, keysByTag, visitedTags := list.NewPrefetch(false), map[tag][][]byte{}, map[tag]bool{}
	prefetch.ExcludeLocalKeys(list)
	for _, ledgerKey := range h.keys {
		prefetch.AddKey(ledgerKey)
		parsed, _ := parseKey(ledgerKey)
		keysByTag[parsed.computeTag()] = append(keysByTag[parsed.computeTag()], ledgerKey)
	}
	require.NoError(t, prefetch.Fetch(func(entry []byte) {
		parsed, _ := parseEntryKey(entry)
		visitedTags[parsed.computeTag()] = true
	}))
	excludedCount := 0
	for keyTag, keys := range keysByTag {
		parsed, _ := parseKey(keys[0])
		if _, isFetched := list.deep.remote.findCached(parsed.computeSelector(), keyTag.getPrefix()); visitedTags[keyTag] && !isFetched {
			excludedCount++
		}
		if len(keys) == 1 { // A local key also excludes the others with its tag, which then cost a miss.
			_, _, err := list.Get(nil, keys[0])
			require.NoError(t, err)
		}
	}
	if source.missCount != 0 || excludedCount == 0 {
		t.Errorf("expected no miss and some local entries that are visited, actual %d misses and %d entries", source.missCount, excludedCount)
	}
	requireEqualReads(t, rand.New(rand.NewPCG(1, 1)), h.keys, whole, list)
}
