package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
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

	mutex      sync.Mutex
	entryCount int
	unsaved    []chain.SegmentID
	isInvalid  bool
}

// OpenSegmentIDLog returns the log with name and its intact entries, if they were written with nodeID or previousNodeID.
// It modifies nothing.
// After an error, which may be fs.ErrNotExist, the log is usable and empty.
func OpenSegmentIDLog(fileSystem vfs.FS, directory, name, nodeID, previousNodeID string) (*SegmentIDLog, map[chain.SegmentID]bool, error) {
	l, ids := &SegmentIDLog{fileSystem: fileSystem, path: filepath.Join(directory, name)}, map[chain.SegmentID]bool{}
	l.checksumSeed = crc32.Checksum([]byte(nodeID), castagnoli)
	content, err := vfs.ReadFile(fileSystem, l.path)
	if err != nil {
		return l, ids, fmt.Errorf("read segment IDs: %w", err)
	}
	l.entryCount = len(content) / idEntryBytes
	order, previousSeed := binary.LittleEndian, crc32.Checksum([]byte(previousNodeID), castagnoli)
	for entry := range slices.Chunk(content[:l.entryCount*idEntryBytes], idEntryBytes) {
		hasSeed := func(seed uint32) bool {
			return crc32.Update(seed, castagnoli, entry[:segmentIDBytes]) == order.Uint32(entry[segmentIDBytes:])
		}
		if isCurrent := hasSeed(l.checksumSeed); isCurrent || hasSeed(previousSeed) {
			l.isInvalid = l.isInvalid || !isCurrent
			ledgers := chain.Range{First: chain.Sequence(order.Uint32(entry)), Last: chain.Sequence(order.Uint32(entry[4:]))}
			ids[chain.SegmentID{Range: ledgers, Digest: order.Uint64(entry[8:])}] = true
		}
	}
	return l, ids, nil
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
