package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
)

const (
	awaitLeadershipProcedure = "/ledgersync.Coordinator/AwaitLeadership"
	// awaitTimeout bounds one long poll, so that a request lost in a partition is repeated.
	awaitTimeout  = 2 * time.Second
	retryInterval = 25 * time.Millisecond
	// leaderSilenceTimeout is how long a client waits for a leader that sends nothing.
	leaderSilenceTimeout = 2 * time.Second
	// successorDelay is the silence after which a session also looks for a new leader, and ends if there is one.
	successorDelay = 600 * time.Millisecond
)

// WorkerClientName is the LeaderClient.ClientName of every worker. No flag can give a store this name.
const WorkerClientName = "\x00worker"

type awaitRequest struct{ ClientName string }

// HandleAwaitLeadership registers the procedure by which clients find the
// leader. await returns nil as soon as this coordinator leads. clientName is empty unless a store or a worker asks.
func HandleAwaitLeadership(mux *http.ServeMux, await func(ctx context.Context, clientName string) error) {
	HandleCall(mux, awaitLeadershipProcedure, func(ctx context.Context, request *awaitRequest) (*struct{}, error) {
		return &struct{}{}, await(ctx, request.ClientName)
	})
}

// LeaderClient reaches whichever coordinator leads. It is safe for concurrent use.
type LeaderClient struct {
	// ClientName is the name of a store, or WorkerClientName. It is set before the first use.
	ClientName string

	client     *http.Client // for sessions and long polls
	callClient *http.Client // HTTP/1.1, where a timeout closes a dead connection
	addresses  []string
	// leader points into addresses, so that a failure of any caller clears it whichever caller found it.
	leader atomic.Pointer[string]
}

// NewLeaderClient returns a client for the coordinators at addresses (host:port).
func NewLeaderClient(credentials *Credentials, addresses []string) *LeaderClient {
	return &LeaderClient{client: NewCallClient(credentials), callClient: NewBulkClient(credentials), addresses: addresses}
}

// Close closes the idle connections.
func (c *LeaderClient) Close() {
	c.client.CloseIdleConnections()
	c.callClient.CloseIdleConnections()
}

// findLeader returns the last known leader, or polls all coordinators at once
// until one leads or ctx ends.
func (c *LeaderClient) findLeader(ctx context.Context) (*string, error) {
	if leader := c.leader.Load(); leader != nil {
		return leader, nil
	}
	return c.pollCoordinators(ctx, nil)
}

// pollCoordinators waits until a coordinator other than excluded leads, and remembers it.
func (c *LeaderClient) pollCoordinators(ctx context.Context, excluded *string) (*string, error) {
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan *string, len(c.addresses))
	var lastError atomic.Pointer[error]
	for index, address := range c.addresses {
		if &c.addresses[index] == excluded {
			continue
		}
		go func() {
			for delay := retryInterval / 4; pollContext.Err() == nil; delay = min(delay+delay/4, 8*retryInterval) {
				attemptContext, cancelAttempt := context.WithTimeout(pollContext, awaitTimeout)
				_, err := Call[awaitRequest, struct{}](attemptContext, c.client, address, awaitLeadershipProcedure, &awaitRequest{c.ClientName})
				if err == nil {
					found <- &c.addresses[index]
					cancelAttempt()
					return
				}
				if attemptContext.Err() == nil {
					lastError.Store(&err)
				}
				cancelAttempt()
				wait.Sleep(pollContext, delay)
			}
		}()
	}
	select {
	case leader := <-found:
		c.leader.Store(leader)
		return leader, nil
	case <-ctx.Done():
		if err := lastError.Load(); err != nil {
			return nil, fmt.Errorf("no leader among coordinators %v: %w; last error: %w", c.addresses, ctx.Err(), *err)
		}
		return nil, fmt.Errorf("no leader among coordinators %v: %w", c.addresses, ctx.Err())
	}
}

// CallLeader calls an idempotent procedure of the leader. It retries until it
// has a reply or a RefusedError, or until ctx ends.
func CallLeader[Request, Reply any](ctx context.Context, c *LeaderClient, procedure string, request *Request) (*Reply, error) {
	for failureCount := 1; ; failureCount++ {
		leader, err := c.findLeader(ctx)
		if err != nil {
			return nil, err
		}
		attemptContext, cancel := context.WithTimeout(ctx, leaderSilenceTimeout)
		reply, err := Call[Request, Reply](attemptContext, c.callClient, *leader, procedure, request)
		cancel()
		if _, refused := errors.AsType[*RefusedError](err); err == nil || refused || ctx.Err() != nil {
			return reply, err
		}
		c.leader.CompareAndSwap(leader, nil)
		c.callClient.CloseIdleConnections() // each could cost a later call its timeout
		wait.Sleep(ctx, wait.ComputeBackoff(retryInterval, 8*retryInterval, failureCount))
	}
}
