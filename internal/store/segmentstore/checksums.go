package segmentstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

// Each read compares its pages with the segment.PageChecksums that the file had when it was received or checked.
// They are kept in a file for each segment. It is not synced, since a deep check of the segment restores it.
const (
	checksumDirectoryName = "checksums"
	checksumSuffix        = ".checksums"
	// maxUnsavedChecksumBytes bounds the memory of unsavedChecksums while writes fail.
	maxUnsavedChecksumBytes = 32 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// unsavedChecksums holds what FlushChecksums has yet to write, so that neither an upload nor a read waits for that write.
type unsavedChecksums struct {
	mutex     sync.Mutex
	byEntry   map[*entry]segment.PageChecksums
	sizeBytes int
}

func (u *unsavedChecksums) add(held *entry, checksums segment.PageChecksums) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sizeBytes < maxUnsavedChecksumBytes {
		u.sizeBytes += len(checksums) - len(u.byEntry[held])
		u.byEntry[held] = checksums
	}
}

func (u *unsavedChecksums) get(held *entry) segment.PageChecksums {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.byEntry[held]
}

func (u *unsavedChecksums) remove(held *entry) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.sizeBytes -= len(u.byEntry[held])
	delete(u.byEntry, held)
}

// computeChecksumTrailer returns the end of the checksum file of held.
func computeChecksumTrailer(held *entry, checksums segment.PageChecksums) []byte {
	seed := crc32.Checksum([]byte(held.getName()), castagnoliTable)
	return binary.LittleEndian.AppendUint32(nil, crc32.Update(seed, castagnoliTable, checksums))
}

// checksumFiles keeps the page checksums of the members of table. It is safe for concurrent use.
type checksumFiles struct {
	fileSystem vfs.FS
	directory  string
	table      *entryTable
	unsaved    unsavedChecksums
	// proofSlots is not contentChecker.slots, since a holder of those may call loadChecksums.
	proofSlots *semaphore.Weighted
}

func newChecksumFiles(options Options, table *entryTable) *checksumFiles {
	return &checksumFiles{
		fileSystem: options.FS, directory: filepath.Join(options.Directory, checksumDirectoryName), table: table,
		unsaved: unsavedChecksums{byEntry: map[*entry]segment.PageChecksums{}}, proofSlots: newCheckSlots(options.CheckMemoryBytes),
	}
}

// FlushChecksums writes the checksum files of new segments. After a failed write, the next call tries again.
func (s *Store) FlushChecksums() { s.checksums.flush() }

func (c *checksumFiles) getChecksumPath(held *entry) string {
	return filepath.Join(c.directory, strings.TrimSuffix(held.getName(), segmentSuffix)+checksumSuffix)
}

// bindChecksums returns source, the reader of the file of held, with the checksums of held. Its first read loads them.
func (c *checksumFiles) bindChecksums(held *entry, source *segment.Reader) *segment.Reader {
	var loaded atomic.Pointer[segment.PageChecksums]
	return source.WithPageChecksums(func() (segment.PageChecksums, error) {
		if checksums := loaded.Load(); checksums != nil {
			return *checksums, nil
		}
		checksums, err := c.loadChecksums(held, source)
		if err == nil {
			loaded.Store(&checksums)
		}
		return checksums, err
	})
}

// loadChecksums returns the checksums of held. If there are none, it proves those of source by the hashes of its content.
// So it does for those of another file of the same name, which a rewrite or a repair has replaced.
func (c *checksumFiles) loadChecksums(held *entry, source *segment.Reader) (segment.PageChecksums, error) {
	held.checksumMutex.Lock()
	defer held.checksumMutex.Unlock()
	isOfSource := func(checksums segment.PageChecksums) bool {
		return checksums != nil && source.MatchesProvenancePages(checksums)
	}
	if checksums := c.unsaved.get(held); isOfSource(checksums) {
		return checksums, nil
	}
	if checksums := c.readChecksums(held); isOfSource(checksums) {
		return checksums, nil
	}
	ctx := context.Background() // The proof outlasts a request that times out, so that its retry succeeds.
	if err := c.proofSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.proofSlots.Release(1)
	checksums, err := source.ProvePageChecksums(func(source *segment.Reader) error { return source.CheckContent(ctx) })
	if err == nil {
		c.unsaved.add(held, checksums)
	}
	return checksums, err
}

func (c *checksumFiles) flush() {
	c.unsaved.mutex.Lock()
	unsaved := maps.Clone(c.unsaved.byEntry)
	c.unsaved.mutex.Unlock()
	if len(unsaved) == 0 {
		return
	}
	err := c.fileSystem.MkdirAll(c.directory)
	for held, checksums := range unsaved {
		if !c.table.isMember(held) {
			c.unsaved.remove(held)
			continue
		}
		if err == nil { // The first failure ends the writes of this call.
			err = c.writeChecksums(held, checksums)
		}
		if err == nil {
			c.unsaved.remove(held)
		}
	}
}

// readChecksums returns nil if the checksum file of held is absent, unreadable or damaged.
func (c *checksumFiles) readChecksums(held *entry) segment.PageChecksums {
	content, err := vfs.ReadFile(c.fileSystem, c.getChecksumPath(held))
	if err != nil {
		return nil
	}
	if len(content) <= crc32.Size {
		return nil
	}
	checksums := content[:len(content)-crc32.Size]
	if !bytes.HasSuffix(content, computeChecksumTrailer(held, checksums)) {
		return nil
	}
	return checksums
}

func (c *checksumFiles) writeChecksums(held *entry, checksums segment.PageChecksums) error {
	file, err := c.fileSystem.Create(c.getChecksumPath(held))
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Concat([]byte(checksums), computeChecksumTrailer(held, checksums)))
	return errors.Join(err, file.Close())
}

// removeOrphans deletes the checksum files without a segment.
func (c *checksumFiles) removeOrphans() {
	names, _ := c.fileSystem.List(c.directory) // absent before the first flush
	for _, name := range names {
		file, isValid := parseName(strings.TrimSuffix(name, checksumSuffix) + segmentSuffix)
		if !isValid {
			continue
		}
		if held := c.table.findByID(file.id); held == nil || held.sizeBytes != file.sizeBytes {
			_ = c.fileSystem.Remove(c.getChecksumPath(file)) // The next call tries again.
		}
	}
}
