package store

import (
	"context"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// newConfirmSession returns the handler that tells a leader whether another one has superseded it.
func (s *server) newConfirmSession() transport.SessionHandler[protocol.ConfirmReport, protocol.ConfirmCommand] {
	sequences := make(chan uint64, 1)
	sequences <- 0
	return transport.SessionHandler[protocol.ConfirmReport, protocol.ConfirmCommand]{
		SendReports: func(ctx context.Context, send func(*protocol.ConfirmReport) error) (err error) {
			for err == nil {
				select {
				case <-ctx.Done():
					err = context.Cause(ctx)
				case sequence := <-sequences:
					record := s.record.GetState().Record
					err = send(&protocol.ConfirmReport{Name: s.options.Name, Sequence: sequence, Persisted: record.GetLeadership()})
				}
			}
			return err
		},
		ApplyCommand: func(ctx context.Context, command *protocol.ConfirmCommand) error {
			select {
			case <-ctx.Done():
			case sequences <- command.Sequence:
			}
			return nil
		},
	}
}
