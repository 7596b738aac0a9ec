package coordinator

import (
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestAuditListsArePaged(t *testing.T) {
	const size, segmentCount = chain.SegmentSize(chain.CheckpointLedgers), protocol.MaxBatchItems + 10
	l := &leader{server: new(server), prefix: newTestPrefix(t, size)}
	for index := range segmentCount {
		if err := l.prefix.Stitcher.Extend(&chain.Receipt{Range: size.Range(index), CheckpointDigests: make([]chain.Hash, 1)}); err != nil {
			t.Fatal(err)
		}
		l.options.TrustedHashes = append(l.options.TrustedHashes, chain.Anchor{Ledger: size.Range(index).Last})
	}
	last := size.Range(segmentCount - 1).Last
	for within, expectedCount := range map[chain.Range]int{
		{First: 1, Last: last}: protocol.MaxBatchItems,
		{First: size.Range(protocol.MaxBatchItems).First, Last: last}:     10,
		{First: size.Range(protocol.MaxBatchItems).First, Last: last - 1}: 9,
	} {
		segments, err := l.listBoundaries(t.Context(), &within)
		if err != nil || len(segments.Items) != expectedCount || segments.Items[0].Range.First != within.First {
			t.Fatalf("boundaries of %s: expected %d from its start, actual error %v", within, expectedCount, err)
		}
		if hashes, _ := l.listTrustedHashes(t.Context(), &within); len(hashes.Items) != expectedCount || hashes.Items[0].Ledger != within.First.Checkpoint() {
			t.Errorf("trusted hashes of %s: expected %d from its start, actual %d", within, expectedCount, len(hashes.Items))
		}
	}
	if _, err := l.listBoundaries(t.Context(), &chain.Range{First: last + 1, Last: last + chain.CheckpointLedgers}); err == nil {
		t.Error("expected an error for a segment that this leader has not stitched, not a shorter list")
	}
}
