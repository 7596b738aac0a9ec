package bucketcache

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"ledgersync/internal/chain"
	"ledgersync/internal/vfs"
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
	cache *Cache
	path  string
	file  vfs.File // nil after an error
	stall *time.Timer
	abort context.CancelCauseFunc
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
	w.content = content{}
	if file, err := w.cache.options.FS.Create(w.path); err != nil {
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
	w.stall.Reset(w.cache.options.StallTimeout)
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
	}
	return len(data), nil
}

func (c *Cache) fetch(hash chain.Hash, path string) (content, error) {
	if err := c.options.FS.MkdirAll(c.options.Directory); err != nil {
		return content{}, err
	}
	ctx, abort := context.WithCancelCause(c.ctx)
	defer abort(nil)
	stall := time.AfterFunc(c.options.StallTimeout, func() { abort(fmt.Errorf("no mirror sent data for %v", c.options.StallTimeout)) })
	defer stall.Stop()
	output := &fileWriter{cache: c, path: path, stall: stall, abort: abort}
	output.close(c.options.Fetch(ctx, hash, output.restart, func() { stall.Reset(c.options.StallTimeout) }))
	return output.content, context.Cause(ctx)
}

// File is an open cached bucket. Each block is verified before it is returned.
// It is not safe for concurrent use.
type File struct {
	io.ReadSeeker
	io.Closer
	// ContentTag is equal for files with equal bytes. Mirrors compress a bucket differently.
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
		position := offset + int64(byteCount)
		if position/blockBytes != r.blockIndex {
			if err := r.loadBlock(position / blockBytes); err != nil {
				return byteCount, r.cache.discard(r.entry, err)
			}
		}
		byteCount += copy(buffer[byteCount:], r.block[position%blockBytes:])
	}
	return byteCount, nil
}

func (r *blockReader) loadBlock(blockIndex int64) error {
	if r.block == nil {
		r.block = make([]byte, min(blockBytes, r.entry.sizeBytes))
	}
	offset := blockIndex * blockBytes
	r.block, r.blockIndex = r.block[:min(blockBytes, r.entry.sizeBytes-offset)], -1
	// A short file must not give io.EOF, which callers would take for its end.
	if byteCount, err := r.file.ReadAt(r.block, offset); byteCount < len(r.block) {
		return fmt.Errorf("read %d of %d bytes at offset %d: %s", byteCount, len(r.block), offset, err.Error())
	}
	if crc32.Checksum(r.block, castagnoli) != r.entry.checksums[blockIndex] {
		return fmt.Errorf("checksum mismatch in the block at offset %d", offset)
	}
	r.blockIndex = blockIndex
	return nil
}
