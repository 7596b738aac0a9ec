package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	stitchedFileName = "stitched"
	// An entry is the first ledger, the last ledger and the digest of a chain.SegmentID, then their CRC-32C.
	stitchedIDBytes    = 16
	stitchedEntryBytes = stitchedIDBytes + 4
)

// StitchedLog is the file of the IDs of a store's stitched segments. Appends are not synced,
// since the leader sends a lost ID again. It is not safe for concurrent use.
type StitchedLog struct {
	fileSystem vfs.FS
	path       string
	entryCount int
}

// OpenStitchedLog returns the log of directory and its intact entries. It modifies nothing.
// After an error the log is usable and empty.
func OpenStitchedLog(fileSystem vfs.FS, directory string) (*StitchedLog, map[chain.SegmentID]bool, error) {
	l, ids := &StitchedLog{fileSystem: fileSystem, path: filepath.Join(directory, stitchedFileName)}, map[chain.SegmentID]bool{}
	content, err := vfs.ReadFile(fileSystem, l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return l, ids, fmt.Errorf("read the IDs of the stitched segments: %w", err)
	}
	l.entryCount = len(content) / stitchedEntryBytes
	order := binary.LittleEndian
	for entry := range slices.Chunk(content[:l.entryCount*stitchedEntryBytes], stitchedEntryBytes) {
		if crc32.Checksum(entry[:stitchedIDBytes], castagnoli) == order.Uint32(entry[stitchedIDBytes:]) {
			ledgers := chain.Range{First: chain.Sequence(order.Uint32(entry)), Last: chain.Sequence(order.Uint32(entry[4:]))}
			ids[chain.SegmentID{Range: ledgers, Digest: order.Uint64(entry[8:])}] = true
		}
	}
	return l, ids, nil
}

func encodeSegmentIDs(ids []chain.SegmentID) []byte {
	content, order := make([]byte, 0, len(ids)*stitchedEntryBytes), binary.LittleEndian
	for _, id := range ids {
		content = order.AppendUint64(order.AppendUint32(order.AppendUint32(content, uint32(id.Range.First)), uint32(id.Range.Last)), id.Digest)
		content = order.AppendUint32(content, crc32.Checksum(content[len(content)-stitchedIDBytes:], castagnoli))
	}
	return content
}

// GetCount returns the number of entries in the file, those of removed segments included.
func (l *StitchedLog) GetCount() int { return l.entryCount }

// Append adds ids to the file.
func (l *StitchedLog) Append(ids []chain.SegmentID) error {
	file, err := l.fileSystem.OpenReadWrite(l.path)
	if err == nil {
		_, err = file.WriteAt(encodeSegmentIDs(ids), int64(l.entryCount*stitchedEntryBytes))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("write the IDs of the stitched segments: %w", err)
	}
	l.entryCount += len(ids)
	return nil
}

// Replace durably makes ids the only entries.
func (l *StitchedLog) Replace(ids []chain.SegmentID) error {
	err := vfs.WriteFile(l.fileSystem, l.path, encodeSegmentIDs(ids))
	if err == nil {
		l.entryCount = len(ids)
	}
	return err
}
