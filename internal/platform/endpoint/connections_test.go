package endpoint

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sync/semaphore"
)

func TestIdleConnectionsAreReplacedAtTheLimit(t *testing.T) {
	const limit, idleCount = 4, 10
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limited := newLimitedListener(t.Context(), listener)
	limited.slots = semaphore.NewWeighted(int64(limit))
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

func TestEventStreamsHaveTheirOwnLimit(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limited := newLimitedListener(t.Context(), listener)
	limited.slots, limited.streamSlots = semaphore.NewWeighted(1), semaphore.NewWeighted(2)
	limited.streamLimit = 2
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		end, err := StartEventStream(request.Context())
		if err != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		defer end()
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	go func() { _ = serveLimited(t.Context(), limited, nil, handler) }()
	for index, expected := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable} {
		response, err := http.Get("http://" + listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("stream %d: expected status %d, actual %d", index, expected, response.StatusCode)
		}
	}
}
