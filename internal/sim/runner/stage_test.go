package runner

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Withheld reports keep a node behind a live tip, so the run would never end.
func TestCommitHoldForAWorkerEndsWithTheLastChunk(t *testing.T) {
	i := &injector{cluster: &localCluster{}, gate: &StageGate{}}
	fault := &plannedFault{ProcessFault: scenario.ProcessFault{Role: scenario.RoleWorker, Stage: scenario.StageCommit}}
	for _, kind := range []protocol.LeaseKind{protocol.LeaseReplay, protocol.LeaseFollow, protocol.LeaseReplay} {
		status := &protocol.Status{State: protocol.StateSyncing, Workers: []protocol.WorkerStatus{{Name: "worker-0", Leases: []protocol.LeaseStatus{{Kind: kind}}}}}
		i.awaitStage(fault, []*Process{{Name: "worker-0"}}, status)
		if actual, expected := i.gate.getHold() != nil, kind == protocol.LeaseReplay; actual != expected {
			t.Errorf("reports withheld during a %v lease: expected %t, actual %t", kind, expected, actual)
		}
	}
}

func TestUploadStageOfACloneIsDueBeforeAnyProgress(t *testing.T) {
	source := &cloneSource{status: &protocol.Status{Watermark: 639, Identity: protocol.Identity{SegmentSize: 64}}}
	i := &injector{source: source}
	for _, stage := range []string{"", scenario.StageUpload, scenario.StageCommit} {
		for _, source.sentCount = range []int{3, 4} {
			actual := i.isDue(&plannedFault{ProcessFault: scenario.ProcessFault{AtProgress: 0.39, Stage: stage}})
			if expected := stage != "" && source.sentCount == 4; actual != expected {
				t.Errorf("stage %q is due after %d of 10 segments: expected %t, actual %t", stage, source.sentCount, expected, actual)
			}
		}
	}
}

func TestCommitStageOutlastsALease(t *testing.T) {
	store := &Process{Role: cluster.RoleStore, Directory: t.TempDir(), Controller: &localController{}}
	path := filepath.Join(store.Directory, "segments", "0000000064-0000000127-00.segment")
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	i, fault := &injector{cluster: &localCluster{processes: []*Process{store}}}, &plannedFault{}
	fault.recordChunkLeases(&protocol.Status{Identity: protocol.Identity{SegmentSize: 64}, Workers: []protocol.WorkerStatus{
		{Name: "worker-0", Leases: []protocol.LeaseStatus{{Kind: protocol.LeaseReplay, Range: chain.Range{First: 1, Last: 191}}}},
		{Name: "worker-1", Leases: []protocol.LeaseStatus{{Kind: protocol.LeaseClone, Range: chain.Range{First: 64, Last: 127}}}},
	}})
	status := &protocol.Status{Identity: protocol.Identity{SegmentSize: 64}, Ranges: []protocol.RangeStatus{{State: protocol.RangeWaiting}}}
	for first, expected := range map[chain.Sequence][]string{1: {"worker-1"}, 128: nil} {
		status.Ranges[0].First, status.Ranges[0].Last = first, 191
		if actual := i.listUncommittedWorkers(fault, status); !slices.Equal(actual, expected) {
			t.Errorf("workers before a commit with uncommitted ledgers from %d: expected %v, actual %v", first, expected, actual)
		}
	}
}
