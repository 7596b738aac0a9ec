package endpoint

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const maxHeaderBytes = 32 << 10

// Serve serves handler until ctx ends, with TLS if certificate is not nil. It
// then closes the listener and every connection, and returns nil. It limits
// the request headers; handler limits the bodies.
func Serve(ctx context.Context, listener net.Listener, certificate *tls.Certificate, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var err error
	if certificate == nil {
		err = server.Serve(listener)
	} else {
		server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{*certificate}, MinVersion: tls.VersionTLS12}
		err = server.ServeTLS(listener, "", "")
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
