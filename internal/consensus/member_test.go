package consensus

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestWatermarkSurvivesRestartOfEveryProcess(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 1}, {1, 3}, {3, 1}, {6, 3}} {
		t.Run(fmt.Sprintf("%d stores and %d coordinators", size[0], size[1]), func(t *testing.T) {
			runCluster(t, size[0], size[1], func(c *testCluster) {
				for index, name := range c.listAll() {
					ledger := chain.Sequence(index + 1)
					c.setWatermark("c0", ledger)
					c.kill(name)
					c.hosts[name].writeDisk(State{})
					c.start(name)
					c.expectWatermark(ledger, 2*time.Second, c.listAll()...)
				}
				c.setWatermark("c0", 100)
				c.restart(c.listAll()...)
				c.expectWatermark(100, time.Second, c.listAll()...)
			})
		})
	}
}

func TestRestartsInTurnBesideDeadStoreNeedNoColdStart(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		generation := c.getStatus("c0").Generation
		c.kill("s2")
		for _, name := range []string{"c0", "s0", "s1", "c0"} {
			c.waitForVoters("s1", "coordinator c0", "store s0", "store s1")
			c.restart(name)
			c.waitForQuorum(2*time.Second, "c0", "s0", "s1")
			time.Sleep(time.Second)
		}
		if actual := c.getStatus("c0").Generation; actual != generation {
			c.t.Fatalf("generation: expected %d, actual %d", generation, actual)
		}
	})
}

func TestStoresAnswerWithoutCoordinatorsBesideDeadStore(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.setWatermark("c0", 7)
		c.kill("c0", "c1", "c2", "s0")
		c.expectWatermark(7, time.Second, "s1", "s2")
		c.hosts["c1"].writeDisk(State{})
		c.start("c1")
		c.waitForTerm(2*time.Second, "c1")
		c.expectWatermark(7, time.Second, "c1")
	})
}

// The leader's host freezes, the others go on, one of them stops, and the other restarts from a copy of its disks.
func TestFrozenLeaderAndOldDisksReportNoLowerWatermark(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.setWatermark("c0", 10)
		time.Sleep(time.Second)
		frozen := []string{"c0", c.getRaftLeader("c0")}
		stores := c.listOthers("c0", "c1", "c2", frozen[1])
		oldDisks := map[string]State{"c1": c.hosts["c1"].readDisk(), stores[0]: c.hosts[stores[0]].readDisk()}
		heal := c.network.Partition(frozen, c.listOthers(frozen...))
		c.setWatermark("c1", 20)
		c.kill(c.listOthers(frozen...)...)
		for name, disk := range oldDisks {
			c.hosts[name].writeDisk(disk)
			c.start(name)
		}
		heal()
		c.expectUnavailable(frozen[1], "store "+stores[1], "member remove --lost")
		c.start("c2", stores[1])
		c.expectWatermark(20, 3*time.Second, c.listAll()...)
	})
}

func TestColdStartWaitsForAbsentStoreUntilItIsDeclaredLost(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.setWatermark("c0", 5)
		if err := c.hosts["c0"].DeclareLost("s2", false); !errors.Is(err, ErrHasQuorum) {
			c.t.Fatalf("declare a loss with a quorum: expected ErrHasQuorum, actual %v", err)
		}
		c.kill(c.listAll()...)
		c.start("c0", "s0")
		c.expectUnavailable("s0", "waiting for store s1, store s2")
		for _, step := range []struct {
			name     string
			isUnsafe bool
			expected string
		}{{"s0", false, "not an absent member"}, {"s1", false, "<nil>"}, {"s2", false, "--unsafe"}, {"s2", true, "<nil>"}} {
			if actual := fmt.Sprint(c.hosts["c0"].DeclareLost(step.name, step.isUnsafe)); !strings.Contains(actual, step.expected) {
				c.t.Fatalf("declare %+v lost: actual %s", step, actual)
			}
		}
		c.expectWatermark(5, time.Second, "c0", "s0")
		c.start("s1")
		c.expectUnavailable("s1", "store add s1")
		c.setStoreState("s1", protocol.MemberActive)
		c.expectWatermark(5, time.Second, "s1")
	})
}

func TestRunningMajorityIsNotRemovedBecauseOfOldDisks(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty: ", isEmpty), func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				c.kill("s2")
				c.waitForVoters("c0", "coordinator c0", "store s0", "store s1")
				c.setWatermark("c0", 1)
				oldDisk := c.hosts["c0"].readDisk()
				if isEmpty {
					oldDisk = State{}
				}
				c.start("s2")
				c.waitForVoters("c0", "store s0", "store s1", "store s2")
				c.setWatermark("c0", 5)
				defer c.network.Partition([]string{"c0", "s0"}, []string{"s1", "s2"})()
				c.kill("c0", "s0")
				c.hosts["c0"].writeDisk(oldDisk)
				c.hosts["s0"].writeDisk(oldDisk)
				c.start("c0", "s0")
				c.expectUnavailable("s0", "waiting for store s1, store s2")
				err := errors.Join(c.hosts["c0"].DeclareLost("s1", false), c.hosts["c0"].DeclareLost("s2", false))
				if !strings.Contains(fmt.Sprint(err), "--unsafe") {
					c.t.Fatalf("expected a refusal that names --unsafe, actual %v", err)
				}
				c.expectUnavailable("s0", "store s2")
			})
		})
	}
}

func TestRemovalBesideEmptyDisksIsUnsafe(t *testing.T) {
	runCluster(t, 2, 1, func(c *testCluster) {
		c.setWatermark("c0", 5)
		c.kill(c.listAll()...)
		c.hosts["c0"].writeDisk(State{})
		c.hosts["s0"].writeDisk(State{})
		c.start("c0", "s0")
		c.expectUnavailable("s0", "waiting for store s1")
		if err := c.hosts["c0"].DeclareLost("s1", false); !strings.Contains(fmt.Sprint(err), "--unsafe") {
			c.t.Fatalf("expected a refusal that names --unsafe, actual %v", err)
		}
		mustNotFail(c.hosts["c0"].DeclareLost("s1", true))
		c.expectWatermark(0, time.Second, "c0", "s0")
	})
}

func TestRemovedStoreThatKeepsReadingNamesItsRemoval(t *testing.T) {
	runCluster(t, 4, 1, func(c *testCluster) {
		c.setStoreState("s3", protocol.MemberRemoved)
		time.Sleep(protocol.HeartbeatInterval)
		c.setWatermark("c0", 5)
		c.expectUnavailable("s3", "not a member")
	})
}

func TestLastStoreCannotBeDeclaredLost(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		c.kill("s0")
		c.expectUnavailable("c0", "waiting for store s0")
		if err := c.hosts["c0"].DeclareLost("s0", true); err == nil {
			c.t.Fatal("expected a refusal")
		}
	})
}

func TestColdStartWaitsForAddedStoreButNotForRemovedOne(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.setStoreState("s3", protocol.MemberActive)
		c.start("s3")
		c.waitForQuorum(time.Second, "s3")
		removed := c.getRaftLeader("c0")
		c.setStoreState(removed, protocol.MemberRemoved)
		c.kill(append(c.listAll(), "s3")...)
		c.start(c.listOthers(removed)...)
		c.expectUnavailable("c0", "waiting for store s3:")
		c.start("s3")
		c.waitForQuorum(time.Second, "c0", "s3")
	})
}

func TestColdStartWaitsOnlyForRecentlyPresentCoordinators(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.kill("c2")
		time.Sleep(absenceTimeout + time.Second)
		c.kill(c.listOthers("c2")...)
		c.start(c.listOthers("c1", "c2")...)
		c.expectUnavailable("c0", "waiting for coordinator c1:")
		if err := c.hosts["c0"].DeclareLost("c1:7000", false); err != nil {
			c.t.Fatal(err)
		}
		c.start("c2")
		c.waitForQuorum(2*time.Second, c.listOthers("c1")...)
	})
}

// A seal that arrives too late for its round gives a process a raft ID that the new leader has not heard.
func TestLearnerWithANewRaftIDJoinsBeforeTheFailureTimeout(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForVoters("c2", "store s0", "store s1", "store s2")
		learner := c.hosts["c2"].Member
		learner.handleEvent(func(time.Time) { learner.machine.replaceIncarnation(ballot{}) })
		c.waitForQuorum(2*protocol.HeartbeatInterval, "c2")
	})
}

func TestTermMovesToAnotherCoordinator(t *testing.T) {
	timeouts := map[string]time.Duration{"kill": 100 * time.Millisecond, "partition": 2 * time.Second, "deaf": 2 * time.Second}
	for fault, timeout := range timeouts {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				holder, term := c.waitForTerm(time.Second, c.coordinators...)
				switch fault {
				case "kill":
					c.kill(holder)
				case "partition":
					defer c.network.Partition([]string{holder}, c.listOthers(holder))()
				case "deaf":
					defer c.network.Block(c.listOthers(holder), []string{holder})()
				}
				_, next := c.waitForTerm(timeout, c.listOthers(append(c.stores, holder)...)...)
				if next.Epoch != term.Epoch+1 {
					c.t.Fatalf("epoch: expected %d, actual %d", term.Epoch+1, next.Epoch)
				}
				c.waitUntil(10*time.Second, "the end of the old term", func() (hasEnded bool) {
					c.hosts[holder].modify(func() { hasEnded = c.hosts[holder].term == nil })
					return hasEnded
				})
			})
		})
	}
}

func TestSupersededTermNeitherReadsNorWrites(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		holder, term := c.waitForTerm(time.Second, c.coordinators...)
		heal := c.network.Partition([]string{holder}, c.listOthers(holder))
		c.waitForTerm(2*time.Second, c.listOthers(append(c.stores, holder)...)...)
		time.AfterFunc(time.Second, heal)
		_, updateError := term.Update(c.t.Context(), func(record *protocol.Record) error { record.Watermark.Ledger = 9; return nil })
		_, readError := term.Read(c.t.Context())
		if !errors.Is(updateError, ErrSuperseded) || !errors.Is(readError, ErrSuperseded) {
			c.t.Fatalf("expected ErrSuperseded twice, actual %v and %v", updateError, readError)
		}
		c.expectWatermark(0, time.Second, "s0")
	})
}

func TestOnlyCoordinatorKeepsItsTermThroughPauseAndColdStart(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		_, term := c.waitForTerm(time.Second, "c0")
		c.hosts["c0"].process.Freeze()
		time.Sleep(20 * time.Second)
		c.hosts["c0"].process.Thaw()
		c.waitForQuorum(2*time.Second, "c0")
		c.restart(c.stores...)
		if _, err := term.Read(c.t.Context()); err != nil {
			c.t.Fatal(err)
		}
	})
}

func TestRaftLeaderIsReplaced(t *testing.T) {
	runCluster(t, 6, 1, func(c *testCluster) {
		c.waitForVoters("c0", "store s0", "store s1", "store s2", "store s3", "store s4")
		killed := c.getRaftLeader("c0")
		c.kill(killed)
		c.waitForQuorum(500*time.Millisecond, c.listOthers(killed)...)
		time.Sleep(time.Second)
		frozen := c.getRaftLeader("c0")
		c.hosts[frozen].process.Freeze()
		c.waitForQuorum(10*time.Second, c.listOthers(killed, frozen)...)
	})
}

func TestLinksOfOneSecondLeaveALeader(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {3, 3}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runCluster(t, size[0], size[1], func(c *testCluster) {
				c.network.SetLatency(time.Second, 0, 1)
				c.restart(c.listAll()...)
				c.waitForQuorum(time.Minute, c.listAll()...)
				c.waitForTerm(time.Minute, c.coordinators...)
				time.Sleep(time.Minute)
				before := c.getStatus("s0")
				for ledger := range chain.Sequence(10) {
					c.setWatermark("c0", ledger)
					c.expectWatermark(ledger, 7*time.Second, "s0")
				}
				if after := c.getStatus("s0"); after.RaftTerm != before.RaftTerm || after.Record.Epoch != before.Record.Epoch {
					c.t.Fatalf("expected no election, actual %+v after %+v", after, before)
				}
			})
		})
	}
}

func TestVoterWithFailingDiskLosesItsVoteAndStillReads(t *testing.T) {
	for name, fail := range map[string]func(*testHost){
		"error": func(h *testHost) { h.writeError = syscall.EROFS },
		"slow":  func(h *testHost) { h.writeDelay = 20 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				failing := c.getRaftLeader("c0")
				c.hosts[failing].modify(func() { fail(c.hosts[failing]) })
				for ledger := range chain.Sequence(2 * maxInflightMessages) {
					c.setWatermark("c0", ledger)
					c.expectWatermark(ledger, time.Second, failing)
				}
				status := c.getStatus(c.getRaftLeader("c0"))
				if strings.Contains(fmt.Sprint(status.Voters), failing) || !strings.Contains(fmt.Sprint(status.Problems), failing+" cannot write") {
					c.t.Fatalf("expected %s among the problems and not the voters, actual %+v", failing, status)
				}
			})
		})
	}
}

func TestColdStartReplacesVotersWhoseDisksBlockEveryCommit(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.hosts["s1"].modify(func() { c.hosts["s1"].writeError = syscall.EIO })
		c.restart("s2")
		c.setWatermark("c0", 3)
		c.waitForVoters("c0", "coordinator c0", "store s0", "store s2")
	})
}

func TestWatermarkIsNotCommittedBeforeItIsDurable(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		c.waitForTerm(time.Second, "c0")
		c.hosts["s0"].modify(func() { c.hosts["s0"].writeError = syscall.EIO })
		raise := func(record *protocol.Record) { record.Watermark.Ledger = 3 }
		if err := c.update("c0", time.Minute, raise); !strings.Contains(fmt.Sprint(err), "store s0 cannot write") {
			c.t.Fatalf("expected an error that names the disk, actual %v", err)
		}
		c.expectWatermark(0, time.Second, "s0")
		// The cold start adopts the uncommitted entry, which is still on one disk only.
		c.restart("s0")
		if err := c.update("c0", time.Minute, raise); err == nil {
			c.t.Fatal("expected no commit after the cold start")
		}
		c.hosts["s0"].modify(func() { c.hosts["s0"].writeError = nil })
		c.expectWatermark(3, 2*time.Second, "s0")
	})
}

func TestDirectoryOfAnotherInstanceIsRefusedAndUnchanged(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.kill("s2")
		foreign := c.hosts["s2"].readDisk()
		foreign.Record.InstanceID = "other"
		foreign.Record.Watermark.Ledger = 99
		c.hosts["s2"].writeDisk(foreign)
		c.start("s2")
		if _, isRefused := errors.AsType[*OtherNodeError](<-c.hosts["s2"].ended); !isRefused {
			c.t.Fatal("expected an OtherNodeError")
		}
		c.restart(c.listAll()...)
		c.expectUnavailable("c0", "directories of different nodes")
		if actual := c.hosts["s2"].readDisk(); actual.Position != foreign.Position || actual.Record.InstanceID != "other" {
			c.t.Fatalf("expected an unchanged disk, actual %+v", actual)
		}
	})
}

// Two coordinators can each complete the first cold start, if the second seals the first before its State is on disk.
func TestInstanceIDOfASupersededFirstColdStartBindsNoMember(t *testing.T) {
	for _, name := range []string{"c1", "s1"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				c.setWatermark("c0", 5)
				expected := c.hosts["s0"].readDisk().Record.InstanceID
				for _, restarted := range [][]string{{name}, c.listAll()} {
					c.kill(restarted...)
					superseded := State{Position: Position{Generation: 1, Term: firstTerm, Index: 1}}
					superseded.Record.InstanceID = "superseded"
					c.hosts[name].writeDisk(superseded)
					c.start(restarted...)
					c.expectWatermark(5, 5*time.Second, c.listAll()...)
					if record, err := c.read(name, time.Second); err != nil || record.InstanceID != expected {
						c.t.Fatalf("expected the instance ID %q, actual record %+v and error %v", expected, record, err)
					}
				}
			})
		})
	}
}

// The directory of another node that never had a leader has no settled instance ID, but may have the highest position.
func TestUnsettledDirectoryOfAnotherInstanceWinsNoColdStart(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.setWatermark("c0", 5)
		c.kill(c.listAll()...)
		expected, foreign := c.hosts["s0"].readDisk(), c.hosts["s2"].readDisk()
		foreign.Position = Position{Generation: expected.Position.Generation + 1, Term: firstTerm, Index: 1}
		foreign.Record = protocol.Record{InstanceID: "other", Stores: foreign.Record.Stores}
		c.hosts["s2"].writeDisk(foreign)
		c.start(c.listAll()...)
		c.expectUnavailable("c0", "directories of different nodes")
		if actual := c.hosts["s0"].readDisk(); actual.Position != expected.Position {
			c.t.Fatalf("expected an unchanged disk, actual %+v", actual)
		}
	})
}

func TestProcessWithAnotherNodeIDIsNamed(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		c.hosts["s0"].nodeID = "other"
		c.restart("s0")
		c.expectUnavailable("c0", `store s0 at s0:7000 has the node_id "other"`)
	})
}

func TestSecondProcessWithTheSameNameWaitsForTheFirstToFail(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.startAt("spare", "s1")
		c.expectUnavailable("spare", "while the process at s1:7000 has its name")
		c.kill("s1")
		record, err := c.read("spare", 2*time.Second)
		if err != nil || record.FindStore("s1").Address != "spare:7000" {
			c.t.Fatalf("expected the new address, actual %+v, %v", record, err)
		}
	})
}

func TestUpdateRefusesInvalidRecords(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		c.setWatermark("c0", 5)
		for expected, change := range map[string]func(*protocol.Record){
			"below the committed": func(record *protocol.Record) { record.Watermark.Ledger = 4 },
			"lacks the store s0":  func(record *protocol.Record) { record.Stores = nil },
			"bytes, limit": func(record *protocol.Record) {
				record.Settings.NetworkURLs = []string{strings.Repeat("x", MaxRecordBytes)}
			},
		} {
			if err := c.update("c0", time.Second, change); !strings.Contains(fmt.Sprint(err), expected) {
				c.t.Errorf("expected an error with %q, actual %v", expected, err)
			}
		}
	})
}

func TestLeaderThatIsElectedOverARoundTripOfFourSecondsCommits(t *testing.T) {
	runCluster(t, 5, 1, func(c *testCluster) {
		c.network.SetLatency(2*time.Second, 0, 1)
		time.Sleep(15 * time.Second)
		c.waitForQuorum(time.Hour, "c0")
		leader, previous := c.getRaftLeader("c0"), c.getStatus("c0").RaftTerm
		c.kill(leader)
		var elected uint64
		c.waitUntil(time.Hour, "another leader", func() bool {
			for _, name := range c.listOthers(leader) {
				if status := c.getStatus(name); status.HasQuorum && status.RaftTerm > previous {
					elected = status.RaftTerm
				}
			}
			return elected > 0
		})
		if err := c.update("c0", time.Hour, func(record *protocol.Record) { record.Watermark.Ledger = 1000 }); err != nil {
			c.t.Fatal(err)
		}
		if actual := c.getStatus("c0").RaftTerm; actual != elected {
			c.t.Fatalf("expected a commit in term %d, actual %d", elected, actual)
		}
	})
}
