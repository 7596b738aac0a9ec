// Package audit writes a node's audit report: one JSON object with the fields of
// protocol.Audit, then "trusted_hashes" and "segments". The two lists grow with
// the chain, so they are read from the leading coordinator page by page.
package audit

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// callTimeout outlasts a coordinator failover.
const callTimeout = 32 * protocol.HeartbeatInterval

// WriteReport writes the report as of one linearizable watermark. It writes
// nothing if no coordinator leads. After an error the output is not valid JSON.
func WriteReport(ctx context.Context, leader *transport.LeaderClient, output io.Writer) error {
	summary, err := callLeader[protocol.Audit](ctx, leader, protocol.GetAuditProcedure, &protocol.Empty{})
	if err != nil {
		return err
	}
	encoded, err := jsonreply.MarshalIndented(summary)
	if err != nil {
		return fmt.Errorf("encode the audit report: %w", err)
	}
	// A bufio.Writer keeps its first error, so only some of the writes are checked.
	writer := bufio.NewWriterSize(output, 64<<10)
	_, _ = writer.Write(bytes.TrimSuffix(encoded, []byte("\n}")))

	hashes := startList(writer, "trusted_hashes")
	err = readPages(ctx, leader, protocol.ListTrustedHashesProcedure, trust.MaxLedger, func(anchor chain.Anchor) (chain.Sequence, error) {
		return anchor.Ledger, hashes.writeItem(anchor)
	})
	if err != nil {
		return err
	}
	hashes.finish()

	segments := startList(writer, "segments")
	var last protocol.SegmentBoundaries
	err = readPages(ctx, leader, protocol.ListBoundariesProcedure, summary.BoundariesThrough, func(segment protocol.SegmentBoundaries) (chain.Sequence, error) {
		last = segment
		return segment.Range.Last, segments.writeItem(segment)
	})
	if err == nil && last.Range.Last < summary.BoundariesThrough {
		// The watermark is inside an aligned range.
		err = segments.writeItem(protocol.SegmentBoundaries{
			Range: chain.Range{First: last.Range.Last + 1, Last: summary.Watermark}, Start: last.End,
			End: chain.Boundary{HeaderHash: summary.HeaderHash, StateHash: summary.StateHash}, ContentDigest: summary.ContentDigest,
		})
	}
	if err != nil {
		return err
	}
	segments.finish()
	_, _ = writer.WriteString("\n}\n")
	return writer.Flush()
}

func callLeader[Reply, Request any](ctx context.Context, leader *transport.LeaderClient, procedure string, request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := transport.CallLeader[Request, Reply](ctx, leader, procedure, request)
	if err != nil {
		return nil, fmt.Errorf("read the audit report from the leading coordinator: %w", err)
	}
	return reply, nil
}

// readPages passes each item up to lastLedger to consume, which returns the item's last ledger.
func readPages[Item any](ctx context.Context, leader *transport.LeaderClient, procedure string, lastLedger chain.Sequence, consume func(Item) (chain.Sequence, error)) error {
	for remaining := (chain.Range{First: 1, Last: lastLedger}); remaining.Count() > 0; {
		page, err := callLeader[protocol.Page[Item]](ctx, leader, procedure, &remaining)
		if err != nil || len(page.Items) == 0 {
			return err
		}
		for _, item := range page.Items {
			ledger, err := consume(item)
			if err != nil {
				return err
			}
			remaining.First = ledger + 1
		}
	}
	return nil
}

// listWriter writes a field that is a JSON array, with one item per line.
type listWriter struct {
	writer    *bufio.Writer
	separator string
}

func startList(writer *bufio.Writer, fieldName string) *listWriter {
	fmt.Fprintf(writer, ",\n  %q: [", fieldName)
	return &listWriter{writer: writer}
}

func (l *listWriter) writeItem(item any) error {
	encoded, err := jsonreply.Marshal(item)
	if err == nil {
		_, err = fmt.Fprintf(l.writer, "%s\n    %s", l.separator, encoded)
	}
	l.separator = ","
	return err
}

func (l *listWriter) finish() { _, _ = l.writer.WriteString("\n  ]") }
