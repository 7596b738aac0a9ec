package coordinator

import (
	"slices"
	"testing"

	"ledgersync/internal/coordinator/replicaset"
	"ledgersync/internal/coordinator/workerset"
	"ledgersync/internal/wire/protocol"
)

func TestStatusNamesACoordinatorThatTheLeaderHasNeverHeard(t *testing.T) {
	options := Options{Name: FormatName(0), Address: "a:1", Coordinators: []string{"a:1", "b:1", "c:1"}}
	l := &leader{server: &server{options: options}, replicas: replicaset.New(nil)}
	expected := []protocol.CoordinatorStatus{{Name: "coordinator-1"}, {Name: "coordinator-2"}}
	if actual := l.listCoordinators()[1:]; !slices.Equal(actual, expected) {
		t.Fatalf("absent coordinators: expected %+v, actual %+v", expected, actual)
	}
}

func TestWorkDoneIncludesTheWatermarkBeforeAnyInventory(t *testing.T) {
	l := &leader{workers: new(workerset.Set), prefix: newTestPrefix(t, testSegmentSize)}
	l.reported.Ledger = 500
	if actual := l.getCommittedFraction(1000); actual != 0.5 {
		t.Errorf("expected 0.5, actual %v", actual)
	}
}
