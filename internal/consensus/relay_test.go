package consensus

import (
	"fmt"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

// expectSteadyProgress requires a commit and a read at each of names every second, for longer than any timeout of this package.
func (c *testCluster) expectSteadyProgress(names ...string) {
	c.t.Helper()
	c.waitForQuorum(10*time.Second, names...)
	first := mustSucceed(c.read("c0", time.Second)).Watermark.Ledger + 1
	for ledger := first; ledger < first+chain.Sequence(2*absenceTimeout/time.Second); ledger++ {
		c.setWatermark("c0", ledger)
		c.expectWatermark(ledger, time.Second, names...)
		time.Sleep(time.Second)
	}
}

func TestOneCutLinkLeavesEveryMemberAQuorum(t *testing.T) {
	for _, storeCount := range []int{2, 3, 6} {
		for _, other := range []string{"c0", "s1"} {
			t.Run(fmt.Sprint(storeCount, " stores and ", other), func(t *testing.T) {
				runCluster(t, storeCount, 1, func(c *testCluster) {
					defer c.network.Partition([]string{c.getRaftLeader("c0")}, []string{other})()
					c.expectSteadyProgress(c.listAll()...)
				})
			})
		}
	}
}

func TestStoresThatReachOnlyTheCoordinatorHaveAQuorum(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		defer c.network.Block(c.stores, c.stores)()
		c.expectSteadyProgress(c.listAll()...)
		c.restart(c.listAll()...)
		c.expectSteadyProgress(c.listAll()...)
	})
}

func TestColdStartHearsAStoreThatIsCutFromTheCoordinator(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.setWatermark("c0", 5)
		defer c.network.Partition([]string{"c0"}, []string{"s2"})()
		c.restart(c.listAll()...)
		c.expectWatermark(5, 10*time.Second, c.listAll()...)
	})
}

func TestMemberSurvivesItsRelay(t *testing.T) {
	for _, killed := range []string{"s1", "s2"} {
		t.Run(killed, func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				defer c.network.Partition([]string{c.getRaftLeader("c0")}, []string{"c0"})()
				c.expectSteadyProgress(c.listAll()...)
				c.kill(killed)
				c.expectSteadyProgress(c.listOthers(killed)...)
			})
		})
	}
}

func TestHealedLinkIsUsedAgain(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		leader := c.getRaftLeader("c0")
		heal := c.network.Partition([]string{leader}, []string{"c0"})
		c.expectSteadyProgress("c0")
		heal()
		time.Sleep(absenceTimeout)
		defer c.network.Partition([]string{"c0"}, c.listOthers("c0", leader))()
		c.waitForQuorum(FailureTimeout/4, "c0")
	})
}
