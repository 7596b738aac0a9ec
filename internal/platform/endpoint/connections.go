package endpoint

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
)

const (
	maxConnections = 16384
	// memoryPerConnectionBytes keeps the pages of slow clients, with their unsent bytes, within half of the memory.
	memoryPerConnectionBytes = 1 << 20
	// memoryPerStreamBytes does the same for a stream of events, which keeps one page.
	memoryPerStreamBytes = 512 << 10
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
	slots        *semaphore.Weighted
	streamSlots  *semaphore.Weighted // see StartEventStream
	streamLimit  int64
	writeTimeout time.Duration

	mutex sync.Mutex
	idle  list.List // of *connection, longest idle first
}

func newLimitedListener(ctx context.Context, listener net.Listener) *limitedListener {
	descriptorCount, memoryBytes := int64(machine.GetDescriptorLimit()), machine.GetMemoryBytes()
	streamLimit := min(descriptorCount/3, memoryBytes/memoryPerStreamBytes, maxConnections)
	return &limitedListener{
		Listener: listener, ctx: ctx, writeTimeout: defaultWriteTimeout,
		slots:       semaphore.NewWeighted(min(descriptorCount/4, memoryBytes/memoryPerConnectionBytes, maxConnections)),
		streamSlots: semaphore.NewWeighted(streamLimit), streamLimit: streamLimit,
	}
}

// StartEventStream counts the connection of the request with ctx as a stream that mostly waits, until the caller calls end.
// Such streams have their own limit, so they never exclude queries and probes.
func StartEventStream(ctx context.Context) (end func(), err error) {
	c, isLimited := ctx.Value(connectionKey{}).(*connection)
	if !isLimited {
		return func() {}, nil
	}
	if !c.tryMove(c.listener.streamSlots) {
		return nil, fmt.Errorf("this port has its limit of %d open streams", c.listener.streamLimit)
	}
	return func() { c.tryMove(c.listener.slots) }, nil
}

// tryMove reports whether the connection now holds one of slots, instead of its previous slot.
func (c *connection) tryMove(slots *semaphore.Weighted) bool {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.isEnded || c.slots == slots {
		return true
	}
	if !slots.TryAcquire(1) {
		return false
	}
	c.slots.Release(1)
	c.slots = slots
	return true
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
	slots       *semaphore.Weighted // those of the listener in which it holds one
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
	return &connection{TCPConn: socket, listener: l, slots: l.slots}, nil
}

// acquireSlot reports false if the listener's context ends first.
func (l *limitedListener) acquireSlot() bool {
	for !l.slots.TryAcquire(1) {
		if oldest := l.findReplaceable(); oldest != nil {
			oldest.closeSocket()
		} else if !wait.Sleep(l.ctx, minIdleTime/25) {
			return false
		}
	}
	return true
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
		c.slots.Release(1)
	})
}
