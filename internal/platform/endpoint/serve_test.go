package endpoint

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener accepts in-memory connections, which work with the clock of synctest.
type pipeListener struct {
	connections chan net.Conn
	ctx         context.Context
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// serveRequest sends the text of one request and returns the result of handle, which must come within an hour.
func serveRequest(t *testing.T, requestText string, handle func(http.ResponseWriter, *http.Request) error) error {
	listener, result := pipeListener{make(chan net.Conn, 1), t.Context()}, make(chan error, 1)
	go func() {
		_ = Serve(t.Context(), listener, nil, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			result <- handle(writer, request)
		}))
	}()
	client, server := net.Pipe()
	defer client.Close()
	listener.connections <- server
	go func() { _, _ = io.Copy(io.Discard, client) }()
	if _, err := io.WriteString(client, requestText); err != nil {
		t.Fatal(err)
	}
	select {
	case err := <-result:
		return err
	case <-time.After(time.Hour):
		t.Fatal("the handler did not return")
		return nil
	}
}

func TestAbsentBodyDoesNotBlockTheHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := serveRequest(t, "GET / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n", func(writer http.ResponseWriter, _ *http.Request) error {
			_, err := writer.Write(make([]byte, 1<<20))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestHandlerMayOutlastTheReadTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := serveRequest(t, "GET / HTTP/1.1\r\nHost: node\r\n\r\n", func(_ http.ResponseWriter, request *http.Request) error {
			time.Sleep(10 * readTimeout)
			return request.Context().Err()
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
