package store

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
)

// After a failed send, only the next Receive ends a session, so ApplyCommand must return without a sender.
func TestConfirmCommandsDoNotWaitForTheSender(t *testing.T) {
	const lastSequence = 3
	handler := (&server{record: &statefile.RecordFile{}}).newConfirmSession()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for sequence := range uint64(lastSequence + 1) {
		if err := errors.Join(handler.ApplyCommand(ctx, &protocol.ConfirmCommand{Sequence: sequence}), ctx.Err()); err != nil {
			t.Fatalf("apply the command with sequence %d: %v", sequence, err)
		}
	}
	var actual uint64
	_ = handler.SendReports(ctx, func(report *protocol.ConfirmReport) error {
		actual = report.Sequence
		return io.EOF
	})
	if actual != lastSequence {
		t.Errorf("sequence of the report: expected %d, actual %d", lastSequence, actual)
	}
}
