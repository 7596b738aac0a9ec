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

func (s *Store) getChecksumDirectory() string {
	return filepath.Join(s.options.Directory, checksumDirectoryName)
}

func (s *Store) getChecksumPath(held *entry) string {
	return filepath.Join(s.getChecksumDirectory(), strings.TrimSuffix(held.getName(), segmentSuffix)+checksumSuffix)
}

// computeChecksumTrailer returns the end of the checksum file of held.
func computeChecksumTrailer(held *entry, checksums segment.PageChecksums) []byte {
	seed := crc32.Checksum([]byte(held.getName()), castagnoliTable)
	return binary.LittleEndian.AppendUint32(nil, crc32.Update(seed, castagnoliTable, checksums))
}

// bindChecksums returns source, the reader of the file of held, with the checksums of held. Its first read loads them.
func (s *Store) bindChecksums(held *entry, source *segment.Reader) *segment.Reader {
	var loaded atomic.Pointer[segment.PageChecksums]
	return source.WithPageChecksums(func() (segment.PageChecksums, error) {
		if checksums := loaded.Load(); checksums != nil {
			return *checksums, nil
		}
		checksums, err := s.loadChecksums(held, source)
		if err == nil {
			loaded.Store(&checksums)
		}
		return checksums, err
	})
}

// loadChecksums returns the checksums of held. If there are none, it proves those of source by the hashes of its content.
// So it does for those of another file of the same name, which a rewrite or a repair has replaced.
func (s *Store) loadChecksums(held *entry, source *segment.Reader) (segment.PageChecksums, error) {
	held.checksumMutex.Lock()
	defer held.checksumMutex.Unlock()
	if checksums := s.unsaved.get(held); checksums != nil && source.MatchesProvenancePages(checksums) {
		return checksums, nil
	}
	if content, err := vfs.ReadFile(s.options.FS, s.getChecksumPath(held)); err == nil && len(content) > crc32.Size {
		checksums := content[:len(content)-crc32.Size]
		if bytes.HasSuffix(content, computeChecksumTrailer(held, checksums)) && source.MatchesProvenancePages(checksums) {
			return checksums, nil
		}
	}
	ctx := context.Background() // The proof outlasts a request that times out, so that its retry succeeds.
	if err := s.proofSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.proofSlots.Release(1)
	checksums, err := source.ProvePageChecksums(func(source *segment.Reader) error { return source.CheckContent(ctx) })
	if err == nil {
		s.unsaved.add(held, checksums)
	}
	return checksums, err
}

// FlushChecksums writes the checksum files of new segments. After a failed write, the next call tries again.
func (s *Store) FlushChecksums() {
	s.unsaved.mutex.Lock()
	unsaved := maps.Clone(s.unsaved.byEntry)
	s.unsaved.mutex.Unlock()
	if len(unsaved) == 0 {
		return
	}
	err := s.options.FS.MkdirAll(s.getChecksumDirectory())
	for held, checksums := range unsaved {
		isMember := s.findExact(held.id.Range) == held
		if isMember && err == nil {
			err = s.writeChecksums(held, checksums)
		}
		if !isMember || err == nil {
			s.unsaved.remove(held)
		}
	}
}

func (s *Store) writeChecksums(held *entry, checksums segment.PageChecksums) error {
	file, err := s.options.FS.Create(s.getChecksumPath(held))
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Concat([]byte(checksums), computeChecksumTrailer(held, checksums)))
	return errors.Join(err, file.Close())
}

// removeOrphanChecksums deletes the checksum files without a segment.
func (s *Store) removeOrphanChecksums() {
	names, _ := s.options.FS.List(s.getChecksumDirectory()) // absent before the first flush
	for _, name := range names {
		if file, isValid := parseName(strings.TrimSuffix(name, checksumSuffix) + segmentSuffix); isValid {
			if held := s.findExact(file.id.Range); held == nil || held.id != file.id || held.sizeBytes != file.sizeBytes {
				_ = s.options.FS.Remove(s.getChecksumPath(file)) // The next call tries again.
			}
		}
	}
}
