package endpoint

import (
	"context"
	"io"
	"time"
)

// These bound the input that a closed connection discards.
const (
	lingerTimeout  = readTimeout
	maxLingerBytes = 64 << 20
)

// Close ends the output and returns. The socket closes at the end of the input or at a
// linger limit (RFC 9112, section 9.6). Closing a socket with unread input sends a
// reset, so a client that is still writing a refused request would lose the reply.
func (c *connection) Close() error {
	c.closeOnce.Do(func() {
		if c.listener.ctx.Err() != nil || c.CloseWrite() != nil {
			c.closeSocket()
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(c.listener.ctx, lingerTimeout)
			defer cancel()
			context.AfterFunc(ctx, c.closeSocket)
			_ = c.SetReadDeadline(time.Time{})
			_, _ = io.CopyN(io.Discard, c.TCPConn, maxLingerBytes)
		}()
	})
	return nil
}
