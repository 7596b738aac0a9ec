package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/testutil/bubble"
)

const silentProcedure = "/ledgersync.Test/RunSilentSession"

// startSilentLeaders returns a client of servers that all claim to lead and send nothing in a session.
func startSilentLeaders(t *testing.T, count int) *LeaderClient {
	return startLeaders(t, count, func(ctx context.Context, _ Stream[struct{}, struct{}]) error {
		<-ctx.Done()
		return nil
	})
}

func startLeaders(t *testing.T, count int, serveSession func(context.Context, Stream[struct{}, struct{}]) error) *LeaderClient {
	credentials, err := DeriveCredentials(GenerateSecret())
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	HandleAwaitLeadership(mux, func(context.Context) error { return nil })
	HandleSession(mux, silentProcedure, serveSession)
	var addresses []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go Serve(t.Context(), listener, credentials, mux) //nolint:errcheck // findLeader fails without it
		addresses = append(addresses, listener.Addr().String())
	}
	client := NewLeaderClient(credentials, addresses)
	t.Cleanup(client.Close)
	return client
}

func TestSilentSessionMovesToAnotherLeader(t *testing.T) {
	client := startSilentLeaders(t, 2)
	successor, err := client.pollCoordinators(t.Context(), &client.addresses[0], false) // also opens the connection
	if err != nil {
		t.Fatal(err)
	}
	client.leader.Store(&client.addresses[0])
	err = runSession(t.Context(), client, &client.addresses[0], silentProcedure, SessionHandler[struct{}, struct{}]{
		SendReports: func(ctx context.Context, send func(*struct{}) error) error {
			err := send(&struct{}{})
			<-ctx.Done()
			return err
		},
	})
	if !errors.Is(err, errLeaderReplaced) || client.leader.Load() != successor {
		t.Fatalf("expected %v and leader %s, actual %v and %s", errLeaderReplaced, *successor, err, *client.leader.Load())
	}
}

// Otherwise a session that times out goes back to the same silent leader, and a failover takes two timeouts.
func TestFailureOfOneCallerClearsTheLeaderThatAnotherFound(t *testing.T) {
	client := startSilentLeaders(t, 1)
	first, err := client.findLeader(t.Context(), false)
	if err != nil {
		t.Fatal(err)
	}
	client.leader.Store(nil) // as seen by a second caller that started at the same time
	if _, err := client.findLeader(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	if !client.leader.CompareAndSwap(first, nil) {
		t.Fatal("the first caller cannot clear the leader")
	}
}

func TestSessionsThatFailAtOnceBackOff(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	sessionCount := 0
	err := RunSessions(ctx, startSilentLeaders(t, 1), silentProcedure, func() SessionHandler[struct{}, struct{}] {
		sessionCount++
		return SessionHandler[struct{}, struct{}]{SendReports: func(context.Context, func(*struct{}) error) error { return errors.New("injected failure") }}
	})
	if err != nil || sessionCount > 10 {
		t.Fatalf("sessions in 2 s: expected at most 10, actual %d and error %v", sessionCount, err)
	}
}

func TestQueuedCommandsOfAnEndedSessionAreNotApplied(t *testing.T) {
	const commandCount = 1000
	client := startLeaders(t, 1, func(_ context.Context, stream Stream[struct{}, struct{}]) (err error) {
		for range commandCount {
			err = errors.Join(err, stream.Send(&struct{}{}))
		}
		return errors.Join(err, errors.New("injected end"))
	})
	appliedCount, senderDone := 0, make(chan struct{})
	err := runSession(t.Context(), client, &client.addresses[0], silentProcedure, SessionHandler[struct{}, struct{}]{
		SendReports: func(_ context.Context, send func(*struct{}) error) (err error) {
			defer close(senderDone)
			for ; err == nil; time.Sleep(time.Millisecond) {
				err = send(&struct{}{})
			}
			return err
		},
		ApplyCommand: func(context.Context, *struct{}) error {
			<-senderDone
			appliedCount++
			time.Sleep(5 * time.Millisecond)
			return nil
		},
	})
	if appliedCount == commandCount || !strings.Contains(err.Error(), "injected end") {
		t.Errorf("expected fewer than %d applied commands and the leader's error, actual %d and %v", commandCount, appliedCount, err)
	}
}

func TestWrongSecretOutranksAnUnreachableCoordinator(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		running := t.Listen()
		go func() { _ = Serve(t.Context(), running, deriveFromSecrets(GenerateSecret()), http.NewServeMux()) }()
		// Only the first dial of the running coordinator succeeds, so every later error is a refused connection.
		var hasDialed atomic.Bool
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == running.Addr().String() && !hasDialed.Swap(true) {
				return t.Dial(ctx, network, address)
			}
			time.Sleep(retryInterval)
			return nil, syscall.ECONNREFUSED
		}
		client := NewLeaderClient(deriveFromSecrets(GenerateSecret()).WithDialer(dial), []string{running.Addr().String(), "stopped:7700"})
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), leaderWarningDelay)
		defer cancel()
		if _, err := client.findLeader(ctx, false); !errors.Is(err, errOtherSecret) {
			t.Errorf("expected %q, actual %q", errOtherSecret, err)
		}
		time.Sleep(retryInterval) // The last dials return.
	})
}
