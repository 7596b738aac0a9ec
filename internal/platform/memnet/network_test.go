package memnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var clientHosts, serverHosts = []string{"client"}, []string{"server"}

type fixture struct {
	*testing.T
	network                *Network
	client, server         *Process
	clientConn, serverConn net.Conn
}

func runConnected(t *testing.T, test func(f fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{T: t, network: New()}
		f.client = f.network.StartProcess("client")
		f.server = f.network.StartProcess("server")
		listener, err := f.server.Listen(80)
		f.expectError(err, nil)
		f.clientConn, err = f.client.Dial(t.Context(), "tcp", listener.Addr().String())
		f.expectError(err, nil)
		f.serverConn, err = listener.Accept()
		f.expectError(err, nil)
		test(f)
	})
}

func (f fixture) expectError(actual, expected error) {
	f.Helper()
	if !errors.Is(actual, expected) {
		f.Fatalf("error: expected %v, actual %v", expected, actual)
	}
}

func (f fixture) expectTransferTime(from, to net.Conn, expected time.Duration) {
	f.Helper()
	start := time.Now()
	_, err := from.Write([]byte("data"))
	f.expectError(err, nil)
	buffer := make([]byte, 4)
	_, err = io.ReadFull(to, buffer)
	f.expectError(err, nil)
	if actual := time.Since(start); actual != expected || string(buffer) != "data" {
		f.Fatalf("expected data after %v, actual %q after %v", expected, buffer, actual)
	}
}

func (f fixture) dialServer() error {
	ctx, cancel := context.WithTimeout(f.Context(), time.Second)
	defer cancel()
	_, err := f.client.Dial(ctx, "tcp", "server:80")
	return err
}

func (f fixture) readFromServer() error {
	_ = f.clientConn.SetReadDeadline(time.Now().Add(time.Second))
	_, err := f.clientConn.Read(make([]byte, 1))
	return err
}

func TestRateLimitDelaysOneDirection(t *testing.T) {
	runConnected(t, func(f fixture) {
		remove := f.network.LimitRate(clientHosts, serverHosts, 2)
		f.expectTransferTime(f.clientConn, f.serverConn, 2*time.Second+defaultLatency)
		f.expectTransferTime(f.serverConn, f.clientConn, defaultLatency)
		remove()
		f.expectTransferTime(f.clientConn, f.serverConn, defaultLatency)
	})
}

func TestBlockHoldsOneDirectionAndDials(t *testing.T) {
	runConnected(t, func(f fixture) {
		unblock := f.network.Block(serverHosts, clientHosts)
		f.expectTransferTime(f.clientConn, f.serverConn, defaultLatency)
		f.expectError(f.dialServer(), context.DeadlineExceeded)
		time.AfterFunc(time.Minute, unblock)
		f.expectTransferTime(f.serverConn, f.clientConn, time.Minute)
	})
}

func TestBlockedConnectionsDependOnWhoOpenedThem(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.network.BlockConnections(serverHosts, clientHosts)
		f.expectTransferTime(f.serverConn, f.clientConn, defaultLatency)
		time.AfterFunc(time.Minute+time.Second, f.network.BlockConnections(clientHosts, serverHosts))
		f.expectError(f.dialServer(), context.DeadlineExceeded)
		f.expectTransferTime(f.serverConn, f.clientConn, time.Minute)
	})
}

func TestOverlappingPartitionsEndWithTheLast(t *testing.T) {
	runConnected(t, func(f fixture) {
		time.AfterFunc(time.Second, f.network.Partition(clientHosts, serverHosts))
		time.AfterFunc(time.Minute, f.network.Partition(serverHosts, clientHosts))
		f.expectTransferTime(f.clientConn, f.serverConn, time.Minute)
	})
}

func TestDelayAppliesToOneDirection(t *testing.T) {
	runConnected(t, func(f fixture) {
		remove := f.network.AddDelay(clientHosts, serverHosts, time.Second)
		f.expectTransferTime(f.clientConn, f.serverConn, time.Second+defaultLatency)
		f.expectTransferTime(f.serverConn, f.clientConn, defaultLatency)
		remove()
		f.expectTransferTime(f.clientConn, f.serverConn, defaultLatency)
	})
}

func TestJitterKeepsTheOrderOfWrites(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.network.SetLatency(time.Millisecond, time.Second, 1)
		const expected = "abcdefghijklmnopqrstuvwxyz"
		for _, letter := range []byte(expected) {
			_, _ = f.clientConn.Write([]byte{letter})
		}
		_ = f.clientConn.Close()
		if actual, err := io.ReadAll(f.serverConn); err != nil || string(actual) != expected {
			f.Fatalf("expected %q, actual %q and error %v", expected, actual, err)
		}
	})
}

func TestFrozenProcessAcceptsDialsButNoData(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.server.Freeze()
		f.expectError(f.dialServer(), nil)
		time.AfterFunc(time.Minute, f.server.Thaw)
		f.expectTransferTime(f.clientConn, f.serverConn, time.Minute)
	})
}

func TestEndlessOutputWaitsForItsReader(t *testing.T) {
	runConnected(t, func(f fixture) {
		time.AfterFunc(time.Minute, f.client.Kill)
		var err error
		for block := make([]byte, 1<<20); err == nil; {
			_, err = f.serverConn.Write(block)
		}
		f.expectError(err, syscall.EPIPE)
	})
}

func TestKillEndsConnectionsAndFreesThePort(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.server.Kill()
		_, err := f.serverConn.Write([]byte("late"))
		f.expectError(err, net.ErrClosed)
		f.expectError(f.readFromServer(), io.EOF)
		f.expectError(f.dialServer(), syscall.ECONNREFUSED)
		_, err = f.network.StartProcess("server").Listen(80)
		f.expectError(err, nil)
		f.expectError(f.dialServer(), nil)
	})
}

func TestHostWithoutPowerIsSilentUntilItStarts(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.server.CutPower()
		f.expectError(f.readFromServer(), os.ErrDeadlineExceeded)
		f.expectError(f.dialServer(), context.DeadlineExceeded)
		f.network.StartProcess("server")
		f.expectError(f.readFromServer(), io.EOF)
	})
}

func TestResetEndsOnlyExistingConnections(t *testing.T) {
	runConnected(t, func(f fixture) {
		f.network.ResetConnections("server")
		f.expectError(f.readFromServer(), syscall.ECONNRESET)
		f.expectError(f.dialServer(), nil)
	})
}
