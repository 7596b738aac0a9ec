package endpoint

import (
	"context"
	"errors"
	"os"
	"time"
)

// Backlog lets a handler write to a client without waiting for it. It works below TLS, whose writes cannot be interrupted.
type Backlog interface {
	// WriteWithin calls write, whose output waits at most timeout for the client. It reports false if some of that is kept in memory.
	WriteWithin(timeout time.Duration, write func()) (isSent bool)
	// Drain waits until the kept output is sent. Any later write outside WriteWithin does so too.
	Drain() error
}

type connectionKey struct{}

// WithBacklog returns a context for which GetBacklog returns backlog.
func WithBacklog(ctx context.Context, backlog Backlog) context.Context {
	return context.WithValue(ctx, connectionKey{}, backlog)
}

// GetBacklog returns the Backlog of the request of ctx, or nil if that is not a TCP request of Serve.
func GetBacklog(ctx context.Context) Backlog {
	backlog, _ := ctx.Value(connectionKey{}).(Backlog)
	return backlog
}

func (c *connection) WriteWithin(timeout time.Duration, write func()) (isSent bool) {
	c.setBacklogDeadline(time.Now().Add(timeout))
	write()
	return c.setBacklogDeadline(time.Time{})
}

func (c *connection) setBacklogDeadline(deadline time.Time) (isBacklogEmpty bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.keepsBacklog = !deadline.IsZero()
	_ = c.SetWriteDeadline(deadline) // fails only for a closed socket
	return len(c.backlog) == 0
}

func (c *connection) Drain() error {
	_, err := c.Write(nil)
	return err
}

// Write sends the backlog and data. Within WriteWithin, it adds to the backlog what the client does not take in time.
func (c *connection) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.keepsBacklog {
		_, err := c.writeBlocks(c.backlog)
		if c.backlog = nil; err != nil {
			return 0, err
		}
		return c.writeBlocks(data)
	}
	if len(c.backlog) == 0 {
		if writtenBytes, err = c.TCPConn.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			return writtenBytes, err
		}
	}
	c.backlog = append(c.backlog, data[writtenBytes:]...)
	return len(data), nil
}
