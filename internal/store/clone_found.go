package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

var foundSubdirectories = []string{"segments", "objects"}

// setAsideSegments moves the segments of a directory that has never been part of a
// node out of the store's reach. The coordinator has them proven and stored like those of a clone.
func (s *server) setAsideSegments() error {
	fileSystem, found := s.options.FS, filepath.Join(s.options.Directory, segmentstore.FoundDirectoryName)
	for _, name := range foundSubdirectories {
		source, target := filepath.Join(s.options.Directory, name), filepath.Join(found, name)
		names, err := fileSystem.List(source)
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
			continue
		}
		err = cmp.Or(err, fileSystem.MkdirAll(target))
		for _, name := range names {
			err = cmp.Or(err, fileSystem.Rename(filepath.Join(source, name), filepath.Join(target, name)))
		}
		if err := cmp.Or(err, fileSystem.SyncDirectory(target), fileSystem.SyncDirectory(source)); err != nil {
			return err
		}
	}
	return nil
}

// openFound lists the segments that are set aside, by this or an earlier run.
func (s *server) openFound(isNewDirectory bool) error {
	if isNewDirectory {
		if err := s.setAsideSegments(); err != nil {
			return err
		}
	}
	found, err := clonesource.OpenDirectory(s.ctx, filepath.Join(s.options.Directory, segmentstore.FoundDirectoryName))
	if s.ctx.Err() == nil {
		s.reportDiskError(err) // found has the files that could be listed
	}
	if len(found.ListReceipts()) > 0 && s.found.Load() == nil {
		s.logger.Info("found segments that are not part of the node; they are used once they are proven", "count", len(found.ListReceipts()))
	}
	found.OpenOtherObject = func(_ context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
		return s.segments.Load().Objects.OpenRawObject(id, offset) // of a segment that was set aside
	}
	s.found.Store(found)
	return nil
}

// sendFound reports the found segments. It precedes the inventory, so that no replay of their ledgers starts.
func (s *session) sendFound(send func(*protocol.StoreReport) error) error {
	for batch := range slices.Chunk(s.found.Load().ListReceipts(), protocol.MaxBatchItems/4) {
		report := &protocol.StoreReport{Found: batch}
		s.addCondition(report)
		if err := send(report); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) getReplicatedLedger() chain.Sequence {
	return chain.Sequence(s.replicatedLedger.Load())
}

// releaseFoundFiles removes the found files whose ledgers have all their replicas.
func (s *server) releaseFoundFiles(segments *segmentstore.Store) {
	if s.hasSetAside.Swap(false) || segments.TakeHasNewFound() {
		s.reportDiskError(s.openFound(false))
	}
	s.found.Load().ReleaseThrough(s.getReplicatedLedger(), func(file clonesource.DirectoryFile) bool {
		isReleased := s.releaseFoundFile(segments, file)
		if !isReleased {
			wait.Sleep(s.ctx, recheckInterval)
		}
		return isReleased
	})
}

// releaseFoundFile deletes file once its replacement is verified, or keeps it as foreign if it has other
// content than was stitched and the node has not produced it. It reports whether file has left the directory.
func (s *server) releaseFoundFile(segments *segmentstore.Store, file clonesource.DirectoryFile) bool {
	checks := s.reader.VerifyStitched(s.ctx, file.Ledgers)
	if !s.hasAllReplicas(file.Ledgers, checks) {
		return false
	}
	dispose := s.options.FS.Remove
	for _, receipt := range file.Receipts {
		if segments.WasReceived(receipt.GetSegmentID()) || slices.ContainsFunc(checks, func(check reader.SegmentCheck) bool { return check.Receipt.Equal(receipt) }) {
			continue
		}
		if isStitched, err := s.hasStitchedContent(receipt); err != nil {
			return false
		} else if !isStitched {
			dispose = segments.Foreign.MoveFile
		}
	}
	if err := dispose(file.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportDiskError(err)
		return false
	}
	return true
}

// hasStitchedContent compares the running digests of receipt with those of the ledgers that clients read.
func (s *server) hasStitchedContent(receipt *chain.Receipt) (bool, error) {
	for offset, digest := range receipt.CheckpointDigests {
		ledger, err := s.reader.ReadLedger(s.ctx, receipt.GetDigestLedger(offset))
		if err != nil || ledger.RunningDigest != digest {
			return false, err
		}
	}
	return true, nil
}
