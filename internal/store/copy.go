package store

import (
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// copyConcurrency is enough for the copies of small segments to share their syncs.
const copyConcurrency = 16

// copyQueue holds the copies that wait or run.
type copyQueue struct {
	slots  *semaphore.Weighted
	ranges *sync.Map // of chain.Range
}

func newCopyQueue() copyQueue {
	return copyQueue{semaphore.NewWeighted(copyConcurrency), new(sync.Map)}
}

// startCopy fetches a segment in the background, from each source at most once.
func (s *server) startCopy(segments *segmentstore.Store, request protocol.CopyRequest) {
	if _, isQueued := s.copies.ranges.LoadOrStore(request.Range, nil); isQueued {
		return
	}
	s.background.Go(func() {
		defer s.copies.ranges.Delete(request.Range)
		if s.copies.slots.Acquire(s.ctx, 1) != nil {
			return
		}
		defer s.copies.slots.Release(1)
		for _, source := range request.Sources {
			if segments.Holds(request.Range) || s.ctx.Err() != nil {
				return
			}
			err := s.copyObjects(s.ctx, segments, source.Address, request.Range)
			if err == nil {
				err = s.client.FetchSegment(s.ctx, source.Address, request.Range, func(content io.Reader, sizeBytes int64) error {
					return s.putSegment(segments, originCopy, content, sizeBytes)
				})
			}
			if err == nil || errors.Is(err, storeclient.ErrDiskFull) {
				return
			}
			s.logger.Info("segment copy failed", "range", request.Range, "source", source.Name, "error", err)
		}
	})
}
