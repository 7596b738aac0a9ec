package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

const (
	spoolBlockBytes = 128 << 10
)

var blockPool = sync.Pool{New: func() any { return new([spoolBlockBytes]byte) }}

// spoolFileCount numbers the files of all spoolers.
var spoolFileCount atomic.Uint64

// spooler holds segments until they are uploaded: in memory as far as budget allows, and otherwise on disk.
type spooler struct {
	fs        vfs.FS
	directory string
	budget    *byteBudget
	problems  *problemSet
}

// spoolBlock is spoolBlockBytes of a spool. Without memory, it is in the file at fileOffset.
type spoolBlock struct {
	memory     *[spoolBlockBytes]byte
	fileOffset int64
}

// spool is the bytes of one segment or object. It is written by one goroutine, and then read by any number.
type spool struct {
	*spooler
	ctx       context.Context
	blocks    []spoolBlock
	sizeBytes int64
	file      vfs.File
	fileBytes int64
	// prefix precedes a segment in its upload.
	prefix []byte
	// objects holds the large buckets of a segment, which a store needs first.
	objects map[segment.ObjectID]*spool
	// objectWriters counts the goroutines that are still writing objects, or waiting for remoteObjects to write the end of the segment.
	objectWriters sync.WaitGroup
	// remoteObjects holds those that a store makes itself.
	remoteObjects []*remoteBucket
	// clonedObjects holds those that are still arriving from a clone source. The spool does not own them.
	clonedObjects []*clonedObject
}

// newSpool returns an empty spool. ctx bounds the wait for disk space.
func (s *spooler) newSpool(ctx context.Context) *spool { return &spool{spooler: s, ctx: ctx} }

// addObject returns an empty spool for an object of the segment in s, which owns it.
func (s *spool) addObject(id segment.ObjectID) *spool {
	if s.objects == nil {
		s.objects = map[segment.ObjectID]*spool{}
	}
	s.objects[id] = s.newSpool(s.ctx)
	return s.objects[id]
}

// prefixedSpool is an io.ReaderAt of the prefix of a spool and then its content.
type prefixedSpool struct{ *spool }

func (s prefixedSpool) getSizeBytes() int64 { return int64(len(s.prefix)) + s.sizeBytes }

func (s prefixedSpool) ReadAt(buffer []byte, offset int64) (int, error) {
	prefixBytes := int64(len(s.prefix))
	prefixCount := copy(buffer, s.prefix[min(offset, prefixBytes):])
	count, err := s.spool.ReadAt(buffer[prefixCount:], max(offset-prefixBytes, 0))
	return prefixCount + count, err
}

// Write waits while both the memory budget and the disk are full.
func (s *spool) Write(content []byte) (int, error) {
	for rest := content; len(rest) > 0; {
		index, offset := int(s.sizeBytes/spoolBlockBytes), s.sizeBytes%spoolBlockBytes
		piece := rest[:min(int64(len(rest)), spoolBlockBytes-offset)]
		if index == len(s.blocks) {
			s.blocks = append(s.blocks, spoolBlock{fileOffset: s.fileBytes})
		}
		if err := s.writePiece(&s.blocks[index], offset, piece); err != nil {
			return len(content) - len(rest), err
		}
		s.sizeBytes += int64(len(piece))
		rest = rest[len(piece):]
	}
	return len(content), nil
}

// writePiece waits while the disk is full.
func (s *spool) writePiece(block *spoolBlock, offset int64, piece []byte) (err error) {
	hasFailed := false
	isDone := wait.Retry(s.ctx, wait.Constant(retryInterval), func() bool {
		err = s.tryWritePiece(block, offset, piece)
		if err == nil || !vfs.IsDiskFull(err) {
			return true
		}
		hasFailed = true
		s.problems.raiseProblem(problemDiskFull, err)
		return false
	})
	if !isDone {
		return context.Cause(s.ctx)
	}
	if hasFailed && err == nil {
		s.problems.clearProblem(problemDiskFull)
	}
	return err
}

func (s *spool) tryWritePiece(block *spoolBlock, offset int64, piece []byte) error {
	if offset == 0 && s.budget.tryReserveBytes(spoolBlockBytes) {
		block.memory = blockPool.Get().(*[spoolBlockBytes]byte)
	}
	if block.memory != nil {
		copy(block.memory[offset:], piece)
		return nil
	}
	if err := s.writeToFile(piece, block.fileOffset+offset); err != nil {
		return fmt.Errorf("spool a segment in %s: %w", s.directory, err)
	}
	return nil
}

func (s *spool) writeToFile(piece []byte, offset int64) error {
	if s.file == nil {
		// The file is removed at once, so that no crash leaves it behind.
		path := filepath.Join(s.directory, fmt.Sprint("spool-", spoolFileCount.Add(1), vfs.TemporarySuffix))
		if err := s.fs.MkdirAll(s.directory); err != nil {
			return err
		}
		file, err := s.fs.Create(path)
		if err != nil {
			return err
		}
		if err := s.fs.Remove(path); err != nil {
			return errors.Join(err, file.Close())
		}
		s.file = file
	}
	_, err := s.file.WriteAt(piece, offset)
	if err == nil {
		s.fileBytes = offset + int64(len(piece))
	}
	return err
}

// ReadAt implements io.ReaderAt.
func (s *spool) ReadAt(buffer []byte, spoolOffset int64) (int, error) {
	count := 0
	for count < len(buffer) {
		if spoolOffset >= s.sizeBytes {
			return count, io.EOF
		}
		block, offset := s.blocks[spoolOffset/spoolBlockBytes], spoolOffset%spoolBlockBytes
		piece := buffer[count:][:min(int64(len(buffer)-count), spoolBlockBytes-offset, s.sizeBytes-spoolOffset)]
		if block.memory != nil {
			copy(piece, block.memory[offset:])
		} else if readCount, err := s.file.ReadAt(piece, block.fileOffset+offset); readCount < len(piece) {
			return count, fmt.Errorf("read a spooled segment in %s: %w", s.directory, err)
		}
		count += len(piece)
		spoolOffset += int64(len(piece))
	}
	return count, nil
}

// release frees the memory and the file.
func (s *spool) release() {
	s.objectWriters.Wait()
	for _, object := range s.objects {
		object.release()
	}
	for _, block := range s.blocks {
		if block.memory != nil {
			blockPool.Put(block.memory)
			s.budget.releaseBytes(spoolBlockBytes)
		}
	}
	if s.file != nil {
		_ = s.file.Close() // its content is no longer needed
	}
}
