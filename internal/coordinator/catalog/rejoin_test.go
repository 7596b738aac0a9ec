package catalog

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"ledgersync/internal/testutil"
)

// startWithLearner returns a cluster in which only the rule under test can restore a leader, and the indexes of its follower and its learner.
func startWithLearner(t *testing.T) (c *testCluster, leader leadership, followerIndex, learnerIndex int) {
	t.Parallel()
	c = newTestCluster(t, 3)
	for index := range c.options {
		c.options[index].deadlockTimeout = 2 * testTimeout
	}
	leader = c.saveValue(c.startWithValue(), "first")
	followerIndex, learnerIndex = (leader.index+1)%3, (leader.index+2)%3
	c.restartAsLearner(learnerIndex, leader)
	testutil.WaitUntil(t, "the follower has applied the removal", func() bool {
		return leader.member.peers.getView().countPeers(func(peer observation) bool { return peer.IsVoter && peer.VoterCount == 2 }) == 1
	})
	return c, leader, followerIndex, learnerIndex
}

func TestLeaderFailsDuringARejoin(t *testing.T) {
	c, leader, _, learnerIndex := startWithLearner(t)
	c.saveValue(leader, "second")
	c.stopMember(leader.index)
	c.stopMember(learnerIndex)
	c.startMember(learnerIndex)
	next := c.requireValue("second")
	if !next.IsColdStart() {
		t.Error("IsColdStart: expected true, actual false")
	}
	next = c.saveValue(next, "third")
	c.startMember(leader.index)
	c.waitForAllVoters()
	c.stopMember(next.index)
	c.requireValue("third")
}

func TestFollowerFailsDuringARejoin(t *testing.T) {
	c, _, followerIndex, learnerIndex := startWithLearner(t)
	c.stopMember(followerIndex)
	c.stopMember(learnerIndex)
	c.wipeDirectory(learnerIndex)
	c.startMember(learnerIndex)
	c.requireValue("first")
}

func TestLearnerRanksAfterEveryVoter(t *testing.T) {
	voter, learner, empty := status{Name: "c", AppliedIndex: 5}, status{Name: "b", AppliedIndex: 9, IsLearner: true}, status{Name: "a"}
	var view peerView
	for _, peer := range []status{voter, learner, empty} {
		view = append(view, observation{status: peer, reachability: answered})
	}
	for expected, peer := range view {
		if actual := view.getRank(peer.status); actual != expected {
			t.Errorf("rank of %+v: expected %d, actual %d", peer.status, expected, actual)
		}
	}
}

// The isolated leader's log ends like that of a follower which has acknowledged an entry and not heard of its commit.
func TestReformKeepsEntriesWithoutAKnownCommit(t *testing.T) {
	c, leader := startCluster(t, 3)
	for leader = c.saveValue(leader, "first"); ; leader = c.saveValue(c.waitForLeader(), "first") {
		leader.server.cutPeers()
		_ = leader.Save(t.Context(), Entry{Key: "key", Value: []byte("second")})
		if c.hasLogged(leader.index, "second") {
			break
		}
		leader.server.mendPeers() // The term had ended before the proposal.
	}
	c.stopMember((leader.index + 1) % 3)
	c.stopMember((leader.index + 2) % 3)
	leader.server.mendPeers()
	c.stopMember(leader.index)
	c.options[leader.index].Reform = true
	c.startMember(leader.index)
	c.requireValue("second")
}

func (c *testCluster) hasLogged(index int, value string) bool {
	file, err := os.Open(getLogPath(directory(c.options[index].Directory).getDataPath()))
	requireNoError(c.t, err)
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 1<<20)) // the rest is preallocated
	requireNoError(c.t, err)
	return bytes.Contains(content, []byte(value))
}

// The test fails if a release of etcd renames a message of joinGate.
func TestJoinIsAbandonedWhileAMemberIsPaused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	gates := []*sync.RWMutex{c.insertProxy(0), c.insertProxy(1), c.insertProxy(2)}
	leader := c.startWithValue()
	index := (leader.index + 1) % 3
	c.stopMember(index)
	options := c.options[index]
	joiner := &member{options: options, address: options.Peers[index].Address, directory: directory(t.TempDir())}
	requireNoError(t, joiner.directory.prepare(options.Credentials))
	var peers *[]Peer
	testutil.WaitUntil(t, "the leader admits the joiner", func() bool {
		leader = c.saveValue(leader, "first")
		peers, _ = leader.member.admitPeer(t.Context(), &options.Peers[index])
		return peers != nil
	})
	gate := gates[3-index-leader.index]
	gate.Lock()
	_, err := joiner.newServer(bootstrap{peers: *peers, isJoining: true, isInterrupted: func() bool { return true }})
	gate.Unlock()
	if !errors.Is(err, errJoinInterrupted) {
		t.Fatalf("expected %v, actual %v", errJoinInterrupted, err)
	}
	time.Sleep(electionTimeout) // The requests now succeed.
	if wal.Exist(datadir.ToWALDir(joiner.directory.getDataPath())) {
		t.Fatal("the abandoned join has created a log")
	}
}

// A process can end at any time of the load. An unmarked learner would re-form the catalog, and raft would panic.
func TestJoinMarksTheDirectoryBeforeTheLoad(t *testing.T) {
	t.Parallel()
	options := newTestCluster(t, 3).options[1]
	joiner := &member{options: options, address: options.ListenAddress, directory: directory(options.Directory)}
	requireNoError(t, joiner.directory.prepare(options.Credentials))
	_, err := joiner.newServer(bootstrap{peers: options.Peers, isJoining: true, isInterrupted: func() bool { return false }})
	if err == nil || !joiner.directory.isLearner() {
		t.Fatalf("join without running peers: expected an error and a marked directory, actual %v and %t", err, joiner.directory.isLearner())
	}
}
