package coordinator

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func (n *testNode) getAudit() *protocol.Audit {
	audit, err := transport.CallLeader[protocol.Empty, protocol.Audit](n.Context(), n.client, protocol.GetAuditProcedure, &protocol.Empty{})
	require.NoError(n.T, err)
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

func TestAuditCountersSurviveTheLossOfTheCoordinatorsDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		ended := n.startFetchingWorker("worker-a", 100, 100)
		testutil.WaitUntil(t, "the worker has a lease", func() bool { return len(ended.listLeases()) > 0 })
		_ = ended.stop()
		testutil.WaitUntil(t, "the lease is lost", func() bool { return n.getAudit().Retries.LeasesLost > 0 })
		running := n.startFetchingWorker("worker-b", 20, 120)
		upload(listReceipts(0, testSegmentCount-1), stores[0])
		n.waitForStatus("the state is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
		time.Sleep(quietDuration) // The state synced saves the counters.
		expected := n.getAudit()

		n.restartEmpty()
		n.waitForWatermark(511)
		n.waitForStatus("the running worker has reconnected", func(status *protocol.Status) bool { return len(status.Workers) == 1 })
		if actual := n.getAudit(); actual.MirrorBytesFetched != 120 || actual.Retries.LeasesLost != expected.Retries.LeasesLost ||
			!actual.CountersSince.Equal(expected.CountersSince) {
			t.Fatalf("expected the counters of %+v, actual %+v", expected, actual)
		}
		if status := n.requireWatermark(
			511,
		); status.Progress.LeasesLost != expected.Retries.LeasesLost || len(status.LostLeases) == 0 ||
			status.LostLeases[0].Worker != "worker-a" {
			t.Fatalf("expected the lost lease of worker-a in status, actual %+v and %+v", status.Progress, status.LostLeases)
		}
		_ = running.stop()
		n.waitForStatus("the worker has disconnected", func(status *protocol.Status) bool { return len(status.Workers) == 0 })
		n.startFetchingWorker("worker-a", 300, 420)
	})
}

// runLeaderChanges runs body with each way in which a node gets another leadership.
func runLeaderChanges(t *testing.T, body func(n *testNode, stores []*fakeStore, changeLeader func())) {
	for name, test := range map[string]struct {
		coordinatorCount int
		changeLeader     func(*testNode)
	}{
		"restart":    {1, func(n *testNode) { n.restart() }},
		"empty disk": {1, func(n *testNode) { n.restartEmpty() }},
		"failover":   {3, func(n *testNode) { _ = n.findLeader().stop() }},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := startTestNode(t, test.coordinatorCount, 3)
			body(n, stores, func() { test.changeLeader(n) })
		})
	}
}

func TestTipAgeSurvivesAChangeOfLeader(t *testing.T) {
	runLeaderChanges(t, func(n *testNode, stores []*fakeStore, changeLeader func()) {
		url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(511))
		n.setNetwork(url)
		n.startWorker("worker", nil)
		upload(listReceipts(0, testSegmentCount-1), stores...)
		isSynced := func(status *protocol.Status) bool { return status.State == protocol.StateSynced }
		n.waitForStatus("the node is synced", isSynced)
		startTime := time.Now()
		time.Sleep(12 * time.Second)
		changeLeader()
		actual := n.waitForStatus("the node is synced", isSynced).TipAgeSeconds
		if expected := time.Since(startTime).Seconds(); math.Abs(actual-expected) > 1 {
			n.Fatalf("tip age: expected %.1f s, actual %.1f s", expected, actual)
		}
	})
}

func TestResolvedErrorsSurviveAChangeOfLeader(t *testing.T) {
	runLeaderChanges(t, func(n *testNode, stores []*fakeStore, changeLeader func()) {
		n.startWorker("worker", nil)
		stopStores(stores[2])
		n.waitForProblem(protocol.PartyCluster, "store store-c at")
		stores[2].start()
		hasResolvedError := func(status *protocol.Status) bool { return hasProblem(status.ResolvedErrors, "store store-c at") }
		n.waitForStatus("the error is resolved", hasResolvedError)
		time.Sleep(quietDuration)
		changeLeader()
		if status := n.waitForWatermark(0); !hasResolvedError(status) {
			n.Fatalf("expected the absence of store-c, actual resolved errors %+v", status.ResolvedErrors)
		}
	})
}

func hasProblem(problems []protocol.Problem, text string) bool {
	return slices.ContainsFunc(problems, func(problem protocol.Problem) bool { return strings.Contains(problem.Message, text) })
}

func TestCommittedFractionDoesNotFallAfterAChangeOfLeader(t *testing.T) {
	runLeaderChanges(t, func(n *testNode, stores []*fakeStore, changeLeader func()) {
		n.startWorker("worker", nil)
		upload(listReceipts(2, 5), stores...)
		time.Sleep(summaryInterval + time.Second)
		expected := n.waitForWatermark(0).Progress.Fraction
		changeLeader()
		for endTime := time.Now().Add(lateDuration); time.Now().Before(endTime); {
			if actual := n.waitForWatermark(0).Progress.Fraction; actual != expected || actual == 0 {
				n.Fatalf("fraction: expected %f, actual %f", expected, actual)
			}
		}
	})
}
