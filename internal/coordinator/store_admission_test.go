package coordinator

import (
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestShorterForkWithoutANodeIDIsRefused(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 1), stores...)
	n.waitForWatermark(127)
	stopStores(stores...)
	for _, store := range stores {
		store.record.NodeID = ""
	}
	n.wipeCatalog()
	startStores(stores...)
	n.requireWatermark(127)
	upload(listReceipts(2, 2), stores...)
	n.waitForWatermark(191)

	stopStores(stores[0])
	stores[0].record.NodeID, stores[0].record.Watermark, stores[0].digests = "", chain.Watermark{Ledger: 63}, []chain.Hash{{1}}
	stores[0].start()
	n.waitForProblem(protocol.PartyCluster, "has the directory of another node")
}
