package reader

import (
	"context"
	"io"

	"ledgersync/internal/wire/audit"
	"ledgersync/internal/wire/protocol"
)

// GetTimeline returns the progress of the node over time. The reply is shared and must not be modified.
func (r *Reader) GetTimeline(ctx context.Context) (*protocol.Timeline, error) {
	return r.timeline.call(ctx)
}

// WriteAuditReport writes the node's audit report, as audit.WriteReport does.
func (r *Reader) WriteAuditReport(ctx context.Context, output io.Writer) error {
	return audit.WriteReport(ctx, r.options.Leader, output)
}
