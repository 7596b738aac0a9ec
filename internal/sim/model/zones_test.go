package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneLossLeavesTheRemainingWorkToTwoThirdsOfTheMachines(t *testing.T) {
	for limit, change := range map[Resource]func(*Parameters){
		"worker CPU":  func(p *Parameters) { p.ReplayHours = 10 },
		"store disks": func(p *Parameters) { p.StoreDiskMB = 10 },
	} {
		p := newTestParameters()
		p.Workers, p.Stores, p.Zones, p.CrashFraction = 15, 15, 3, 0
		change(&p)
		intact, err := Project(t.Context(), p)
		require.NoError(t, err)
		p.ZoneLossFraction = 0.5
		reduced, err := Project(t.Context(), p)
		require.NoError(t, err)
		if intact.Limit != limit {
			t.Fatalf("expected the limit %s, actual %s", limit, intact.Limit)
		}
		expectNear(t, string(limit)+": time with the loss over time without", 0.5+0.5*1.5, reduced.Seconds/intact.Seconds, 0.05)
	}
}

func TestRunningChunkWaitsForTheBucketsOfALostZone(t *testing.T) {
	s := newTestSimulation(t, func(p *Parameters) { p.Zones = 3 })
	l := startTestChunk(s, 0, 46_080_256)
	s.ordered[0].leases = []*lease{l}
	finishTasks(s, s.storeTasks...)
	s.pollStores(l)
	if finishTasks(s, l.load, l.residents); l.isStarting() {
		t.Fatal("the chunk waits before the zone is lost")
	}
	s.loseZone()
	if s.pollStores(l); !l.isStarting() {
		t.Fatal("the chunk continues although a third of its buckets are lost")
	}
	finishTasks(s, s.storeTasks...)
	if s.pollStores(l); l.isStarting() {
		t.Fatal("the chunk waits although its buckets have loaded again")
	}
}
