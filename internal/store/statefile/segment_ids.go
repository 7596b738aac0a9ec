package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

// Names of a store's logs of segment IDs.
const (
	StitchedFileName = "stitched"
	ReceivedFileName = "received"
	// ObjectlessFileName lists the segment files that have no objects.
	ObjectlessFileName = "objectless"
	// ProvenFileName lists the segment files whose hashes the store has recomputed.
	ProvenFileName = "proven"
)

const (
	// minStaleEntries is how many obsolete entries a log may always have before it is compacted.
	minStaleEntries = 4096
	// An entry is the first ledger, the last ledger and the digest of a chain.SegmentID, then the CRC-32C of the node ID and these.
	segmentIDBytes = 16
	idEntryBytes   = segmentIDBytes + 4
)

// SegmentIDLog persists a set of segment IDs. Additions are appended without a sync. It is safe for concurrent use.
type SegmentIDLog struct {
	fileSystem   vfs.FS
	path         string
	checksumSeed uint32

	mutex      wait.Mutex
	entryCount int
	unsaved    []chain.SegmentID
	isInvalid  bool
	// isEntrySynced is true once this process has synced the directory entry of the file.
	isEntrySynced atomic.Bool
}

// OpenSegmentIDLog returns the log with name and its intact entries, if they were written with nodeID. It modifies nothing.
// After an error, which may be fs.ErrNotExist, the log is usable and empty.
func OpenSegmentIDLog(fileSystem vfs.FS, directory, name, nodeID string) (*SegmentIDLog, map[chain.SegmentID]bool, error) {
	l, ids := &SegmentIDLog{fileSystem: fileSystem, path: filepath.Join(directory, name)}, map[chain.SegmentID]bool{}
	l.checksumSeed = crc32.Checksum([]byte(nodeID), castagnoli)
	content, err := vfs.ReadFile(fileSystem, l.path)
	if err != nil {
		return l, ids, fmt.Errorf("read segment IDs: %w", err)
	}
	l.entryCount = len(content) / idEntryBytes
	order := binary.LittleEndian
	for entry := range slices.Chunk(content[:l.entryCount*idEntryBytes], idEntryBytes) {
		if crc32.Update(l.checksumSeed, castagnoli, entry[:segmentIDBytes]) == order.Uint32(entry[segmentIDBytes:]) {
			ledgers := chain.Range{First: chain.Sequence(order.Uint32(entry)), Last: chain.Sequence(order.Uint32(entry[4:]))}
			ids[chain.SegmentID{Range: ledgers, Digest: order.Uint64(entry[8:])}] = true
		}
	}
	return l, ids, nil
}

// WriteSegmentIDs durably replaces the log with the given name by ids.
func WriteSegmentIDs(fileSystem vfs.FS, directory, name, nodeID string, ids []chain.SegmentID) error {
	l, _, _ := OpenSegmentIDLog(fileSystem, directory, name, nodeID) // The present content does not matter.
	l.Invalidate()
	return l.Flush(len(ids), func() []chain.SegmentID { return ids })
}

func (l *SegmentIDLog) encodeSegmentIDs(ids []chain.SegmentID) []byte {
	content, order := make([]byte, 0, len(ids)*idEntryBytes), binary.LittleEndian
	for _, id := range ids {
		content = order.AppendUint64(order.AppendUint32(order.AppendUint32(content, uint32(id.Range.First)), uint32(id.Range.Last)), id.Digest)
		content = order.AppendUint32(content, crc32.Update(l.checksumSeed, castagnoli, content[len(content)-segmentIDBytes:]))
	}
	return content
}

// Add queues ids for the next Flush.
func (l *SegmentIDLog) Add(ids ...chain.SegmentID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsaved = append(l.unsaved, ids...)
}

// Invalidate makes the next Flush replace the file.
func (l *SegmentIDLog) Invalidate() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isInvalid = true
}

// Flush appends the queued IDs. If the file is invalid, or has far more than maxCount entries, it durably replaces it by the result of listIDs.
func (l *SegmentIDLog) Flush(maxCount int, listIDs func() []chain.SegmentID) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.unsaved) > 0 && !l.isInvalid {
		file, err := l.fileSystem.OpenReadWrite(l.path)
		if err == nil {
			_, err = file.WriteAt(l.encodeSegmentIDs(l.unsaved), int64(l.entryCount*idEntryBytes))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			l.isInvalid = !vfs.IsDiskFull(err) // A bad sector fails every write in place.
			return fmt.Errorf("write segment IDs: %w", err)
		}
		l.entryCount += len(l.unsaved)
		l.isInvalid = l.entryCount > 2*maxCount+minStaleEntries
	}
	if l.unsaved = nil; !l.isInvalid {
		return nil
	}
	ids := listIDs()
	if err := vfs.WriteFile(l.fileSystem, l.path, l.encodeSegmentIDs(ids)); err != nil {
		return err
	}
	l.entryCount, l.isInvalid = len(ids), false
	return nil
}

// Sync makes the flushed IDs durable. It does not delay other calls.
func (l *SegmentIDLog) Sync() error {
	if err := syncLog(l.fileSystem, l.path, !l.isEntrySynced.Load()); err != nil {
		l.Invalidate() // A failed sync marks the pages clean, so they must be written again.
		return fmt.Errorf("sync segment IDs: %w", err)
	}
	l.isEntrySynced.Store(true)
	return nil
}

// syncLog syncs the file at path, and with needsEntrySync its directory.
func syncLog(fileSystem vfs.FS, path string, needsEntrySync bool) error {
	file, err := fileSystem.OpenReadWrite(path)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err == nil && needsEntrySync {
		err = fileSystem.SyncDirectory(filepath.Dir(path))
	}
	return err
}
