package placement

import (
	"fmt"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestStatusNamesEachRiskOfAZoneLoss(t *testing.T) {
	status := &protocol.Status{
		Replicas: 2,
		Stores: []protocol.StoreStatus{
			{Zone: "a", Connected: true}, {Zone: "a", Connected: true}, {Zone: "b", Connected: true},
			{Zone: "b", Connected: true, DiskFull: true}, {Zone: "c"}, {Zone: "c", Connected: true, Waiting: true},
		},
		Coordinators: []protocol.CoordinatorStatus{{Zone: "a", Connected: true}, {Zone: "b"}},
	}
	const expected = "[{a 2 1 2 false [it has 2 of the 3 voters no coordinator is connected in another zone " +
		"7 segments have no connected copy in another zone the other zones have 1 writable stores for 2 replicas]} " +
		"{b 2 0 1 true []} {c 0 0 0 true []}]"
	if actual := fmt.Sprint(ListZones(status, []string{"a", "a", "b"}, map[string]int{"a": 7})); actual != expected {
		t.Fatalf("zones: expected %s, actual %s", expected, actual)
	}
}
