package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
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
	if err != nil {
		return err
	}
	if len(found.ListReceipts()) > 0 && s.found.Load() == nil {
		s.logger.Info("found segments that are not part of the node; they are used once they are proven", "count", len(found.ListReceipts()))
	}
	found.OpenOtherObject = func(_ context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
		return s.segments.Load().OpenRawObject(id, offset) // of a segment that was set aside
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

// deleteReplacedFound frees the space of the found segments whose ledgers have all their replicas.
func (s *server) deleteReplacedFound() {
	if s.hasSetAside.Swap(false) {
		s.reportDiskError(s.openFound(false))
	}
	s.reportDiskError(s.found.Load().DeleteThrough(s.ctx, s.getReplicatedLedger()))
}
