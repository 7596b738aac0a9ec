package segment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minlz"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ArchiveLayout describes the gzip file that an archive serves for a bucket that is stored as a MinLZ stream.
// With it any part of a file of independent blocks can be computed by itself. See journal/archive-layouts.md.
type ArchiveLayout struct {
	// DeflateVersion is the version of the library that has compressed it.
	DeflateVersion string
	// StoredBytes, ContentBytes and FileBytes are the sizes of the stream, the bucket and the gzip file.
	StoredBytes, ContentBytes, FileBytes int64
	// IsVerbatim means that the stream is the gzip file itself, as in format 2. The blocks then only tie its bytes to the proof of its hash.
	IsVerbatim bool
	// The other fields are empty for a MinLZ stream of a bucket of up to archive.MaxSerialBucketBytes.
	Header, Trailer []byte
	Blocks          []ArchiveBlock
}

var getDeflateVersion = sync.OnceValue(func() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, module := range info.Deps {
			if strings.HasSuffix(module.Path, "/klauspost/compress") {
				return module.Version
			}
		}
	}
	return ""
})

// IsOfThisBuild reports whether this process compresses as the one that has measured l.
func (l *ArchiveLayout) IsOfThisBuild() bool { return l.DeflateVersion == getDeflateVersion() }

// ArchiveBlock is archive.IndependentBlockBytes of a bucket, or its end.
type ArchiveBlock struct {
	// StoredEnd and FileEnd are the offsets at which it ends in the stream and in the gzip file.
	StoredEnd, FileEnd int64
	// Checksum is that of its bytes in the gzip file.
	Checksum uint32
}

// MeasureArchiveFile compresses the bucket in stored and discards the result. statedBytes, the bucket's size, selects
// the gzip writer. Content without hash matches ErrCorrupt; an error of stored or ctx is passed on.
func MeasureArchiveFile(ctx context.Context, stored io.Reader, hash chain.Hash, statedBytes int64) (*ArchiveLayout, error) {
	source, hasher := &countingSource{source: stored}, sha256.New()
	recorder := &layoutRecorder{hasBlocks: statedBytes > archive.MaxSerialBucketBytes}
	recorder.layout.DeflateVersion = getDeflateVersion()
	compressor := archive.NewBucketCompressor(recorder, statedBytes)
	// The decoder reads no further than the end of a block of the stream, and a block of the file ends with one of those.
	decoder := minlz.NewReader(source, minlz.ReaderMaxBlockSize(streamBlockBytes))
	layout, content := &recorder.layout, make([]byte, archive.IndependentBlockBytes)
	var storedEnds []int64
	var err error
	for err == nil && ctx.Err() == nil {
		var count int
		if count, err = fillBuffer(decoder, content); count > 0 {
			hasher.Write(content[:count])
			_, _ = compressor.Write(content[:count]) // recorder never fails.
			layout.ContentBytes, storedEnds = layout.ContentBytes+int64(count), append(storedEnds, source.offset)
		}
	}
	_ = compressor.Close() // likewise
	switch actual := chain.Hash(hasher.Sum(nil)); {
	case ctx.Err() != nil || source.err != nil:
		return nil, cmp.Or(ctx.Err(), source.err)
	case err != io.EOF: //nolint:errorlint // a wrapped io.EOF is a truncation
		return nil, newCorruptionError("bucket %s: %v", hash, err)
	case actual != hash:
		return nil, newCorruptionError("bucket %s: %v: actual %s", hash, archive.ErrHashMismatch, actual)
	}
	if layout.StoredBytes = source.offset; recorder.hasBlocks {
		layout.Blocks = layout.Blocks[:len(storedEnds)] // The last write was the trailer.
		for index, end := range storedEnds {
			layout.Blocks[index].StoredEnd = end
		}
	}
	return layout, nil
}

// MeasureVerbatimFile is MeasureArchiveFile for a bucket that is stored as its gzip file.
func MeasureVerbatimFile(ctx context.Context, stored io.Reader, hash chain.Hash) (*ArchiveLayout, error) {
	layout := &ArchiveLayout{DeflateVersion: getDeflateVersion(), IsVerbatim: true}
	source, block := &countingSource{source: stored}, make([]byte, archive.IndependentBlockBytes)
	readBlock := func() ([]byte, bool) {
		count, _ := fillBuffer(source, block) // source keeps the error.
		if count == 0 || source.err != nil || ctx.Err() != nil {
			return nil, false
		}
		checksum := crc32.Checksum(block[:count], castagnoliTable)
		layout.Blocks = append(layout.Blocks, ArchiveBlock{StoredEnd: source.offset, FileEnd: source.offset, Checksum: checksum})
		return block[:count], true
	}
	err := DecodeFile(&pullReader{next: readBlock}, func(content io.Reader) (err error) {
		layout.ContentBytes, err = io.Copy(io.Discard, archive.NewBucketReader(content, hash))
		return err
	})
	if readError := cmp.Or(ctx.Err(), source.err); readError != nil {
		return nil, readError
	} else if err != nil {
		return nil, newCorruptionError("bucket %s: %v", hash, err)
	}
	layout.StoredBytes, layout.FileBytes = source.offset, source.offset
	return layout, nil
}

// countingSource keeps the offset of source, and any error but its end.
type countingSource struct {
	source io.Reader
	offset int64
	err    error
}

func (s *countingSource) Read(buffer []byte) (int, error) {
	count, err := s.source.Read(buffer)
	if s.offset += int64(count); err != nil && err != io.EOF { // A wrapped io.EOF is a truncation.
		s.err = err
	}
	return count, err
}

// layoutRecorder is the destination of a gzip writer. With hasBlocks, it takes each write after the first for a block and the trailer.
type layoutRecorder struct {
	hasBlocks bool
	layout    ArchiveLayout
}

func (r *layoutRecorder) Write(data []byte) (int, error) {
	const maxTrailerBytes = 64
	l := &r.layout
	switch l.FileBytes += int64(len(data)); {
	case !r.hasBlocks:
	case l.Header == nil:
		l.Header = bytes.Clone(data)
	default:
		l.Blocks = append(l.Blocks, ArchiveBlock{FileEnd: l.FileBytes, Checksum: crc32.Checksum(data, castagnoliTable)})
		l.Trailer = bytes.Clone(data[:min(len(data), maxTrailerBytes)])
	}
	return len(data), nil
}

// ArchiveReaderBytesPerBlock is the memory of an ArchiveReader for each block that it computes at once.
const ArchiveReaderBytesPerBlock = 5 << 20

// ArchiveReader is an io.ReaderAt of the gzip file of a layout with blocks. It is not safe for concurrent use.
type ArchiveReader struct {
	layout        *ArchiveLayout
	stored        io.ReaderAt
	maxBlockCount int
	// window holds the blocks of the file from the one at index first.
	first  int
	window [][]byte
}

// NewArchiveReader returns the file of the stream in stored. During sequential reads it computes up to maxBlockCount blocks at once.
// A block that differs from the measured one gives ErrCorrupt.
func NewArchiveReader(layout *ArchiveLayout, stored io.ReaderAt, maxBlockCount int) *ArchiveReader {
	return &ArchiveReader{layout: layout, stored: stored, maxBlockCount: maxBlockCount}
}

// ReadAt implements io.ReaderAt.
func (r *ArchiveReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) {
		rest, err := r.readRestOfPart(offset + int64(count))
		if err != nil {
			return count, err
		}
		count += copy(buffer[count:], rest)
	}
	return count, nil
}

// readRestOfPart returns the header, block or trailer that contains offset, from there.
func (r *ArchiveReader) readRestOfPart(offset int64) ([]byte, error) {
	l := r.layout
	index, _ := slices.BinarySearchFunc(l.Blocks, offset+1, func(block ArchiveBlock, end int64) int { return cmp.Compare(block.FileEnd, end) })
	switch {
	case offset >= l.FileBytes:
		return nil, io.EOF
	case offset < int64(len(l.Header)):
		return l.Header[offset:], nil
	case len(l.Blocks) == 0:
		return nil, errors.New("the layout of a bucket has no blocks")
	case index == len(l.Blocks):
		return l.Trailer[int64(len(l.Trailer))-(l.FileBytes-offset):], nil
	case index < r.first || index >= r.first+len(r.window):
		if err := r.computeWindow(index); err != nil {
			return nil, err
		}
	}
	block := r.window[index-r.first]
	return block[int64(len(block))-(l.Blocks[index].FileEnd-offset):], nil
}

// computeWindow doubles the window if first follows it, so that a short range costs one block.
func (r *ArchiveReader) computeWindow(first int) error {
	blockCount := 1
	if first == r.first+len(r.window) {
		blockCount = max(min(2*len(r.window), r.maxBlockCount, len(r.layout.Blocks)-first), 1)
	}
	window := make([][]byte, blockCount)
	var group errgroup.Group
	var err error
	for index := first; index < first+blockCount && err == nil; index++ {
		var start int64
		if index > 0 {
			start = r.layout.Blocks[index-1].StoredEnd
		}
		stored := make([]byte, r.layout.Blocks[index].StoredEnd-start)
		if _, err = io.ReadFull(io.NewSectionReader(r.stored, start, int64(len(stored))), stored); err == nil {
			group.Go(func() (err error) {
				window[index-first], err = r.layout.computeBlock(index, stored)
				return err
			})
		}
	}
	if blockErr := group.Wait(); err != nil || blockErr != nil {
		return fmt.Errorf("compress a bucket from block %d: %w", first, cmp.Or(err, blockErr))
	}
	r.first, r.window = first, window
	return nil
}

func (l *ArchiveLayout) compressBlock(index int, stored []byte) ([]byte, error) {
	content := make([]byte, min(archive.IndependentBlockBytes, l.ContentBytes-int64(index)*archive.IndependentBlockBytes))
	decoder := minlz.NewReader(bytes.NewReader(stored), minlz.ReaderMaxBlockSize(streamBlockBytes), minlz.ReaderIgnoreStreamIdentifier())
	if _, err := io.ReadFull(decoder, content); err != nil {
		return nil, newCorruptionError("block %d: %v", index, err)
	}
	return archive.CompressIndependentBlock(content), nil
}

func (l *ArchiveLayout) computeBlock(index int, stored []byte) (block []byte, err error) {
	if l.IsVerbatim {
		block = stored
	} else if block, err = l.compressBlock(index, stored); err != nil {
		return nil, err
	}
	if expected, actual := l.Blocks[index].Checksum, crc32.Checksum(block, castagnoliTable); actual != expected {
		return nil, newCorruptionError("checksum of block %d: expected %08x, actual %08x", index, expected, actual)
	}
	return block, nil
}
