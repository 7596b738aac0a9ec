package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// A client sends a quarter of the accounts after a timeout, which helps only if that takes less time.
func TestSmallerSearchTakesLessTimeOnASlowDisk(t *testing.T) {
	const readDuration = 60 * time.Millisecond
	for keyCount, maxReadCount := range map[int]int{2: 2, 78: 16, 256: 16, 312: 16, 1250: 40, 5000: 157, 20_000: 768} {
		synctest.Test(t, func(t *testing.T) {
			keySets := make([]index.KeySet, keyCount)
			for i := range keySets {
				keySets[i].Key.Prefix = uint64(i)
			}
			search := func(_ context.Context, batch []index.KeySet) (map[index.Key]chain.Sequence, error) {
				found := map[index.Key]chain.Sequence{}
				for _, keys := range batch {
					time.Sleep(readDuration)
					found[keys.Key] = 2
				}
				return found, nil
			}
			startTime := time.Now()
			newest, err := searchInBatches(t.Context(), keySets, search)
			if err != nil || len(newest) != keyCount {
				t.Errorf("expected %d keys, actual %d with error %v", keyCount, len(newest), err)
			}
			if readCount := int(time.Since(startTime) / readDuration); readCount > maxReadCount {
				t.Errorf("consecutive reads for %d keys: expected at most %d, actual %d", keyCount, maxReadCount, readCount)
			}
		})
	}
}
