package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// maxFailoverDuration is the promised time without status after the loss of the leader.
const maxFailoverDuration = 3 * time.Second

var testStoreHosts = []string{"store-a", "store-b", "store-c"}

// newReplicatedNode returns a node at watermark 63 with three coordinators, three stores and a worker.
func newReplicatedNode(t *testing.T) (*testNode, []*fakeStore) {
	n, stores := startTestNode(t, 3, 3)
	n.startWorker("worker", nil)
	upload(listReceipts(0, 0), stores...)
	n.waitForWatermark(63)
	time.Sleep(lateDuration)
	return n, stores
}

func (n *testNode) findLeader() *testCoordinator {
	name := n.waitForStatus("a coordinator leads", func(*protocol.Status) bool { return true }).Leader
	return n.coordinators[slices.IndexFunc(n.coordinators, func(c *testCoordinator) bool { return c.name == name })]
}

func (c *testCoordinator) getCounter(name string) float64 {
	families, err := c.registry.Gather()
	require.NoError(c.node.T, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	c.node.Fatalf("expected a metric %s, actual none", name)
	return 0
}

func TestFailoverTakesAtMostThreeSeconds(t *testing.T) {
	for name, injectFault := range map[string]func(*testCoordinator){
		"kill":       func(c *testCoordinator) { _ = c.stop() },
		"freeze":     func(c *testCoordinator) { c.process.Freeze() },
		"power loss": func(c *testCoordinator) { c.process.CutPower() },
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newReplicatedNode(t)
			previous := n.findLeader()
			startTime := time.Now()
			injectFault(previous)
			upload(listReceipts(1, 1), stores...)
			status := n.waitForWatermark(127)
			if elapsed := time.Since(startTime); elapsed > maxFailoverDuration || status.Leader == previous.name {
				t.Fatalf("expected another leader within %v, actual %s after %v", maxFailoverDuration, status.Leader, elapsed)
			}
			n.waitForProblem(protocol.PartyCluster, "coordinator "+previous.name+" does not answer")
		})
	}
}

func TestCoordinatorsLoseTheirDisksBesideADeadStore(t *testing.T) {
	for name, coordinatorCount := range map[string]int{"one coordinator": 1, "three coordinators": 3} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := startTestNode(t, coordinatorCount, 3)
			upload(listReceipts(0, 1), stores[0], stores[1])
			n.waitForWatermark(127)
			n.stopStoresInTurn(stores[2])
			for _, c := range n.coordinators {
				require.NoError(t, c.stop())
				c.disk = memfs.New()
			}
			time.Sleep(lateDuration)
			for _, c := range n.coordinators {
				c.start()
			}
			n.requireWatermark(127)
			upload(listReceipts(2, testSegmentCount-1), stores[0], stores[1])
			n.waitForStatus("the node is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
		})
	}
}

func TestOneOfTwoStoresSufficesForStatus(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		n.stopStoresInTurn(stores[1])
		if status := n.requireWatermark(63); status.SyncedLedger == nil {
			t.Fatalf("expected a copy of every ledger, actual unavailable ranges %v", status.UnavailableRanges)
		}
	})
}

func TestCutOffLeaderReportsNoWatermark(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newReplicatedNode(t)
		previous := n.findLeader()
		var others []string
		for _, c := range n.coordinators {
			if c != previous {
				others = append(others, c.name)
			}
		}
		// The client reaches only the earlier leader.
		heal := n.network.Partition([]string{previous.name}, slices.Concat(others, testStoreHosts, []string{"worker"}))
		n.network.Partition([]string{"client"}, others)
		upload(listReceipts(1, 1), stores...)
		stores[0].waitForWatermark(127)
		n.requireUnavailable(lateDuration, "store-a")
		heal()
		if status, err := n.getStatus(lateDuration); err == nil && status.Watermark != 127 {
			t.Fatalf("watermark: expected 127 or none, actual %d", status.Watermark)
		}
	})
}

func TestLeaderThatTheStoresCannotReachIsReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newReplicatedNode(t)
		n.network.Partition([]string{n.findLeader().name}, testStoreHosts)
		upload(listReceipts(1, 1), stores...)
		n.waitForWatermark(127)
	})
}

func TestLeaderThatLacksAStoreForItsReplicasResigns(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newReplicatedNode(t)
		n.changeSettings(protocol.SettingsChange{Replicas: 3})
		n.network.Partition([]string{n.findLeader().name}, testStoreHosts[:1])
		upload(listReceipts(1, 1), stores...)
		n.waitForWatermark(127)
	})
}

func TestLeaderThatNoWorkerReachesResigns(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newReplicatedNode(t)
		previous := n.findLeader()
		n.network.Partition([]string{previous.name}, []string{"worker"})
		n.waitForStatus("another leader has the worker", func(status *protocol.Status) bool {
			return status.Leader != previous.name && len(status.Workers) == 1
		})
	})
}

func TestResignationsBackOffUntilAWorkerConnects(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const duration = 3 * time.Minute
		n, _ := startTestNode(t, 3, 1)
		time.Sleep(duration)
		// Each coordinator resigns after 3, 12 and 48 s, and then only after 192 s.
		if actual := n.waitForWatermark(0).Epoch; actual < 3 || actual > 10 {
			t.Fatalf("epoch after %v without a worker: expected 3 to 10, actual %d", duration, actual)
		}
		n.startWorker("worker", nil)
		expected := n.waitForStatus("the worker is connected", func(status *protocol.Status) bool { return len(status.Workers) == 1 }).Epoch
		time.Sleep(duration)
		if actual := n.waitForWatermark(0).Epoch; actual != expected {
			t.Fatalf("epoch with a worker: expected %d, actual %d", expected, actual)
		}
	})
}

func TestCoordinatorAtANewAddressTakesOver(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 0), stores...)
		n.waitForWatermark(63)
		require.NoError(t, n.stop())
		n.name = "moved"
		n.options.Coordinators = []string{getAddress(n.name)}
		n.connectClient()
		n.restartEmpty()
		for _, store := range stores {
			stopStores(store)
			store.start()
			time.Sleep(lateDuration)
		}
		n.requireWatermark(63)
	})
}

func TestSlowLinksKeepTheLeaderAndStatus(t *testing.T) {
	const delay, duration = time.Second, 2 * time.Minute
	coordinatorHosts := []string{"coordinator-0", "coordinator-1", "coordinator-2"}
	allHosts := slices.Concat(coordinatorHosts, testStoreHosts, []string{"worker", "client"})
	for name, slowHosts := range map[string][]string{"coordinators": coordinatorHosts, "stores": testStoreHosts, "every process": allHosts} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newReplicatedNode(t)
			n.network.AddDelay(slowHosts, allHosts, delay)
			time.Sleep(duration / 2)
			expected := n.waitForWatermark(63).Epoch
			upload(listReceipts(1, 1), stores...)
			var status *protocol.Status
			for endTime := time.Now().Add(duration / 2); time.Now().Before(endTime); {
				var err error
				status, err = n.getStatus(testTimeout)
				require.NoError(t, err)
			}
			if status.Watermark != 127 || status.Epoch != expected || len(status.Workers) != 1 {
				t.Fatalf("expected watermark 127 in epoch %d with a worker, actual %+v", expected, status)
			}
			_ = n.findLeader().stop()
			upload(listReceipts(2, 2), stores...)
			n.waitForWatermark(191)
		})
	}
}

func TestStatusNamesTheVotersAndAMetricCountsElections(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const metric = "ledgersync_coordinator_elections_total"
		n, stores := newTestNode(t, 3)
		n.waitForStatus("the stores vote", func(status *protocol.Status) bool {
			return slices.Equal(slices.Sorted(slices.Values(status.Voters)), []string{"store store-a", "store store-b", "store store-c"})
		})
		time.Sleep(lateDuration)
		expected := n.getCounter(metric)
		time.Sleep(lateDuration)
		if actual := n.getCounter(metric); actual != expected || actual == 0 {
			t.Fatalf("elections in an idle node: expected %v and not 0, actual %v", expected, actual)
		}
		stopStores(stores...)
		startStores(stores...)
		testutil.WaitUntil(t, "an election is counted", func() bool { return n.getCounter(metric) > expected })
	})
}

// withFingerprints gives each ledger of receipts a fingerprint, and returns all of them.
func withFingerprints(receipts []*chain.Receipt) (all []byte) {
	for _, receipt := range receipts {
		for ledger := receipt.Range.First; ledger <= receipt.Range.Last; ledger++ {
			receipt.Fingerprints = append(receipt.Fingerprints, byte(ledger%255+1))
		}
		all = append(all, receipt.Fingerprints...)
	}
	return all
}

func TestFingerprintsSurviveTheLossOfEveryCoordinatorAndSegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		receipts := append(listReceipts(0, 2), newReceipt(192, 200))
		expected := withFingerprints(receipts)
		upload(receipts, stores[0], stores[1])
		n.waitForWatermark(200)
		time.Sleep(quietDuration)
		require.NoError(t, n.stop())
		stores[0].wipeDisk()
		stores[1].wipeDisk()
		n.restartEmpty()
		startStores(stores[0], stores[1])
		worker := n.startWorker("worker", nil)
		testutil.WaitUntil(t, "a repair is leased", func() bool { return len(worker.listLeases()) > 0 })
		worker.mutex.Lock()
		defer worker.mutex.Unlock()
		if lease := worker.received[0]; lease.Range.First != 1 || !slices.Equal(lease.StitchedFingerprints, expected) {
			t.Fatalf("fingerprints of %s: expected %v, actual %v", lease.Range, expected, lease.StitchedFingerprints)
		}
		testutil.WaitUntil(t, "the wiped store has the receipts again", func() bool {
			return len(stores[0].openReplica(true).GetContents().Receipts) == 3
		})
	})
}

// An earlier release has stitched the receipts without fingerprints. The store computes those when it opens its segments.
func TestAbsentFingerprintsAreTakenFromTheStoresBeforeASegmentIsLost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		listProvenReceipts := func() []*chain.Receipt {
			receipts := listReceipts(0, 2)
			for _, receipt := range receipts {
				receipt.Provenance = []chain.Provenance{{Range: receipt.Range, Method: chain.MethodProvenMeta}}
			}
			return receipts
		}
		upload(listProvenReceipts(), stores...)
		n.waitForWatermark(191)
		time.Sleep(quietDuration)
		require.NoError(t, n.stop())
		completed := listProvenReceipts()
		expected := withFingerprints(completed)
		upload(completed, stores...)
		n.restart()
		testutil.WaitUntil(t, "the store's list of receipts has the fingerprints", func() bool {
			var actual []byte
			for _, receipt := range stores[0].openReplica(true).GetContents().Receipts {
				actual = append(actual, receipt.Fingerprints...)
			}
			return slices.Equal(actual, expected)
		})
	})
}

func TestAnchorsSurviveAFailoverWithoutTheirSource(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newReplicatedNode(t)
		url, latest := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(1023))
		n.setNetwork(url)
		n.waitForTarget(1023)
		time.Sleep(quietDuration)
		latest.Store(new(newTrueAnchor(511)))
		_ = n.findLeader().stop()
		n.waitForWatermark(63)
		if actual := n.getAudit().Trust.HighestAnchor; actual != newTrueAnchor(1023) {
			t.Fatalf("highest anchor: expected %v, actual %v", newTrueAnchor(1023), actual)
		}
	})
}
