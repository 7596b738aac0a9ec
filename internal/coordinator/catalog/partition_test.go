package catalog

import (
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"ledgersync/internal/testutil"
)

// gatedWriter blocks while its gate is locked.
type gatedWriter struct {
	destination io.Writer
	gate        *sync.RWMutex
}

func (w gatedWriter) Write(content []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.destination.Write(content)
}

// insertProxy puts a proxy in front of a member that has not started. Locking
// the result stalls every connection to the member; its own connections still work.
func (c *testCluster) insertProxy(index int) *sync.RWMutex {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = listener.Close() })
	target, gate := c.options[index].ListenAddress, new(sync.RWMutex)
	c.options[index].Peers[index].Address = listener.Addr().String()
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(gatedWriter{destination, gate}, source)
		_ = destination.Close()
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			go forward(client, server)
			go forward(server, client)
		}
	}()
	return gate
}

func TestUnreachableLeaderIsReplacedAndFenced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	gates := []*sync.RWMutex{c.insertProxy(0), c.insertProxy(1), c.insertProxy(2)}
	c.startAll()
	c.waitForAllVoters()
	leader := c.saveValue(c.waitForLeader(), "first")
	gates[leader.index].Lock()
	heal := sync.OnceFunc(gates[leader.index].Unlock)
	defer heal()
	next := c.requireValue("first")
	for next.index == leader.index {
		next = c.requireValue("first")
	}
	if leader.Confirm(t.Context()) == nil || leader.Save(t.Context(), Entry{Key: "key"}) == nil {
		t.Fatal("the old term still succeeds")
	}
	heal()
	c.waitForAllVoters()
	c.stopMember(c.saveValue(next, "second").index)
	c.requireValue("second")
}

// Two old directories elect a leader while the current member is cut off, so their log and its log diverge.
func TestDivergedMemberRejoins(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	gates := []*sync.RWMutex{c.insertProxy(0), c.insertProxy(1), c.insertProxy(2)}
	c.startAll()
	c.waitForAllVoters()
	current := c.saveValue(c.waitForLeader(), "first")
	time.Sleep(electionTimeout) // the copies must not overlap a write of the database
	restorers := []func(){c.copyDirectory(0), c.copyDirectory(1), c.copyDirectory(2)}
	for range 20 {
		current = c.saveValue(current, "lost")
	}
	gates[current.index].Lock()
	heal := sync.OnceFunc(gates[current.index].Unlock)
	defer heal()
	etcd, oldIndexes := current.server.etcd, []int{(current.index + 1) % 3, (current.index + 2) % 3}
	for _, peer := range etcd.Cluster().Members() {
		etcd.CutPeer(peer.ID)
	}
	for _, index := range oldIndexes {
		c.stopMember(index)
		restorers[index]()
	}
	for _, index := range oldIndexes {
		c.startMember(index)
	}
	leader := c.saveValue(c.waitForLeader(), "second")
	heal()
	for _, peer := range etcd.Cluster().Members() {
		etcd.MendPeer(peer.ID)
	}
	select {
	case <-etcd.StopNotify():
	case <-time.After(testTimeout):
		t.Fatal("the diverged member keeps its log")
	}
	c.waitForAllVoters()
	c.stopMember(c.saveValue(leader, "third").index)
	c.requireValue("third")
}

// mendPeers undoes cutPeers. etcd panics if a member that has joined stops between the two calls.
func (s *server) mendPeers() {
	for _, peer := range s.etcd.Cluster().Members() {
		s.etcd.MendPeer(peer.ID)
	}
}

// isolateLeader ends the raft traffic of leader and stalls the connections to it, until the result is called.
// It also blocks superviseServer, which could otherwise stop the server before mendPeers.
func isolateLeader(t *testing.T, leader leadership, gate *sync.RWMutex) (reconnect func()) {
	gate.Lock()
	leader.member.peers.mutex.Lock()
	leader.server.cutPeers()
	reconnect = sync.OnceFunc(func() {
		leader.server.mendPeers()
		leader.member.peers.mutex.Unlock()
		gate.Unlock()
	})
	t.Cleanup(reconnect)
	return reconnect
}

// An old directory elects a stale member that has never restarted. The current member then acknowledges
// an index beyond that leader's log. raft answers with a snapshot, and panics if there is none.
func TestStaleLeaderSurvivesAFollowerThatIsAhead(t *testing.T) {
	t.Parallel()
	for name, staleIndex := range map[string]int{"bootstrapped": 0, "joined": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			gates := []*sync.RWMutex{c.insertProxy(0), c.insertProxy(1), c.insertProxy(2)}
			stale := c.startWithValue()
			time.Sleep(electionTimeout) // the copies must not overlap a write of the database
			restorers := []func(){c.copyDirectory(0), c.copyDirectory(1), c.copyDirectory(2)}
			for stale = c.saveValue(stale, "second"); stale.index != staleIndex; stale = c.saveValue(stale, "second") {
				_ = stale.Transfer(t.Context(), c.options[staleIndex].Name) // repeated until it has taken effect
			}
			reconnectStale := isolateLeader(t, stale, gates[staleIndex])
			current := c.waitForLeader()
			for range 20 {
				current = c.saveValue(current, "lost")
			}
			reconnectCurrent := isolateLeader(t, current, gates[current.index])
			oldIndex := 3 - staleIndex - current.index
			c.stopMember(oldIndex)
			restorers[oldIndex]()
			reconnectStale()
			c.startMember(oldIndex)
			leader := c.waitForLeader()
			etcd := current.server.etcd
			appliedIndex := etcd.AppliedIndex()
			reconnectCurrent()
			testutil.WaitUntil(t, "the member that is ahead rejoins or applies an entry", func() bool {
				return current.member.server.Load() != current.server || etcd.AppliedIndex() > appliedIndex
			})
			c.waitForAllVoters()
			c.stopMember(c.saveValue(leader, "third").index)
			c.requireValue("third")
		})
	}
}

func TestEveryKindOfStartTakesASnapshot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	options := c.options[0]
	m := &member{options: options, address: options.ListenAddress, directory: directory(options.Directory)}
	requireNoError(t, m.directory.prepare(options.Credentials))
	var previousIndex uint64
	for _, how := range []bootstrap{{peers: options.Peers[:1]}, {isReforming: true}, {}} {
		s, err := m.newServer(how)
		requireNoError(t, err)
		<-s.etcd.ReadyNotify()
		requireNoError(t, s.stop())
		requireNoError(t, m.inspectDirectory())
		snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(m.directory.getDataPath()))
		requireNoError(t, err)
		snapshot := snapshots[len(snapshots)-1]
		if snapshot.GetIndex() <= previousIndex || !slices.Equal(snapshot.GetConfState().GetVoters(), []uint64{uint64(s.etcd.MemberID())}) {
			t.Fatalf("start %+v: expected a snapshot above index %d with this member as its voter, actual %v", how, previousIndex, snapshot)
		}
		previousIndex = snapshot.GetIndex()
	}
}
