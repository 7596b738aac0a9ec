package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// freezeStore pauses frozen, and tells the others of stores that it is disconnected.
func freezeStore(stores []*testStore, frozen *testStore) {
	frozen.host.setPaused(true)
	infos := listStores(stores...)
	for i := range infos {
		infos[i].Connected = stores[i] != frozen
	}
	for _, s := range stores {
		if s != frozen {
			s.applyState(protocol.StoreState{Stores: infos})
		}
	}
}

// listReadsOfLedger returns a search, a small read and a large read that each need the segment that ends with ledger.
func listReadsOfLedger(ledger chain.Sequence) map[string]func(*testing.T, *reader.Reader) {
	return map[string]func(*testing.T, *reader.Reader){
		"search": func(t *testing.T, r *reader.Reader) {
			_, err := r.FindTransactionUpTo(t.Context(), absentHash, ledger)
			assert.ErrorIs(t, err, reader.ErrNotFound)
		},
		"ledger": func(t *testing.T, r *reader.Reader) {
			_, err := r.ReadLedger(t.Context(), ledger)
			assert.NoError(t, err)
		},
		"file": func(t *testing.T, r *reader.Reader) {
			_, err := r.OpenArchiveFile(t.Context(), archive.File{Category: archive.CategoryResults, Checkpoint: ledger}, reader.AccessRandom)
			assert.NoError(t, err)
		},
	}
}

// startTimed runs task on a goroutine, and returns the channel that receives its duration.
func startTimed(task func()) <-chan time.Duration {
	startTime, durations := time.Now(), make(chan time.Duration, 1)
	go func() {
		task()
		durations <- time.Since(startTime)
	}()
	return durations
}

// The watermark needs the marks of only half of the stores, so the only running holder may get its mark just after a client's request.
func TestLateMarkDoesNotMakeAReadWaitForAFrozenStore(t *testing.T) {
	const markDelay, maxDuration = 20 * time.Millisecond, 100 * time.Millisecond
	ledgers := segmentSize.Range(0)
	for name, read := range listReadsOfLedger(ledgers.Last) {
		for holderIndex, holderName := range []string{"local", "remote"} {
			runSubtest(t, name+"/"+holderName, func(t *testing.T) {
				source, c := newChain(t, 1), newCluster(t)
				c.withholdsMarks.Store(true)
				stores := c.startStores(3)
				stores[holderIndex].uploadRanges(source, ledgers)
				freezeStore(stores, stores[2])
				c.commitWatermark(newWatermark(source, ledgers.Last))
				stores[0].waitForRecord()
				durations := startTimed(func() { read(t, stores[0].reader) })
				time.Sleep(markDelay)
				stores[holderIndex].sendState(protocol.StoreState{Stitched: listSegmentIDs(t, source, ledgers)})
				require.Less(t, <-durations, maxDuration)
			})
		}
	}
}

func TestReadKeepsItsCallToASlowStoreWithTheOnlyCopy(t *testing.T) {
	const delay = 1200 * time.Millisecond
	for name, read := range listReadsOfLedger(segmentSize.Range(1).Last) { // held by stores 1 and 2
		runSubtest(t, name, func(t *testing.T) {
			_, stores := startReplicatedCluster(t, newChain(t, 3))
			freezeStore(stores, stores[2])
			_, err := stores[0].reader.FindTransactionUpTo(t.Context(), absentHash, segmentSize.Range(1).Last)
			requireError(t, err, reader.ErrNotFound) // The store has connected to its peer, and knows what that holds.
			time.Sleep(time.Second)
			stores[1].host.addDelay(stores[0].host, delay)
			require.Less(t, <-startTimed(func() { read(t, stores[0].reader) }), delay+100*time.Millisecond)
		})
	}
}

// A worker waits for each of these misses before it asks a mirror.
func TestPollDoesNotWaitForADisconnectedStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source := newChain(t, 3)
		_, stores := startReplicatedCluster(t, source)
		freezeStore(stores, stores[2])
		for range 300 { // They span two attempts to connect.
			duration := <-startTimed(func() {
				_, isFound := stores[0].reader.LocateBucket(t.Context(), absentHash)
				assert.False(t, isFound)
				_, isFound = stores[0].reader.ReadSegmentState(t.Context(), segmentSize.Range(5).Last)
				assert.False(t, isFound)
			})
			require.Less(t, duration, 100*time.Millisecond)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// The holder has no mark from the leader. It must get one from its peer before a read gives up, which is after 3 s.
func TestFrozenStoreDoesNotDelayTheMarksFromAPeer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, c, ledgers := newChain(t, 1), newCluster(t), segmentSize.Range(0)
		c.withholdsMarks.Store(true)
		stores := c.startStores(3)
		stores[0].uploadRanges(source, ledgers)
		freezeStore(stores, stores[2])
		stores[1].applyState(protocol.StoreState{Digests: computeDigests(source)})
		c.commitWatermark(newWatermark(source, ledgers.Last))
		stores[1].waitForRecord()
		read := listReadsOfLedger(ledgers.Last)["ledger"]
		require.Less(t, <-startTimed(func() { read(t, stores[1].reader) }), 1300*time.Millisecond)
	})
}
