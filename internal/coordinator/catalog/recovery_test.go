package catalog

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/transport"
)

// startCluster returns a running cluster that has saved the value "first".
func startCluster(t *testing.T, memberCount int) (*testCluster, leadership) {
	t.Parallel()
	c := newTestCluster(t, memberCount)
	return c, c.startWithValue()
}

func (c *testCluster) startWithValue() leadership {
	c.startAll()
	leader := c.saveValue(c.waitForLeader(), "first")
	if len(c.options) > 1 {
		c.waitForAllVoters()
	}
	return leader
}

func TestFailoverKeepsContentAndFencesTheOldTerm(t *testing.T) {
	c, leader := startCluster(t, 3)
	for _, value := range []string{"second", "third", "fourth"} {
		leader = c.saveValue(leader, value)
		c.stopMember(leader.index)
		next := c.requireValue(value)
		if leader.Confirm(t.Context()) == nil || leader.Save(t.Context(), Entry{Key: "key"}) == nil {
			t.Fatal("the old term still succeeds")
		}
		c.startMember(leader.index)
		c.waitForAllVoters()
		leader = next
	}
}

func TestRestartOfAllMembersKeepsContent(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testCluster){
		"unchanged":       func(*testCluster) {},
		"new addresses":   (*testCluster).assignAddresses,
		"one empty disk":  func(c *testCluster) { c.wipeDirectory(0) },
		"two empty disks": func(c *testCluster) { c.wipeDirectory(1); c.wipeDirectory(2) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startCluster(t, 3)
			c.stopAll()
			change(c)
			c.startAll()
			if !c.requireValue("first").IsColdStart() {
				t.Error("IsColdStart: expected true, actual false")
			}
			c.waitForAllVoters()
		})
	}
}

func TestMembersWithOldDirectoriesCatchUp(t *testing.T) {
	t.Parallel()
	for name, oldIndexes := range map[string][]int{"one": {1}, "two": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			c, _ := startCluster(t, 3)
			c.stopAll()
			var restorers []func()
			for _, index := range oldIndexes {
				restorers = append(restorers, c.copyDirectory(index))
			}
			c.startAll()
			leader := c.waitForLeader()
			c.waitForAllVoters()
			for range 20 {
				leader = c.saveValue(leader, "second")
			}
			for order, index := range oldIndexes {
				c.stopMember(index)
				restorers[order]()
			}
			for _, index := range oldIndexes {
				c.startMember(index)
			}
			c.waitForAllVoters()
			c.stopAll()
			c.startMember(1)
			c.startMember(2)
			c.requireValue("second")
		})
	}
}

// The current member is stopped too, so that it cannot win the election by being the first to campaign.
func TestTwoOldDirectoriesDoNotOutvoteTheCurrentOne(t *testing.T) {
	c, _ := startCluster(t, 3)
	c.stopAll()
	restorers := []func(){c.copyDirectory(1), c.copyDirectory(2)}
	c.startAll()
	leader := c.waitForLeader()
	c.waitForAllVoters()
	for range 20 {
		leader = c.saveValue(leader, "second")
	}
	c.stopMember(1)
	c.startMember(1) // a new member ID, which the old directories do not know
	c.waitForAllVoters()
	c.stopMember(0)
	c.startMember(0)
	c.waitForAllVoters()
	c.stopAll()
	for _, restore := range restorers {
		restore()
	}
	c.startAll()
	c.requireValue("second")
	c.waitForAllVoters()
}

func TestEmptyMemberDoesNotVote(t *testing.T) {
	c, _ := startCluster(t, 3)
	c.stopAll()
	c.wipeDirectory(1)
	c.startMember(1)
	c.startMember(2)
	for timeout := time.After(electionWait + 2*electionTimeout); timeout != nil; {
		select {
		case leader := <-c.leaderships:
			if leader.Confirm(t.Context()) == nil {
				t.Fatalf("member %d leads with one intact directory of three", leader.index)
			}
		case <-timeout:
			timeout = nil
		}
	}
	c.startMember(0)
	c.requireValue("first")
	c.waitForAllVoters()
}

func TestReformLeadsAloneAndAdmitsTheOthers(t *testing.T) {
	c, leader := startCluster(t, 3)
	c.stopAll()
	c.options[leader.index].Reform = true
	c.startMember(leader.index)
	leader = c.saveValue(c.requireValue("first"), "second")
	c.wipeDirectory((leader.index + 1) % 3)
	c.startMember((leader.index + 1) % 3)
	c.startMember((leader.index + 2) % 3)
	c.waitForAllVoters()
	c.stopMember(leader.index)
	c.requireValue("second")
}

// A learner is what remains if the only voter is lost while the others join it.
// restartAsLearner restarts a member as a learner that catches up and is never promoted.
func (c *testCluster) restartAsLearner(index int, leader leadership) {
	t := c.t
	c.stopMember(index)
	options := c.options[index]
	joiner := &member{
		options: options, address: options.ListenAddress, directory: directory(options.Directory),
		peers: newPeerMonitor(options.Credentials, nil),
	}
	requireNoError(t, joiner.directory.prepare(options.Credentials))
	listener, err := net.Listen("tcp", options.ListenAddress)
	requireNoError(t, err)
	ctx, stopServing := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = transport.Serve(ctx, listener, options.Credentials, joiner.newHandler()) })
	var learner *server
	c.stoppers[index] = sync.OnceFunc(func() {
		if learner != nil {
			requireNoError(t, learner.stop())
		}
		stopServing()
		serving.Wait()
	})
	for start := time.Now(); learner == nil || learner.etcd.AppliedIndex() < leader.server.etcd.AppliedIndex(); time.Sleep(retryInterval) {
		if learner == nil {
			learner, _ = joiner.joinLeader(t.Context(), c.options[leader.index].ListenAddress)
			joiner.server.Store(learner)
		}
		if time.Since(start) > testTimeout {
			t.Fatal("the learner did not catch up")
		}
	}
}

func TestVoterReformsAtOnceIfTheOnlyOtherVoterIsEmpty(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for index := range c.options {
		c.options[index].deadlockTimeout = 2 * testTimeout // so that it cannot be what restores the leader
	}
	leader := c.startWithValue()
	c.restartAsLearner((leader.index+1)%3, leader)
	for range 2 { // a read index round tells the other voter the commit index
		requireNoError(t, leader.Confirm(t.Context()))
	}
	c.stopMember(leader.index)
	c.wipeDirectory(leader.index)
	c.startMember(leader.index)
	c.requireValue("first")
}

func TestLearnerCanReform(t *testing.T) {
	c, leader := startCluster(t, 3)
	index := (leader.index + 1) % 3
	c.restartAsLearner(index, leader)
	c.stopAll()
	c.options[index].Reform = true
	c.startMember(index)
	c.saveValue(c.requireValue(""), "second")
}

// etcd compacts a replayed log of more than 100 entries before raft counts them as applied, and a campaign in between panics.
func TestLoneMemberRestartsFromALongLog(t *testing.T) {
	c, leader := startCluster(t, 1)
	for range 110 {
		leader = c.saveValue(leader, "second")
	}
	for range 15 {
		c.stopAll()
		c.startAll()
		c.requireValue("second")
	}
}

func TestTermIsWarmUnlessAVoterHasResumed(t *testing.T) {
	c, leader := startCluster(t, 3)
	leader.MarkRecovered()
	testutil.WaitUntil(t, "the followers have seen the recovered leader", func() bool {
		return leader.member.peers.getView().countPeers(func(peer observation) bool { return peer.IsWarm }) == 2
	})
	c.stopMember(leader.index)
	next := c.requireValue("first")
	if next.IsColdStart() {
		t.Fatal("IsColdStart after a failover: expected false, actual true")
	}
	c.stopMember(next.index)
	c.startMember(next.index)
	if !c.requireValue("first").IsColdStart() {
		t.Fatal("IsColdStart after an election with a resumed voter: expected true, actual false")
	}
}

func getLogPath(dataPath string) string {
	return filepath.Join(datadir.ToWALDir(dataPath), "0000000000000000-0000000000000000.wal")
}

func TestLoneMemberStartsFromAnyDirectory(t *testing.T) {
	t.Parallel()
	getDatabasePath := datadir.ToBackendFileName
	overwrite := func(offset int) func([]byte) []byte {
		return func(content []byte) []byte {
			copy(content[offset:], bytes.Repeat([]byte{0xa5}, 1<<20))
			return content
		}
	}
	changeValue := func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("first"), []byte("fxrst")) }
	for name, test := range map[string]struct {
		getPath  func(dataPath string) string
		damage   func(content []byte) []byte
		expected string
	}{
		"intact":             {getDatabasePath, bytes.Clone, "first"},
		"database header":    {getDatabasePath, overwrite(0), ""},
		"database pages":     {getDatabasePath, overwrite(2 * os.Getpagesize()), ""},
		"database truncated": {getDatabasePath, func(content []byte) []byte { return content[:2*os.Getpagesize()] }, ""},
		"database value":     {getDatabasePath, changeValue, ""},
		"log header":         {getLogPath, overwrite(0), ""},
		"log record":         {getLogPath, changeValue, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startCluster(t, 1)
			c.stopAll()
			path := test.getPath(directory(c.options[0].Directory).getDataPath())
			file, err := os.Open(path)
			requireNoError(t, err)
			defer file.Close()
			content, err := io.ReadAll(io.LimitReader(file, 1<<20)) // the rest is preallocated
			requireNoError(t, err)
			requireNoError(t, os.WriteFile(path, test.damage(content), 0o600))
			c.startAll()
			c.saveValue(c.requireValue(test.expected), "second")
		})
	}
}

func TestRepeatedUnfinishedStartsDiscardTheDirectory(t *testing.T) {
	c, _ := startCluster(t, 1)
	c.stopAll()
	for range maxUnfinishedStarts {
		directory(c.options[0].Directory).incrementStartCount()
	}
	c.startAll()
	c.requireValue("")
}

func BenchmarkStart(b *testing.B) {
	for name, memberCount := range map[string]int{"one": 1, "three": 3} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c := newTestCluster(b, memberCount)
				c.startAll()
				c.waitForLeader()
				b.StopTimer()
				c.stopAll()
				b.StartTimer()
			}
		})
	}
}

func BenchmarkFailover(b *testing.B) {
	c := newTestCluster(b, 3)
	c.startAll()
	leader := c.waitForLeader()
	for b.Loop() {
		b.StopTimer()
		c.waitForAllVoters()
		b.StartTimer()
		stopped := leader.index
		c.stopMember(stopped)
		leader = c.waitForLeader()
		c.startMember(stopped)
	}
}
