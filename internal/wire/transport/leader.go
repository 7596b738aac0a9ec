package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// AwaitLeadershipProcedure is the procedure of HandleAwaitLeadership.
const AwaitLeadershipProcedure = "/ledgersync.Coordinator/AwaitLeadership"

const (
	// pollDuration is how long a coordinator that does not lead holds a poll.
	pollDuration  = 6 * protocol.HeartbeatInterval
	retryInterval = protocol.HeartbeatInterval / 10
	// leaderSilenceTimeout is how long a client waits for a leader that sends nothing, on a link without latency.
	leaderSilenceTimeout = 8 * protocol.HeartbeatInterval
	// maxSilenceTimeout is that time on the slowest link. It also bounds a poll, whose dead connection the pings detect sooner.
	maxSilenceTimeout = 24 * protocol.FailureTimeout
	// silentRoundTrips is the number of round trips that may precede a reply: for TCP, TLS, the request and the leader's read of the record.
	silentRoundTrips = 4
	// successorDelay is the silence after which a client also looks for a new leader, and changes to it if there is one.
	successorDelay = protocol.FailureTimeout / 2
)

type awaitReply struct {
	IsLeader bool
	// Cause is the reason of a RefusedError.
	Cause string
	// Held is how long the coordinator has held the poll. The rest of its duration is the link's.
	Held time.Duration
}

// HandleAwaitLeadership registers the procedure by which clients find the leader. await returns nil as soon as this
// coordinator leads. Otherwise it returns an error when ctx ends: a RefusedError if it knows why no coordinator can lead.
func HandleAwaitLeadership(mux *http.ServeMux, await func(ctx context.Context) error) {
	HandleCall(mux, AwaitLeadershipProcedure, func(ctx context.Context, _ *struct{}) (*awaitReply, error) {
		ctx, cancel := context.WithTimeout(ctx, pollDuration)
		defer cancel()
		startTime := time.Now()
		err := await(ctx)
		reply := &awaitReply{IsLeader: err == nil, Held: time.Since(startTime)}
		if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused {
			reply.Cause = refusal.Reason
		}
		return reply, nil
	})
}

// LeaderClient reaches whichever coordinator leads. It is safe for concurrent use.
type LeaderClient struct {
	client     *http.Client // for sessions and long polls
	callClient *http.Client // HTTP/1.1, where a timeout closes a dead connection
	addresses  []string
	// leader points into addresses, so that a failure of any caller clears it whichever caller found it.
	leader atomic.Pointer[string]
	// roundTrip is the time.Duration of the last poll of the leader, without the time for which that was held.
	roundTrip atomic.Int64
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

// AddLatency returns timeout with the time that a call spends on the link to the leader, as last measured.
func (c *LeaderClient) AddLatency(timeout time.Duration) time.Duration {
	return min(timeout+silentRoundTrips*time.Duration(c.roundTrip.Load()), maxSilenceTimeout)
}

// findLeader returns the last known leader, or polls all coordinators at once until one leads or
// ctx ends. With acceptsRefusal it also returns the RefusedError of a coordinator without a quorum.
func (c *LeaderClient) findLeader(ctx context.Context, acceptsRefusal bool) (*string, error) {
	if leader := c.leader.Load(); leader != nil {
		return leader, nil
	}
	return c.pollCoordinators(ctx, nil, acceptsRefusal)
}

// pollResult is a poll that has found the leader, or has failed with err.
type pollResult struct {
	address   *string
	roundTrip time.Duration
	err       error
}

// pollCoordinators waits until a coordinator other than excluded leads, and remembers it.
func (c *LeaderClient) pollCoordinators(ctx context.Context, excluded *string, acceptsRefusal bool) (*string, error) {
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan pollResult)
	for index := range c.addresses {
		if address := &c.addresses[index]; address != excluded {
			go c.pollCoordinator(pollContext, address, results)
		}
	}
	var lastError error
	for {
		select {
		case result := <-results:
			if result.err == nil {
				c.roundTrip.Store(int64(result.roundTrip))
				c.leader.Store(result.address)
				return result.address, nil
			}
			if acceptsRefusal && isRefused(result.err) {
				return nil, result.err
			}
			if rankPollError(result.err) >= rankPollError(lastError) {
				lastError = result.err
			}
		case <-ctx.Done():
			if lastError != nil {
				return nil, fmt.Errorf("no leader among coordinators %v: %w; last error: %w", c.addresses, ctx.Err(), lastError)
			}
			return nil, fmt.Errorf("no leader among coordinators %v: %w", c.addresses, ctx.Err())
		}
	}
}

// rankPollError orders the errors of polls. One that names a cause outranks the failure to reach another coordinator.
func rankPollError(err error) int {
	switch {
	case isRefused(err):
		return 2
	case errors.Is(err, errOtherSecret):
		return 1
	}
	return 0
}

// pollCoordinator polls one coordinator until ctx ends.
func (c *LeaderClient) pollCoordinator(ctx context.Context, address *string, results chan<- pollResult) {
	for delay := retryInterval / 4; ctx.Err() == nil; delay = min(delay+delay/4, 8*retryInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, maxSilenceTimeout)
		startTime := time.Now()
		reply, err := Call[struct{}, awaitReply](attemptContext, c.client, *address, AwaitLeadershipProcedure, &struct{}{})
		cancel()
		result := pollResult{address: address, err: err}
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
		case reply.IsLeader:
			result.roundTrip = max(0, time.Since(startTime)-reply.Held)
		case reply.Cause != "":
			result.err = &RefusedError{Reason: reply.Cause}
		default:
			wait.Sleep(ctx, retryInterval-reply.Held)
			continue
		}
		select {
		case results <- result:
		case <-ctx.Done():
		}
		wait.Sleep(ctx, delay)
	}
}

// watchForSuccessor calls cancel if a coordinator other than leader is found to lead, from successorDelay on and until stop is called.
func (c *LeaderClient) watchForSuccessor(ctx context.Context, leader *string, cancel context.CancelCauseFunc) (stop func()) {
	pollContext, stopPoll := context.WithCancel(ctx)
	timer := time.AfterFunc(successorDelay, func() {
		if _, err := c.pollCoordinators(pollContext, leader, false); err == nil {
			cancel(errLeaderReplaced)
		}
	})
	return func() {
		timer.Stop()
		stopPoll()
	}
}

// CallLeader calls an idempotent procedure of the leader. It retries until it has a reply or a
// RefusedError, which a coordinator without a quorum also gives, or until ctx ends.
func CallLeader[Request, Reply any](ctx context.Context, c *LeaderClient, procedure string, request *Request) (*Reply, error) {
	var timeout time.Duration
	for failureCount := 1; ; failureCount++ {
		leader, err := c.findLeader(ctx, true)
		if err != nil {
			return nil, err
		}
		timeout = max(timeout, c.AddLatency(leaderSilenceTimeout))
		attemptContext, cancel := context.WithCancelCause(ctx)
		silence := time.AfterFunc(timeout, func() { cancel(errLeaderSilent) })
		stopWatching := c.watchForSuccessor(attemptContext, leader, cancel)
		reply, err := Call[Request, Reply](attemptContext, c.callClient, *leader, procedure, request)
		stopWatching()
		if !silence.Stop() { // The slow link may be the one between the leader and the voters.
			timeout = min(2*timeout, maxSilenceTimeout)
		}
		cancel(nil)
		if err == nil || isRefused(err) || ctx.Err() != nil {
			return reply, err
		}
		c.leader.CompareAndSwap(leader, nil)
		c.callClient.CloseIdleConnections() // each could cost a later call its timeout
		wait.Sleep(ctx, wait.ComputeBackoff(retryInterval, 8*retryInterval, failureCount))
	}
}
