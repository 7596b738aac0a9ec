package index

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/vfs/memfs"
)

// foreignDigest marks the segments of a fork in these tests.
const foreignDigest = 1

var (
	testList  = NewOfferList(getTestHash(0))
	testAsset = ledgerview.Asset("asset")
)

// listOwnEntries returns entries for each kind of search. The ledger creates an offer and a holder with its sequence.
func listOwnEntries(ledger chain.Sequence) (entries []Entry) {
	for _, key := range listTestKeys(ledger) {
		entries = append(entries, Entry{Key: key, Ledger: ledger})
	}
	holder := Key{Prefix: getHolderPrefix(testAsset), Suffix: Holder{uint64(ledger)}}
	return append(entries, Entry{Key: testList.GetKey(uint64(ledger)), Ledger: ledger, Flags: flagCreated}, Entry{Key: holder, Ledger: ledger})
}

// buildForkRun gives a foreign ledger the keys of the next one, and the removal of the previous one's offer.
func buildForkRun(id SegmentID) []byte {
	var entries []Entry
	for ledger := id.Range.First; ledger <= id.Range.Last; ledger++ {
		if id.Digest != foreignDigest {
			entries = append(entries, listOwnEntries(ledger)...)
			continue
		}
		for _, entry := range listOwnEntries(ledger + 1) {
			entry.Ledger = ledger
			entries = append(entries, entry)
		}
		entries = append(entries, Entry{Key: testList.GetKey(max(uint64(ledger)-1, 1)), Ledger: ledger, Flags: flagRemoved})
	}
	return encodeRun(entries)
}

func openForkIndex(t failer, fileSystem *memfs.FS, isStitched map[SegmentID]bool) *Index {
	x, err := Open(Options{
		FS: fileSystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler),
		LoadRun: func(id SegmentID) ([]byte, error) { return buildForkRun(id), nil },
	}, slices.Collect(maps.Keys(isStitched)))
	require.NoError(t, err)
	for id, value := range isStitched {
		x.SetStitched(id, value)
	}
	x.waitUntilPending(0)
	return x
}

// checkAllSearches compares each kind of search, and the pages of a shard, with a scan of segments.
func checkAllSearches(t failer, x *Index, segments []SegmentID) {
	snapshot := x.Acquire()
	defer snapshot.Release()
	checkSnapshot(t, snapshot, segments, allLedgers)
	var expectedMembers, actualMembers, actualHolders []uint64
	var expectedEntries []Entry
	for _, ledgers := range listCurrentRanges(snapshot) {
		for ledger := ledgers.First; ledger <= ledgers.Last; ledger++ {
			expectedMembers = append(expectedMembers, uint64(ledger))
			expectedEntries = append(expectedEntries, listOwnEntries(ledger)...)
		}
	}
	members, err := snapshot.SearchMembers(testList, 0, allLedgers, 10_000)
	require.NoError(t, err)
	for _, candidate := range members.ListCandidates(testList) {
		actualMembers = append(actualMembers, candidate.Member)
	}
	require.Equal(t, expectedMembers, actualMembers, "offers")
	holders, err := snapshot.SearchHolders(testAsset, Holder{}, allLedgers.Last, 10_000)
	require.NoError(t, err)
	for _, holder := range holders {
		actualHolders = append(actualHolders, holder[0])
	}
	require.Equal(t, expectedMembers, actualHolders, "holders")
	page, err := snapshot.ReadPage(&PageRequest{End: endEntry, Within: allLedgers})
	require.NoError(t, err)
	require.True(t, bytes.Equal(encodeRun(expectedEntries), page.Run), "the page of a shard has other entries than the segments")
}

func TestEntriesCountOnlyWhileTheirSegmentIsStitched(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		fileSystem, isStitched := memfs.New(), map[SegmentID]bool{}
		x := openForkIndex(r, fileSystem, isStitched)
		defer func() { require.NoError(r, x.Close()) }()
		// selectSegments returns those with digest in a random range.
		selectSegments := func(r *rapid.T, digest uint64) []SegmentID {
			first := chain.Sequence(rapid.IntRange(1, 100).Draw(r, "start"))
			return slices.DeleteFunc(slices.Collect(maps.Keys(isStitched)), func(id SegmentID) bool {
				return id.Digest != digest || id.Range.First < first || id.Range.First > first+40
			})
		}
		r.Repeat(map[string]func(*rapid.T){
			"add": func(r *rapid.T) {
				for range rapid.IntRange(1, 40).Draw(r, "count") {
					first := chain.Sequence(rapid.IntRange(1, 120).Draw(r, "first"))
					last := first + chain.Sequence(rapid.IntRange(0, 3).Draw(r, "extraLedgers"))
					id := SegmentID{Range: chain.Range{First: first, Last: last}, Digest: rapid.Uint64Max(foreignDigest).Draw(r, "digest")}
					isStitched[id] = rapid.Bool().Draw(r, "isStitched") // A foreign segment may have a false mark.
					x.SetStitched(id, isStitched[id])
					require.NoError(r, x.Add(id, buildForkRun(id)))
				}
				x.waitUntilIdle()
			},
			"stitch": func(r *rapid.T) {
				for _, id := range selectSegments(r, 0) {
					isStitched[id] = true
					x.SetStitched(id, true)
				}
			},
			"remove": func(r *rapid.T) {
				for _, id := range selectSegments(r, rapid.Uint64Max(foreignDigest).Draw(r, "digest")) {
					delete(isStitched, id)
					x.Remove(id)
				}
			},
			"restart": func(r *rapid.T) {
				require.NoError(r, x.Close())
				x = openForkIndex(r, fileSystem, isStitched)
			},
			"revoke and search": func(r *rapid.T) {
				var stitched []SegmentID
				for id, value := range isStitched {
					if id.Digest == foreignDigest {
						isStitched[id] = false
						x.SetStitched(id, false)
					} else if value {
						stitched = append(stitched, id)
					}
				}
				checkAllSearches(r, x, stitched)
			},
		})
	})
}

func TestReplacedSegmentLeavesNoEntriesAfterMergesAndARestart(t *testing.T) {
	fileSystem, segments := memfs.New(), listTestSegments(flushRunCount*(mergeFanIn+1))
	x, isStitched := openForkIndex(t, fileSystem, nil), map[SegmentID]bool{}
	addSegment := func(id SegmentID) {
		require.NoError(t, x.Add(id, buildForkRun(id)))
		x.waitUntilIdle()
	}
	foreign := SegmentID{Range: segments[5].Range, Digest: foreignDigest}
	for _, id := range slices.Concat(segments[:5], []SegmentID{foreign}, segments[6:flushRunCount]) {
		addSegment(id)
	}
	x.Remove(foreign)
	addSegment(segments[5])
	checkAllSearches(t, x, segments[:flushRunCount])
	for _, id := range segments {
		isStitched[id] = true
		addSegment(id)
	}
	require.NoError(t, x.Close())
	x = openForkIndex(t, fileSystem, isStitched)
	defer x.Close()
	checkAllSearches(t, x, segments)
}

func TestOverlappingSegmentsLeaveMemory(t *testing.T) {
	x := openTestIndex(t, memfs.New(), nil)
	defer x.Close()
	var segments []SegmentID
	for last := range chain.Sequence(3 * flushRunCount) {
		segments = append(segments, SegmentID{Range: chain.Range{First: 1, Last: last + 1}})
	}
	addSegments(t, x, segments)
	checkIndex(t, x, segments)
	inMemory := slices.DeleteFunc(slices.Clone(x.runs), func(current *run) bool { return current.file != nil })
	require.Less(t, len(inMemory), flushRunCount)
}

func TestOnlyBucketsAreFoundInUnstitchedSegments(t *testing.T) {
	x, id, hash := openTestIndex(t, memfs.New(), nil), SegmentID{Range: chain.Range{First: 1, Last: 63}}, getTestHash(1)
	defer x.Close()
	x.SetStitched(id, false)
	require.NoError(t, x.Add(id, encodeRun([]Entry{{Key: NewBucketKey(hash), Ledger: 63}})))
	snapshot := x.Acquire()
	defer snapshot.Release()
	for includesUnstitched, expected := range map[bool][]chain.Sequence{true: {63}, false: nil} {
		var actual []chain.Sequence
		for ledger, err := range snapshot.SearchBucket(hash, allLedgers, includesUnstitched) {
			require.NoError(t, err)
			actual = append(actual, ledger)
		}
		require.Equal(t, expected, actual, "includesUnstitched=%t", includesUnstitched)
	}
}
