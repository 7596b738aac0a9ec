package segmentstore

import (
	"slices"

	"ledgersync/internal/storage/vfs"
)

// syncCopiedFiles makes the segments that an operator may just have copied durable, and with them the objects, before Open lets them count as replicas.
func (s *Store) syncCopiedFiles() {
	copied := slices.DeleteFunc(s.listEntries(), func(held *entry) bool { return !s.hasUnknownOrigin(held) })
	if len(copied) == 0 {
		return
	}
	for _, held := range copied {
		s.syncFile(s.getPath(held))
	}
	for id, sizeBytes := range s.objects.sizes {
		s.syncFile(s.getObjectPath(objectFile{id, sizeBytes}.getName(objectSuffix)))
	}
}

func (s *Store) syncFile(path string) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return // The first read reports it.
	}
	defer file.Close()
	if err := vfs.IgnoreReadOnly(file.Sync()); err != nil {
		s.reportProblem(nil, err)
	}
}
