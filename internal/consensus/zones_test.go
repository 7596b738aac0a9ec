package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

// assignZones restarts the members in the zones that the letters of storeZones and coordinatorZones name.
func (c *testCluster) assignZones(storeZones, coordinatorZones string) {
	c.zones = map[string]string{}
	for index, name := range c.listAll() {
		c.zones[name] = string((coordinatorZones + storeZones)[index])
	}
	c.restart(c.listAll()...)
	c.waitForQuorum(10*time.Second, c.listAll()...)
	time.Sleep(10 * time.Second)
}

func (c *testCluster) listZone(zone string) []string {
	return slices.DeleteFunc(c.listAll(), func(name string) bool { return c.zones[name] != zone })
}

func TestNoZoneHasAMajorityOfTheVoters(t *testing.T) {
	for storeZones, expected := range map[string]string{
		"aaabbbccc": "[store s0 store s1 store s3 store s4 store s6]",
		"aaaabc":    "[store s0 store s4 store s5]",
		"aaabbb":    "[coordinator c2 store s0 store s3]",
	} {
		t.Run(storeZones, func(t *testing.T) {
			runCluster(t, len(storeZones), 3, func(c *testCluster) {
				c.assignZones(storeZones, "abc")
				if actual := fmt.Sprint(c.getStatus("c0").Voters); actual != expected {
					t.Fatalf("voters: expected %s, actual %s", expected, actual)
				}
				for _, zone := range []string{"a", "b", "c"} {
					lost := c.listZone(zone)
					c.kill(lost...)
					c.waitForQuorum(4*time.Second, c.listOthers(lost...)...)
					c.start(lost...)
					time.Sleep(10 * time.Second)
				}
			})
		})
	}
}

func TestColdStartWaitsForAnAbsentStoreOnlyUntilItIsReplaced(t *testing.T) {
	runCluster(t, 6, 3, func(c *testCluster) {
		c.assignZones("abcabc", "abc")
		lost := c.listZone("c")
		others := c.listOthers(lost...)
		c.kill(lost...)
		c.mustUpdate("c0", func(record *protocol.Record) { record.FindStore("s2").IsReplaced = true })
		time.Sleep(2 * absenceTimeout)
		c.restart(others...)
		c.expectUnavailable("c0", "waiting for store s5:")

		c.start("s5")
		c.waitForQuorum(10*time.Second, "s5")
		c.kill("s5")
		c.mustUpdate("c0", func(record *protocol.Record) { record.FindStore("s5").IsReplaced = true })
		c.setWatermark("c0", 7)
		time.Sleep(2 * absenceTimeout)
		for range 2 {
			c.restart(others...)
			c.expectWatermark(7, 10*time.Second, others...)
		}

		// A store that returns may hold a later State again, whatever the record says.
		c.start("s2")
		c.expectWatermark(7, 10*time.Second, "s2")
		c.kill("s2")
		c.restart(others...)
		c.expectUnavailable("c0", "waiting for store s2:")
	})
}

// A timeout that stayed extended would slow the election after the loss of the next zone.
func TestMessagesThatWaitedOutAZoneFaultLeaveNoExtendedTimeout(t *testing.T) {
	runCluster(t, 6, 3, func(c *testCluster) {
		c.assignZones("abcabc", "abc")
		for range 3 {
			lost := c.listZone(c.zones[c.getRaftLeader("c0")])
			others := c.listOthers(lost...)
			heal := c.network.Partition(lost, others)
			time.Sleep(4500 * time.Millisecond)
			heal()
			time.Sleep(protocol.HeartbeatInterval)
			c.waitUntil(FailureTimeout, "the default timeout at every member", func() bool {
				return !slices.ContainsFunc(c.listAll(), func(name string) bool { return c.hosts[name].GetLinkDelay() > 0 })
			})
			c.waitForQuorum(time.Minute, c.listAll()...)
			time.Sleep(time.Second)
		}
	})
}

// Status needs one more FailureTimeout after the election, so a second round of it would break the bound of 5 s.
func TestVotersReplaceASilentLeaderWithoutASplitVote(t *testing.T) {
	runCluster(t, 6, 3, func(c *testCluster) {
		c.assignZones("abcabc", "abc")
		for range 30 {
			lost := c.listZone(c.zones[c.getRaftLeader("c0")])
			others := c.listOthers(lost...)
			heal := c.network.Partition(lost, others)
			c.waitForQuorum(FailureTimeout+3*protocol.HeartbeatInterval, others...)
			heal()
			time.Sleep(2 * time.Second)
		}
	})
}

// rollBackBesideForgottenMember lets the killed member name return after it is forgotten, and rolls all others back to before its
// return. Their disks do not require it, but it runs, behind links with delay.
func (c *testCluster) rollBackBesideForgottenMember(name string, delay time.Duration) {
	others := c.listOthers(name)
	time.Sleep(2 * absenceTimeout)
	oldDisks := map[string]State{}
	for _, other := range others {
		oldDisks[other] = c.hosts[other].readDisk()
	}
	c.start(name)
	c.setWatermark("c0", 9)
	c.expectWatermark(9, 10*time.Second, name)
	c.kill(others...)
	for other, state := range oldDisks {
		c.hosts[other].writeDisk(state)
	}
	c.network.AddDelay([]string{name}, others, delay)
	c.start(others...)
	c.expectWatermark(9, 10*time.Second, c.listAll()...)
}

func TestColdStartHearsARunningStoreThatOldDisksHaveForgotten(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		runCluster(t, 4, 1, func(c *testCluster) {
			c.kill("s3")
			c.mustUpdate("c0", func(record *protocol.Record) { record.FindStore("s3").IsReplaced = true })
			c.rollBackBesideForgottenMember("s3", delay)
		})
	}
}

func TestColdStartHearsARunningCoordinatorThatOldDisksHaveForgotten(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		runCluster(t, 3, 3, func(c *testCluster) {
			c.kill("c2")
			c.rollBackBesideForgottenMember("c2", delay)
		})
	}
}

// A link may end just after its delayed messages, so that their round trip is the last one of that peer.
func TestRoundTripOfAPeerThatReappearsIsMeasuredAgain(t *testing.T) {
	start := time.Now()
	m := newMachine(Options{Role: RoleStore, Name: "s0", Address: "s0:1"}, start)
	sender := Process{memberKey: memberKey{RoleStore, "s1"}, Address: "s1:1", ProcessID: 1}
	m.receive(start.Add(4*time.Second), sender, &message{Kind: kindAnswer, Recipient: m.self.ProcessID})
	m.disconnect(start.Add(4*time.Second), sender.ProcessID)
	// A hello to an address has no recipient, and so gives no round trip.
	now := start.Add(10 * time.Second)
	m.receive(now, sender, &message{Kind: kindHello, Header: header{SendTime: time.Second}})
	m.outbox = nil
	m.tick(now)
	if !slices.ContainsFunc(m.outbox, func(sent outgoing) bool { return sent.message.Kind == kindHello }) {
		t.Fatalf("expected a hello to the peer while the timeout is %v, actual %d other messages", m.timeout, len(m.outbox))
	}
}
