package catalog

import (
	"io"
	"net"
	"sync"
	"testing"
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
