package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestStoreLearnsTheReportedLedgerFromAPeer(t *testing.T) {
	runInBubble(t, testStoreLearnsTheReportedLedgerFromAPeer)
}

func testStoreLearnsTheReportedLedgerFromAPeer(t *testing.T) {
	source, c := newChain(t, 2), newCluster(t)
	stores := c.startStores(3)
	stores[1].uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
	stores[1].applyState(protocol.StoreState{Digests: computeDigests(source)})
	// The holder has saved a record that it has not seen committed.
	stores[1].member.isCutOff.Store(true)
	uncommitted := *c.record.Load()
	uncommitted.Watermark = newWatermark(source, 127)
	require.NoError(t, stores[1].member.options.Save(consensus.State{Record: uncommitted}))
	c.commitWatermark(newWatermark(source, 70))
	c.hasNoQuorum.Store(true)
	stores[1].stop()
	stores[1] = c.launchStore(stores[1].options)
	testutil.WaitUntil(t, "the holder knows the watermark", func() bool { return stores[1].reader.GetReportedLedger() == 70 })
	requireLedger(t, stores[1], source, 70)
	_, err := stores[1].reader.ReadLedger(t.Context(), 71)
	requireError(t, err, reader.ErrUnavailable)
}

func TestStoreFetchesMissingDigestsFromAPeer(t *testing.T) {
	runInBubble(t, testStoreFetchesMissingDigestsFromAPeer)
}

func testStoreFetchesMissingDigestsFromAPeer(t *testing.T) {
	source, c := newChain(t, 4), newCluster(t)
	stores := c.startStores(3)
	stores[0].uploadRanges(source, segmentSize.Range(3))
	digests := computeDigests(source)
	for index, own := range [][]chain.Hash{digests[:1], computeDigests(newOtherChain(t, 4)), digests} {
		stores[index].applyState(protocol.StoreState{Digests: own})
	}
	c.commitWatermark(newWatermark(source, 255))
	testutil.WaitUntil(t, "ledger 200 is readable", func() bool {
		_, err := stores[0].reader.ReadLedger(t.Context(), 200)
		return err == nil
	})
	requireLedger(t, stores[0], source, 200)
}

// The query precedes the store's next periodic fetch, and one peer has the digests of another chain.
func TestQueryReadsAMissingDigestFromAPeer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, c := newChain(t, 4), newCluster(t)
		stores := c.startStores(3)
		digests := computeDigests(source)
		for index, own := range [][]chain.Hash{digests[:1], computeDigests(newOtherChain(t, 4)), digests} {
			stores[index].applyState(protocol.StoreState{Digests: own})
		}
		for _, s := range stores {
			s.reader.RaiseReportedLedger(255)
		}
		startTime := time.Now()
		for range 20 { // The peers are asked in random order.
			actual, err := stores[0].reader.GetContentDigest(t.Context(), &reader.Ledger{Ledger: chain.Ledger{Sequence: 200}})
			require.NoError(t, err)
			if expected := chain.ComputeContentDigest(digests[2], chain.Hash{}); actual != expected {
				t.Fatalf("content digest: expected %s, actual %s", expected, actual)
			}
		}
		if elapsed := time.Since(startTime); elapsed > protocol.HeartbeatInterval {
			t.Errorf("the queries took %v of virtual time, expected at most %v", elapsed, protocol.HeartbeatInterval)
		}
	})
}
