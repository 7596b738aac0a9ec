package httpclient

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestRetryOfAStalledRequestUsesANewConnection(t *testing.T) {
	clientAddresses := make(chan string, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if clientAddresses <- request.RemoteAddr; request.URL.Path == "/stall" {
			cancel()
			<-request.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := NewTransport()
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	transport.TLSClientConfig.NextProtos = nil
	defer transport.CloseIdleConnections()

	if err := sendRequest(ctx, transport, server.URL+"/stall"); !errors.Is(err, context.Canceled) {
		t.Fatalf("stalled request: expected context.Canceled, actual %v", err)
	}
	if err := sendRequest(t.Context(), transport, server.URL); err != nil {
		t.Fatal(err)
	}
	if first, second := <-clientAddresses, <-clientAddresses; first == second {
		t.Fatalf("both requests used the connection from %s", first)
	}
}

func TestStallTimerCancelsWithErrStalled(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer server.Close()
	ctx, stall := StartStallTimer(t.Context(), 10*time.Millisecond)
	defer stall.Stop()
	if err := sendRequest(ctx, NewTransport(), server.URL); !errors.Is(err, ErrStalled) {
		t.Fatalf("expected ErrStalled, actual %v", err)
	}
}

func sendRequest(ctx context.Context, transport *http.Transport, address string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
