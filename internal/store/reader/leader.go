package reader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// leaderTimeout is as long as a failover may take, on a link without latency.
const leaderTimeout = 12 * protocol.HeartbeatInterval

// maxLeaderCalls is how many calls of one kind may be in flight. With one, a
// caller first waits for the end of the call before its own.
const maxLeaderCalls = 4

// batchedCall shares calls to the leader among concurrent callers. A caller
// joins the next call, never one in flight: that one may have been answered
// before the caller arrived, which would not be linearizable.
type batchedCall[Reply any] struct {
	ctx       context.Context
	leader    *transport.LeaderClient
	procedure string

	mutex        sync.Mutex
	next         *callBatch[Reply]
	runningCount int
}

type callBatch[Reply any] struct {
	done  chan struct{}
	reply *Reply
	err   error
}

func (c *batchedCall[Reply]) call(ctx context.Context) (*Reply, error) {
	c.mutex.Lock()
	if c.next == nil {
		c.next = &callBatch[Reply]{done: make(chan struct{})}
		if c.runningCount < maxLeaderCalls {
			c.runningCount++
			go c.runBatches()
		}
	}
	batch := c.next
	c.mutex.Unlock()

	var err error
	timeout := c.leader.AddLatency(leaderTimeout)
	select {
	case <-batch.done:
		if err = batch.err; err == nil {
			return batch.reply, nil
		}
		if _, isWaiting := errors.AsType[*transport.RefusedError](err); isWaiting {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	case <-time.After(timeout):
		err = fmt.Errorf("no reply within %v", timeout)
	case <-ctx.Done():
		err = ctx.Err()
	}
	return nil, fmt.Errorf("%w: no coordinator quorum confirmed the watermark: %w", ErrUnavailable, err)
}

func (c *batchedCall[Reply]) runBatches() {
	for {
		c.mutex.Lock()
		batch := c.next
		if c.next = nil; batch == nil {
			c.runningCount--
		}
		c.mutex.Unlock()
		if batch == nil {
			return
		}
		ctx, cancel := context.WithTimeout(c.ctx, c.leader.AddLatency(leaderTimeout))
		batch.reply, batch.err = transport.CallLeader[protocol.Empty, Reply](ctx, c.leader, c.procedure, &protocol.Empty{})
		cancel()
		close(batch.done)
	}
}
