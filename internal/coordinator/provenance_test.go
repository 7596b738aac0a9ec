package coordinator

import (
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
)

func TestProvenanceReachesTheWatermarkDuringARepair(t *testing.T) {
	for name, areReceiptsLost := range map[string]bool{"unfinished segment": false, "receipts and full segment": true} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			receipts := append(listReceipts(0, 2), newReceipt(192, 200), newReceipt(201, 210))
			var expected []chain.Provenance
			for index, receipt := range receipts {
				receipt.Provenance = []chain.Provenance{{Range: receipt.Range, Method: []chain.Method{chain.MethodProvenMeta, chain.MethodTrustedMeta}[index%2]}}
				expected = append(expected, receipt.Provenance...)
			}
			upload(receipts, stores...)
			n.waitForWatermark(210)
			lostRange := receipts[4].Range
			if stopStores(stores...); areReceiptsLost {
				lostRange, expected = receipts[1].Range, slices.Delete(expected, 1, 2)
				stores[0].wipeReplica()
				n.restartEmpty()
			}
			for range 2 { // The second leader reads what the first has saved during the repair.
				stopStores(stores...)
				delete(stores[0].receipts, lostRange)
				n.restart()
				stores[0].start()
				status, audit := n.waitForWatermark(210), n.getAudit()
				if !slices.Equal(status.Provenance, expected) || !slices.Equal(audit.Provenance, expected) {
					t.Fatalf("provenance: expected %v, actual %v in status and %v in the audit report", expected, status.Provenance, audit.Provenance)
				}
			}
		})
	}
}
