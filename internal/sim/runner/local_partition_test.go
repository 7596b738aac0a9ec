package runner

import (
	"io"
	"net"
	"testing"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
)

func TestPartitionHoldsTheBytesOfItsDirection(t *testing.T) {
	for direction, expected := range map[string]struct{ towardOwner, fromOwner bool }{
		scenario.DirectionBoth:     {},
		scenario.DirectionAccepted: {},
		scenario.DirectionDialed:   {towardOwner: true, fromOwner: true},
		scenario.DirectionInbound:  {fromOwner: true},
		scenario.DirectionOutbound: {towardOwner: true},
	} {
		t.Run(direction, func(t *testing.T) {
			p, err := newPartitioner(t.Context(), &StageGate{})
			if err != nil {
				t.Skip(err)
			}
			owner := &cluster.Process{}
			client, server := connectThroughProxy(t, p, owner)
			p.setDirection(owner, direction)
			var held []net.Conn
			for _, flow := range []struct {
				sender, receiver net.Conn
				isOpen           bool
			}{{client, server, expected.towardOwner}, {server, client, expected.fromOwner}} {
				if _, err := flow.sender.Write([]byte{1}); err != nil {
					t.Fatal(err)
				}
				if flow.isOpen {
					requireByte(t, flow.receiver)
					continue
				}
				_ = flow.receiver.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
				if count, _ := flow.receiver.Read(make([]byte, 1)); count > 0 {
					t.Fatal("a byte crossed the partition")
				}
				held = append(held, flow.receiver)
			}
			p.setDirection(owner, "")
			for _, receiver := range held {
				requireByte(t, receiver)
			}
		})
	}
}

func requireByte(t *testing.T, receiver net.Conn) {
	t.Helper()
	_ = receiver.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(receiver, make([]byte, 1)); err != nil {
		t.Fatalf("expected one byte, actual %v", err)
	}
}

func connectThroughProxy(t *testing.T, p *partitioner, owner *cluster.Process) (client, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address, err := p.startProxy(owner, listener.Addr().String())
	if err == nil {
		client, err = net.Dial("tcp", address)
	}
	if err == nil {
		server, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}
