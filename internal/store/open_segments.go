package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/mergeproof"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// openOnCommit opens the segments once the record has an identity, so that a store with an empty disk needs no coordinator to answer.
// It returns an error if the directory holds another chain, and otherwise nil when the segments are open or ctx ends.
func (s *server) openOnCommit(ctx context.Context) error {
	for {
		status, changed := s.member.GetStatus()
		var retry <-chan time.Time
		if status.Record != nil && status.Record.Identity != (protocol.Identity{}) {
			err := s.acceptIdentity(status.Record.Identity)
			if err == nil || errors.Is(err, nodestate.ErrOtherNode) {
				return err
			}
			changed = nil
			retry = time.After(recheckInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-retry:
		}
	}
}

// acceptIdentity persists the committed identity of the node's data, or compares it with that of the directory, and opens the segments.
func (s *server) acceptIdentity(identity protocol.Identity) error {
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	var mismatch error
	if stored := s.directory.GetSnapshot().Chain; stored != nil {
		mismatch = identity.CheckMatch(*stored)
	} else {
		mismatch = segmentstore.CheckAnySegment(segmentstore.Options{FS: s.options.FS, Directory: s.options.Directory, Identity: identity})
	}
	if errors.Is(mismatch, segmentstore.ErrUnchecked) {
		s.problems.reportDiskError(mismatch)
		return mismatch
	}
	if mismatch != nil {
		return fmt.Errorf("%w: %w", nodestate.ErrOtherNode, mismatch)
	}
	if s.segments.GetStore() != nil {
		return nil
	}
	err := s.directory.SaveChain(identity)
	if err == nil {
		err = s.openSegments(identity)
	}
	s.problems.reportDiskError(err)
	return err
}

func (s *server) openSegments(identity protocol.Identity) error {
	startTime := time.Now()
	s.mergeProver = mergeproof.Open(mergeproof.Options{
		FS: s.options.FS, Directory: s.options.Directory, Reader: s.reader, IsBusy: s.credits.HasWaitingUpload,
	})
	segments, err := segmentstore.Open(segmentstore.Options{
		FS: s.options.FS, Directory: s.options.Directory, Identity: identity, NodeID: s.options.NodeID,
		Watermark: s.initial.Consensus.Record.Watermark, Committed: s.initial.Committed, SavedDigests: s.initial.Digests,
		Digests: s.digests, CheckMemoryBytes: s.options.RequestMemoryBytes,
		History: &nodeHistory{reader: s.reader}, ReportProblem: s.problems.reportProblem, ProveMerges: s.mergeProver.ProveState,
	})
	if err != nil {
		return err
	}
	s.found.isStale.Store(true) // Open may have.
	s.converter = segmentstore.NewConverter(segments)
	s.reader.SetSegments(segments)
	s.segments.SetStore(segments)
	s.background.Go(func() { segments.PreloadIndex(s.ctx, machine.GetMemoryBytes()/preloadDivisor) })
	segmentCount, storedBytes := segments.GetUsage()
	s.logger.Info("store opened", "directory", s.options.Directory, "segments", segmentCount, "bytes", storedBytes,
		"duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// countSegmentBytes returns the size of the segment files, which need not be open.
func (s *server) countSegmentBytes() (segmentBytes uint64) {
	files, _ := segmentstore.ListSegmentFiles(s.options.FS, s.options.Directory) // Files that cannot be listed are no copies.
	for _, file := range files {
		segmentBytes += uint64(file.SizeBytes)
	}
	return segmentBytes
}

// deferInitialization returns nil if err, the error of acceptIdentity, is a disk error of a store without
// segments. The session then stays open, so that the leader reports that error, while openOnCommit tries again.
func (s *session) deferInitialization(err error) error {
	if errors.Is(err, nodestate.ErrOtherNode) { // No retry can succeed.
		return err
	}
	if errors.Is(err, vfs.ErrBlocked) {
		return err
	}
	if s.countSegmentBytes() > 0 {
		return err // The leader would count the segments of a connected store as copies.
	}
	s.hasInitializationFailure.Store(true)
	s.requestReport()
	return nil
}

// checkInitialization ends a session whose commands were discarded once the segments are open, so that the leader sends its state again.
func (s *session) checkInitialization() error {
	if s.segments.GetStore() == nil {
		return nil
	}
	return errors.New("the directory is initialized after a disk error, so the store reconnects")
}
