package coordinator

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// finishSync uploads the segments from the index first on, and requires that the node reaches its target.
func (n *testNode) finishSync(first int, stores []*fakeStore) {
	n.Helper()
	upload(listReceipts(first, testSegmentCount-1), stores...)
	n.waitForStatus("the node is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
}

func TestDamagedFileOfTheCoordinatorChangesNoAnswer(t *testing.T) {
	for _, name := range []string{"identity.json", "record", "receipts", "anchors", "summary"} {
		for description, damage := range map[string]func([]byte) []byte{
			"flipped bit": func(content []byte) []byte {
				content[min(len(content)/2, 100)] ^= 1
				return content
			},
			"truncated": func(content []byte) []byte { return content[:min(len(content)/2, 100)] },
		} {
			runSubtestInBubble(t, name+" "+description, func(t *testing.T) {
				n, stores := newTestNode(t, 3)
				url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(511))
				n.setNetwork(url)
				upload(listReceipts(0, 3), stores...)
				expected := n.waitForWatermark(255).ContentDigest
				time.Sleep(quietDuration)
				require.NoError(t, n.stop())
				path := filepath.Join(testDirectory, name)
				content, err := vfs.ReadFile(n.disk, path)
				require.NoError(t, err)
				require.NoError(t, vfs.WriteFile(n.disk, path, damage(content)))
				n.start()
				if actual := n.requireWatermark(255).ContentDigest; actual != expected {
					t.Fatalf("content digest: expected %s, actual %s", expected, actual)
				}
				n.finishSync(4, stores)
			})
		}
	}
}

// With one store the coordinator votes, so its disk takes part in every commit.
func TestPowerLossOfTheCoordinatorLowersNoWatermark(t *testing.T) {
	for writeCount := 0; writeCount < 36; writeCount += 3 {
		runSubtestInBubble(t, fmt.Sprint("after ", writeCount, " writes"), func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			n.disk.CutPowerAfter(writeCount)
			reported := n.waitForWatermark(0).Watermark
			for index := 0; index < 4 && !n.disk.HasLostPower(); index++ {
				upload(listReceipts(index, index), stores...)
				time.Sleep(quietDuration)
				if status, err := n.getStatus(time.Second); err == nil {
					reported = status.Watermark
				}
			}
			n.restartOn(n.disk.Reboot(rand.New(rand.NewPCG(uint64(writeCount), 0))))
			if actual := n.waitForStatus("a status", func(*protocol.Status) bool { return true }).Watermark; actual < reported {
				t.Fatalf("watermark: expected at least %d, actual %d", reported, actual)
			}
			n.finishSync(0, stores)
		})
	}
}

func TestLeaderWithAFailingDiskFinishesTheSync(t *testing.T) {
	for name, blocks := range map[string]bool{"errors": false, "blocked": true} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			time.Sleep(lateDuration)
			n.disk.SetFault(func(string, string) error {
				if blocks {
					<-t.Context().Done()
				}
				return syscall.EIO
			})
			n.finishSync(0, stores)
		})
	}
}

func TestFullDiskOfACoordinatorIsAnErrorUntilItHasSpace(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newReplicatedNode(t)
		for _, c := range n.coordinators {
			c.disk.SetCapacity(1)
		}
		n.finishSync(1, stores)
		for _, c := range n.coordinators {
			n.waitForProblem(protocol.PartyLocalDisk, "coordinator "+c.name+" cannot write")
		}
		for _, c := range n.coordinators {
			c.disk.SetCapacity(1 << 30)
		}
		n.waitForStatus("the errors end", func(status *protocol.Status) bool { return len(status.Errors) == 0 })
	})
}

func TestStatusShowsTheUnindexedSegmentsOfAStore(t *testing.T) {
	runSubtestInBubble(t, "one store", func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		for _, count := range []int{7, 0} {
			stores[0].update(func() { stores[0].unindexedCount = count })
			n.waitForStatus("it has the count", func(status *protocol.Status) bool { return status.Stores[0].UnindexedSegments == count })
		}
	})
}

func TestNodeIsSyncedAgainOnlyOnceItsOnlyStoreCanSearch(t *testing.T) {
	runSubtestInBubble(t, "one store", func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		n.finishSync(0, stores)
		_ = stores[0].stop()
		stores[0].unindexedCount = 3
		time.Sleep(quietDuration)
		stores[0].start()
		n.waitForStatus("the store is back", func(status *protocol.Status) bool { return status.Stores[0].UnindexedSegments == 3 })
		time.Sleep(quietDuration)
		status, err := n.getStatus(quietDuration)
		require.NoError(t, err)
		require.NotEqual(t, protocol.StateSynced, status.State)
		stores[0].update(func() { stores[0].unindexedCount = 0 })
		n.waitForStatus("it is synced", func(status *protocol.Status) bool { return status.State == protocol.StateSynced })
	})
}
