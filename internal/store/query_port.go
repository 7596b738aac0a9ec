package store

import (
	"context"
	"net"
)

// serveQueries opens the query port once the store has joined its node, or after joinTimeout, and serves it until ctx ends.
func (s *server) serveQueries(ctx context.Context) (err error) {
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for _, condition := range []<-chan struct{}{s.member.hasRecord, s.segments.Opened()} {
		select {
		case <-condition:
		case <-joinContext.Done():
		}
	}
	var listener net.Listener
	if s.options.ListenForQueries != nil {
		if listener, err = s.options.ListenForQueries(); err != nil {
			return err
		}
		defer listener.Close()
		s.clones.SetQueryPort(getPublicPort(listener))
	}
	return s.options.ServeQueries(ctx, listener, s.reader, s.clones)
}

// getPublicPort returns the port of listener, or 0 if it is on loopback.
func getPublicPort(listener net.Listener) int {
	if address, isTCP := listener.Addr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		return address.Port
	}
	return 0
}
