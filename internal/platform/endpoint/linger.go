package endpoint

import (
	"context"
	"io"
	"net"
	"sync"
	"time"
)

// These bound the input that a closed connection discards.
const (
	lingerTimeout  = 10 * time.Second
	maxLingerBytes = 64 << 20
)

// lingeringListener accepts TCP connections that close in stages (RFC 9112,
// section 9.6) until ctx ends. Closing a socket with unread input sends a reset,
// so a client that is still writing a refused request would lose the reply.
type lingeringListener struct {
	net.Listener
	ctx context.Context
}

func (l lingeringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		return &lingeringConnection{TCPConn: socket, ctx: l.ctx}, nil
	}
	return connection, err
}

type lingeringConnection struct {
	*net.TCPConn
	ctx       context.Context
	closeOnce sync.Once
}

// Close ends the output and returns. The socket closes at the end of the input or at a linger limit.
func (c *lingeringConnection) Close() error {
	c.closeOnce.Do(func() {
		closeSocket := func() { _ = c.TCPConn.Close() }
		if c.ctx.Err() != nil || c.CloseWrite() != nil {
			closeSocket()
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, lingerTimeout)
			defer cancel()
			context.AfterFunc(ctx, closeSocket)
			_ = c.SetReadDeadline(time.Time{})
			_, _ = io.CopyN(io.Discard, c.TCPConn, maxLingerBytes)
		}()
	})
	return nil
}
