// Package dial opens the TCP connections of every client, so that a simulation can replace the network.
package dial

import (
	"context"
	"net"
	"time"
)

// Func has the signature of net.Dialer.DialContext.
type Func func(ctx context.Context, network, address string) (net.Conn, error)

type contextKey struct{}

// WithFunc returns a context whose requests connect with connect instead of the operating system.
func WithFunc(ctx context.Context, connect Func) context.Context {
	return context.WithValue(ctx, contextKey{}, connect)
}

// Connect opens a connection within timeout, with the Func of ctx if it has one.
func Connect(ctx context.Context, network, address string, timeout time.Duration) (net.Conn, error) {
	connect, isReplaced := ctx.Value(contextKey{}).(Func)
	if !isReplaced {
		return (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return connect(ctx, network, address)
}
