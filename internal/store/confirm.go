package store

import (
	"context"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// newConfirmSession returns the handler that tells a leader whether another one has superseded it.
func (s *server) newConfirmSession() transport.SessionHandler[protocol.ConfirmReport, protocol.ConfirmCommand] {
	var latestSequence atomic.Uint64 // Its answer also answers every earlier one.
	requested := wait.NewSignal()
	requested.Notify()
	return transport.SessionHandler[protocol.ConfirmReport, protocol.ConfirmCommand]{
		SendReports: func(ctx context.Context, send func(*protocol.ConfirmReport) error) (err error) {
			for err == nil {
				select {
				case <-ctx.Done():
					err = context.Cause(ctx)
				case <-requested:
					sequence := latestSequence.Load() // before the record is read
					record := s.record.GetState().Record
					err = send(&protocol.ConfirmReport{Name: s.options.Name, Sequence: sequence, Persisted: record.GetLeadership()})
				}
			}
			return err
		},
		ApplyCommand: func(_ context.Context, command *protocol.ConfirmCommand) error {
			latestSequence.Store(command.Sequence)
			requested.Notify()
			return nil
		},
	}
}
