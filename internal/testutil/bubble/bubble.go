// Package bubble runs a test of HTTP clients in virtual time, on an in-memory network. A busy machine
// then cannot make a timer expire, and a test does not wait for its timeouts.
package bubble

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/memnet"
)

const (
	// serverHost is a loopback address, so that the proxy variables of the environment do not apply to it.
	serverHost = "127.0.0.1"
	// firstPort is invalid for the operating system, so a request that bypasses the in-memory network reaches no socket.
	firstPort = 100_000
	// drainDuration lets the goroutines that still sleep end. Virtual time stops when the test returns.
	drainDuration = time.Hour
)

// T is a test in a testing/synctest bubble. It can have no subtests, so call Run inside them.
type T struct {
	*testing.T
	// Network has a one-way latency of 1 ms.
	Network *memnet.Network

	ctx            context.Context
	client, server *memnet.Process
	windows        windowSet
	listenerCount  atomic.Int32
}

// Run runs body in a new bubble. The test fails if a goroutine of body never ends.
func Run(t *testing.T, body func(t *T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		test := &T{T: t, Network: network, client: network.StartProcess("client"), server: network.StartProcess(serverHost)}
		test.ctx = dial.WithFunc(t.Context(), test.Dial)
		t.Cleanup(func() {
			test.client.Kill()
			test.server.Kill()
			time.Sleep(drainDuration)
		})
		body(test)
	})
}

// Context returns the test's context. Requests that derive from it use the in-memory network.
func (t *T) Context() context.Context { return t.ctx }

// StartServer serves handler until the test ends: on the in-memory network if t is a *T, and on loopback otherwise.
func StartServer(t testing.TB, handler http.Handler) *httptest.Server {
	t.Helper()
	var server *httptest.Server
	if test, isInBubble := t.(*T); isInBubble {
		server = &httptest.Server{Listener: test.Listen(), Config: &http.Server{Handler: handler}}
		server.Start()
	} else {
		server = httptest.NewServer(handler)
	}
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}
