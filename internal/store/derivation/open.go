package derivation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment"
)

const (
	// compressorBytesPerCore is the memory of the parallel gzip writer.
	compressorBytesPerCore = 3 << 20
	// compressionRatio is a generous size of a bucket over that of its stored file.
	compressionRatio = 3
)

// Encoding is the compression of a derived file.
type Encoding uint8

// The encodings.
const (
	// EncodingArchive is the gzip file that an archive serves.
	EncodingArchive Encoding = iota
	// EncodingFast is that of segment.EncodeFile.
	EncodingFast
)

// writeFile encodes content. If that ends with an error, a gzip file lacks its trailer, so no reader accepts it.
// Only EncodingArchive needs contentBytes, and any two values above archive.MaxSerialBucketBytes are equivalent.
func (e Encoding) writeFile(output io.Writer, content io.Reader, contentBytes int64) (err error) {
	if e == EncodingFast {
		return segment.EncodeFile(output, content)
	}
	compressor := archive.NewBucketCompressor(writerFunc(func(data []byte) (int, error) {
		if err != nil {
			return 0, err
		}
		return output.Write(data)
	}), contentBytes)
	if err = segment.CopyBlocks(compressor, content); err != nil {
		_ = compressor.Close() // It only releases the buffers.
		return err
	}
	return compressor.Close()
}

// Access is how the caller will read a File. It matters only for a bucket that is too large for memory.
type Access uint8

// The kinds of access.
const (
	// AccessRandom waits until the whole file is on the disk.
	AccessRandom Access = iota
	// AccessSequential is AccessRandom if that takes a bounded time and the disk has space. Otherwise it gives a File with WriteStream.
	AccessSequential
	// AccessSize allows an empty File, for which nothing is derived.
	AccessSize
)

// File is the file of a derived bucket.
type File struct {
	// SectionReader, if not nil, is the file of the proven bucket.
	*io.SectionReader
	// WriteStream, if not nil, replaces SectionReader, and may be called once. It derives the bucket
	// while it writes, from inputs whose checksums it verifies. It ends the file only if the bucket has its hash.
	WriteStream func(io.Writer) error
	MemoryBytes int64
}

// Open derives a bucket, or re-encodes one with segment.StorageObject. The file is readable until ctx ends, which it must.
func (d *Deriver) Open(ctx context.Context, bucket segment.BucketInfo, encoding Encoding, access Access) (File, error) {
	if file, isFound := d.spools.openExistingSpool(ctx, spoolKey{bucket.Hash, encoding}, access); isFound || ctx.Err() != nil {
		return file, ctx.Err()
	}
	if bucket.Storage == segment.StorageObject {
		d.measuredSizes.Add(bucket.Hash, bucket.SizeBytes)
	}
	if access == AccessSize {
		if inputBytes, err := d.newJob().estimateInputBytes(ctx, bucket, d.maxMemoryBucketBytes); err != nil || inputBytes > d.maxMemoryBucketBytes {
			return File{}, wrapError(bucket, err)
		}
	}
	// The inputs of a deeper merge may take seconds even if the result fits in memory.
	isAttempted := bucket.Level < maxLevelFromMeta && !d.measuredSizes.Contains(bucket.Hash)
	if isAttempted {
		if file, err := d.openInMemory(ctx, bucket, encoding); !errors.Is(err, errTooLarge) {
			return file, err
		}
	}
	file, contentBytes, err := d.openWithinBound(ctx, bucket, encoding, access, isAttempted)
	for errors.Is(err, errTooLarge) { // It recurs if the request joins the spool of the serial writer before that ends.
		file, err = d.openSpool(ctx, bucket, encoding, contentBytes)
	}
	return file, err
}

// openWithinBound is the part of Open that merges at most maxSerialBucketBytes, in one of boundedSlots. If
// the caller must wait for more, it returns errTooLarge and the contentBytes for openSpool.
//
// Only the merge shows its size, which selects the gzip writer. It therefore starts a
// spool with the serial writer, which is the result unless the content exceeds that bound.
func (d *Deriver) openWithinBound(ctx context.Context, bucket segment.BucketInfo, encoding Encoding, access Access, exceedsMemory bool) (file File, contentBytes int64, err error) {
	if err := d.boundedSlots.acquireSlot(ctx); err != nil {
		return File{}, 0, err
	}
	key := spoolKey{bucket.Hash, encoding}
	defer d.spools.callAfterBoundedSpool(key, d.boundedSlots.releaseSlot)
	if file, isFound := d.spools.openExistingSpool(ctx, key, AccessSize); isFound {
		return file, 0, nil
	}
	if !exceedsMemory && !d.measuredSizes.Contains(bucket.Hash) {
		if file, err = d.openInMemory(ctx, bucket, encoding); !errors.Is(err, errTooLarge) {
			return file, 0, err
		}
	}
	if access == AccessSize {
		return File{}, 0, nil
	}
	if encoding == EncodingFast {
		return File{}, 0, errTooLarge
	}
	if contentBytes, _ = d.measuredSizes.Get(bucket.Hash); contentBytes <= d.maxSerialBucketBytes {
		file, err = d.openArchiveSpool(ctx, bucket, contentBytes)
		switch {
		case errors.Is(err, errTooLarge):
			contentBytes = d.maxSerialBucketBytes + 1
		case err == nil || ctx.Err() != nil || access == AccessRandom:
			return file, 0, err
		case errors.Is(err, archive.ErrHashMismatch): // A stream would send the wrong content before it fails.
			return File{}, 0, err
		default: // A stream needs no disk.
			if contentBytes, err = d.measureBucket(ctx, bucket); err != nil {
				return File{}, 0, err
			}
		}
	}
	if access == AccessRandom {
		return File{}, contentBytes, errTooLarge
	}
	file, err = d.openStream(ctx, bucket, EncodingArchive, contentBytes)
	return file, 0, err
}

// openArchiveSpool is openSpool. The serial writer is slower than a merge, so if the size is unknown
// and the inputs allow one above maxSerialBucketBytes, a second merge finds that out sooner.
func (d *Deriver) openArchiveSpool(ctx context.Context, bucket segment.BucketInfo, contentBytes int64) (File, error) {
	if contentBytes > 0 {
		return d.openSpool(ctx, bucket, EncodingArchive, contentBytes)
	}
	var measurement sync.WaitGroup
	defer measurement.Wait()
	measurementContext, endMeasurement := context.WithCancel(ctx)
	defer endMeasurement()
	spoolContext, endSpool := context.WithCancelCause(ctx)
	measurement.Go(func() { // The spool reports any error.
		sizeBytes, err := d.newJob().estimateInputBytes(measurementContext, bucket, d.maxSerialBucketBytes)
		if err == nil && sizeBytes > d.maxSerialBucketBytes {
			sizeBytes, err = d.measureBucket(measurementContext, bucket)
		}
		if err == nil && sizeBytes > d.maxSerialBucketBytes {
			endSpool(errTooLarge)
		}
	})
	file, err := d.openSpool(spoolContext, bucket, EncodingArchive, 0)
	if err != nil {
		endSpool(err)
		err = context.Cause(spoolContext)
	}
	return file, err
}

func (d *Deriver) openInMemory(ctx context.Context, bucket segment.BucketInfo, encoding Encoding) (File, error) {
	release, err := d.reserveMemory(ctx, bucket)
	if err != nil {
		return File{}, err
	}
	defer release()
	content, err := d.newJob().loadContent(ctx, bucket)
	if err != nil {
		return File{}, err
	}
	file := bytes.NewBuffer(make([]byte, 0, len(content)/2))
	err = encoding.writeFile(file, bytes.NewReader(content), int64(len(content)))
	return File{SectionReader: io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), MemoryBytes: int64(file.Cap())}, err
}

// openStream opens the inputs of a merge. The caller accounts for the memory of the result.
// With EncodingArchive and a contentBytes of 0, for an unknown size, the stream fails with errTooLarge above maxSerialBucketBytes.
func (d *Deriver) openStream(ctx context.Context, bucket segment.BucketInfo, encoding Encoding, contentBytes int64) (File, error) {
	release, err := d.reserveMemory(ctx, bucket)
	if err != nil {
		return File{}, err
	}
	defer release()
	j := d.newJob()
	inputs, err := j.openMergeInputs(ctx, bucket)
	if err != nil {
		return File{}, wrapError(bucket, err)
	}
	file := File{MemoryBytes: streamingBytes/2 + compressorBytesPerCore*int64(machine.GetCoreCount())}
	for _, current := range inputs {
		file.MemoryBytes += int64(cap(current.content))
	}
	file.WriteStream = func(output io.Writer) error {
		var merger sync.WaitGroup
		defer merger.Wait()
		content := startWriter(&merger, func(pipe io.Writer) error {
			if encoding == EncodingArchive && contentBytes == 0 {
				pipe = &limitedWriter{output: pipe, remainingBytes: d.maxSerialBucketBytes}
			}
			return j.writeProven(ctx, pipe, bucket, func(output io.Writer) error { return mergeInputs(output, bucket, inputs) })
		})
		defer content.Close()
		return encoding.writeFile(output, content, contentBytes)
	}
	return file, nil
}

// measureBucket returns the size of a merge, or any value above maxSerialBucketBytes for a larger one.
// It merges up to that much and discards it, so it needs no disk space.
func (d *Deriver) measureBucket(ctx context.Context, bucket segment.BucketInfo) (int64, error) {
	if sizeBytes, isKnown := d.measuredSizes.Get(bucket.Hash); isKnown {
		return sizeBytes, nil
	}
	sizeBytes, _, err := d.measurements.Do(ctx, bucket.Hash, func(ctx context.Context) (int64, error) {
		release, err := d.reserveMemory(ctx, bucket)
		if err != nil {
			return 0, err
		}
		defer release()
		output := &limitedWriter{output: io.Discard, remainingBytes: d.maxSerialBucketBytes}
		err = d.runTracked(ctx, func(ctx context.Context) error { return d.newJob().deriveContent(ctx, output, bucket) })
		if err != nil && !errors.Is(err, errTooLarge) {
			return 0, err
		}
		sizeBytes := d.maxSerialBucketBytes - output.remainingBytes
		d.measuredSizes.Add(bucket.Hash, sizeBytes)
		return sizeBytes, nil
	})
	return sizeBytes, err
}

// estimateInputBytes bounds the size of a bucket by those of its inputs, without a derivation. It stops above limitBytes.
func (j *job) estimateInputBytes(ctx context.Context, bucket segment.BucketInfo, limitBytes int64) (totalBytes int64, _ error) {
	if bucket.Storage == segment.StorageInline {
		stored, merge, err := j.options.Source.OpenStoredFile(ctx, getBucketFile(bucket.Hash), bucket.Checkpoint)
		if merge != nil { // from a replica of a later format version
			return j.estimateInputBytes(ctx, *merge, limitBytes)
		}
		if err == nil {
			totalBytes, err = stored.Seek(0, io.SeekEnd)
		}
		return compressionRatio * totalBytes, err
	}
	if bucket.Storage != segment.StorageMerge {
		return bucket.SizeBytes, nil
	}
	hashes, previous, err := j.listMergeInputs(ctx, bucket)
	for i := 0; i < len(hashes) && err == nil && totalBytes <= limitBytes; i++ {
		var inputBytes int64
		if bucket, err = j.options.Source.FindBucket(ctx, hashes[i], previous); err == nil {
			inputBytes, err = j.estimateInputBytes(ctx, bucket, limitBytes-totalBytes)
		}
		totalBytes += inputBytes
	}
	return totalBytes, err
}
