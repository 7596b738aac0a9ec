package reader

import (
	"context"
	"fmt"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
)

type readReplayedStateRequest struct {
	Checkpoint chain.Sequence
}

type readReplayedStateReply struct {
	// State is empty if the store's copy was cloned.
	State []byte
}

var readReplayedStateOperation = operation[readReplayedStateRequest, readReplayedStateReply]{
	"ReadReplayedState", execution.readReplayedState,
}

func (e execution) readReplayedState(request *readReplayedStateRequest) (*readReplayedStateReply, error) {
	var reply readReplayedStateReply
	err := e.segments.ReadInScope(segmentstore.ScopeStitched, request.Checkpoint, func(source *segment.Reader) error {
		if source.Info().Receipt.IsCloned(request.Checkpoint) {
			return nil
		}
		file, err := source.OpenFile(archive.File{Category: archive.CategoryHistory, Checkpoint: request.Checkpoint})
		if err == nil {
			reply.State, err = archive.ReadStateFile(file)
		}
		return err
	})
	return &reply, err
}

// ReadReplayedState returns the stitched state file of checkpoint, and an error if the copy that it finds was cloned.
func (r *Reader) ReadReplayedState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	reply, err := readReplayedStateOperation.route(ctx, r, checkpoint, &readReplayedStateRequest{checkpoint})
	if err != nil {
		return nil, err
	}
	if len(reply.State) == 0 {
		return nil, fmt.Errorf("the state file of checkpoint %d was cloned", checkpoint)
	}
	return archive.ParseState(reply.State)
}
