package endpoint

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"ledgersync/internal/platform/httpclient"
)

const (
	maxHeaderBytes = 32 << 10
	// readTimeout bounds the transfer of a request, not its handler. Without it a
	// body that never arrives blocks the reply, because net/http first drains it.
	readTimeout = httpclient.StallTimeout
)

// CertificateFunc returns the certificate for a new connection. It is safe for concurrent use.
type CertificateFunc func() *tls.Certificate

// Serve serves handler until ctx ends, with TLS if getCertificate is not nil. It
// then closes the listener and every connection, and returns nil. It limits the
// connections, the request headers and the time to read a request and to write a reply; handler limits the size of a body.
func Serve(ctx context.Context, listener net.Listener, getCertificate CertificateFunc, handler http.Handler) error {
	return serveLimited(ctx, newLimitedListener(ctx, listener), getCertificate, handler)
}

func serveLimited(ctx context.Context, limited *limitedListener, getCertificate CertificateFunc, handler http.Handler) error {
	// The limits apply to connections, so the streams of HTTP/2 would escape them.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	server := &http.Server{
		ConnState:      limited.trackState,
		ConnContext:    bindConnection,
		Protocols:      &protocols,
		Handler:        resetBrokenReplies(handler),
		ReadTimeout:    readTimeout,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var err error
	if getCertificate == nil {
		err = server.Serve(limited)
	} else {
		server.TLSConfig = &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
			MinVersion:     tls.VersionTLS12,
		}
		err = server.ServeTLS(limited, "", "")
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
