package bubble

import (
	"context"
	"net"
	"sync"
)

// windowBytes is how much a server can send before the client reads, as with the socket buffers of TCP.
// Without it, a server that sends an endless reply would never let virtual time advance.
const windowBytes = 2 << 20

// window counts the bytes that the server of one connection has sent and its client has not read.
type window struct {
	changed     *sync.Cond
	unreadBytes int
	isClosed    bool
}

func (w *window) update(change func()) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	change()
	w.changed.Broadcast()
}

func (w *window) close() { w.update(func() { w.isClosed = true }) }

// reserve waits until the window is not full, and returns how many of sizeBytes fit.
func (w *window) reserve(sizeBytes int) int {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	for w.unreadBytes >= windowBytes && !w.isClosed {
		w.changed.Wait()
	}
	if w.isClosed {
		return 0
	}
	sizeBytes = min(sizeBytes, windowBytes-w.unreadBytes)
	w.unreadBytes += sizeBytes
	return sizeBytes
}

// windowSet has the window of each connection, by the address of its client.
type windowSet struct{ byAddress sync.Map }

func (s *windowSet) getWindow(client net.Addr) *window {
	value, _ := s.byAddress.LoadOrStore(client.String(), &window{changed: sync.NewCond(new(sync.Mutex))})
	return value.(*window)
}

// Dial connects to a listener of the test. It has the signature of net.Dialer.DialContext.
func (t *T) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := t.client.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return clientConn{connection, t.windows.getWindow(connection.LocalAddr())}, nil
}

// Listen listens at an unused port of the in-memory network.
func (t *T) Listen() net.Listener {
	t.Helper()
	inner, err := t.server.Listen(firstPort + int(t.listenerCount.Add(1)))
	if err != nil {
		t.Fatal(err)
	}
	return listener{inner, &t.windows}
}

type listener struct {
	net.Listener
	windows *windowSet
}

func (l listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return serverConn{connection, l.windows.getWindow(connection.RemoteAddr())}, nil
}

type clientConn struct {
	net.Conn
	window *window
}

func (c clientConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.window.update(func() { c.window.unreadBytes -= byteCount })
	return byteCount, err
}

func (c clientConn) Close() error {
	c.window.close()
	return c.Conn.Close()
}

type serverConn struct {
	net.Conn
	window *window
}

func (c serverConn) Write(data []byte) (sentBytes int, err error) {
	for sentBytes < len(data) && err == nil {
		sizeBytes := c.window.reserve(len(data) - sentBytes)
		if sizeBytes == 0 {
			return sentBytes, &net.OpError{Op: "write", Net: "tcp", Addr: c.RemoteAddr(), Err: net.ErrClosed}
		}
		sizeBytes, err = c.Conn.Write(data[sentBytes:][:sizeBytes])
		sentBytes += sizeBytes
	}
	return sentBytes, err
}

func (c serverConn) Close() error {
	c.window.close()
	return c.Conn.Close()
}
