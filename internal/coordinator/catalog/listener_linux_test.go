package catalog

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgersync/internal/platform/wait"
)

// dropIncomingPackets makes the kernel neither deliver nor acknowledge the packets of conn.
func dropIncomingPackets(t *testing.T, conn net.Conn) {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	requireNoError(t, socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	}))
	requireNoError(t, err)
}

func TestPeerConnectionsDoNotSurviveAPartition(t *testing.T) {
	t.Parallel()
	c, streamEnded := newTestCluster(t, 3), make(chan struct{})
	c.options[0].RegisterHandlers = func(mux *http.ServeMux) {
		mux.HandleFunc("/stream", func(writer http.ResponseWriter, request *http.Request) {
			defer close(streamEnded)
			for wait.Sleep(request.Context(), heartbeatInterval) {
				_, _ = writer.Write([]byte("heartbeat"))
				writer.(http.Flusher).Flush()
			}
		})
	}
	c.startAll()
	c.waitForAllVoters()
	var conn net.Conn
	client := http.Client{Transport: &http.Transport{
		TLSClientConfig: c.options[0].Credentials.NewTLSConfig(),
		DialContext: func(_ context.Context, network, address string) (_ net.Conn, err error) {
			conn, err = net.Dial(network, address)
			return conn, err
		},
	}}
	stream, err := client.Get("https://" + c.options[0].ListenAddress + "/stream")
	requireNoError(t, err)
	defer stream.Body.Close()
	dropIncomingPackets(t, conn)

	response, err := client.Post("https://"+c.options[0].ListenAddress+"/raft", "application/protobuf", nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if !response.Close {
		t.Error("POST /raft: expected Connection: close, actual a reusable connection")
	}
	select {
	case <-streamEnded:
	case <-time.After(testTimeout):
		t.Error("the stream stays open although its data is not acknowledged")
	}
}
