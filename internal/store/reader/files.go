package reader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
)

const (
	firstChunkBytes = 256 << 10
	chunkBytes      = 1 << 20
	// locateTimeout bounds the wait for peers when a miss only costs a mirror request.
	locateTimeout = time.Second
)

type readFileRequest struct {
	File       archive.File
	Checkpoint chain.Sequence // selects the segment
	Offset     int64
	MaxBytes   int64 // ignored for a derived file, which is computed as a whole
}

type readFileReply struct {
	IsFound   bool
	SizeBytes int64
	Data      []byte
}

var readFileOperation = operation[readFileRequest, readFileReply]{"ReadFile", execution.readFile}

func (e execution) readFile(request *readFileRequest) (*readFileReply, error) {
	var reply readFileReply
	return &reply, e.segments.Read(request.Checkpoint, func(source *segment.Reader) error {
		reply = readFileReply{}
		content, err := source.OpenFile(request.File)
		if errors.Is(err, segment.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		reply.IsFound, reply.SizeBytes = true, content.Size()
		if content.Derived != nil {
			reply.Data = content.Derived[min(request.Offset, reply.SizeBytes):]
		} else if sizeBytes := min(request.MaxBytes, chunkBytes, reply.SizeBytes-request.Offset); sizeBytes > 0 {
			reply.Data = make([]byte, sizeBytes)
			_, err = io.ReadFull(io.NewSectionReader(content, request.Offset, sizeBytes), reply.Data)
		}
		return err
	})
}

// File is an archive file, for http.ServeContent. It is read in chunks, each
// from any replica and verified before it is returned, so it survives the loss
// of a store and holds nothing that needs closing. It is not safe for concurrent use.
type File struct {
	io.ReadSeeker
	SizeBytes int64
	// MemoryBytes is the part of the file that is held in memory at first.
	MemoryBytes int64
	// isArchiveFile is false for a file that needs segment.ConvertFile.
	isArchiveFile bool
}

// chunkedFile is an io.ReaderAt that keeps the latest chunk.
type chunkedFile struct {
	ctx       context.Context
	reader    *Reader
	request   readFileRequest // of chunk
	chunk     []byte
	sizeBytes int64
}

func (f *chunkedFile) load(offset, maxBytes int64) (*readFileReply, error) {
	request := f.request
	request.Offset, request.MaxBytes = offset, maxBytes
	reply, err := readFileOperation.route(f.ctx, f.reader, request.Checkpoint, &request)
	if err == nil {
		f.request, f.chunk = request, reply.Data
	}
	return reply, err
}

// ReadAt is called only within the file, by an io.SectionReader.
func (f *chunkedFile) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		if position < f.request.Offset || position >= f.request.Offset+int64(len(f.chunk)) {
			reply, err := f.load(position, chunkBytes)
			if err == nil && reply.SizeBytes != f.sizeBytes {
				f.chunk = nil
				err = fmt.Errorf("%w: another replica of %s has %d bytes, expected %d", ErrUnavailable, f.request.File.Path(), reply.SizeBytes, f.sizeBytes)
			}
			if err != nil {
				return byteCount, err
			}
		}
		byteCount += copy(buffer[byteCount:], f.chunk[position-f.request.Offset:])
	}
	return byteCount, nil
}

// OpenSegmentFile opens file in the segment that contains checkpoint, whether or
// not that is stitched. It is for workers, which verify what they read with segment.DecodeFile.
func (r *Reader) OpenSegmentFile(ctx context.Context, file archive.File, checkpoint chain.Sequence) (*File, error) {
	content := &chunkedFile{ctx: ctx, reader: r, request: readFileRequest{File: file, Checkpoint: checkpoint}}
	reply, err := content.load(0, firstChunkBytes)
	if err != nil {
		return nil, err
	}
	if !reply.IsFound {
		return nil, fmt.Errorf("%s is %w", file.Path(), ErrNotFound)
	}
	content.sizeBytes = reply.SizeBytes
	return &File{
		ReadSeeker: io.NewSectionReader(content, 0, reply.SizeBytes), SizeBytes: reply.SizeBytes,
		MemoryBytes: int64(len(reply.Data)), isArchiveFile: segment.IsArchiveFile(reply.Data),
	}, nil
}

// OpenArchiveFile opens a file of a stitched checkpoint, or a bucket that one
// references. It may compress the file first. Reads of the file use ctx.
func (r *Reader) OpenArchiveFile(ctx context.Context, file archive.File) (*File, error) {
	if file.Category != archive.CategoryBucket {
		if !file.Checkpoint.IsCheckpoint() {
			return nil, fmt.Errorf("checkpoint %d is %w", file.Checkpoint, ErrNotFound)
		}
		if err := r.CheckSynced(ctx, file.Checkpoint); err != nil {
			return nil, err
		}
		return r.openServedFile(ctx, file, file.Checkpoint)
	}
	checkpoint, err := findStitched(ctx, r, func(within chain.Range) (chain.Sequence, error) {
		var location BucketLocation
		err := findBucketOperation.search(ctx, r, within, &findHashRequest{file.Bucket, within}, location.newMerge(within))
		if err == nil && location.Checkpoint == 0 {
			err = fmt.Errorf("bucket %s is %w up to ledger %d", file.Bucket, ErrNotFound, within.Last)
		}
		return location.Checkpoint, err
	})
	if err != nil {
		return nil, err
	}
	return r.openServedFile(ctx, file, checkpoint)
}

// openServedFile is OpenSegmentFile for the bytes that an archive serves.
func (r *Reader) openServedFile(ctx context.Context, file archive.File, checkpoint chain.Sequence) (*File, error) {
	stored, err := r.OpenSegmentFile(ctx, file, checkpoint)
	if err != nil || stored.isArchiveFile {
		return stored, err
	}
	content := bytes.NewBuffer(make([]byte, 0, stored.SizeBytes))
	if err := segment.ConvertFile(content, stored); err != nil {
		return nil, fmt.Errorf("compress %s: %w", file.Path(), err)
	}
	return &File{ReadSeeker: bytes.NewReader(content.Bytes()), SizeBytes: int64(content.Len()), MemoryBytes: int64(content.Cap())}, nil
}

// ReadSegmentState returns the state file of checkpoint from any segment,
// stitched or not. It asks each store once and reports false if none supplied it.
func (r *Reader) ReadSegmentState(ctx context.Context, checkpoint chain.Sequence) (state []byte, isFound bool) {
	request := &readFileRequest{File: archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, Checkpoint: checkpoint, MaxBytes: chunkBytes}
	readFileOperation.poll(ctx, r, request, func(_ *peer, reply *readFileReply) chain.Range {
		if isFound = reply.IsFound && reply.SizeBytes == int64(len(reply.Data)); isFound {
			state = reply.Data
			return noLedgers
		}
		return allLedgers
	})
	return state, isFound
}

// BucketLocation is a segment that has a bucket.
type BucketLocation struct {
	Checkpoint chain.Sequence // at which the bucket is new
	Address    string         // of the store that holds the segment; empty for this one
}

var (
	allLedgers = chain.Range{First: 1, Last: math.MaxUint32}
	noLedgers  = chain.Range{First: 1}

	// The reply has Checkpoint 0 if the store has no such bucket.
	findBucketOperation = operation[findHashRequest, BucketLocation]{"FindBucket", execution.findBucket}
)

func (e execution) findBucket(request *findHashRequest) (*BucketLocation, error) {
	for checkpoint, err := range e.snapshot.Search(index.NewBucketKey(request.Hash), request.Within, index.Ascending) {
		if err != nil {
			return nil, err
		}
		reply, err := e.readFile(&readFileRequest{File: archive.File{Category: archive.CategoryBucket, Bucket: request.Hash}, Checkpoint: checkpoint})
		if err != nil || reply.IsFound {
			return &BucketLocation{Checkpoint: checkpoint}, err
		}
	}
	return &BucketLocation{}, nil
}

// newMerge returns a mergeFunc that sets l to the first hit.
func (l *BucketLocation) newMerge(within chain.Range) mergeFunc[BucketLocation] {
	return func(source *peer, reply *BucketLocation) chain.Range {
		if reply.Checkpoint == 0 {
			return within
		}
		if l.Checkpoint = reply.Checkpoint; source != nil {
			l.Address = source.Address
		}
		return noLedgers
	}
}

// LocateBucket finds a bucket in any segment, stitched or not. It asks each
// store once and reports false if none has it or answered in time.
func (r *Reader) LocateBucket(ctx context.Context, hash chain.Hash) (location BucketLocation, isFound bool) {
	findBucketOperation.poll(ctx, r, &findHashRequest{hash, allLedgers}, location.newMerge(allLedgers))
	return location, location.Checkpoint != 0
}

// poll is one attempt at a search whose miss proves nothing.
func (o operation[Request, Reply]) poll(ctx context.Context, r *Reader, request *Request, merge mergeFunc[Reply]) {
	if local := r.local.Load(); local != nil {
		_ = o.searchOnce(ctx, r, local, time.Now().Add(locateTimeout), new(allLedgers), request, merge)
	}
}
