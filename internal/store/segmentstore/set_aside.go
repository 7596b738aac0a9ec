package segmentstore

import (
	"io"
	"path/filepath"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// FoundDirectoryName is the directory, within the store's, of the segments that are not known
// to belong to the node. They are kept until the node has all replicas of their ledgers.
const FoundDirectoryName = "found"

func (s *Store) getFoundPath(name string) string {
	return filepath.Join(s.options.Directory, FoundDirectoryName, segmentDirectoryName, name)
}

func (s *Store) moveFile(path, target string) error {
	if err := s.options.FS.MkdirAll(filepath.Dir(target)); err != nil {
		return err
	}
	return s.options.FS.Rename(path, target)
}

// SetAside is Delete for a segment that has no replacement yet. Its file moves to FoundDirectoryName, and its objects stay.
func (s *Store) SetAside(ledgers chain.Range) {
	if held := s.findExact(ledgers); held != nil {
		s.revokeMark(held.id)
		s.remove(held, func(path string) error { return s.moveFile(path, s.getFoundPath(held.getName())) })
		s.hasNewFound.Store(true)
	}
}

// TakeHasNewFound reports whether FoundDirectoryName may have gained a file since the last call.
func (s *Store) TakeHasNewFound() bool { return s.hasNewFound.Swap(false) }

// OpenRawObject opens an object from offset, with or without its segment, and returns its whole size.
func (s *Store) OpenRawObject(id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	held := objectFile{id, s.GetObjectSize(id)}
	file, err := s.options.FS.Open(s.getObjectPath(held.getName(objectSuffix)))
	if err != nil {
		return nil, 0, err
	}
	return RawFile{io.NewSectionReader(file, offset, held.sizeBytes-offset), file}, held.sizeBytes, nil
}
