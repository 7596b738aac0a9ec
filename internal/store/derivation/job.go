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

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// errTooLarge ends a merge that exceeds a limit. No segment states the size of a merge, so only its output shows it.
var errTooLarge = errors.New("the bucket is too large for memory")

// job is the derivation of one requested bucket.
type job struct {
	*Deriver
	mergeCount atomic.Int32
	stored     storedInputs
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
func (j *job) loadContent(ctx context.Context, bucket segment.BucketInfo) ([]byte, error) {
	if content := j.cache.get(bucket.Hash); content != nil {
		return content, nil
	}
	// Inputs have lower checkpoints, so no load waits for itself.
	content, _, err := j.loads.Do(ctx, bucket.GetObjectID(), func(ctx context.Context) ([]byte, error) {
		content := bytes.NewBuffer(make([]byte, 0, min(bucket.SizeBytes, maxMemoryBucketBytes)))
		var output io.Writer = content
		if bucket.Storage != segment.StorageLedgers {
			output = &limitedWriter{output: content, remainingBytes: j.maxMemoryBucketBytes}
		}
		if err := j.runTracked(ctx, func(ctx context.Context) error { return j.deriveContent(ctx, output, bucket) }); err != nil {
			return nil, err
		}
		j.cache.add(bucket.Hash, content.Bytes())
		return content.Bytes(), nil
	})
	return content, err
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

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func wrapError(bucket segment.BucketInfo, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("derive bucket %s of checkpoint %d: %w", bucket.Hash, bucket.Checkpoint, err)
}

// deriveContent writes a derived bucket. The content is proven only if it returns nil.
func (j *job) deriveContent(ctx context.Context, output io.Writer, bucket segment.BucketInfo) error {
	if bucket.Storage == segment.StorageLedgers {
		stored, err := j.openStoredBucket(ctx, bucket)
		if err != nil {
			return wrapError(bucket, err)
		}
		return j.writeProven(ctx, output, bucket, func(output io.Writer) error { return decodeBucket(output, stored) })
	}
	inputs, err := j.openMergeInputs(ctx, bucket)
	if err != nil {
		return wrapError(bucket, err)
	}
	return j.writeProven(ctx, output, bucket, func(output io.Writer) error { return mergeInputs(output, bucket, inputs) })
}

// writeProven passes on what write produces until ctx ends, and returns nil only if that has the hash of bucket.
// If only the content of the stored inputs can explain a failure, it has their segments checked.
func (j *job) writeProven(ctx context.Context, output io.Writer, bucket segment.BucketInfo, write func(io.Writer) error) error {
	hasher := sha256.New()
	var outputErr error
	err := write(writerFunc(func(data []byte) (count int, _ error) {
		if outputErr = ctx.Err(); outputErr == nil {
			hasher.Write(data)
			count, outputErr = output.Write(data)
		}
		return count, outputErr
	}))
	if actual := chain.Hash(hasher.Sum(nil)); err == nil && actual != bucket.Hash {
		err = fmt.Errorf("%w: actual %s", archive.ErrHashMismatch, actual)
	}
	if err != nil && outputErr == nil && ctx.Err() == nil {
		for _, checkpoint := range j.stored.listSuspects() {
			j.StartCheck(checkpoint)
		}
	}
	return wrapError(bucket, err)
}

func (j *job) openStoredBucket(ctx context.Context, bucket segment.BucketInfo) (io.Reader, error) {
	stored, merge, err := j.options.Source.OpenStoredFile(ctx, getBucketFile(bucket.Hash), bucket.Checkpoint)
	if merge != nil {
		return nil, errors.New("another replica of its segment has it as a merge")
	}
	return j.stored.addInput(bucket.Checkpoint, stored), err
}

func decodeBucket(output io.Writer, stored io.Reader) error {
	return segment.DecodeFile(stored, func(content io.Reader) error { return segment.CopyBlocks(output, content) })
}

// listMergeInputs returns the hashes of the inputs of a merge, oldest first, and the checkpoint whose state has them.
func (j *job) listMergeInputs(ctx context.Context, bucket segment.BucketInfo) (_ []chain.Hash, previous chain.Sequence, _ error) {
	if j.mergeCount.Add(1) > maxMergeCount || bucket.Checkpoint < chain.CheckpointLedgers {
		return nil, 0, fmt.Errorf("it needs more than %d merges or a state before genesis", maxMergeCount)
	}
	previous = bucket.Checkpoint - chain.CheckpointLedgers
	state, err := j.readState(ctx, previous)
	if err != nil {
		return nil, 0, fmt.Errorf("read the state of checkpoint %d: %w", previous, err)
	}
	return bucket.ListMergeInputs(state), previous, nil
}

// openMergeInputs returns the buckets whose merge is bucket, oldest first. Their reads use ctx. An object is its own input.
func (j *job) openMergeInputs(ctx context.Context, bucket segment.BucketInfo) ([]input, error) {
	if bucket.Storage == segment.StorageObject {
		stored, err := j.openStoredBucket(ctx, bucket)
		return []input{{stored: stored}}, err
	}
	hashes, previous, err := j.listMergeInputs(ctx, bucket)
	if err != nil {
		return nil, err
	}
	parts := make([][]input, len(hashes))
	var group errgroup.Group
	for i, hash := range hashes {
		group.Go(func() (err error) {
			parts[i], err = j.openInput(ctx, hash, previous, bucket.Level)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(parts...), err
}

func (j *job) readState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	file, _, err := j.options.Source.OpenStoredFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, checkpoint)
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
func (j *job) openInput(ctx context.Context, hash chain.Hash, checkpoint chain.Sequence, outputLevel int) ([]input, error) {
	if content := j.cache.get(hash); content != nil {
		return []input{{content: content}}, nil
	}
	bucket, err := j.options.Source.FindBucket(ctx, hash, checkpoint)
	if err != nil {
		return nil, err
	}
	if !bucket.IsDerived() {
		stored, merge, err := j.options.Source.OpenStoredFile(ctx, getBucketFile(hash), bucket.Checkpoint)
		if merge == nil {
			return []input{{stored: j.stored.addInput(bucket.Checkpoint, stored)}}, err
		}
		bucket = *merge // from a replica of a later format version
	}
	if bucket.Storage == segment.StorageMerge && (bucket.Level == outputLevel || bucket.Level >= maxLevelFromMeta) {
		return j.openMergeInputs(ctx, bucket)
	}
	content, err := j.loadContent(ctx, bucket)
	if errors.Is(err, errTooLarge) {
		return j.openMergeInputs(ctx, bucket)
	}
	return []input{{content: content}}, err
}

// mergeInputs writes bucket, and decodes each stored input on a goroutine of its own.
func mergeInputs(output io.Writer, bucket segment.BucketInfo, inputs []input) error {
	if bucket.Storage == segment.StorageObject {
		return decodeBucket(output, inputs[0].stored)
	}
	var decoders sync.WaitGroup
	defer decoders.Wait()
	readers := make([]io.Reader, len(inputs))
	for i, current := range inputs {
		if current.stored == nil {
			readers[i] = bytes.NewReader(current.content)
			continue
		}
		content := startWriter(&decoders, func(pipe io.Writer) error { return decodeBucket(pipe, current.stored) })
		defer content.Close()
		readers[i] = content
	}
	if bucket.DropsTombstones() {
		return bucketlist.MergeLastLevelStreams(output, readers)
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
