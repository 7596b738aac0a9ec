package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
)

const echoProcedure = "/ledgersync.Test/Echo"

// recordingListener passes on each connection that it accepts.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- accepted
	}
	return accepted, err
}

// startEchoServer returns a function that calls handler through a synchronous client, and the server's connections.
func startEchoServer(t *testing.T, handler func(context.Context, *int) (*int, error)) (func(context.Context, int) error, chan net.Conn) {
	credentials, err := DeriveCredentials(GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux, accepted := http.NewServeMux(), make(chan net.Conn, 16)
	HandleCall(mux, echoProcedure, handler)
	go Serve(t.Context(), recordingListener{listener, accepted}, credentials, mux) //nolint:errcheck // calls fail without it
	client := newSynchronousClient(credentials)
	t.Cleanup(client.CloseIdleConnections)
	return func(ctx context.Context, value int) error {
		reply, err := Call[int, int](ctx, client, listener.Addr().String(), echoProcedure, &value)
		if err == nil && *reply != value {
			t.Errorf("expected reply %d, actual %d", value, *reply)
		}
		return err
	}, accepted
}

func TestSynchronousClientReusesAConnectionUntilTheServerClosesIt(t *testing.T) {
	callEcho, accepted := startEchoServer(t, func(_ context.Context, value *int) (*int, error) { return value, nil })
	for range 3 {
		for value := range 5 {
			if err := callEcho(t.Context(), value); err != nil {
				t.Fatal(err)
			}
		}
		if len(accepted) != 1 {
			t.Fatalf("expected 1 new connection, actual %d", len(accepted))
		}
		_ = (<-accepted).Close()
	}
}

// The reply to a canceled call may hold an old watermark.
func TestSynchronousClientNeverReturnsTheReplyToACanceledCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned := make(chan struct{})
	var callCount atomic.Int32
	callEcho, _ := startEchoServer(t, func(_ context.Context, value *int) (*int, error) {
		if callCount.Add(1) == 2 {
			cancel()
			<-hasReturned
		}
		return value, nil
	})
	if err := callEcho(ctx, 1); err != nil {
		t.Fatal(err)
	}
	err := callEcho(ctx, 2)
	close(hasReturned)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("expected %v, actual %v", context.Canceled, err)
	}
	if err := callEcho(t.Context(), 3); err != nil {
		t.Fatal(err)
	}
}
