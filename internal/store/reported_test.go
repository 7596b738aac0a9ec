package store_test

import (
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestStoreLearnsTheReportedLedgerFromAPeer(t *testing.T) {
	t.Parallel()
	source, c := newChain(t, 2), newCluster(t)
	stores := c.startStores(3)
	stores[1].uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
	for index, epoch := range []uint64{2, 2, 1} {
		stores[index].publish(&protocol.StoreCommand{Digests: computeDigests(source), Publish: &protocol.Record{Epoch: epoch, Watermark: chain.Watermark{Ledger: 127}}})
	}
	c.watermark.Store(70)
	testutil.WaitUntil(t, "a client receives the watermark", func() bool {
		_, err := stores[0].reader.GetWatermark(t.Context())
		return err == nil
	})
	c.hasNoQuorum.Store(true)
	testutil.WaitUntil(t, "the holder knows the watermark", func() bool { return stores[1].reader.GetReportedLedger() == 70 })
	requireLedger(t, stores[1], source, 70)
	if _, err := stores[2].reader.ReadLedger(t.Context(), 70); err == nil {
		t.Fatal("a store with the record of another leadership has adopted the watermark")
	}
}

func TestStoreFetchesMissingDigestsFromAPeer(t *testing.T) {
	t.Parallel()
	source, c := newChain(t, 4), newCluster(t)
	stores := c.startStores(3)
	stores[0].uploadRanges(source, segmentSize.Range(3))
	digests := computeDigests(source)
	for index, own := range [][]chain.Hash{digests[:1], computeDigests(newOtherChain(t, 4)), digests} {
		stores[index].publish(&protocol.StoreCommand{Digests: own, Reported: 255, Publish: &protocol.Record{Epoch: 2, Watermark: chain.Watermark{Ledger: 255}}})
	}
	testutil.WaitUntil(t, "ledger 200 is readable", func() bool {
		_, err := stores[0].reader.ReadLedger(t.Context(), 200)
		return err == nil
	})
	requireLedger(t, stores[0], source, 200)
}
