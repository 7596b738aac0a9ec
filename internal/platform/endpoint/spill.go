package endpoint

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"ledgersync/internal/platform/spill"
)

// replySpill is the state of a connection whose present reply may be sent through a temporary file.
type replySpill struct {
	// These are guarded by connection.writeMutex. queue is nil while writes go to the socket.
	queue      *spill.Queue
	sendResult chan error

	mutex       sync.Mutex
	space       *spill.Space // set by SpillReply
	isExhausted bool         // The queue has refused data.
}

// SpillReply lets the handler of the request of ctx finish without waiting for its client: a blocked write and all later
// ones go to a file in space, from which they are sent. It does not block, and may be called until the handler returns.
// It reports false if writes do wait for the client, because space is nil or exhausted, or the request is not one of Serve.
func SpillReply(ctx context.Context, space *spill.Space) bool {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	if c == nil || space == nil {
		return false
	}
	c.spill.mutex.Lock()
	defer c.spill.mutex.Unlock()
	if c.spill.space == nil {
		c.spill.space = space
		_ = c.SetWriteDeadline(time.Now()) // fails only for a closed socket
	}
	return !c.spill.isExhausted
}

// startSpill reports whether SpillReply has set the deadline at which a write has failed, and then starts to send the queue.
func (c *connection) startSpill() bool {
	c.spill.mutex.Lock()
	defer c.spill.mutex.Unlock()
	if c.spill.space == nil || c.spill.isExhausted {
		return false
	}
	_ = c.SetWriteDeadline(time.Time{})
	queue, result := c.spill.space.NewQueue(), make(chan error, 1)
	c.spill.queue, c.spill.sendResult = queue, result
	go func() {
		defer context.AfterFunc(c.listener.ctx, c.closeSocket)()
		_, err := io.Copy(socketWriter{c}, queue)
		if err != nil {
			c.closeSocket() // That also cancels the request.
		}
		result <- err
	}()
	return true
}

// writeSpilled appends data to the queue. If that fails, it waits until the queue is sent, and returns a lower count.
func (c *connection) writeSpilled(data []byte) (int, error) {
	if len(c.spill.sendResult) > 0 {
		return 0, c.drainSpill()
	}
	count, err := c.spill.queue.Write(data)
	if err == nil {
		return count, nil
	}
	c.spill.mutex.Lock()
	c.spill.isExhausted = true
	c.spill.mutex.Unlock()
	return count, c.drainSpill()
}

// drainSpill waits until the queue, if there is one, is sent.
func (c *connection) drainSpill() error {
	queue := c.spill.queue
	if queue == nil {
		return nil
	}
	defer queue.Release()
	c.spill.queue = nil
	queue.CloseWrite()
	return <-c.spill.sendResult
}

// finishSpill ends the effect of SpillReply. The queue of a reply that is not complete is discarded.
func (c *connection) finishSpill(isComplete bool) {
	c.spill.mutex.Lock()
	isRequested := c.spill.space != nil
	c.spill.space, c.spill.isExhausted = nil, false
	c.spill.mutex.Unlock()
	if !isRequested {
		return
	}
	if _ = c.SetWriteDeadline(time.Time{}); !isComplete {
		c.closeSocket()
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.drainSpill() // A failure has closed the socket.
}

// sendSpilledReplies keeps a request active until its spilled reply is sent.
func sendSpilledReplies(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hasReturned := false
		if c, _ := request.Context().Value(connectionKey{}).(*connection); c != nil {
			defer func() { c.finishSpill(hasReturned) }()
		}
		handler.ServeHTTP(writer, request)
		hasReturned = true
	})
}
