package model

import (
	"math"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
)

func TestObjectIsEncodedDuringItsLoadButNeverAheadOfIt(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	s.requestObjects(chain.Range{First: 46_137_344, Last: 46_137_407})
	object := s.storeTasks[slices.IndexFunc(s.storeTasks, func(other *task) bool { return other.leader != nil })]
	s.advanceTask(object.leader, object.leader.seconds/4)
	finishTasks(s, object)
	expectNear(t, "remaining share of the object", 0.75, object.remainingShare, 1e-9)
	if finishTasks(s, object.leader, object); !object.isDone() {
		t.Fatalf("expected the object to end with its load, actual a remaining share of %v", object.remainingShare)
	}
}

func TestStoreLoadsTheOldestUrgentBucketsFirst(t *testing.T) {
	s := newTestSimulation(t, func(p *Parameters) { p.Stores, p.StoreCores = 1, 2 })
	var loads []*task
	for _, checkpoint := range []chain.Sequence{46_080_255, 45_080_255, 44_080_255, 43_080_255} {
		loads = append(loads, s.requestBucket(newPosition(checkpoint, 6, false)))
	}
	for _, load := range loads[:3] {
		load.markUrgent()
	}
	consumers := s.listStoreConsumers(0.001)
	if len(consumers) != 2 || consumers[0].task != loads[2] || consumers[1].task != loads[1] {
		t.Fatalf("expected the two oldest urgent loads, actual %+v", consumers)
	}
	if actual := consumers[0].connectionCount; actual != urgentStoreConnections/2 {
		t.Errorf("expected half of the store's urgent connections, actual %v", actual)
	}
}

func TestFullMirrorsAreDividedByConnection(t *testing.T) {
	s := newTestSimulation(t, func(*Parameters) {})
	capacity := s.capacity[mirrorBytes]
	consumers := []consumer{
		{demand: usage{mirrorBytes: capacity}, speed: 1, connectionCount: 8},
		{demand: usage{mirrorBytes: capacity}, speed: 1, connectionCount: 1},
		{demand: usage{mirrorBytes: capacity / 10}, speed: 1, connectionCount: 32},
	}
	s.shareCapacity(consumers)
	for index, expected := range []float64{0.8, 0.1, 1} {
		if actual := consumers[index].speed; math.Abs(actual-expected) > 1e-9 {
			t.Errorf("consumer %d: expected speed %v, actual %v", index, expected, actual)
		}
	}
}
