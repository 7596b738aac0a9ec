package coordinator

import (
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestInheritedSegmentSizeOutlastsTheSourceAndTheCatalog(t *testing.T) {
	n, stores := newTestNode(t, 2)
	upload(listReceipts(0, 1), stores...)
	n.waitForWatermark(127)
	requireSize := func(status *protocol.Status) {
		if status.Identity.SegmentSize != testSegmentSize {
			t.Fatalf("segment size: expected %d, actual %d", testSegmentSize, status.Identity.SegmentSize)
		}
	}
	n.options.SegmentSize, n.options.SourceSegmentSize = 0, 2*testSegmentSize
	n.restart("")
	requireSize(n.waitForWatermark(127))

	// The empty store connects first.
	stores[0].wipeDisk()
	_ = stores[1].stop() // Its error is the cancellation.
	stores[1].hello.Identity, n.options.SourceSegmentSize = new(testIdentity), 0
	n.restart(t.TempDir())
	stores[0].start()
	n.requireUnavailable(quietDuration, "1 of 2")
	stores[1].start()
	requireSize(n.waitForWatermark(127))
}
