package mirrorserver

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// maxCached404Count bounds the cache of 404 replies. It is emptied when full.
const maxCached404Count = 1 << 16

// getPublishedCheckpoint returns the newest checkpoint after the lag, or 0 if there is none.
func (s *Server) getPublishedCheckpoint(ctx context.Context) chain.Sequence {
	return subtractCheckpoints(s.files.getNewestCheckpoint(ctx), s.options.Mirror.LagCheckpoints)
}

func subtractCheckpoints(checkpoint chain.Sequence, count int) chain.Sequence {
	return chain.Sequence(max(0, int(checkpoint)-count*chain.CheckpointLedgers))
}

// openPublishedFile opens the requested file as lag and caches let a client see it.
func (s *Server) openPublishedFile(reply *response) (*content, error) {
	if reply.path == archive.RootStatePath {
		return s.openRootState(reply)
	}
	if s.lake != nil && strings.HasPrefix(reply.path, LakePrefix) {
		return s.openLakeFile(reply)
	}
	var isValid bool
	if reply.file, isValid = archive.ParsePath(reply.path); !isValid {
		return nil, fs.ErrNotExist
	}
	if s.hasCached404(reply.path) {
		reply.recordFault(CounterCached404)
		return nil, fs.ErrNotExist
	}
	file, err := s.files.open(reply.ctx, reply.path)
	if err == nil && s.options.Mirror.LagCheckpoints > 0 && reply.file.Checkpoint > s.getPublishedCheckpoint(reply.ctx) {
		reply.recordFault(CounterLag)
		file.close()
		file, err = nil, fs.ErrNotExist
	}
	if errors.Is(err, fs.ErrNotExist) && s.options.Mirror.Cached404Milliseconds > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.cache404(reply.path, time.Now())
	}
	return file, err
}

// openRootState opens the state file of the checkpoint that the mirror claims as its newest.
func (s *Server) openRootState(reply *response) (*content, error) {
	checkpoint := s.getPublishedCheckpoint(reply.ctx)
	mode := s.options.Mirror.RootState
	if mode == scenario.RootStateFrozen || (mode == scenario.RootStateAlternating && s.rootRequestCount.Add(1)%2 == 1) {
		reply.recordFault(CounterStaleRootState)
		checkpoint = (s.initialCheckpoint / 2).Checkpoint()
	}
	if checkpoint == 0 {
		return nil, fs.ErrNotExist
	}
	return s.files.open(reply.ctx, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint))
}

func (s *Server) hasCached404(path string) bool {
	if s.options.Mirror.Cached404Milliseconds == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.cached404s[path])
}

// cache404 requires s.mutex.
func (s *Server) cache404(path string, now time.Time) {
	if len(s.cached404s) >= maxCached404Count {
		clear(s.cached404s)
	}
	s.cached404s[path] = now.Add(time.Duration(s.options.Mirror.Cached404Milliseconds) * time.Millisecond)
}

// cacheInitial404s acts as if a client had requested the newest checkpoint just
// before it was published. It requires s.mutex.
func (s *Server) cacheInitial404s(now time.Time) {
	for _, category := range []archive.Category{archive.CategoryHistory, archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults} {
		s.cache404(archive.GetCheckpointPath(category, s.initialCheckpoint), now)
	}
}
