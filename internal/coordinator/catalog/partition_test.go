package catalog

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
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
