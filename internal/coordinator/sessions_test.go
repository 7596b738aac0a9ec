package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/storeset"
	"ledgersync/internal/wire/protocol"
)

// channelStream delivers each command to a channel.
type channelStream chan *protocol.StoreCommand

func (s channelStream) Send(command *protocol.StoreCommand) error {
	s <- command
	return nil
}

func (channelStream) Receive() (*protocol.StoreReport, error) { panic("not used") }

func TestHeartbeatsContinueDuringALongStep(t *testing.T) {
	l, stores := new(leader), storeset.New(newTestPrefix(t, testSegmentSize), session.Outputs{}, &protocol.Record{Epoch: 1})
	var handler sessionHandler[protocol.StoreReport, protocol.StoreCommand] = stores.NewSession(t.Context(), time.Now(),
		new(protocol.StoreHello))
	stream, heartbeats, result := make(channelStream), make(chan time.Time), make(chan error, 1)
	l.mutex.Lock()
	go func() { result <- sendNextCommand(l, stream, handler, heartbeats) }()
	for range 3 {
		heartbeats <- time.Time{}
		if command := <-stream; command.Epoch != 0 {
			t.Fatalf("during the step: expected a heartbeat, actual %+v", command)
		}
	}
	l.mutex.Unlock()
	if command := <-stream; command.Epoch != 1 {
		t.Fatalf("after the step: expected a command of epoch 1, actual %+v", command)
	}
	require.NoError(t, <-result)
}
