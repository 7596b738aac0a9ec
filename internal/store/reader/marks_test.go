package reader

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestPeersAreNotAskedToProveSegmentsAboveTheLeadersWatermark(t *testing.T) {
	ids := []chain.SegmentID{{Range: chain.Range{First: 64, Last: 127}}}
	newCondition := func(watermark chain.Sequence, endTime time.Time) *leaderCondition {
		return &leaderCondition{protocol.WatermarkReply{Watermark: chain.Watermark{Ledger: watermark}}, endTime}
	}
	for name, test := range map[string]struct {
		condition *leaderCondition
		expected  bool
	}{
		"above the watermark": {newCondition(63, time.Time{}), false},
		"below the watermark": {newCondition(127, time.Time{}), true},
		"ended session":       {newCondition(63, time.Now()), true},
		"no session":          {nil, true},
	} {
		r := new(Reader)
		r.condition.Store(test.condition)
		if actual := r.mayBeProven(ids); actual != test.expected {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}
