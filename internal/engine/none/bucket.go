package none

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const blockBytes = 256 << 10

var blockPool = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// spooledBucket implements [chain.Bucket]. Its content is blocks, as far as
// the engine's memory budget allowed, followed by file.
type spooledBucket struct {
	engine      *Engine
	hash        chain.Hash
	blocks      [][]byte
	memoryBytes int64
	file        *os.File
	fileBytes   int64
}

func (b *spooledBucket) fetch(ctx context.Context) error {
	if err := b.engine.bucketFetches.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.engine.bucketFetches.Release(1)
	if err := b.engine.options.Source.GetBucket(ctx, b.hash, b.replaceContent); err != nil {
		return fmt.Errorf("fetch bucket %s: %w", b.hash, err)
	}
	return nil
}

func (b *spooledBucket) replaceContent(content io.Reader) error {
	b.Release()
	block := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(block)
	for {
		// io.ReadFull would report the end of the content and a truncated download alike.
		var size int
		var readErr error
		for size < len(block) && readErr == nil {
			var count int
			count, readErr = content.Read(block[size:])
			size += count
		}
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		if err := b.appendBlock(block[:size]); err != nil {
			return fmt.Errorf("local disk: spool to %s: %w", b.engine.options.SpoolDirectory, err)
		}
		if readErr != nil {
			return nil
		}
	}
}

func (b *spooledBucket) appendBlock(block []byte) error {
	if b.file == nil {
		if b.engine.memory.TryAcquire(int64(len(block))) {
			b.blocks, b.memoryBytes = append(b.blocks, slices.Clone(block)), b.memoryBytes+int64(len(block))
			return nil
		}
		directory := b.engine.options.SpoolDirectory
		err := os.MkdirAll(directory, 0o700)
		if err != nil {
			return err
		}
		if b.file, err = os.CreateTemp(directory, "bucket-*.tmp"); err != nil {
			return err
		}
		if err := os.Remove(b.file.Name()); err != nil { // No crash leaves the file behind.
			return err
		}
	}
	count, err := b.file.Write(block)
	b.fileBytes += int64(count)
	return err
}

func (b *spooledBucket) Hash() chain.Hash { return b.hash }

func (b *spooledBucket) SizeBytes() int64 { return b.memoryBytes + b.fileBytes }

// WriteTo hashes content that was on disk again, and fails if it changed.
func (b *spooledBucket) WriteTo(destination io.Writer) (int64, error) {
	content := io.Reader(&blockReader{blocks: b.blocks})
	if b.file != nil {
		content = archive.NewBucketReader(io.MultiReader(content, io.NewSectionReader(b.file, 0, b.fileBytes)), b.hash)
	}
	block := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(block)
	count, err := io.CopyBuffer(destination, content, block[:])
	if errors.Is(err, archive.ErrHashMismatch) {
		err = fmt.Errorf("local disk: spooled file in %s changed: %w", b.engine.options.SpoolDirectory, err)
	}
	return count, err
}

func (b *spooledBucket) Release() {
	b.engine.memory.Release(b.memoryBytes)
	if b.file != nil {
		b.file.Close()
	}
	b.blocks, b.memoryBytes, b.file, b.fileBytes = nil, 0, nil, 0
}

// blockReader reads the concatenation of blocks without modifying them.
type blockReader struct {
	blocks [][]byte
	offset int // within blocks[0]
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	if len(r.blocks) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, r.blocks[0][r.offset:])
	if r.offset += count; r.offset == len(r.blocks[0]) {
		r.blocks, r.offset = r.blocks[1:], 0
	}
	return count, nil
}
