package reader

import (
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestGapOfAFormerLeaderIsNotTheOnlyCauseOfLag(t *testing.T) {
	var r Reader
	stated := protocol.WatermarkReply{State: protocol.StateRepairing, Following: true, NotCurrent: "gap", HasOnlyGap: true}
	r.condition.Store(&leaderCondition{WatermarkReply: stated, endTime: time.Now().Add(-2 * leaderTimeout)})
	var record protocol.Record
	record.Settings.NetworkURLs = []string{"http://network"}
	if actual := r.getCondition(&record); actual.HasOnlyGap || actual.NotCurrent == "" {
		t.Errorf("expected an unknown tip, actual %+v", actual)
	}
}
