package transport

import (
	"context"
	"net"
	"net/http"
	"testing"
)

// Otherwise a session that times out goes back to the same silent leader, and a failover takes two timeouts.
func TestFailureOfOneCallerClearsTheLeaderThatAnotherFound(t *testing.T) {
	credentials, err := DeriveCredentials(GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	HandleAwaitLeadership(mux, func(context.Context) error { return nil })
	go Serve(t.Context(), listener, credentials, mux) //nolint:errcheck // findLeader fails without it
	client := NewLeaderClient(credentials, []string{listener.Addr().String()})
	defer client.Close()
	first, err := client.findLeader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	client.leader.Store(nil) // as seen by a second caller that started at the same time
	if _, err := client.findLeader(t.Context()); err != nil {
		t.Fatal(err)
	}
	if !client.leader.CompareAndSwap(first, nil) {
		t.Fatal("the first caller cannot clear the leader")
	}
}
