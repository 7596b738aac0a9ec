package store

import (
	"context"
	"fmt"
	"io/fs"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
)

// nodeHistory is the segment.History of the segments of all stores, stitched or not.
type nodeHistory struct {
	reader  *reader.Reader
	shadows segment.ShadowCache
}

// readFile is a clonesource.FileReader.
func (h *nodeHistory) readFile(ctx context.Context, file archive.File) ([]byte, error) {
	content, isFound := h.reader.PeekSegmentFile(ctx, file)
	if !isFound {
		return nil, fmt.Errorf("%s: %w", file.Path(), fs.ErrNotExist)
	}
	return content, nil
}

func (h *nodeHistory) GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	content, _ := h.readFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint})
	state, err := archive.ParseState(content)
	if err != nil {
		return nil, segmentstore.ErrNoHistory
	}
	return state, nil
}

func (h *nodeHistory) HasShadows(ctx context.Context, ledger chain.Sequence) (bool, error) {
	return h.shadows.HasShadows(ledger, func(checkpoint chain.Sequence) ([]chain.Ledger, error) {
		content, _ := h.readFile(ctx, archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint})
		ledgers, err := segment.DecodeHeaders(content, checkpoint, nil)
		if err != nil {
			return nil, segmentstore.ErrNoHistory
		}
		return ledgers, nil
	})
}
