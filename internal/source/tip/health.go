package tip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/stellar/chain"
)

// UnhealthyError reports an endpoint that answers, but states that it is not at the network's tip.
type UnhealthyError struct{ Endpoint, Message string }

func (e *UnhealthyError) Error() string {
	return fmt.Sprintf("network %s reports that it is not healthy: %.*q", e.Endpoint, maxMessageCharacters, e.Message)
}

// CheckHealth returns the newest ledger of the endpoints that report themselves healthy. It returns
// 0 and no error if the only other answers are from endpoints that do not report their health, or if hasUndisputedTip.
// Otherwise the error holds an UnhealthyError for each endpoint that answered.
func (c *Client) CheckHealth(ctx context.Context) (chain.Sequence, error) {
	ledgers, err := callAll(ctx, c, func(ctx context.Context, e *endpoint) (chain.Sequence, error) {
		if err := c.checkNetwork(ctx, e); err != nil {
			return 0, err
		}
		ledger, err := e.checkHealth(ctx)
		if _, isUnhealthy := errors.AsType[*UnhealthyError](err); isUnhealthy || err == nil {
			e.isUnhealthy.Store(isUnhealthy)
		}
		return ledger, err
	})
	switch {
	case err == nil:
		return slices.Max(ledgers), nil
	case c.hasUndisputedTip():
		return 0, nil
	}
	return 0, err
}

// hasUndisputedTip reports whether the newest ledger has recently come from an endpoint whose last statement was not that it is
// unhealthy. The statement of one endpoint says nothing about the tip of another.
func (c *Client) hasUndisputedTip() bool {
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool {
		pollTime := e.pollSuccessTime.Load()
		isRecent := pollTime != nil && time.Since(*pollTime) < staleTimeout/2
		return isRecent && !e.isUnhealthy.Load() && chain.Sequence(e.latestSeen.Load()) >= c.GetLatestSeen()
	})
}

func (c *endpoint) checkHealth(ctx context.Context) (chain.Sequence, error) {
	var reply struct {
		Status string         `json:"status"`
		Latest chain.Sequence `json:"latestLedger"`
	}
	err := c.callMethod(ctx, rpc.GetHealthMethodName, nil, &reply)
	refusal, isRefused := errors.AsType[*rpcError](err)
	switch {
	case isRefused && refusal.Code == int(jrpc2.MethodNotFound):
		return 0, nil
	case isRefused:
		return 0, &UnhealthyError{c.name, refusal.displayMessage}
	case err != nil || reply.Status == "":
		return 0, err
	case reply.Status != "healthy":
		return 0, &UnhealthyError{c.name, c.redactText(reply.Status)}
	case reply.Latest > 0:
		return reply.Latest, nil
	}
	// A ledger that was read before the reply may be from when the endpoint still lagged.
	anchor, err := c.getLatestAnchor(ctx)
	return anchor.Ledger, err
}

// Failure is why an endpoint has given GetLatestAnchor no usable answer since Since.
type Failure struct {
	Err   error
	Since time.Time
}

// ListFailures returns the endpoints' failures that have lasted for staleTimeout at now.
func (c *Client) ListFailures(now time.Time) (failures []Failure) {
	for _, e := range c.endpoints {
		if failure := e.pollFailure.Load(); failure != nil && now.Sub(failure.Since) >= staleTimeout {
			failures = append(failures, *failure)
		}
	}
	return failures
}

func (c *endpoint) recordPoll(err error) {
	if err == nil {
		c.pollFailure.Store(nil)
		c.pollSuccessTime.Store(new(time.Now()))
		return
	}
	failure := &Failure{err, time.Now()}
	if previous := c.pollFailure.Load(); previous != nil {
		failure.Since = previous.Since
	}
	c.pollFailure.Store(failure)
}
