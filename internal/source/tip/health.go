package tip

import (
	"context"
	"errors"
	"fmt"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
)

// UnhealthyError reports an endpoint that answers, but states that it is not at the network's tip.
type UnhealthyError struct{ Endpoint, Message string }

func (e *UnhealthyError) Error() string {
	return fmt.Sprintf("network %s reports that it is not healthy: %.*q", e.Endpoint, maxMessageCharacters, e.Message)
}

// CheckHealth returns nil if an endpoint is healthy or does not support getHealth.
// Otherwise the error holds an UnhealthyError for each endpoint that answered.
func (c *Client) CheckHealth(ctx context.Context) error {
	_, err := callAll(ctx, c, func(ctx context.Context, e *endpoint) (struct{}, error) {
		if err := c.checkNetwork(ctx, e); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, e.checkHealth(ctx)
	})
	return err
}

func (c *endpoint) checkHealth(ctx context.Context) error {
	var reply struct {
		Status string `json:"status"`
	}
	err := c.callMethod(ctx, rpc.GetHealthMethodName, nil, &reply)
	refusal, isRefused := errors.AsType[*rpcError](err)
	switch {
	case isRefused && refusal.Code == int(jrpc2.MethodNotFound):
		return nil
	case isRefused:
		return &UnhealthyError{c.name, refusal.Message}
	case err == nil && reply.Status != "" && reply.Status != "healthy":
		return &UnhealthyError{c.name, reply.Status}
	}
	return err
}
