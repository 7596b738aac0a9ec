package runner

import (
	"testing"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

// Withheld reports keep a node behind a live tip, so the run would never end.
func TestCommitHoldForAWorkerEndsWithTheLastChunk(t *testing.T) {
	i := &injector{cluster: &cluster.Cluster{}, partitioner: &partitioner{changed: make(chan struct{})}}
	fault := &plannedFault{ProcessFault: scenario.ProcessFault{Role: scenario.RoleWorker, Stage: scenario.StageCommit}}
	for _, kind := range []protocol.LeaseKind{protocol.LeaseReplay, protocol.LeaseFollow, protocol.LeaseReplay} {
		status := &protocol.Status{State: protocol.StateSyncing, Workers: []protocol.WorkerStatus{{Name: "worker-0", Leases: []protocol.LeaseStatus{{Kind: kind}}}}}
		i.awaitStage(fault, []*cluster.Process{{Name: "worker-0"}}, status)
		if actual, expected := i.partitioner.stage != nil, kind == protocol.LeaseReplay; actual != expected {
			t.Errorf("reports withheld during a %v lease: expected %t, actual %t", kind, expected, actual)
		}
	}
}
