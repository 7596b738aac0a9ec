package coordinator

import (
	"context"
	"sync/atomic"
	"testing"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// The worker keeps reporting, so that the session cannot end for its silence.
func TestCoordinatorEndsTheSessionOfALeavingWorker(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		var hasCommand, hasEnded atomic.Bool
		handler := transport.SessionHandler[protocol.WorkerReport, protocol.WorkerCommand]{
			SendReports: func(ctx context.Context, send func(*protocol.WorkerReport) error) error {
				err := send(&protocol.WorkerReport{Hello: new(protocol.NewHello("worker"))})
				for err == nil && wait.Sleep(ctx, protocol.HeartbeatInterval/10) {
					err = send(&protocol.WorkerReport{Leaving: hasCommand.Load()})
				}
				hasEnded.Store(hasCommand.Load())
				return err
			},
			ApplyCommand: func(context.Context, *protocol.WorkerCommand) error {
				hasCommand.Store(true)
				return nil
			},
		}
		n.startWorkerSessions("worker", handler)
		testutil.WaitUntil(t, "the coordinator ends the session", hasEnded.Load)
	})
}
