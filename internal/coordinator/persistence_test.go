package coordinator

import (
	"context"
	"testing"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/transport"
)

// runTerm calls lead as the leader of the lone catalog in directory.
func runTerm(t testing.TB, directory string, lead func(context.Context, *catalog.Term) error) {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	var leadError error
	err = catalog.Run(t.Context(), catalog.Options{Name: "coordinator", Directory: directory, Credentials: credentials}, func(ctx context.Context, term *catalog.Term) error {
		leadError = lead(ctx, term)
		return nil
	})
	if err != nil || leadError != nil {
		t.Fatal(err, leadError)
	}
}

// saveCheckpoints saves the anchors and receipts of count checkpoints from the index first, batchSize at a time.
func saveCheckpoints(t testing.TB, directory string, first, count, batchSize int) {
	runTerm(t, directory, func(ctx context.Context, term *catalog.Term) (err error) {
		current := metadata{Identity: testIdentity}
		writer := newCatalogWriter(term, current, first)
		for index := first; index < first+count && err == nil; index += batchSize {
			receipts := listReceipts(index, index+batchSize-1)
			var anchors [][]chain.Anchor
			for _, receipt := range receipts {
				anchors = append(anchors, []chain.Anchor{{Ledger: receipt.Range.Last, Hash: receipt.End.HeaderHash}})
			}
			err = writer.writeEntries(ctx, current, nil, receipts, anchors)
		}
		return err
	})
}

func TestFollowingFillsPagesInsteadOfAddingAKeyForEachCheckpoint(t *testing.T) {
	t.Parallel()
	const count, maxKeyCount = 600, 20
	directory := t.TempDir()
	saveCheckpoints(t, directory, 0, count/2, 1)
	saveCheckpoints(t, directory, count/2, count/2, 3)
	runTerm(t, directory, func(ctx context.Context, term *catalog.Term) error {
		entries, err := term.Load(ctx, "")
		if err != nil || len(entries) > maxKeyCount {
			t.Errorf("keys: expected at most %d, actual %d and error %v", maxKeyCount, len(entries), err)
		}
		loaded := newPrefix(testSegmentSize, new(problemLog))
		err = loadPrefix(ctx, term, loaded)
		if expected := testSegmentSize.Range(count - 1).Last; loaded.stitcher.GetWatermark().Ledger != expected || loaded.anchors.CountLedgers() != expected {
			t.Errorf("expected %d stitched and anchored ledgers, actual %d and %d", expected, loaded.stitcher.GetWatermark().Ledger, loaded.anchors.CountLedgers())
		}
		return err
	})
}

// BenchmarkLoadPrefix loads the checkpoints of five years of following.
func BenchmarkLoadPrefix(b *testing.B) {
	directory := b.TempDir()
	saveCheckpoints(b, directory, 0, 492_800, 64)
	runTerm(b, directory, func(ctx context.Context, term *catalog.Term) (err error) {
		for b.Loop() && err == nil {
			err = loadPrefix(ctx, term, newPrefix(testSegmentSize, new(problemLog)))
		}
		return err
	})
}
