package coordinator

import (
	"fmt"
	"testing"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func (n *testNode) getAudit() *protocol.Audit {
	audit, err := transport.CallLeader[protocol.Empty, protocol.Audit](n.Context(), n.client, protocol.GetAuditProcedure, &protocol.Empty{})
	requireNoError(n.T, err)
	return audit
}

// startFetchingWorker starts a worker that then fetches sizeBytes, and waits until the total is expectedBytes.
func (n *testNode) startFetchingWorker(name string, sizeBytes, expectedBytes uint64) *fakeWorker {
	w := n.startWorker(name, nil)
	n.waitForStatus("the worker has connected", func(status *protocol.Status) bool {
		return len(status.Workers) > 0 && status.Workers[len(status.Workers)-1].Name == name
	})
	w.mutex.Lock()
	w.mirrors = []protocol.MirrorStats{{URL: "https://mirror.example", BytesFetched: sizeBytes}}
	w.mutex.Unlock()
	testutil.WaitUntil(n.T, "the audit has the fetched bytes", func() bool { return n.getAudit().MirrorBytesFetched == expectedBytes })
	return w
}

func TestAuditCountersSurviveARestart(t *testing.T) {
	n, stores := newTestNode(t, 1)
	ended := n.startFetchingWorker("worker-a", 100, 100)
	testutil.WaitUntil(t, "the worker has a lease", func() bool { return len(ended.listLeases()) > 0 })
	_ = ended.stop()
	testutil.WaitUntil(t, "the lease is lost", func() bool { return n.getAudit().Retries.LeasesLost > 0 })
	running := n.startFetchingWorker("worker-b", 20, 120)
	// The state synced saves the counters. A change of the mirrors returns after a later save.
	upload(listReceipts(0, testSegmentCount-1), stores[0])
	n.waitForStatus("the state is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
	_, err := transport.CallLeader[protocol.AdminRequest, protocol.Empty](t.Context(), n.client, protocol.AdministerProcedure,
		&protocol.AdminRequest{SetMirror: &n.options.Mirrors[0]})
	requireNoError(t, err)
	expected := n.getAudit()

	n.restart("")
	n.waitForStatus("the running worker has reconnected", func(status *protocol.Status) bool { return len(status.Workers) == 1 })
	if actual := n.getAudit(); actual.MirrorBytesFetched != 120 || actual.Retries.LeasesLost != expected.Retries.LeasesLost || !actual.CountersSince.Equal(expected.CountersSince) {
		t.Fatalf("expected the counters of %+v, actual %+v", expected, actual)
	}
	if status := n.requireWatermark(511); status.Progress.LeasesLost != expected.Retries.LeasesLost || len(status.LostLeases) == 0 || status.LostLeases[0].Worker != "worker-a" {
		t.Fatalf("expected the lost lease of worker-a in status, actual %+v and %+v", status.Progress, status.LostLeases)
	}
	_ = running.stop()
	n.waitForStatus("the worker has disconnected", func(status *protocol.Status) bool { return len(status.Workers) == 0 })
	n.startFetchingWorker("worker-a", 300, 420)
}

func TestSavedCountersDoNotGrowWithWorkerRestarts(t *testing.T) {
	const restartCount = 100_000
	l := &leader{
		hub: new(hub), isWorking: true,
		workers: &workerSet{scheduler: scheduler.New(scheduler.Config{}), sessions: map[string]*workerSession{"running": {}}, isScheduling: true},
	}
	stats := []protocol.MirrorStats{{URL: "https://mirror.example", BytesFetched: 1}}
	l.mirrorUse.applyStats(workerPrefix+"running", stats)
	l.mirrorUse.applyStats("store a", stats)
	for index := range restartCount {
		l.mirrorUse.applyStats(fmt.Sprint(workerPrefix, index), stats)
	}
	encoded, err := transport.Codec{}.Marshal(l.takeUnsavedCounters(time.Now()))
	requireNoError(t, err)
	if len(encoded) > pageBytes {
		t.Errorf("size of the counters: expected at most %d bytes, actual %d", pageBytes, len(encoded))
	}
	l.mirrorUse.applyStats(workerPrefix+"running", stats)
	l.mirrorUse.applyStats("store a", stats)
	if actual := l.mirrorUse.totals[stats[0].URL].BytesFetched; actual != restartCount+2 {
		t.Errorf("fetched bytes: expected %d, actual %d", restartCount+2, actual)
	}
}
