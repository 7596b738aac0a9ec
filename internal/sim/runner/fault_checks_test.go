package runner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

func TestBlameIsRequiredOnceAWorkerHasFailedAWrite(t *testing.T) {
	worker := &Process{Name: "worker-0", Directory: t.TempDir()}
	fault := planFaults([]scenario.ProcessFault{{Action: scenario.ActionFailWrites, Role: scenario.RoleWorker}})[0]
	fault.workersWithoutWrites, fault.report.ProcessFaultResult = []*Process{worker}, &ProcessFaultResult{}
	requireMissingBlame := func(expected bool, problems ...protocol.Problem) {
		t.Helper()
		if fault.observeBlame(&protocol.Status{Errors: problems}); fault.isBlameMissing() != expected {
			t.Fatalf("isBlameMissing: expected %v, actual %v", expected, !expected)
		}
	}
	requireMissingBlame(false)
	(&Emulation{Directory: worker.Directory}).recordFailedWrite(&fs.PathError{Op: "write", Err: syscall.EFBIG})
	requireMissingBlame(true, protocol.Problem{Party: protocol.PartyMirror, Source: worker.Name})
	requireMissingBlame(false, protocol.Problem{Party: protocol.PartyLocalDisk, Source: worker.Name})
}

func TestOutageOfACloneMustFireIfItsMirrorIsUsed(t *testing.T) {
	description := &scenario.Scenario{Clone: &scenario.Clone{}, Mirrors: []scenario.Mirror{{Outages: []scenario.Outage{{}}}}}
	for requestCount := range 2 {
		r := &run{Options: &Options{Scenario: description}, report: &Report{}}
		r.checkMirrorFaults([]mirrorserver.Counters{{Requests: int64(requestCount)}})
		if len(r.report.Violations) != requestCount || len(r.report.MirrorFaultsNotDrawn) != 1-requestCount {
			t.Errorf("%d requests: unexpected violations %v or faults not drawn %v", requestCount, r.report.Violations, r.report.MirrorFaultsNotDrawn)
		}
	}
}

func TestFailedWriteIsRecordedWithoutAWrappedError(t *testing.T) {
	emulation := &Emulation{Directory: t.TempDir()}
	emulation.recordFailedWrite(errors.New("write bucket: " + syscall.EFBIG.Error()))
	if _, err := os.Stat(filepath.Join(emulation.Directory, failedWriteFileName)); err != nil {
		t.Error(err)
	}
}

func TestWriteErrorsEndForVerifyOnlyIfTheStoreHasNeverOpenedItsSegments(t *testing.T) {
	store := &Process{Name: "store-0", Directory: t.TempDir(), Controller: &localController{}}
	fireFault := func() *plannedFault {
		fault := planFaults([]scenario.ProcessFault{{Action: scenario.ActionFailWrites, Role: scenario.RoleStore}})[0]
		fault.expectBlameForIOErrors(store)
		return fault
	}
	require.True(t, fireFault().hasPreventedInitialization(store), "empty directory")

	require.NoError(t, nodestate.WriteIdentity(vfs.OS{}, store.Directory, nodestate.Owner{NodeID: "node"}, nil))
	earlyFault := fireFault()
	require.True(t, earlyFault.hasPreventedInitialization(store), "identity file without a chain")

	segments, err := segmentstore.Open(segmentstore.Options{FS: vfs.OS{}, Directory: store.Directory})
	require.NoError(t, err)
	require.NoError(t, segments.Close())
	require.False(t, earlyFault.hasPreventedInitialization(store), "segments opened during the fault")
	require.False(t, fireFault().hasPreventedInitialization(store), "segments opened before the fault")
}

func TestFaultMustFireOnlyAfterEnoughRequestsThatItCanAffect(t *testing.T) {
	countViolations := func(kind scenario.FaultKind, gzipRequestCount int64) int {
		description := &scenario.Scenario{Mirrors: []scenario.Mirror{{Faults: map[scenario.FaultKind]float64{kind: 0.03}}}}
		r := &run{Options: &Options{Scenario: description}, report: &Report{}}
		r.checkMirrorFaults([]mirrorserver.Counters{{Requests: 775, GzipRequests: gzipRequestCount}})
		return len(r.report.Violations)
	}
	require.Equal(t, 0, countViolations(scenario.FaultContentEncoding, 40))
	require.Equal(t, 1, countViolations(scenario.FaultContentEncoding, 700))
	require.Equal(t, 1, countViolations(scenario.FaultMissing, 40))
}
