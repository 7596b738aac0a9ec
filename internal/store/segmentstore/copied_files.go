package segmentstore

import (
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/storage/vfs"
)

// maxWritebackDelay bounds the time until the kernel writes a changed file by itself. Linux starts after 30 s by default.
const maxWritebackDelay = 10 * time.Minute

// maxConcurrentSyncs bounds the concurrent fsync calls of Open, which share the flushes of the device.
const maxConcurrentSyncs = 128

// syncCopiedFiles makes the segments that an operator may just have copied durable, and with them the objects, before Open lets them count as replicas.
func (s *Store) syncCopiedFiles() {
	var syncs errgroup.Group
	syncs.SetLimit(min(maxConcurrentSyncs, max(machine.GetDescriptorLimit()/16, 1))) // One process may open several stores.
	startSync := func(path string) { syncs.Go(func() error { s.syncFile(path); return nil }) }
	hasUnknownSegment := false
	for _, held := range s.table.listEntries() {
		isUnknown := s.hasUnknownOrigin(held)
		if path := s.files.getPath(held); isUnknown || isRecentlyChanged(path) {
			startSync(path)
		}
		hasUnknownSegment = hasUnknownSegment || isUnknown
	}
	for _, path := range s.Objects.ListPaths() {
		if hasUnknownSegment || isRecentlyChanged(path) {
			startSync(path)
		}
	}
	_ = syncs.Wait() // syncFile reports each error.
}

// isRecentlyChanged uses the ctime, since a copy can preserve the mtime.
func isRecentlyChanged(path string) bool {
	var status unix.Stat_t
	return unix.Stat(path, &status) == nil && time.Since(time.Unix(status.Ctim.Unix())) < maxWritebackDelay
}

func (s *Store) syncFile(path string) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return // The first read reports it.
	}
	defer file.Close()
	if err := vfs.IgnoreReadOnly(file.Sync()); err != nil {
		s.problems.report(nil, err)
	}
}
