// Package statefile persists the small files that only a store has: the checkpoint
// digests and sets of segment IDs. docs/format.md specifies them.
package statefile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	digestFileName = "digests"
	// An entry is the digest, then the CRC-32C of the digest seeded with its index.
	digestEntryBytes = len(chain.Hash{}) + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// DigestLog holds the content digest of each checkpoint, by checkpoint index.
// After a crash it keeps its longest intact prefix. It is safe for concurrent use.
type DigestLog struct {
	fileSystem vfs.FS
	path       string

	flushMutex wait.Mutex
	mutex      sync.RWMutex
	digests    []chain.Hash
	checksum   uint64 // the chain.ComputeDigestChecksum of digests
	// flushedCount is the length of the prefix that the file has.
	flushedCount int
	// isSynced is true if that prefix is durable, and isEntrySynced once this process has synced the file's directory entry.
	isSynced, isEntrySynced bool
	changed                 chan struct{} // closed and replaced by each Append
}

// OpenDigestLog reads the digests of directory. It modifies nothing. After an error the log is usable and empty.
func OpenDigestLog(fileSystem vfs.FS, directory string) (*DigestLog, error) {
	l := &DigestLog{fileSystem: fileSystem, path: filepath.Join(directory, digestFileName), changed: make(chan struct{})}
	content, err := vfs.ReadFile(fileSystem, l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return l, fmt.Errorf("read checkpoint digests: %w; they are fetched again", err)
	}
	l.digests = make([]chain.Hash, 0, len(content)/digestEntryBytes)
	for ; len(content) >= digestEntryBytes; content = content[digestEntryBytes:] {
		digest := content[:len(chain.Hash{})]
		if computeDigestChecksum(len(l.digests), digest) != binary.LittleEndian.Uint32(content[len(digest):]) {
			break
		}
		l.digests = append(l.digests, chain.Hash(digest))
	}
	l.flushedCount, l.checksum = len(l.digests), chain.ComputeDigestChecksum(l.digests)
	return l, nil
}

func computeDigestChecksum(checkpointIndex int, digest []byte) uint32 {
	return crc32.Update(uint32(checkpointIndex), castagnoli, digest)
}

// GetCount returns the number of digests.
func (l *DigestLog) GetCount() int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.digests)
}

// GetChecksum returns the number of digests, and their chain.ComputeDigestChecksum.
func (l *DigestLog) GetChecksum() (count int, checksum uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.digests), l.checksum
}

// GetDigest returns the digest of a checkpoint if the log has it. That of index -1, before genesis, is zero.
func (l *DigestLog) GetDigest(checkpointIndex int) (digest chain.Hash, isKnown bool) {
	digests := l.ListDigests()
	if checkpointIndex >= 0 && checkpointIndex < len(digests) {
		digest = digests[checkpointIndex]
	}
	return digest, checkpointIndex < len(digests)
}

// ListDigests returns all digests. The result is never modified.
func (l *DigestLog) ListDigests() []chain.Hash {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.digests
}

// Clear drops all digests, in memory.
func (l *DigestLog) Clear() { l.Truncate(0) }

// Truncate keeps at most count digests, in memory.
func (l *DigestLog) Truncate(count int) { _ = l.Append(count, nil) } // It fails only if there are fewer.

// WaitForDigest returns the digest of a checkpoint as soon as the log has it.
func (l *DigestLog) WaitForDigest(ctx context.Context, checkpointIndex int) (chain.Hash, error) {
	for {
		l.mutex.RLock()
		if checkpointIndex < len(l.digests) {
			defer l.mutex.RUnlock()
			return l.digests[checkpointIndex], nil
		}
		changed := l.changed
		l.mutex.RUnlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return chain.Hash{}, fmt.Errorf("wait for the digest of checkpoint index %d: %w", checkpointIndex, ctx.Err())
		}
	}
}

// Append replaces the digests from index start on, in memory. start is at most GetCount.
func (l *DigestLog) Append(start int, digests []chain.Hash) error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start < 0 || start > len(l.digests) {
		return fmt.Errorf("checkpoint digests start at index %d, expected at most %d", start, len(l.digests))
	}
	// The leader may send digests that a peer has just supplied. That must not rewrite the file.
	if replaced := l.digests[start:]; slices.Equal(replaced, digests[:min(len(replaced), len(digests))]) {
		digests = digests[len(replaced):]
	} else {
		l.checksum -= chain.ComputeDigestChecksum(replaced)
		l.digests, l.flushedCount = l.digests[:start:start], 0
	}
	l.addDigests(digests)
	return nil
}

// AppendAfter appends digests, in memory, if the log still ends with last. That of an empty log is zero.
func (l *DigestLog) AppendAfter(last chain.Hash, digests []chain.Hash) {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if actual, _ := l.GetDigest(len(l.digests) - 1); actual == last {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.addDigests(digests)
	}
}

// addDigests requires both mutexes.
func (l *DigestLog) addDigests(digests []chain.Hash) {
	l.digests = append(l.digests, digests...)
	l.checksum += chain.ComputeDigestChecksum(digests)
	close(l.changed)
	l.changed = make(chan struct{})
}

// Flush writes the digests that the file lacks, without a sync.
func (l *DigestLog) Flush() error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if l.flushedCount == len(l.digests) {
		return nil
	}
	content := make([]byte, 0, (len(l.digests)-l.flushedCount)*digestEntryBytes)
	for i := l.flushedCount; i < len(l.digests); i++ {
		content = binary.LittleEndian.AppendUint32(append(content, l.digests[i][:]...), computeDigestChecksum(i, l.digests[i][:]))
	}
	open := l.fileSystem.OpenReadWrite
	if l.flushedCount == 0 {
		open = l.fileSystem.Create // The file may have more entries, of another chain.
	}
	file, err := open(l.path)
	if err == nil {
		_, err = file.WriteAt(content, int64(l.flushedCount*digestEntryBytes))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("write checkpoint digests: %w", err)
	}
	l.flushedCount = len(l.digests)
	l.isSynced = false
	return nil
}

// Sync makes the flushed digests durable, and returns their end. It writes nothing if they are durable.
func (l *DigestLog) Sync() (end chain.DigestListEnd, _ error) {
	l.flushMutex.Lock()
	end.Count = l.flushedCount
	end.Last, _ = l.GetDigest(end.Count - 1)
	needsSync := !l.isSynced && l.flushedCount > 0
	needsEntrySync := !l.isEntrySynced
	l.isSynced = true
	l.flushMutex.Unlock() // A slow disk must not delay the leader's next digests.
	if !needsSync {
		return end, nil
	}
	err := syncLog(l.fileSystem, l.path, needsEntrySync)
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if err != nil {
		l.isSynced = false
		return chain.DigestListEnd{}, fmt.Errorf("sync checkpoint digests: %w", err)
	}
	l.isEntrySynced = true
	return end, nil
}
