package bucketcache

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/vfs"
)

const blockBytes = 256 << 10

var (
	errLost    = errors.New("cached bucket is gone")
	errDamaged = errors.New("damaged on the local disk")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// content describes the bytes of a file.
type content struct {
	sizeBytes int64
	checksums []uint32 // CRC-32C of each block
}

// fileWriter computes the content of a file while it is written.
type fileWriter struct {
	content
	cache   *Cache
	entry   *entry
	attempt int
	file    vfs.File // nil after an error
	abort   context.CancelCauseFunc
}

func (w *fileWriter) close(cause error) {
	if w.file != nil {
		cause, w.file = errors.Join(cause, w.file.Close()), nil
	}
	if cause != nil {
		w.abort(cause)
	}
}

func (w *fileWriter) restart() io.Writer {
	w.close(nil)
	w.content, w.attempt = content{}, w.attempt+1
	w.entry.setProgress(w.attempt, w.content)
	if file, err := w.cache.options.FS.Create(w.entry.path); err != nil {
		w.abort(err)
	} else {
		w.file = file
	}
	return w
}

func (w *fileWriter) Write(data []byte) (int, error) {
	if capacityBytes := w.cache.options.CapacityBytes; w.sizeBytes+int64(len(data)) > capacityBytes {
		w.close(fmt.Errorf("bucket exceeds the cache capacity of %d bytes", capacityBytes))
	}
	if w.file == nil {
		return len(data), nil
	}
	w.cache.progressCount.Add(1)
	for remaining := data; len(remaining) > 0; {
		if w.sizeBytes%blockBytes == 0 {
			w.checksums = append(w.checksums, 0)
		}
		byteCount := min(len(remaining), int(blockBytes-w.sizeBytes%blockBytes))
		checksum := &w.checksums[len(w.checksums)-1]
		*checksum = crc32.Update(*checksum, castagnoli, remaining[:byteCount])
		remaining, w.sizeBytes = remaining[byteCount:], w.sizeBytes+int64(byteCount)
	}
	if _, err := w.file.Write(data); err != nil {
		w.close(err)
	} else if w.sizeBytes-w.entry.progress.Load().sizeBytes >= blockBytes {
		w.entry.setProgress(w.attempt, w.content)
	}
	return len(data), nil
}

func (c *Cache) fetch(ctx context.Context, added *entry) (content, error) {
	if err := c.options.FS.MkdirAll(c.options.Directory); err != nil {
		return content{}, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go c.watchFetches(ctx, abort)
	output := &fileWriter{cache: c, entry: added, abort: abort}
	output.close(c.options.Fetch(activity.WithObserver(ctx, func() { c.progressCount.Add(1) }), added.hash, output.restart))
	return output.content, context.Cause(ctx)
}

// watchFetches calls abort once no fetch has advanced for the stall timeout.
func (c *Cache) watchFetches(ctx context.Context, abort context.CancelCauseFunc) {
	const pollsPerTimeout = 10
	lastCount, idlePollCount := c.progressCount.Load(), 0
	for wait.Sleep(ctx, c.options.StallTimeout/pollsPerTimeout) {
		if count := c.progressCount.Load(); count != lastCount {
			lastCount, idlePollCount = count, 0
		} else if idlePollCount++; idlePollCount == pollsPerTimeout {
			abort(fmt.Errorf("no mirror sent data for %v", c.options.StallTimeout))
		}
	}
}

// File is an open cached bucket. Each block is verified before it is returned.
// It is not safe for concurrent use.
type File struct {
	io.ReadSeeker
	io.Closer
	// ContentTag is equal for files with equal bytes.
	ContentTag string
}

func (c *Cache) openFile(cached *entry) (*File, error) {
	file, err := c.options.FS.Open(cached.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c.discard(cached, err)
	}
	if err != nil {
		return nil, err
	}
	return &File{
		ReadSeeker: io.NewSectionReader(&blockReader{cache: c, entry: cached, file: file, blockIndex: -1}, 0, cached.sizeBytes),
		Closer:     file,
		ContentTag: fmt.Sprintf("%d-%08x", cached.sizeBytes, crc32.Checksum(fmt.Append(nil, cached.checksums), castagnoli)),
	}, nil
}

// discard returns an error that matches errLost, and errDamaged unless the entry was evicted before.
func (c *Cache) discard(damaged *entry, cause error) error {
	if c.evict(func(cached *entry) bool { return cached == damaged }) == 0 {
		return errLost
	}
	err := fmt.Errorf("%w: %s is %w: %w", errLost, damaged.path, errDamaged, cause)
	c.options.ReportDamage(err)
	return err
}

// blockReader is called only within the file, by an io.SectionReader.
type blockReader struct {
	cache      *Cache
	entry      *entry
	file       vfs.File
	block      []byte
	blockIndex int64
}

func (r *blockReader) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		readOffset := offset + int64(byteCount)
		if readOffset/blockBytes != r.blockIndex {
			if err := r.loadBlock(readOffset / blockBytes); err != nil {
				return byteCount, r.cache.discard(r.entry, err)
			}
		}
		byteCount += copy(buffer[byteCount:], r.block[readOffset%blockBytes:])
	}
	return byteCount, nil
}

func (r *blockReader) loadBlock(blockIndex int64) error {
	if r.block == nil {
		r.block = make([]byte, min(blockBytes, r.entry.sizeBytes))
	}
	r.blockIndex = -1
	block, err := r.entry.readBlock(r.file, blockIndex, r.block)
	if err == nil {
		r.block, r.blockIndex = block, blockIndex
	}
	return err
}

// readBlock reads a block of file into buffer, which must have the capacity for it, and verifies it.
func (c content) readBlock(file vfs.File, blockIndex int64, buffer []byte) ([]byte, error) {
	offset := blockIndex * blockBytes
	block := buffer[:min(blockBytes, c.sizeBytes-offset)]
	// A short file must not give io.EOF, which callers would take for its end.
	if byteCount, err := file.ReadAt(block, offset); byteCount < len(block) {
		return nil, fmt.Errorf("read %d of %d bytes at offset %d: %s", byteCount, len(block), offset, err.Error())
	}
	if crc32.Checksum(block, castagnoli) != c.checksums[blockIndex] {
		return nil, fmt.Errorf("checksum mismatch in the block at offset %d", offset)
	}
	return block, nil
}
