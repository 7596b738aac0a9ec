package endpoint

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
)

const (
	maxConnections = 16384
	// memoryPerConnectionBytes keeps the pages of slow clients, with their unsent bytes, within half of the memory.
	memoryPerConnectionBytes = 1 << 20
	// minIdleTime protects a new connection whose request has not been read yet.
	minIdleTime = 250 * time.Millisecond
	// maxUnsentBytes bounds what the kernel holds for a client that reads slowly. It does not limit the data in flight.
	maxUnsentBytes = 256 << 10
)

// limitedListener keeps a port within a quarter of the process's descriptors, so
// that clients cannot take those of the sync. At the limit, a new connection
// replaces the one that has been idle longest, or waits until one is idle.
type limitedListener struct {
	net.Listener
	ctx          context.Context
	slots        chan struct{}
	writeTimeout time.Duration

	mutex sync.Mutex
	idle  list.List // of *connection, longest idle first
}

// GetConnectionLimit returns the number of connections that one port keeps open.
func GetConnectionLimit() int {
	return int(min(int64(machine.GetDescriptorLimit())/4, machine.GetMemoryBytes()/memoryPerConnectionBytes, maxConnections))
}

func newLimitedListener(ctx context.Context, listener net.Listener) *limitedListener {
	slotCount := GetConnectionLimit()
	return &limitedListener{Listener: listener, ctx: ctx, writeTimeout: defaultWriteTimeout, slots: make(chan struct{}, slotCount)}
}

// connection is an accepted TCP connection.
type connection struct {
	*net.TCPConn
	listener           *limitedListener
	closeOnce, endOnce sync.Once

	// writeMutex guards the state of Backlog.
	writeMutex   sync.Mutex
	backlog      []byte
	keepsBacklog bool

	// The fields below are guarded by the listener's mutex.
	idleElement *list.Element
	idleSince   time.Time
	isEnded     bool
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	socket, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return accepted, err
	}
	if !l.acquireSlot() {
		_ = socket.Close()
		return nil, net.ErrClosed
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// On failure the kernel's own limit applies.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
	return &connection{TCPConn: socket, listener: l}, nil
}

// acquireSlot reports false if the listener's context ends first.
func (l *limitedListener) acquireSlot() bool {
	for {
		select {
		case l.slots <- struct{}{}:
			return true
		default:
		}
		if oldest := l.findReplaceable(); oldest != nil {
			oldest.closeSocket()
		} else if !wait.Sleep(l.ctx, minIdleTime/25) {
			return false
		}
	}
}

func (l *limitedListener) findReplaceable() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if front := l.idle.Front(); front != nil && time.Since(front.Value.(*connection).idleSince) >= minIdleTime {
		return front.Value.(*connection)
	}
	return nil
}

// unwrapConnection returns the connection below TLS, or nil if it is not one of TCP.
func unwrapConnection(wrapped net.Conn) *connection {
	if secured, isTLS := wrapped.(*tls.Conn); isTLS {
		wrapped = secured.NetConn()
	}
	c, _ := wrapped.(*connection)
	return c
}

// trackState is the ConnState hook of the server. A connection that lingers after its close is idle too.
func (l *limitedListener) trackState(wrapped net.Conn, state http.ConnState) {
	if c := unwrapConnection(wrapped); c != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		c.setIdle(state != http.StateActive && !c.isEnded)
	}
}

func (c *connection) setIdle(isIdle bool) {
	if c.idleElement != nil {
		c.listener.idle.Remove(c.idleElement)
		c.idleElement = nil
	}
	if isIdle {
		c.idleElement, c.idleSince = c.listener.idle.PushBack(c), time.Now()
	}
}

// closeSocket releases the descriptor at once.
func (c *connection) closeSocket() {
	c.endOnce.Do(func() {
		_ = c.TCPConn.Close()
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.isEnded = true
		c.setIdle(false)
		<-c.listener.slots
	})
}
