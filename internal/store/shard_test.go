package store_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// requireNewestChanges compares the newest change of the entries that the last ledgers change with a scan, at several ledgers.
func requireNewestChanges(t *testing.T, s *testStore, source *segmenttest.Chain) {
	t.Helper()
	expected := map[string]chain.Sequence{}
	for _, ledger := range source.Ledgers {
		require.NoError(t, ledgerview.VisitChangedKeys(ledger.Meta, func(key []byte) { expected[string(key)] = ledger.Sequence }))
		if ledger.Sequence%97 != 0 && ledger.Sequence != source.GetRange().Last {
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(expected))[:min(len(expected), 10)] {
			keys := index.NewEntrySet([]byte(key))
			actual, gap, err := s.reader.SearchNewestAfterGap(t.Context(), []index.KeySet{keys}, ledger.Sequence)
			if err != nil || gap != 0 || actual[keys.Key] != expected[key] {
				t.Fatalf("key %x at %d: expected ledger %d, actual %v, gap %d, error %v", key, ledger.Sequence, expected[key], actual, gap, err)
			}
		}
	}
}

func TestShardsAnswerForAllStoresAndAreNeverNeeded(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const storeCount = reader.MinShardedStores + 1
		source, c := newChain(t, storeCount), newCluster(t)
		stores, last := c.startStores(storeCount), source.GetRange().Last
		for i, s := range stores {
			content := source.WriteSegment(t, segmentSize.Range(i))
			require.NoError(t, errors.Join(s.upload(content), stores[(i+1)%storeCount].upload(content)))
		}
		// waitForShards returns the number of stores whose shard is complete up to expected.
		waitForShards := func(state protocol.NodeState, expected chain.Sequence) (count int) {
			for _, s := range stores {
				s.applyState(protocol.StoreState{Digests: computeDigests(source), Condition: &protocol.WatermarkReply{State: state}})
			}
			time.Sleep(5 * time.Second)
			for _, s := range stores {
				if s.reader.GetShardedLedger() == expected {
					count++
				}
			}
			return count
		}
		requireShards := func(state protocol.NodeState, expected chain.Sequence, expectedCount int) {
			t.Helper()
			if actual := waitForShards(state, expected); actual != expectedCount {
				t.Fatalf("%s: expected %d shards up to ledger %d, actual %d", state, expectedCount, expected, actual)
			}
		}
		requireAnswers := func() {
			t.Helper()
			requireAllReads(t, stores[0], source)
			requireNewestChanges(t, stores[0], source)
		}
		c.commitWatermark(newWatermark(source, 400))
		requireShards(protocol.StateSyncing, 0, storeCount)
		requireShards(protocol.StateSynced, 383, storeCount)
		requireShards(protocol.StateRepairing, 383, storeCount)
		c.commitWatermark(newWatermark(source, last))
		requireAnswers() // from the shards and the holders of later ledgers
		requireShards(protocol.StateSynced, last, storeCount)
		requireAnswers()
		c.commit(func(record *protocol.Record) { record.ContentGeneration++ })
		requireShards(protocol.StateRepairing, 0, storeCount)
		requireAnswers()
		requireShards(protocol.StateSynced, last, storeCount)
		stores[5].host.setPaused(true)
		requireAnswers()

		// Only a shard can prove a miss while a segment has no copy.
		stores[6].host.setPaused(true)
		_, err := stores[0].reader.FindTransaction(t.Context(), absentHash) // in the slice of the first store
		requireError(t, err, reader.ErrNotFound)
		_, err = stores[0].reader.FindTransaction(t.Context(), findFirstTransaction(t, source, segmentSize.Range(5).First).Hash)
		requireError(t, err, reader.ErrUnavailable)
		stores[5].host.setPaused(false)
		stores[6].host.setPaused(false)
		time.Sleep(10 * time.Second)

		require.Empty(t, stores[0].reader.CheckDerivedFiles(t.Context()))
		flipBit(t, stores[3].options.FS, stores[3].listFiles("index-shard")[0], 100)
		require.Len(t, stores[0].reader.CheckDerivedFiles(t.Context()), 1, "damage in a shard")

		for removedCount, expected := range []chain.Sequence{last, 0} { // A removal moves every slice, and a second ends the shards.
			c.commit(func(record *protocol.Record) {
				record.Stores = slices.Clone(record.Stores)
				record.Stores[2+removedCount].State = protocol.MemberRemoved
			})
			requireAnswers()
			requireShards(protocol.StateSynced, expected, storeCount-1+removedCount)
			requireAnswers()
		}
		if names, err := stores[0].options.FS.List("/store/index-shard"); err != nil || len(names) > 0 {
			t.Errorf("expected no shard files, actual %v, error %v", names, err)
		}
	})
}
