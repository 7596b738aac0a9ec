package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// countingListener counts the writes to its connections.
type countingListener struct {
	net.Listener
	writeCount atomic.Int64
}

type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, &l.writeCount}, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestBulkBodiesArriveIntactInFewWrites(t *testing.T) {
	credentials, err := DeriveCredentials(GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &countingListener{Listener: inner}
	go func() {
		_ = Serve(t.Context(), listener, credentials, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			_, _ = CopyBulk(NewBulkWriter(response, request), io.LimitReader(bytes.NewReader(body), int64(len(body))))
		}))
	}()
	client := NewBulkClient(credentials)
	defer client.CloseIdleConnections()
	for _, sizeBytes := range []int{0, 1, batchBytes, 8*batchBytes + 1} {
		expected := make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		response, err := client.Post("https://"+listener.Addr().String(), "", bytes.NewReader(expected))
		if err != nil {
			t.Fatal(err)
		}
		actual, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("echo of %d bytes: %d other bytes, error %v", sizeBytes, len(actual), err)
		}
	}
	if actual := listener.writeCount.Load(); actual > 24 {
		t.Fatalf("writes for 144 TLS records: expected at most 24, actual %d", actual)
	}
}

func TestStalledBatchBlocksNoOtherWriteAndClosesItsConnection(t *testing.T) {
	local, remote := net.Pipe()
	conn, result := &batchingConn{Conn: local}, make(chan error)
	go func() {
		_, err := conn.writeBatch(conn, []byte("records"))
		result <- err
	}()
	if _, err := remote.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Write([]byte("alert")); err != nil {
		t.Fatal(err)
	}
	_ = conn.SetWriteDeadline(time.Now())
	if err := <-result; err == nil {
		t.Fatal("expected the error of the write deadline")
	}
	if rest, err := io.ReadAll(remote); len(rest) > 0 || err != nil {
		t.Fatalf("expected a closed connection, actual %q and error %v", rest, err)
	}
}
