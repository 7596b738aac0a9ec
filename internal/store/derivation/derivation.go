// Package derivation computes the buckets that segments do not store, and proves
// each by its hash before it returns it.
//
// Such a bucket is either the net changes of up to 32 ledgers of one segment, or the
// merge of up to three buckets of the previous checkpoint, which may be derived in turn.
// A derivation ends at three stored buckets, or at the meta of 1,536 ledgers.
package derivation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

const (
	// maxMemoryBucketBytes is the largest bucket that is held whole in memory. A larger one is streamed.
	maxMemoryBucketBytes = 32 << 20
	// inputFactor estimates the memory of a derivation from meta, as a multiple of its output.
	inputFactor = 3
	// levelZeroBytes estimates a bucket of level 0. Each level is four times as large as the one above.
	levelZeroBytes = 32 << 10
	// maxLevelFromMeta is the deepest level whose inputs are derived themselves.
	maxLevelFromMeta = 5
	// streamingBytes estimates the buffers of a merge of stored buckets and of its compression.
	streamingBytes = 64 << 20
	// maxMergeCount bounds the merges of one derivation. It is several times what a writer's segments need.
	maxMergeCount = 512
)

// Source reads the segments of the cluster. It is safe for concurrent use.
type Source interface {
	// FindBucket describes a bucket that is new at or below checkpoint last.
	FindBucket(ctx context.Context, hash chain.Hash, last chain.Sequence) (segment.BucketInfo, error)
	// OpenStoredFile returns a file of the segment that contains checkpoint, for
	// segment.DecodeFile, or else the description of a bucket with segment.StorageMerge.
	OpenStoredFile(ctx context.Context, file archive.File, checkpoint chain.Sequence) (io.Reader, *segment.BucketInfo, error)
}

// Options configures a Deriver.
type Options struct {
	Source Source
	// FS and Directory hold large results while they are read, as unlinked files.
	FS        vfs.FS
	Directory string
	// MemoryBytes bounds the estimated memory of the derivations in progress. One may exceed it alone.
	MemoryBytes int64
	// CacheBytes bounds the derived buckets that are kept as inputs of later derivations.
	CacheBytes int64
}

// Deriver derives buckets. It is safe for concurrent use.
type Deriver struct {
	options Options
	// ctx ends at Close. Requests share derivations, so no request cancels one.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	memory     *semaphore.Weighted
	loads      singleflight.Group
	cache      *contentCache
	spools     spoolTable
	// maxMemoryBucketBytes is the constant of that name, except in tests.
	maxMemoryBucketBytes int64
}

// New returns a Deriver.
func New(options Options) *Deriver {
	d := &Deriver{
		options: options, memory: semaphore.NewWeighted(options.MemoryBytes), cache: newContentCache(options.CacheBytes),
		spools: spoolTable{files: map[spoolKey]*spool{}}, maxMemoryBucketBytes: maxMemoryBucketBytes,
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// Close ends the derivations in progress and closes the files that no request reads.
func (d *Deriver) Close() {
	d.spools.mutex.Lock()
	d.cancel()
	d.spools.mutex.Unlock()
	d.background.Wait()
	d.spools.closeIdle(0)
}

// Encoding is the compression of a derived file.
type Encoding uint8

// The encodings.
const (
	// EncodingArchive is the gzip file that an archive serves.
	EncodingArchive Encoding = iota
	// EncodingFast is that of segment.EncodeFile.
	EncodingFast
)

func (e Encoding) writeFile(output io.Writer, content io.Reader, sizeBytes int64) error {
	if e == EncodingFast {
		return segment.EncodeFile(output, content)
	}
	compressor := archive.NewBucketCompressor(output, sizeBytes)
	return errors.Join(segment.CopyBlocks(compressor, content), compressor.Close())
}

// File is the file of a proven bucket.
type File struct {
	*io.SectionReader
	MemoryBytes  int64
	ContentBytes int64 // uncompressed
}

// OpenSequential is Open with EncodingArchive, unless one core needs over half a second for that. It then
// returns the EncodingFast, since a client gets its first byte sooner if that is converted while it is sent.
func (d *Deriver) OpenSequential(ctx context.Context, bucket segment.BucketInfo) (File, Encoding, error) {
	file, err := d.openInMemory(ctx, bucket, EncodingArchive)
	if !errors.Is(err, errTooLarge) {
		return file, EncodingArchive, err
	}
	if file, err = d.openSpool(ctx, bucket, EncodingFast); err != nil || file.ContentBytes > 2*maxMemoryBucketBytes && file.ContentBytes <= archive.MaxSerialBucketBytes {
		return file, EncodingFast, err
	}
	file, err = d.openSpool(ctx, bucket, EncodingArchive)
	return file, EncodingArchive, err
}

// Open derives a bucket. The file is readable until ctx ends, which it must.
func (d *Deriver) Open(ctx context.Context, bucket segment.BucketInfo, encoding Encoding) (File, error) {
	file, err := d.openInMemory(ctx, bucket, encoding)
	if errors.Is(err, errTooLarge) {
		return d.openSpool(ctx, bucket, encoding)
	}
	return file, err
}

// errTooLarge ends a merge in memory. No segment states the size of a merge, so only its output shows it.
var errTooLarge = errors.New("the bucket is too large for memory")

func (d *Deriver) openInMemory(ctx context.Context, bucket segment.BucketInfo, encoding Encoding) (File, error) {
	if d.spools.contains(bucket.Hash) {
		return File{}, errTooLarge
	}
	release, err := d.reserveMemory(ctx, bucket)
	if err != nil {
		return File{}, err
	}
	defer release()
	content, err := d.newJob().loadContent(bucket)
	if err != nil {
		return File{}, err
	}
	file, contentBytes := bytes.NewBuffer(make([]byte, 0, len(content)/2)), int64(len(content))
	err = encoding.writeFile(file, bytes.NewReader(content), contentBytes)
	return File{SectionReader: io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), MemoryBytes: int64(file.Cap()), ContentBytes: contentBytes}, err
}

func (d *Deriver) reserveMemory(ctx context.Context, bucket segment.BucketInfo) (release func(), _ error) {
	sizeBytes := inputFactor * max(bucket.SizeBytes, levelZeroBytes<<(2*bucket.Level))
	if bucket.Level > maxLevelFromMeta {
		sizeBytes = streamingBytes
	}
	sizeBytes = min(sizeBytes, d.options.MemoryBytes)
	return func() { d.memory.Release(sizeBytes) }, d.memory.Acquire(ctx, sizeBytes)
}

// job is the derivation of one requested bucket.
type job struct {
	*Deriver
	mergeCount atomic.Int32
}

func (d *Deriver) newJob() *job { return &job{Deriver: d} }

// input is a bucket to merge: its uncompressed content, or else its stored file.
type input struct {
	content []byte
	stored  io.Reader
}

func getBucketFile(hash chain.Hash) archive.File {
	return archive.File{Category: archive.CategoryBucket, Bucket: hash}
}

// loadContent returns the proven content of a derived bucket, which the caller must not modify.
func (j *job) loadContent(bucket segment.BucketInfo) ([]byte, error) {
	// Inputs have lower checkpoints, so no load waits for itself.
	content, err, _ := j.loads.Do(bucket.GetObjectID().String(), func() (any, error) {
		if content := j.cache.get(bucket.Hash); content != nil {
			return content, nil
		}
		content := bytes.NewBuffer(make([]byte, 0, min(bucket.SizeBytes, maxMemoryBucketBytes)))
		var output io.Writer = content
		if bucket.Storage == segment.StorageMerge {
			output = &limitedWriter{output: content, remainingBytes: j.maxMemoryBucketBytes}
		}
		if err := j.writeContent(output, bucket); err != nil {
			return nil, err
		}
		j.cache.add(bucket.Hash, content.Bytes())
		return content.Bytes(), nil
	})
	if err != nil {
		return nil, err
	}
	return content.([]byte), nil
}

// limitedWriter fails with errTooLarge after remainingBytes.
type limitedWriter struct {
	output         io.Writer
	remainingBytes int64
}

func (w *limitedWriter) Write(content []byte) (int, error) {
	if w.remainingBytes -= int64(len(content)); w.remainingBytes < 0 {
		return 0, errTooLarge
	}
	return w.output.Write(content)
}

// writeContent writes a derived bucket. The content is proven only if it returns nil.
func (j *job) writeContent(output io.Writer, bucket segment.BucketInfo) error {
	hasher := sha256.New()
	output = io.MultiWriter(hasher, output)
	var err error
	if bucket.Storage == segment.StorageLedgers {
		err = j.copyFromSegment(output, bucket)
	} else {
		var inputs []input
		if inputs, err = j.openMergeInputs(bucket); err == nil {
			err = mergeInputs(output, inputs)
		}
	}
	if actual := chain.Hash(hasher.Sum(nil)); err == nil && actual != bucket.Hash {
		err = fmt.Errorf("%w: actual %s", archive.ErrHashMismatch, actual)
	}
	if err != nil {
		return fmt.Errorf("derive bucket %s of checkpoint %d: %w", bucket.Hash, bucket.Checkpoint, err)
	}
	return nil
}

func (j *job) copyFromSegment(output io.Writer, bucket segment.BucketInfo) error {
	stored, merge, err := j.options.Source.OpenStoredFile(j.ctx, getBucketFile(bucket.Hash), bucket.Checkpoint)
	if merge != nil {
		err = errors.New("another replica of its segment has it as a merge")
	}
	if err != nil {
		return err
	}
	return segment.DecodeFile(stored, func(content io.Reader) error { return segment.CopyBlocks(output, content) })
}

// openMergeInputs returns the buckets whose merge is bucket, oldest first.
func (j *job) openMergeInputs(bucket segment.BucketInfo) ([]input, error) {
	if j.mergeCount.Add(1) > maxMergeCount || bucket.Checkpoint < chain.CheckpointLedgers {
		return nil, fmt.Errorf("it needs more than %d merges or a state before genesis", maxMergeCount)
	}
	previous := bucket.Checkpoint - chain.CheckpointLedgers
	state, err := j.readState(previous)
	if err != nil {
		return nil, fmt.Errorf("read the state of checkpoint %d: %w", previous, err)
	}
	hashes := bucket.ListMergeInputs(state)
	parts := make([][]input, len(hashes))
	var group errgroup.Group
	for i, hash := range hashes {
		group.Go(func() (err error) {
			parts[i], err = j.openInput(hash, previous, bucket.Level)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(parts...), err
}

func (j *job) readState(checkpoint chain.Sequence) (*archive.State, error) {
	file, _, err := j.options.Source.OpenStoredFile(j.ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, checkpoint)
	if err != nil {
		return nil, err
	}
	content, err := archive.ReadStateFile(file)
	if err != nil {
		return nil, err
	}
	return archive.ParseState(content)
}

// openInput returns a bucket of the state of checkpoint, or the buckets whose merge it is.
// The earlier curr of the level of the output is not computed, because no other merge needs it.
func (j *job) openInput(hash chain.Hash, checkpoint chain.Sequence, outputLevel int) ([]input, error) {
	if content := j.cache.get(hash); content != nil {
		return []input{{content: content}}, nil
	}
	bucket, err := j.options.Source.FindBucket(j.ctx, hash, checkpoint)
	if err != nil {
		return nil, err
	}
	if !bucket.IsDerived() {
		stored, merge, err := j.options.Source.OpenStoredFile(j.ctx, getBucketFile(hash), bucket.Checkpoint)
		if merge == nil {
			return []input{{stored: stored}}, err
		}
		bucket = *merge // from a replica of a later format version
	}
	if bucket.Storage == segment.StorageMerge && (bucket.Level == outputLevel || bucket.Level >= maxLevelFromMeta) {
		return j.openMergeInputs(bucket)
	}
	content, err := j.loadContent(bucket)
	if errors.Is(err, errTooLarge) {
		return j.openMergeInputs(bucket)
	}
	return []input{{content: content}}, err
}

// mergeInputs decodes each stored input on a goroutine of its own.
func mergeInputs(output io.Writer, inputs []input) error {
	var decoders sync.WaitGroup
	defer decoders.Wait()
	readers := make([]io.Reader, len(inputs))
	for i, current := range inputs {
		if current.stored == nil {
			readers[i] = bytes.NewReader(current.content)
			continue
		}
		content := startWriter(&decoders, func(pipe io.Writer) error {
			return segment.DecodeFile(current.stored, func(content io.Reader) error { return segment.CopyBlocks(pipe, content) })
		})
		defer content.Close()
		readers[i] = content
	}
	return bucketlist.MergeStreams(output, readers)
}

// startWriter runs write in group and returns a reader of its output, which the caller closes.
func startWriter(group *sync.WaitGroup, write func(io.Writer) error) io.ReadCloser {
	output, pipe := io.Pipe()
	group.Go(func() {
		err := write(pipe)
		if errors.Is(err, io.EOF) { // A reader must not take it for the end.
			err = fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, err.Error())
		}
		pipe.CloseWithError(err)
	})
	return output
}
