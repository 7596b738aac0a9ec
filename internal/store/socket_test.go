package store_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSocketCluster is newCluster on the loopback interface, for benchmarks.
func newSocketCluster(b *testing.B) *testCluster {
	return startCluster(b, func(string) host {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		pausable := &pausableListener{Listener: listener}
		return host{listener: pausable, setPaused: pausable.isPaused.Store}
	})
}

// pausableListener stops all traffic on its connections while it is paused, as SIGSTOP would.
type pausableListener struct {
	net.Listener
	isPaused atomic.Bool
}

type pausableConnection struct {
	net.Conn
	listener *pausableListener
	isClosed atomic.Bool
}

func (l *pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &pausableConnection{Conn: connection, listener: l}, err
}

func (c *pausableConnection) waitUntilResumed() {
	for c.listener.isPaused.Load() && !c.isClosed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *pausableConnection) Read(buffer []byte) (int, error) {
	defer c.waitUntilResumed()
	return c.Conn.Read(buffer)
}

func (c *pausableConnection) Write(data []byte) (int, error) {
	c.waitUntilResumed()
	return c.Conn.Write(data)
}

func (c *pausableConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
