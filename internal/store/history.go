package store

import (
	"context"
	"fmt"
	"io/fs"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// readOwnFile is the clonesource.FileReader of the segments of all stores, stitched or not.
func (s *server) readOwnFile(ctx context.Context, file archive.File) ([]byte, error) {
	content, isFound := s.reader.PeekSegmentFile(ctx, file)
	if !isFound {
		return nil, fmt.Errorf("%s: %w", file.Path(), fs.ErrNotExist)
	}
	return content, nil
}

// nodeHistory is the segment.History of the segments of all stores.
type nodeHistory struct {
	server  *server
	shadows segment.ShadowCache
}

func (h *nodeHistory) GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	content, _ := h.server.readOwnFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint})
	state, err := archive.ParseState(content)
	if err != nil {
		return nil, segmentstore.ErrNoHistory
	}
	return state, nil
}

func (h *nodeHistory) HasShadows(ctx context.Context, ledger chain.Sequence) (bool, error) {
	return h.shadows.HasShadows(ledger, func(checkpoint chain.Sequence) ([]chain.Ledger, error) {
		content, _ := h.server.readOwnFile(ctx, archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint})
		ledgers, err := segment.DecodeHeaders(content, checkpoint, nil)
		if err != nil {
			return nil, segmentstore.ErrNoHistory
		}
		return ledgers, nil
	})
}

// readRunningDigest answers protocol.ReadRequests.RunningDigest. After a failure the coordinator asks again.
func (s *session) readRunningDigest(segments *segmentstore.Store, ledger chain.Sequence) {
	answer := new(protocol.RunningDigest)
	read := func(source *segment.Reader) error {
		summary, err := source.ReadSummary(ledger)
		answer.Segment, answer.Digest = source.Info().Receipt.Range, summary.RunningDigest
		return err
	}
	if err := segments.Read(ledger, read); err != nil {
		if err := s.found.Load().ReadSegment(s.ctx, ledger, read); err != nil {
			return
		}
		answer.IsFound = true
	}
	s.addReadResult(func(results *protocol.ReadResults) { results.RunningDigest = answer })
}
