package endpoint

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestIdleConnectionsAreReplacedAtTheLimit(t *testing.T) {
	const limit, idleCount = 4, 10
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limited := newLimitedListener(t.Context(), listener)
	limited.slots = make(chan struct{}, limit)
	server := &http.Server{Handler: http.NotFoundHandler(), ConnState: limited.trackState}
	defer server.Close()
	go func() { _ = server.Serve(limited) }()

	var idle []net.Conn
	for range idleCount {
		socket, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		idle = append(idle, socket)
	}
	response, err := http.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for index, socket := range idle[:idleCount-limit+1] {
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("idle connection %d: expected EOF, actual %v", index, err)
		}
	}
}
