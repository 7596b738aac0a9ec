package reader

import (
	"context"
	"errors"
	"fmt"
	"io"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/derivation"
	"ledgersync/internal/store/segmentstore"
)

// Derivations in progress and their cache each get this share of the memory, up to a limit.
const (
	derivationMemoryDivisor  = 16
	maxDerivationMemoryBytes = 4 << 30
)

func newDeriver(r *Reader) *derivation.Deriver {
	memoryBytes := min(machine.GetMemoryBytes()/derivationMemoryDivisor, maxDerivationMemoryBytes)
	return derivation.New(derivation.Options{
		Source: derivationSource{r}, FS: r.options.FS, Directory: r.options.Directory, MemoryBytes: memoryBytes, CacheBytes: memoryBytes / 2,
		GetSpareBytes: r.GetSpareBytes,
	})
}

// BucketLocation is a segment that has a bucket.
type BucketLocation struct {
	segment.BucketInfo
	Address string // of the store that holds the segment; empty for this one
}

type findBucketRequest struct {
	Hash   chain.Hash
	Within chain.Range
	Scope  segmentstore.Scope
}

func (*findBucketRequest) getMinRulesVersion() uint32 { return 1 }

// The reply has Checkpoint 0 if the store has no such bucket.
var findBucketOperation = operation[findBucketRequest, BucketLocation]{"FindBucket", execution.findBucket}

func (e execution) findBucket(request *findBucketRequest) (*BucketLocation, error) {
	var location BucketLocation
	for checkpoint, err := range e.snapshot.SearchBucket(request.Hash, request.Within, request.Scope == segmentstore.ScopeAll) {
		if err == nil {
			err = e.segments.ReadInScope(request.Scope, checkpoint, func(source *segment.Reader) (err error) {
				location.BucketInfo, err = source.FindBucket(request.Hash)
				return err
			})
		}
		if !errors.Is(err, segment.ErrNotFound) {
			return &location, err
		}
	}
	return &location, nil
}

// newMerge returns a mergeFunc that sets l to the first hit.
func (l *BucketLocation) newMerge(within chain.Range) mergeFunc[BucketLocation] {
	return func(source *peer, reply *BucketLocation) chain.Range {
		if reply.Checkpoint == 0 {
			return within
		}
		if l.BucketInfo = reply.BucketInfo; source != nil {
			l.Address = source.Address
		}
		return noLedgers
	}
}

// LocateBucket finds a bucket in any segment, stitched or not. It asks each
// store once and reports false if none has it or answered in time.
func (r *Reader) LocateBucket(ctx context.Context, hash chain.Hash) (location BucketLocation, isFound bool) {
	findBucketOperation.poll(ctx, r, &findBucketRequest{hash, allLedgers, segmentstore.ScopeAll}, location.newMerge(allLedgers))
	return location, location.Checkpoint != 0
}

// StartBucketCheck has every replica of the segment that stores a bucket checked in the background, so that a wrong one is repaired.
func (r *Reader) StartBucketCheck(ctx context.Context, hash chain.Hash) {
	if location, isFound := r.LocateBucket(ctx, hash); isFound {
		r.deriver.StartCheck(location.Checkpoint)
	}
}

// findBucket describes a bucket that is new within a range, or returns ErrNotFound.
func (r *Reader) findBucket(ctx context.Context, scope segmentstore.Scope, hash chain.Hash, within chain.Range) (segment.BucketInfo, error) {
	var location BucketLocation
	err := findBucketOperation.search(ctx, r, within, &findBucketRequest{hash, within, scope}, location.newMerge(within))
	if err == nil && location.Checkpoint == 0 {
		err = fmt.Errorf("bucket %s is %w up to ledger %d", hash, ErrNotFound, within.Last)
	}
	return location.BucketInfo, err
}

// deriveBucket fails only with ErrUnavailable: the bucket exists, whichever input is missing.
func (r *Reader) deriveBucket(ctx context.Context, bucket segment.BucketInfo, encoding derivation.Encoding, access Access) (*File, error) {
	file, err := r.deriver.Open(ctx, bucket, encoding, access)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	case file.SectionReader == nil:
		return &File{WriteStream: file.WriteStream, MemoryBytes: file.MemoryBytes}, nil
	}
	return &File{ReadSeeker: file, SizeBytes: file.Size(), MemoryBytes: file.MemoryBytes}, nil
}

// derivationSource implements derivation.Source. Buckets are named by their hash, so any segment may supply one.
type derivationSource struct{ reader *Reader }

func (s derivationSource) FindBucket(ctx context.Context, hash chain.Hash, last chain.Sequence) (segment.BucketInfo, error) {
	return s.reader.findBucket(ctx, segmentstore.ScopeAll, hash, chain.Range{First: 1, Last: last})
}

func (s derivationSource) OpenStoredFile(ctx context.Context, file archive.File, checkpoint chain.Sequence) (io.ReadSeeker, *segment.BucketInfo, error) {
	return s.reader.openStoredFile(ctx, readFileRequest{File: file, Checkpoint: checkpoint, Scope: segmentstore.ScopeAll})
}

func (s derivationSource) CheckSegment(ctx context.Context, checkpoint chain.Sequence) {
	s.reader.CheckSegments(ctx, chain.Range{First: checkpoint, Last: checkpoint})
}

// GetSpareBytes returns the disk space that the store does not reserve, or 0 before it has opened its segments.
func (r *Reader) GetSpareBytes() int64 {
	if local := r.local.Load(); local != nil {
		return local.segments.Disk.GetSpareBytes()
	}
	return 0
}
