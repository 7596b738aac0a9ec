package reader

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestLedgerReadDoesNotQueueBehindDerivedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budgetBytes = 128 << 20
		r := &Reader{
			caches:        NewGenerationCache(func() *ledgerCache { return newLedgerCache(1 << 20) }),
			peerMemory:    admission.NewBudget(budgetBytes),
			segmentShares: newSegmentShares(budgetBytes / 4), derivedFileShares: newSegmentShares(budgetBytes / 2),
		}
		r.record.Store(new(protocol.Record))
		local := &localStore{segmentSize: 64}
		for range 8 {
			go func() {
				_, _ = r.reservePeerMemory(t.Context(), local, &readFileRequest{File: archive.File{Category: archive.CategoryTransactions}, Checkpoint: 63})
			}()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := r.reservePeerMemory(ctx, local, &readLedgersRequest{Range: chain.Range{First: 2, Last: 2}, TargetBytes: 1 << 20}); err != nil {
			t.Errorf("expected memory for a ledger, actual error %v", err)
		}
	})
}

func TestDerivedFileDoesNotQueueBehindBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budgetBytes = 512 << 20
		r := &Reader{
			peerMemory: admission.NewBudget(budgetBytes), bulkShare: newMemoryShare(budgetBytes / 2),
			derivedFileShares: newSegmentShares(budgetBytes / 2),
		}
		local := &localStore{segmentSize: 64}
		reserveFile := func(ctx context.Context, category archive.Category, checkpoint chain.Sequence) error {
			_, err := r.reservePeerMemory(ctx, local, &readFileRequest{File: archive.File{Category: category}, Checkpoint: checkpoint})
			return err
		}
		for i := range chain.Sequence(100) {
			go func() { _ = reserveFile(t.Context(), archive.CategoryBucket, 64*i+63) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := reserveFile(ctx, archive.CategoryTransactions, 63); err != nil {
			t.Errorf("expected memory for a transactions file, actual error %v", err)
		}
	})
}

func TestBucketDerivationWaitsForASlotUnlessItsHolderBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := &Reader{bucketSlots: semaphore.NewWeighted(1)}, time.Now()
		admit := func(expected time.Duration) (release func()) {
			release, err := r.admitBucketDerivation(t.Context())
			if actual := time.Since(start); err != nil || actual != expected {
				t.Fatalf("expected a slot after %v, actual %v, error %v", expected, actual, err)
			}
			return release
		}
		time.AfterFunc(time.Millisecond, admit(0))
		releaseBlocked := admit(time.Millisecond)
		admit(time.Millisecond + maxHedgeDelay)
		releaseBlocked() // It has lost its slot, so this frees none.
		admit(time.Millisecond + 2*maxHedgeDelay)()
	})
}
