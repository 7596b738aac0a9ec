package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const maxIdleConnections = 16 // for each address

// synchronousTransport is an HTTP/1.1 client for short idempotent calls that
// writes and reads on the caller's goroutine. http.Transport passes each call
// between several goroutines, and their wake-ups take longer than a round trip
// in a data center. See journal/query-latency.md.
type synchronousTransport struct {
	dialer tls.Dialer

	mutex sync.Mutex
	idle  map[string][]*connection // by address, most recently used last
}

type connection struct {
	net.Conn
	buffered *bufio.ReadWriter
	idleTime time.Time
}

func newSynchronousClient(credentials *Credentials) *http.Client {
	return &http.Client{Transport: &synchronousTransport{
		dialer: tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: credentials.NewTLSConfig()},
		idle:   map[string][]*connection{},
	}}
}

// RoundTrip returns a response whose body is in memory. If an idle connection
// fails, as after a restart of the server, it repeats request on a new one.
func (t *synchronousTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, address := request.Context(), request.URL.Host
	if reused := t.takeIdle(address); reused != nil {
		response, err := t.sendRequest(reused, request)
		if err == nil || ctx.Err() != nil || request.GetBody == nil {
			return response, err
		}
		request = request.Clone(ctx)
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	socket, err := t.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // required of a RoundTripper
		}
		return nil, err
	}
	return t.sendRequest(&connection{Conn: socket, buffered: bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket))}, request)
}

// sendRequest takes ownership of current. A failure also closes the idle
// connections, each of which could otherwise cost a later call its timeout.
func (t *synchronousTransport) sendRequest(current *connection, request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	stop := context.AfterFunc(ctx, func() { _ = current.SetDeadline(time.Unix(1, 0)) })
	response, err := current.exchangeMessages(request)
	if isUsable := stop() && err == nil && !response.Close; !isUsable || !t.addIdle(request.URL.Host, current) {
		_ = current.Close()
	}
	if err != nil {
		t.CloseIdleConnections()
		if ctx.Err() != nil {
			err = ctx.Err()
		}
	}
	return response, err
}

func (c *connection) exchangeMessages(request *http.Request) (*http.Response, error) {
	// Given a *bufio.Writer, Write would send the header and the body in separate packets.
	if err := request.Write(c.buffered); err != nil {
		return nil, err
	}
	if err := c.buffered.Flush(); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.buffered.Reader, request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxMessageBytes))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// takeIdle returns nil if address has no connection that was used within idleTimeout.
func (t *synchronousTransport) takeIdle(address string) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for idle := t.idle[address]; len(idle) > 0; idle = t.idle[address] {
		last := idle[len(idle)-1]
		if t.idle[address] = idle[:len(idle)-1]; time.Since(last.idleTime) < idleTimeout {
			return last
		}
		_ = last.Close()
	}
	return nil
}

func (t *synchronousTransport) addIdle(address string, current *connection) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.idle[address]) == maxIdleConnections {
		return false
	}
	current.idleTime = time.Now()
	t.idle[address] = append(t.idle[address], current)
	return true
}

// CloseIdleConnections implements the method of the same name of http.Client.
func (t *synchronousTransport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, idle := range t.idle {
		for _, current := range idle {
			_ = current.Close()
		}
	}
	clear(t.idle)
}
