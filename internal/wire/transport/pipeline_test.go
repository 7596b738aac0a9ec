package transport

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"ledgersync/internal/testutil/bubble"
)

// startPipeline serves a handler that echoes a request, or never answers an empty one.
func startPipeline(t *bubble.T) (_ *Pipeline, stopServer func()) {
	credentials, err := DeriveCredentials(GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	credentials = credentials.WithDialer(t.Dial)
	mux, listener := http.NewServeMux(), t.Listen()
	HandlePipeline(mux, "/echo", time.Hour, func(ctx context.Context, request []byte) []byte {
		if len(request) == 0 {
			<-ctx.Done()
		}
		return request
	})
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go func() { _ = Serve(ctx, listener, credentials, mux) }()
	client, address := NewBulkClient(credentials), listener.Addr().String()
	return &Pipeline{Context: t.Context(), Client: client, Address: address, Path: "/echo", SilenceTimeout: time.Second}, cancel
}

func callPipeline(pipeline *Pipeline, request []byte) (reply []byte, err error) {
	isDelivered := make(chan struct{})
	pipeline.Send(request, func(delivered []byte, cause error) {
		reply, err = delivered, cause
		close(isDelivered)
	})
	<-isDelivered
	return reply, err
}

func TestPipelineMatchesRepliesToConcurrentCalls(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		pipeline, _ := startPipeline(t)
		pipeline.Send(nil, func([]byte, error) {}) // It delays no other call.
		var calls sync.WaitGroup
		for i := range 200 {
			calls.Go(func() {
				expected := bytes.Repeat([]byte{byte(i)}, 1+i*i*3)
				if actual, err := callPipeline(pipeline, expected); err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("call %d: expected its %d bytes, actual %d bytes, error %v", i, len(expected), len(actual), err)
				}
			})
		}
		calls.Wait()
	})
}

func TestPipelineReconnectsAfterSilenceAndFailsWithoutAServer(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		pipeline, stopServer := startPipeline(t)
		if _, err := callPipeline(pipeline, []byte{1}); err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		if _, err := callPipeline(pipeline, nil); !errors.Is(err, errNoReply) || time.Since(start) != pipeline.SilenceTimeout {
			t.Fatalf("expected errNoReply after %v, actual %v after %v", pipeline.SilenceTimeout, err, time.Since(start))
		}
		pipeline.Send(nil, func([]byte, error) {})
		if time.Sleep(pipeline.SilenceTimeout / 2); !pipeline.IsSilent() {
			t.Error("expected a silent peer on the second connection")
		}
		for _, pause := range []time.Duration{0, 3 * idleTimeout} {
			time.Sleep(pause)
			if _, err := callPipeline(pipeline, []byte{1}); err != nil || pipeline.IsSilent() {
				t.Fatalf("after a pause of %v: expected a reply, actual error %v", pause, err)
			}
		}
		stopServer()
		time.Sleep(time.Millisecond)
		if _, err := callPipeline(pipeline, []byte{1}); err == nil || errors.Is(err, errNoReply) {
			t.Errorf("expected a failure to connect, actual %v", err)
		}
	})
}
