package model

import (
	"slices"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func newTestSimulation(t *testing.T, change func(*Parameters)) *simulation {
	t.Helper()
	p := NewPublicParameters(PublicLedgers)
	change(&p)
	s, err := newSimulation(&p)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// startTestChunk starts a chunk of one segment at first on the worker with workerIndex.
func startTestChunk(s *simulation, workerIndex int, first chain.Sequence) *lease {
	l := &lease{LeaseProgress: protocol.LeaseProgress{Range: chain.Range{First: first, Last: first + 255}, Replayed: first - 1}}
	s.startChunk(s.ordered[workerIndex], l)
	return l
}

func TestLookupBucketsCoverTheLedgersBeforeTheSmallLevelsOnce(t *testing.T) {
	for _, checkpoint := range []chain.Sequence{63, 32_767, 1_599_999, 1_966_079, 1_966_143, 47_999_999} {
		for remoteLevel := bucketlist.MinDeepLevel; remoteLevel < bucketlist.LevelCount; remoteLevel++ {
			expectedEnd := getCurr(checkpoint, remoteLevel-1).from
			for _, part := range bucketlist.ListDeepParts(checkpoint, remoteLevel) {
				b := getBucket(part)
				if b.from == b.to {
					continue
				}
				if b.to != expectedEnd {
					t.Fatalf("checkpoint %d, remoteLevel %d: expected a bucket through ledger %d, actual %v", checkpoint, remoteLevel, expectedEnd, b)
				}
				expectedEnd = b.from
			}
			if expectedEnd != 0 {
				t.Errorf("checkpoint %d, remoteLevel %d: no bucket has the ledgers through %d", checkpoint, remoteLevel, expectedEnd)
			}
		}
	}
}

func listObjectBuckets(ledgers chain.Range) (buckets []bucket) {
	for _, object := range listObjects(ledgers, DefaultRemoteLevel) {
		buckets = append(buckets, getBucket(object))
	}
	return buckets
}

// finishTasks completes each of tasks that is not nil.
func finishTasks(s *simulation, tasks ...*task) {
	for _, t := range tasks {
		if t != nil {
			s.advanceTask(t, t.seconds)
		}
	}
}

func TestObjectsAreTheLastCurrsOfEachSpillInterval(t *testing.T) {
	// Level 7 spills at 1,998,848, level 8 at 1,966,080 and level 9 at 2,097,152.
	expected := []bucket{getSnap(1_998_848, 7), getSnap(2_097_152, 9)}
	if actual := listObjectBuckets(chain.Range{First: 1_966_080, Last: 1_999_999}); !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
	expected = []bucket{{0, getSnap(2_097_152, 9).from}}
	if actual := listObjectBuckets(chain.Range{First: 2_097_152, Last: 2_097_215}); !slices.Equal(expected, actual) {
		t.Errorf("last level: expected %v, actual %v", expected, actual)
	}
}

func TestChunkLoadsAWholeSnapshotOnlyWhereItMust(t *testing.T) {
	const beforeProtocol12, afterProtocol12 = 25_600_000, 46_080_000
	for name, test := range map[string]struct {
		first     chain.Sequence
		isShallow bool
		change    func(*Parameters)
	}{
		"default":              {afterProtocol12, true, func(*Parameters) {}},
		"before protocol 12":   {beforeProtocol12, false, func(*Parameters) {}},
		"no remote level":      {afterProtocol12, false, func(p *Parameters) { p.RemoteLevel = bucketlist.LevelCount }},
		"meta engine":          {afterProtocol12, true, func(p *Parameters) { p.Engine = engine.NameMeta }},
		"closed from meta":     {afterProtocol12, true, func(p *Parameters) { p.MetaFromLedger = afterProtocol12 }},
		"executed, meta later": {afterProtocol12, true, func(p *Parameters) { p.MetaFromLedger = afterProtocol12 + 256 }},
	} {
		s := newTestSimulation(t, test.change)
		l := startTestChunk(s, 0, test.first)
		share := l.load.amount[workerNetwork] / s.getSnapshotBytes(test.first-1)
		if l.isShallow != test.isShallow || test.isShallow && share > 0.05 || !test.isShallow && share < 0.999 {
			t.Errorf("%s: expected isShallow %v, actual %v with %.3f of the snapshot loaded", name, test.isShallow, l.isShallow, share)
		}
	}
}

func TestStoresLoadADeepBucketOnceAndChunksWaitForIt(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	first := startTestChunk(s, 0, 46_080_256)
	taskCount := len(s.storeTasks)
	second := startTestChunk(s, 1, 46_080_512)
	if taskCount == 0 || len(s.storeTasks) != taskCount || len(first.awaited) == 0 || len(second.awaited) == 0 {
		t.Fatalf("expected both chunks to wait for the same %d store tasks, actual %d tasks", taskCount, len(s.storeTasks))
	}
	finishTasks(s, s.storeTasks...)
	if len(startTestChunk(s, 2, 46_080_768).awaited) > 0 {
		t.Fatal("a chunk waits although the stores have its buckets")
	}
}

func TestLongChunkMovesOnToNewerDeepBuckets(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	l := startTestChunk(s, 0, 46_080_000)
	l.Range.Last, l.load, l.awaited, l.residents = PublicLedgers-1, nil, nil, nil
	l.Replayed += 256
	if s.rebaseIfLarge(l); l.isStarting() {
		t.Fatal("expected no rebase after 256 ledgers")
	}
	bucketCount := len(s.bucketLoads)
	l.Replayed += 131_072
	if s.rebaseIfLarge(l); !l.isStarting() || len(s.bucketLoads) == bucketCount {
		t.Fatalf("expected a rebase that loads buckets beyond the first %d, actual %d", bucketCount, len(s.bucketLoads))
	}
}

func TestSyncWaitsForTheLargestObject(t *testing.T) {
	p := newTestParameters()
	p.ObjectSecondsPerGB, p.SnapshotGB = 1e4, 1
	var largestBytes float64
	c := newCosts(&p)
	for _, object := range listObjectBuckets(c.shallow) {
		largestBytes = max(largestBytes, c.getBucketBytes(object))
	}
	projection, err := Project(t.Context(), p)
	expectedSeconds := largestBytes / 1e9 * p.ObjectSecondsPerGB
	if err != nil || expectedSeconds < 2*projection.FloorSeconds || projection.Seconds < expectedSeconds {
		t.Fatalf("expected at least %.0f s, far above the floor, actual %+v, error %v", expectedSeconds, projection, err)
	}
}

func TestChunkStartsOnTheInputsOfALargeSnap(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	l := startTestChunk(s, 0, 46_080_256)
	largeLoads := []*task{s.bucketLoads[getSnap(l.Replayed, 8)], s.bucketLoads[getSnap(l.Replayed, 9)]}
	for round := 0; len(l.awaited) > 0; round++ {
		if round > 2 {
			t.Fatal("the chunk waits although only the snaps of levels 8 and 9 are loading")
		}
		finishTasks(s, slices.DeleteFunc(slices.Clone(s.storeTasks), func(load *task) bool { return slices.Contains(largeLoads, load) })...)
		if s.pollStores(l); round == 0 && len(l.awaited) == 0 {
			t.Fatal("the chunk started before the inputs of those snaps had loaded")
		}
	}
}

func TestStoreMergesABucketIfHalfOfItsInputsAreRequested(t *testing.T) {
	const checkpoint = 46_080_255
	for _, test := range []struct {
		level, requestedCount int
		isLoaded, isMerged    bool
	}{{8, 1, true, false}, {8, 2, false, true}, {9, 4, false, false}, {9, 3, true, false}, {9, 4, true, true}} {
		s := newTestSimulation(t, func(*Parameters) {})
		snap := newPosition(checkpoint, test.level, false)
		for _, input := range snap.ListLookupInputs(DefaultRemoteLevel)[:test.requestedCount] {
			if load := s.requestBucket(input); test.isLoaded {
				finishTasks(s, load)
			}
		}
		if fetchedBytes := s.requestBucket(snap).amount[mirrorBytes]; test.isMerged != (fetchedBytes == 0) {
			t.Errorf("%+v: actual %.0f bytes from the mirrors", test, fetchedBytes)
		}
	}
}

func TestPreparedLedgersAreNotFetchedOrVerifiedAgain(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	l := startTestChunk(s, 0, 46_080_256)
	if finishTasks(s, l.load); l.getRunningTask() != l.preparation || l.preparation == nil {
		t.Fatal("expected a chunk that waits for the stores to prepare its input")
	}
	finishTasks(s, l.preparation)
	finishTasks(s, s.storeTasks...)
	s.pollStores(l)
	whole, remaining := s.getReplayUsage(l.Replayed, l.Range.Last), s.getLeaseUsage(l, l.Range.Last)
	expectNear(t, "CPU time", (1-savedShare)*whole[workerCPU], remaining[workerCPU], 0.01)
	if remaining[mirrorBytes] != 0 {
		t.Errorf("expected no further input, actual %.0f bytes", remaining[mirrorBytes])
	}
}

func TestChunkWithContractsWaitsForTheScannedBucket(t *testing.T) {
	s := newTestSimulation(t, func(p *Parameters) { *p = NewMainnetParameters(MainnetLedgers) })
	if first := s.scan[0].Checkpoint; first < s.lastExecuted {
		t.Fatalf("expected no scan before ledger %d, actual one at %d", s.lastExecuted, first)
	}
	// No lookup by key loads a curr of level 9.
	scanned := s.scan[slices.IndexFunc(s.scan, func(position bucketlist.Position) bool { return position.Level == 9 && position.IsCurr })]
	l := startTestChunk(s, 0, scanned.Checkpoint+1)
	load := s.bucketLoads[getBucket(scanned)]
	finishTasks(s, l.load)
	finishTasks(s, slices.DeleteFunc(slices.Clone(s.storeTasks), func(other *task) bool { return other == load })...)
	if s.pollStores(l); load == nil || l.getRunningTask() != nil || !l.isStarting() {
		t.Fatalf("expected the chunk to wait for the load of %v", scanned)
	}
	if finishTasks(s, load); l.getRunningTask() == nil {
		t.Fatal("the chunk waits although the scanned bucket has loaded")
	}
}
