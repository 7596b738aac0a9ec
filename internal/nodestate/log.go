package nodestate

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

const (
	// An entry starts with a CRC-32C of the rest, seeded with that of the previous entry, and the size of its CBOR payload.
	entryHeaderBytes = 8
	readBufferBytes  = 1 << 20
)

// logPosition is the start of an entry, with the seed of its checksum.
type logPosition struct {
	offset int64
	seed   uint32
}

// Log is an append-only list in a file. After a crash or damage it keeps its longest intact prefix, and
// it has no entry of another node. It holds only offsets in memory, and is safe for concurrent use.
type Log[Item any] struct {
	fileSystem vfs.FS
	path       string

	mutex wait.Mutex
	// positions has one element for each entry, and one for the end.
	positions []logPosition
	count     atomic.Int64
	isSynced  bool
	// isEntrySynced is true once this process has synced the directory entry of the file.
	isEntrySynced bool
}

// OpenLog verifies the log with the given name in directory, which may be absent. It modifies
// nothing. After an error the log is usable, and has the entries before the error.
func OpenLog[Item any](fileSystem vfs.FS, directory, name, nodeID string) (*Log[Item], error) {
	l := &Log[Item]{fileSystem: fileSystem, path: filepath.Join(directory, name), isSynced: true}
	first := logPosition{seed: crc32.Checksum([]byte(nodeID), castagnoli)}
	l.positions = []logPosition{first}
	err := l.scanEntries(first, func(_ []byte, next logPosition) bool {
		l.positions = append(l.positions, next)
		return true
	})
	l.count.Store(int64(len(l.positions) - 1))
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	return l, err
}

// scanEntries calls visit with each intact entry from position on, until it returns false. A header of zeros ends the log.
func (l *Log[Item]) scanEntries(position logPosition, visit func(payload []byte, next logPosition) bool) error {
	file, err := l.fileSystem.Open(l.path)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return err
	}
	remainingBytes := max(sizeBytes-position.offset, 0)
	input := bufio.NewReaderSize(io.NewSectionReader(file, position.offset, remainingBytes), int(min(remainingBytes, readBufferBytes)))
	for position.offset+entryHeaderBytes <= sizeBytes {
		var header [entryHeaderBytes]byte
		if _, err := io.ReadFull(input, header[:]); err != nil {
			return fmt.Errorf("read %s: %w", l.path, err)
		}
		if header == [entryHeaderBytes]byte{} {
			return nil
		}
		payloadBytes := int64(binary.LittleEndian.Uint32(header[4:]))
		next := logPosition{offset: position.offset + entryHeaderBytes + payloadBytes, seed: binary.LittleEndian.Uint32(header[:])}
		if next.offset > sizeBytes {
			return l.newDamageError(position)
		}
		payload := make([]byte, payloadBytes)
		if _, err := io.ReadFull(input, payload); err != nil {
			return fmt.Errorf("read %s: %w", l.path, err)
		}
		if crc32.Update(crc32.Update(position.seed, castagnoli, header[4:]), castagnoli, payload) != next.seed {
			return l.newDamageError(position)
		}
		if !visit(payload, next) {
			return nil
		}
		position = next
	}
	return nil
}

func (l *Log[Item]) newDamageError(position logPosition) error {
	return fmt.Errorf("%s: %w at offset %d; the rest is restored from the other members", l.path, ErrDamaged, position.offset)
}

// GetCount returns the number of items. It never waits for the disk.
func (l *Log[Item]) GetCount() int { return int(l.count.Load()) }

// Read returns at most maxCount items from index start on. If one has been damaged
// since OpenLog, it returns those before it with an error, and the log then ends there.
func (l *Log[Item]) Read(start, maxCount int) (items []Item, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expectedCount := min(maxCount, l.GetCount()-start)
	if start < 0 || expectedCount <= 0 {
		return nil, nil
	}
	var decodeError error
	err := l.scanEntries(l.positions[start], func(payload []byte, _ logPosition) bool {
		var item Item
		decodeError = transport.Codec{}.Unmarshal(payload, &item)
		if decodeError != nil {
			return false
		}
		items = append(items, item)
		return len(items) < expectedCount
	})
	if len(items) == expectedCount {
		return items, nil
	}
	end := start + len(items)
	if errors.Is(err, fs.ErrNotExist) {
		end = 0
	}
	err = errors.Join(err, decodeError)
	if err == nil {
		err = l.newDamageError(l.positions[end])
	}
	l.truncate(end)
	return items, err
}

func (l *Log[Item]) truncate(count int) {
	l.positions = l.positions[:count+1]
	l.count.Store(int64(count))
}

// Append replaces the items from index start on, without a sync. start is at most GetCount. After a write error the log ends at start.
func (l *Log[Item]) Append(start int, items []Item) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start < 0 || start > l.GetCount() {
		return fmt.Errorf("append to %s at index %d, expected at most %d", l.path, start, l.GetCount())
	}
	l.truncate(start)
	first, positions := l.positions[start], l.positions
	var content []byte
	for _, item := range items {
		payload, err := transport.Codec{}.Marshal(item)
		if err != nil {
			return fmt.Errorf("encode an entry of %s: %w", l.path, err)
		}
		entry := append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...)
		checksum := crc32.Update(positions[len(positions)-1].seed, castagnoli, entry)
		content = append(binary.LittleEndian.AppendUint32(content, checksum), entry...)
		positions = append(positions, logPosition{offset: first.offset + int64(len(content)), seed: checksum})
	}
	file, err := l.fileSystem.OpenReadWrite(l.path)
	if err == nil {
		_, err = file.WriteAt(append(content, make([]byte, entryHeaderBytes)...), first.offset)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("append to %s: %w", l.path, err)
	}
	l.positions = positions
	l.count.Store(int64(len(positions) - 1))
	l.isSynced = false
	return nil
}

// Sync makes the appended items durable. It does no I/O if there are none.
func (l *Log[Item]) Sync() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSynced {
		return nil
	}
	file, err := l.fileSystem.OpenReadWrite(l.path)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err == nil && !l.isEntrySynced {
		err = l.fileSystem.SyncDirectory(filepath.Dir(l.path))
	}
	if err != nil {
		return fmt.Errorf("sync %s: %w", l.path, err)
	}
	l.isSynced = true
	l.isEntrySynced = true
	return nil
}
