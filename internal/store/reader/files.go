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
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/derivation"
	"ledgersync/internal/store/segmentstore"
)

const (
	firstChunkBytes = 256 << 10
	chunkBytes      = 1 << 20
	// locateTimeout bounds the wait for peers when a miss only costs a mirror request.
	locateTimeout = firstAttemptTimeout
)

type readFileRequest struct {
	File       archive.File
	Checkpoint chain.Sequence // selects the segment
	Scope      segmentstore.Scope
	Offset     int64
	MaxBytes   int64 // ignored for a derived file, which is computed as a whole
	// KeepsDamage selects segmentstore.Store.PeekFile.
	KeepsDamage bool
	// ChecksMerges asks for segmentstore.Store.CheckMerges first.
	ChecksMerges bool
}

type readFileReply struct {
	IsFound       bool
	SizeBytes     int64
	Data          []byte
	Merge         *segment.BucketInfo // replaces SizeBytes and Data for a bucket that is a merge of others
	UnprovenCause string              // as in File
}

var readFileOperation = operation[readFileRequest, readFileReply]{"ReadFile", execution.readFile}

func (e execution) readFile(request *readFileRequest) (*readFileReply, error) {
	var reply readFileReply
	read := e.segments.ReadFile
	if request.KeepsDamage {
		read = e.segments.PeekFile
	}
	var unprovenCause string
	if request.ChecksMerges {
		var err error
		if unprovenCause, err = e.segments.CheckMerges(e.ctx, request.Checkpoint); err != nil {
			return nil, err
		}
	}
	ctx := segment.WithBucketAdmission(e.ctx, e.reader.admitBucketDerivation)
	err := read(ctx, request.Scope, request.Checkpoint, request.File, func(content segment.File) (err error) {
		if reply = (readFileReply{IsFound: true, Merge: content.External, UnprovenCause: unprovenCause}); reply.Merge != nil {
			return nil
		}
		if reply.SizeBytes = content.Size(); content.Derived != nil {
			reply.Data = content.Derived[min(request.Offset, reply.SizeBytes):]
		} else if sizeBytes := min(request.MaxBytes, chunkBytes, reply.SizeBytes-request.Offset); sizeBytes > 0 {
			reply.Data = make([]byte, sizeBytes)
			_, err = io.ReadFull(io.NewSectionReader(content, request.Offset, sizeBytes), reply.Data)
		}
		return err
	})
	if errors.Is(err, segment.ErrNotFound) {
		return &readFileReply{}, nil
	}
	return &reply, err
}

// Access is how the caller will read a File.
type Access = derivation.Access

// The kinds of access. All but AccessRandom allow a File without a ReadSeeker.
const (
	AccessRandom     = derivation.AccessRandom
	AccessSequential = derivation.AccessSequential
	AccessSize       = derivation.AccessSize
)

// File is an archive file, for http.ServeContent. It is read in chunks, each
// from any replica and verified before it is returned, so it survives the loss
// of a store and holds nothing that needs closing. It is not safe for concurrent use.
type File struct {
	io.ReadSeeker
	SizeBytes int64
	// WriteStream, if not nil, replaces ReadSeeker and SizeBytes; see derivation.File. With AccessSize all three may be unset.
	WriteStream func(io.Writer) error
	// MemoryBytes is the part of the file that is held in memory at first.
	MemoryBytes int64
	// UnprovenCause, unless it is empty, is why the pending merges of a state file have no proof.
	UnprovenCause string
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
		fileOffset := offset + int64(byteCount)
		if fileOffset < f.request.Offset || fileOffset >= f.request.Offset+int64(len(f.chunk)) {
			reply, err := f.load(fileOffset, chunkBytes)
			if err == nil && reply.SizeBytes != f.sizeBytes {
				f.chunk = nil
				err = fmt.Errorf("%w: another replica of %s has %d bytes, expected %d", ErrUnavailable, f.request.File.Path(), reply.SizeBytes, f.sizeBytes)
			}
			if err != nil {
				return byteCount, err
			}
		}
		byteCount += copy(buffer[byteCount:], f.chunk[fileOffset-f.request.Offset:])
	}
	return byteCount, nil
}

// openStoredFile opens the file of request, or describes a bucket that is a merge.
func (r *Reader) openStoredFile(ctx context.Context, request readFileRequest) (*File, *segment.BucketInfo, error) {
	content := &chunkedFile{ctx: ctx, reader: r, request: request}
	reply, err := content.load(0, firstChunkBytes)
	switch {
	case err != nil:
		return nil, nil, err
	case !reply.IsFound:
		return nil, nil, fmt.Errorf("%s is %w", request.File.Path(), ErrNotFound)
	case reply.Merge != nil:
		return nil, reply.Merge, nil
	}
	content.sizeBytes = reply.SizeBytes
	return &File{
		ReadSeeker: io.NewSectionReader(content, 0, reply.SizeBytes), SizeBytes: reply.SizeBytes,
		MemoryBytes: int64(len(reply.Data)), isArchiveFile: segment.IsArchiveFile(reply.Data), UnprovenCause: reply.UnprovenCause,
	}, nil, nil
}

// OpenSegmentFile opens file in the segment that contains checkpoint, whether or not that is
// stitched. It is for workers, which verify what they read with segment.DecodeFile. Reads of the file use ctx.
func (r *Reader) OpenSegmentFile(ctx context.Context, file archive.File, checkpoint chain.Sequence) (*File, error) {
	stored, merge, err := r.openStoredFile(ctx, readFileRequest{File: file, Checkpoint: checkpoint, Scope: segmentstore.ScopeAll})
	if merge != nil {
		return r.deriveBucket(ctx, *merge, derivation.EncodingFast, AccessRandom)
	}
	return stored, err
}

// ReadStitchedFile returns a state file or a header file of a stitched segment, in its stored encoding. It checks no pending merge.
func (r *Reader) ReadStitchedFile(ctx context.Context, file archive.File) ([]byte, error) {
	stored, _, err := r.openStoredFile(ctx, readFileRequest{File: file, Checkpoint: file.Checkpoint, Scope: segmentstore.ScopeStitched})
	if err != nil {
		return nil, err
	}
	return io.ReadAll(stored)
}

// OpenArchiveFile opens a file of a stitched checkpoint, or a bucket that one
// references. It may derive or compress the file first. Reads of the file use ctx.
func (r *Reader) OpenArchiveFile(ctx context.Context, file archive.File, access Access) (*File, error) {
	if file.Category != archive.CategoryBucket {
		if !file.Checkpoint.IsCheckpoint() {
			return nil, fmt.Errorf("checkpoint %d is %w", file.Checkpoint, ErrNotFound)
		}
		if err := r.CheckSynced(ctx, file.Checkpoint); err != nil {
			return nil, err
		}
		return r.openServedFile(ctx, file, segment.BucketInfo{Checkpoint: file.Checkpoint}, access)
	}
	bucket, err := findStitched(ctx, r, func(within chain.Range) (segment.BucketInfo, error) {
		return r.findBucket(ctx, segmentstore.ScopeStitched, file.Bucket, within)
	})
	switch {
	case err != nil:
		return nil, err
	case bucket.IsDerived():
		return r.deriveBucket(ctx, bucket, derivation.EncodingArchive, access)
	}
	return r.openServedFile(ctx, file, bucket, access)
}

// openServedFile is OpenSegmentFile for the bytes that an archive serves. For other files than buckets, location has only a Checkpoint.
func (r *Reader) openServedFile(ctx context.Context, file archive.File, location segment.BucketInfo, access Access) (*File, error) {
	request := readFileRequest{
		File: file, Checkpoint: location.Checkpoint, Scope: segmentstore.ScopeStitched, ChecksMerges: file.Category == archive.CategoryHistory,
	}
	stored, merge, err := r.openStoredFile(ctx, request)
	if merge != nil { // The search has found a replica of an earlier format version.
		return r.deriveBucket(ctx, *merge, derivation.EncodingArchive, access)
	}
	if err != nil {
		return nil, err
	}
	if location.Storage == segment.StorageObject { // It is too large for memory.
		return r.openObjectFile(ctx, request, location, stored.isArchiveFile, access)
	}
	if stored.isArchiveFile {
		return stored, nil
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
	return r.pollFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, false)
}

// PeekSegmentFile is ReadSegmentState for a state file or a header file, in its stored encoding. It
// quarantines nothing, so that the check of one segment does not take another from a check that would report it.
func (r *Reader) PeekSegmentFile(ctx context.Context, file archive.File) (content []byte, isFound bool) {
	return r.pollFile(ctx, file, true)
}

func (r *Reader) pollFile(ctx context.Context, file archive.File, keepsDamage bool) (content []byte, isFound bool) {
	request := &readFileRequest{File: file, Checkpoint: file.Checkpoint, Scope: segmentstore.ScopeAll, MaxBytes: chunkBytes, KeepsDamage: keepsDamage}
	readFileOperation.poll(ctx, r, request, func(_ *peer, reply *readFileReply) chain.Range {
		if isFound = reply.IsFound && reply.SizeBytes == int64(len(reply.Data)); isFound {
			content = reply.Data
			return noLedgers
		}
		return allLedgers
	})
	return content, isFound
}

var (
	allLedgers = chain.Range{First: 1, Last: math.MaxUint32}
	noLedgers  = chain.Range{First: 1}
)

// poll is one attempt at a search whose miss proves nothing.
func (o operation[Request, Reply]) poll(ctx context.Context, r *Reader, request *Request, merge mergeFunc[Reply]) {
	if local := r.local.Load(); local != nil {
		attempt := searchAttempt[Request, Reply]{operation: o, request: request, merge: merge, required: allLedgers, isAwaited: awaitIfPresent}
		startTime := time.Now()
		r.logSlowStep("poll", o.name, "", startTime, attempt.run(ctx, r, local, startTime.Add(locateTimeout)))
	}
}
