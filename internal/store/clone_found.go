package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// foundDirectoryName holds what a new directory had in these subdirectories, until it is proven and stitched.
const foundDirectoryName = "found"

var foundSubdirectories = []string{"segments", "objects"}

// setAsideSegments moves the segments of a directory that has never been part of a
// node out of the store's reach. The coordinator has them proven and stored like those of a clone.
func (s *server) setAsideSegments() error {
	fileSystem, found := s.options.FS, filepath.Join(s.options.Directory, foundDirectoryName)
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
	found, err := clonesource.OpenDirectory(s.ctx, filepath.Join(s.options.Directory, foundDirectoryName))
	if err != nil {
		return err
	}
	if len(found.Receipts) > 0 {
		s.logger.Info("found segments of another node; they are used once they are proven", "count", len(found.Receipts))
	}
	s.found.Store(found)
	return nil
}

// sendFound reports the found segments. It precedes the inventory, so that no replay of their ledgers starts.
func (s *session) sendFound(send func(*protocol.StoreReport) error) error {
	for batch := range slices.Chunk(s.found.Load().Receipts, protocol.MaxBatchItems/4) {
		report := &protocol.StoreReport{Found: slices.DeleteFunc(slices.Clone(batch), func(receipt chain.Receipt) bool { return receipt.Range.Last <= s.reader.GetReportedLedger() })}
		s.addCondition(report)
		if err := send(report); err != nil {
			return err
		}
	}
	return nil
}

// deleteStitchedFound frees the space of the found segments whose ledgers the node now has.
func (s *server) deleteStitchedFound() {
	s.reportDiskError(s.found.Load().DeleteThrough(s.ctx, s.reader.GetReportedLedger()))
}
