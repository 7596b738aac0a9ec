package generator

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// A connection for each file exhausts the ephemeral ports on a chain with thousands of checkpoints.
func TestOpenFileReusesConnections(t *testing.T) {
	const readerCount, roundCount = 16, 5
	var connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "content")
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	for range roundCount {
		var files []io.ReadCloser
		for range readerCount {
			file, err := OpenFile(t.Context(), server.URL, "file")
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, file)
		}
		for _, file := range files {
			if _, err := io.Copy(io.Discard, file); err != nil {
				t.Fatal(err)
			}
			file.Close()
		}
	}
	if count := connectionCount.Load(); count > 2*readerCount {
		t.Errorf("%d rounds of %d open files used %d connections, expected at most %d", roundCount, readerCount, count, 2*readerCount)
	}
}
