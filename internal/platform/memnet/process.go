package memnet

import (
	"context"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"
)

// Process is one start of a program on a host. It owns its listeners and connections.
type Process struct {
	network *Network
	host    string

	// The fields below are guarded by the network's mutex.
	isKilled, isFrozen bool
}

// StartProcess returns a new process on host, and powers that host on.
func (n *Network) StartProcess(host string) *Process {
	n.update(func() { delete(n.poweredOffHosts, host) })
	return &Process{network: n, host: host}
}

// Kill closes the listeners and connections of p, as the kernel does after SIGKILL. Whatever
// its goroutines try afterwards fails, so call it before cancelling their context.
func (p *Process) Kill() { p.network.update(p.closeSockets) }

// CutPower is Kill, except that the host sends nothing and answers no dial until its next StartProcess.
func (p *Process) CutPower() {
	p.network.update(func() {
		p.network.poweredOffHosts[p.host] = true
		p.closeSockets()
	})
}

func (p *Process) closeSockets() {
	for _, l := range p.network.listeners {
		if l.process == p {
			l.close()
		}
	}
	for c := range p.network.connections {
		if c.process == p {
			c.close()
		}
	}
	p.isKilled = true
	p.isFrozen = false
}

// Freeze holds the input and output of p until Thaw, like SIGSTOP. A dial to it still succeeds. Its timers keep running.
func (p *Process) Freeze() { p.network.update(func() { p.isFrozen = !p.isKilled }) }

// Thaw ends Freeze.
func (p *Process) Thaw() { p.network.update(func() { p.isFrozen = false }) }

// WaitWhileFrozen returns once p is not frozen. Call it from the fault of a memfs.FS to freeze the disk too.
func (p *Process) WaitWhileFrozen() {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for p.isFrozen {
		p.network.waitForChange(nil, time.Time{})
	}
}

// address is HOST:PORT.
type address string

func newAddress(host string, port int) address {
	return address(net.JoinHostPort(host, strconv.Itoa(port)))
}

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

func newError(operation string, remote address, cause error) error {
	if errno, isErrno := cause.(syscall.Errno); isErrno { //nolint:errorlint // The callers pass unwrapped values.
		cause = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Addr: remote, Err: cause}
}

// Listen listens at HOST:port, or at an unused port if port is 0.
func (p *Process) Listen(port int) (net.Listener, error) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if port == 0 {
		port = n.allocatePort()
	}
	local := newAddress(p.host, port)
	if p.isKilled {
		return nil, newError("listen", local, net.ErrClosed)
	}
	if n.listeners[string(local)] != nil {
		return nil, newError("listen", local, syscall.EADDRINUSE)
	}
	l := &listener{process: p, local: local, signal: make(chan struct{}, 1)}
	n.listeners[string(local)] = l
	return l, nil
}

// Dial has the signature of net.Dialer.DialContext. It takes one round trip, waits while the
// destination is unreachable, and fails with ECONNREFUSED if nothing listens there.
func (p *Process) Dial(ctx context.Context, _, destination string) (net.Conn, error) {
	remote := address(destination)
	host, _, err := net.SplitHostPort(destination)
	if err != nil {
		return nil, newError("dial", remote, err)
	}
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := p.awaitRoundTrip(ctx, host); err != nil {
		return nil, newError("dial", remote, err)
	}
	l := n.listeners[destination]
	if l == nil {
		return nil, newError("dial", remote, syscall.ECONNREFUSED)
	}
	client := newConn(p, newAddress(p.host, n.allocatePort()))
	server := newConn(l.process, remote)
	client.peer = server
	server.peer = client
	client.dialLink = link{p.host, host}
	server.dialLink = client.dialLink
	l.backlog = append(l.backlog, server)
	notify(l.signal)
	return client, nil
}

func (p *Process) awaitRoundTrip(ctx context.Context, host string) error {
	n := p.network
	replyTime := time.Now().Add(n.drawDelay(p.host, host) + n.drawDelay(host, p.host))
	for {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case time.Now().Before(replyTime):
			n.waitForChange(ctx.Done(), replyTime)
		case p.isKilled:
			return net.ErrClosed
		case p.isFrozen, n.isBlocked(p.host, host), n.isBlocked(host, p.host), n.dialBlockCounts[link{p.host, host}] > 0:
			n.waitForChange(ctx.Done(), time.Time{})
		default:
			return nil
		}
	}
}

type listener struct {
	process  *Process
	local    address
	signal   chan struct{}
	backlog  []*conn
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	n := l.process.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for !l.isClosed {
		if len(l.backlog) > 0 && !l.process.isFrozen {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
		n.waitForChange(l.signal, time.Time{})
	}
	return nil, newError("accept", l.local, net.ErrClosed)
}

func (l *listener) Close() error {
	l.process.network.update(l.close)
	return nil
}

func (l *listener) close() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.process.network.listeners, string(l.local))
	for _, c := range l.backlog {
		c.close()
	}
}

func (l *listener) Addr() net.Addr { return l.local }
