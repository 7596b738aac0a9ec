package transport

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"

	"ledgersync/internal/wire/protocol"
)

const (
	// maxRoundTrip bounds the reply to a SYN or a ping.
	maxRoundTrip     = 4 * protocol.FailureTimeout
	dialTimeout      = maxRoundTrip
	handshakeTimeout = 2 * maxRoundTrip
	idleTimeout      = 12 * maxRoundTrip
	bulkBufferBytes  = 64 << 10
)

// pingConfig closes an HTTP/2 connection whose peer is paused or cut off.
var pingConfig = http.HTTP2Config{SendPingTimeout: leaderSilenceTimeout, PingTimeout: maxRoundTrip}

// Serve serves handler with mutual TLS, over HTTP/1.1 and HTTP/2, until ctx
// ends. It then closes the listener and every connection, and returns nil.
// A worker may call only the routes that match workerPatterns, which are patterns of http.ServeMux.
func Serve(ctx context.Context, listener net.Listener, credentials *Credentials, handler http.Handler, workerPatterns ...string) error {
	if credentials.IsWorker() {
		return errors.Join(errors.New("a worker's secret cannot serve an internal port"), listener.Close())
	}
	http2Config := pingConfig
	server := &http.Server{
		Handler:   credentials.restrictWorkers(handler, workerPatterns),
		TLSConfig: credentials.newServerConfig(),
		BaseContext: func(net.Listener) context.Context {
			return context.WithValue(context.WithoutCancel(ctx), serverKey{}, ctx)
		},
		ConnContext:       addConn,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       2 * idleTimeout,
		HTTP2:             &http2Config,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.ServeTLS(batchingListener{listener}, "", "")
	if ctx.Err() != nil {
		return nil
	}
	return err
}

type serverKey struct{}

// getServerContext returns the argument of Serve, given the context of a request. Serve does not close a hijacked connection itself.
func getServerContext(ctx context.Context) context.Context {
	return ctx.Value(serverKey{}).(context.Context)
}

// NewBulkClient returns an HTTP/1.1 client for https URLs of internal
// endpoints. It limits only connection set-up; callers bound each request.
func NewBulkClient(credentials *Credentials) *http.Client {
	transport := newTransport(credentials)
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialBulk(ctx, credentials, network, address, transport.TLSClientConfig)
	}
	transport.MaxIdleConnsPerHost = 64
	transport.ExpectContinueTimeout = math.MaxInt64 // a body waits until the server asks for it
	transport.ReadBufferSize = bulkBufferBytes
	transport.WriteBufferSize = bulkBufferBytes
	return &http.Client{Transport: transport}
}

// NewCallClient returns an HTTP/2 client for calls and streams. It closes a
// connection whose peer stops answering pings.
func NewCallClient(credentials *Credentials) *http.Client {
	transport := newTransport(credentials)
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP2(true)
	http2Config := pingConfig
	transport.HTTP2 = &http2Config
	return &http.Client{Transport: transport}
}

func newTransport(credentials *Credentials) *http.Transport {
	return &http.Transport{
		DialContext:         credentials.connect,
		TLSClientConfig:     credentials.NewTLSConfig(),
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
}
