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
			for _, b := range listLookupBuckets(checkpoint, remoteLevel) {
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

func TestObjectsAreTheLastCurrsOfEachSpillInterval(t *testing.T) {
	// Level 7 spills at 1,998,848, level 8 at 1,966,080 and level 9 at 2,097,152.
	expected := []bucket{getSnap(1_998_848, 7), getSnap(2_097_152, 9)}
	if actual := listObjects(chain.Range{First: 1_966_080, Last: 1_999_999}, DefaultRemoteLevel); !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
	expected = []bucket{{0, getSnap(2_097_152, 9).from}}
	if actual := listObjects(chain.Range{First: 2_097_152, Last: 2_097_215}, DefaultRemoteLevel); !slices.Equal(expected, actual) {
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
		"meta engine":          {afterProtocol12, false, func(p *Parameters) { p.Engine = engine.NameMeta }},
		"closed from meta":     {afterProtocol12, false, func(p *Parameters) { p.MetaFromLedger = afterProtocol12 }},
		"executed, meta later": {afterProtocol12, true, func(p *Parameters) { p.MetaFromLedger = afterProtocol12 + 256 }},
	} {
		s := newTestSimulation(t, test.change)
		l := startTestChunk(s, 0, test.first)
		share := l.start.amount[workerNetwork] / s.getSnapshotBytes(test.first-1)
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
	if taskCount == 0 || len(s.storeTasks) != taskCount || !first.start.isWaiting() || !second.start.isWaiting() {
		t.Fatalf("expected both chunks to wait for the same %d store tasks, actual %d tasks", taskCount, len(s.storeTasks))
	}
	for _, load := range s.storeTasks {
		s.advanceTask(load, load.seconds)
	}
	if startTestChunk(s, 2, 46_080_768).start.isWaiting() {
		t.Fatal("a chunk waits although the stores have its buckets")
	}
}

func TestLongChunkMovesOnToNewerDeepBuckets(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	l := startTestChunk(s, 0, 46_080_000)
	l.Range.Last, l.start = PublicLedgers-1, nil
	l.Replayed += 256
	if s.rebaseIfLarge(l); l.start != nil {
		t.Fatal("expected no rebase after 256 ledgers")
	}
	bucketCount := len(s.bucketLoads)
	l.Replayed += 65_536
	if s.rebaseIfLarge(l); l.start == nil || len(s.bucketLoads) == bucketCount {
		t.Fatalf("expected a rebase that loads buckets beyond the first %d, actual %d", bucketCount, len(s.bucketLoads))
	}
}

func TestSyncWaitsForTheLargestObject(t *testing.T) {
	p := newTestParameters()
	p.ObjectSecondsPerGB, p.SnapshotGB = 1e4, 1
	var largestBytes float64
	c := newCosts(&p)
	for _, object := range listObjects(c.shallow, p.RemoteLevel) {
		largestBytes = max(largestBytes, c.getBucketBytes(object))
	}
	projection, err := Project(t.Context(), p)
	expectedSeconds := largestBytes / 1e9 * p.ObjectSecondsPerGB
	if err != nil || expectedSeconds < 2*projection.FloorSeconds || projection.Seconds < expectedSeconds {
		t.Fatalf("expected at least %.0f s, far above the floor, actual %+v, error %v", expectedSeconds, projection, err)
	}
}
