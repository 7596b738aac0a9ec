// Package spill holds the data of slow clients in temporary files, so that they keep no memory.
package spill

import (
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"ledgersync/internal/platform/machine"
)

const (
	// All queues take at most the spare disk space over spareDivisor, and at most maxTotalBytes.
	spareDivisor  = 4
	maxTotalBytes = 2 << 30
	maxQueueBytes = 256 << 20
	// descriptorDivisor limits the files to a share of the process's descriptors.
	descriptorDivisor = 8
	// blockBytes is the largest unit that has a checksum, and the memory of a queue's reader.
	blockBytes = 16 << 10
)

var (
	errNoSpace = errors.New("the temporary files of slow clients have reached their limit")
	errDamaged = errors.New("a block of a temporary file does not have its checksum")
)

// File is a temporary file that Close deletes.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Disk is where a Space keeps its files.
type Disk interface {
	CreateTemporaryFile() (File, error)
	GetSpareBytes() int64
}

// Space bounds the files of its queues. It is safe for concurrent use.
type Space struct {
	disk                 Disk
	maxFileCount         int64
	usedBytes, fileCount atomic.Int64
}

// NewSpace returns an empty Space.
func NewSpace(disk Disk) *Space {
	return &Space{disk: disk, maxFileCount: int64(machine.GetDescriptorLimit() / descriptorDivisor)}
}

type block struct{ sizeBytes, checksum uint32 }

// Queue is a pipe whose writer never waits for its reader. One goroutine may write while another reads.
type Queue struct {
	space *Space

	// These belong to the writer. The reader uses file only after a block has been added.
	file                     File
	writtenBytes, limitBytes int64

	// These belong to the reader.
	readOffset     int64
	buffer, unread []byte

	changed  *sync.Cond // Its lock guards the fields below.
	blocks   []block    // not read yet
	hasEnded bool
}

// NewQueue returns an empty queue, and does not access the disk. The caller must call Release.
func (s *Space) NewQueue() *Queue { return &Queue{space: s, changed: sync.NewCond(new(sync.Mutex))} }

// Write appends data. After an error, the first writtenBytes are still readable.
func (q *Queue) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		content := data[writtenBytes:min(writtenBytes+blockBytes, len(data))]
		if err := q.appendBlock(content); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(content)
	}
	return writtenBytes, nil
}

func (q *Queue) createFile() error {
	var file File
	err := errNoSpace
	if q.space.fileCount.Add(1) <= q.space.maxFileCount {
		file, err = q.space.disk.CreateTemporaryFile()
	}
	if err != nil {
		q.space.fileCount.Add(-1)
		return err
	}
	q.file, q.limitBytes = file, min(q.space.disk.GetSpareBytes()/spareDivisor, maxTotalBytes)
	return nil
}

func (q *Queue) appendBlock(content []byte) error {
	if q.file == nil {
		if err := q.createFile(); err != nil {
			return err
		}
	}
	sizeBytes, err := int64(len(content)), errNoSpace
	if q.space.usedBytes.Add(sizeBytes) <= q.limitBytes && q.writtenBytes+sizeBytes <= maxQueueBytes {
		_, err = q.file.WriteAt(content, q.writtenBytes)
	}
	if err != nil {
		q.space.usedBytes.Add(-sizeBytes)
		return err
	}
	q.writtenBytes += sizeBytes
	q.changed.L.Lock()
	defer q.changed.L.Unlock()
	q.blocks = append(q.blocks, block{uint32(sizeBytes), crc32.ChecksumIEEE(content)})
	q.changed.Signal()
	return nil
}

// CloseWrite makes Read return io.EOF after the written bytes.
func (q *Queue) CloseWrite() {
	q.changed.L.Lock()
	defer q.changed.L.Unlock()
	q.hasEnded = true
	q.changed.Signal()
}

func (q *Queue) takeBlock() (next block, isFound bool) {
	q.changed.L.Lock()
	defer q.changed.L.Unlock()
	for len(q.blocks) == 0 && !q.hasEnded {
		q.changed.Wait()
	}
	if isFound = len(q.blocks) > 0; isFound {
		next, q.blocks = q.blocks[0], q.blocks[1:]
	}
	return next, isFound
}

// Read waits for data or for CloseWrite. It must not be called after an error.
func (q *Queue) Read(buffer []byte) (int, error) {
	if len(q.unread) == 0 {
		next, isFound := q.takeBlock()
		if !isFound {
			return 0, io.EOF
		}
		if q.buffer == nil {
			q.buffer = make([]byte, blockBytes)
		}
		content := q.buffer[:next.sizeBytes]
		if _, err := q.file.ReadAt(content, q.readOffset); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if crc32.ChecksumIEEE(content) != next.checksum {
			return 0, errDamaged
		}
		q.unread, q.readOffset = content, q.readOffset+int64(len(content))
	}
	count := copy(buffer, q.unread)
	q.unread = q.unread[count:]
	return count, nil
}

// Release deletes the file. No other call may be in progress or follow.
func (q *Queue) Release() {
	if q.file != nil {
		_ = q.file.Close() // Its content is no longer needed.
		q.space.fileCount.Add(-1)
		q.space.usedBytes.Add(-q.writtenBytes)
	}
}
