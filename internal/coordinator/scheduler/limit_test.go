package scheduler

import (
	"testing"
	"time"
)

func TestChunkCountGrowsOnlyWhileTheStoresKeepUp(t *testing.T) {
	h := newHarness(4_000_000, 100)
	h.SetStoreLoad(1, true)
	h.runUntil(5*time.Second, h.isSynced)
	if actual := len(h.listChunks()); actual != initialChunksPerStore {
		t.Fatalf("chunks beside a saturated store: expected %d, actual %d", initialChunksPerStore, actual)
	}
	h.SetStoreLoad(1, false)
	h.runUntil(5*time.Second, h.isSynced)
	if actual := len(h.listChunks()); actual != 100 {
		t.Fatalf("chunks beside a store that keeps up: expected 100, actual %d", actual)
	}
	requireSynced(t, h, getIdealTime(4_000_000, 100))
}
