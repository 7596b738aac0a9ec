package clonesource

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

const (
	// maxBucketBytes bounds a bucket that Origin.ReadFile returns. Only small levels of the hot archive are read that way.
	maxBucketBytes = 256 << 20
	// maxMergeDepth bounds the nested merges of such a bucket. A level receives at most four before it spills.
	maxMergeDepth = 4
)

// readFileContent reads body up to the size limit of category.
func readFileContent(body io.Reader, category archive.Category) ([]byte, error) {
	if category == archive.CategoryBucket {
		return io.ReadAll(io.LimitReader(body, maxBucketBytes))
	}
	return archive.ReadStateFile(body)
}

// storedBuckets reads small buckets from segment files and their objects.
type storedBuckets struct {
	findSegment segmentFinder
	files       Files
}

// readBucket returns the uncompressed, unproven content of the bucket hash, which is new at or before checkpoint.
func (s storedBuckets) readBucket(ctx context.Context, hash chain.Hash, checkpoint chain.Sequence, mergeDepth int) (content []byte, err error) {
	var external *segment.BucketInfo
	for ledger, isFound := checkpoint, false; !isFound; activity.Note(ctx) {
		if ledger == 0 {
			return nil, fmt.Errorf("bucket %s: %w", hash, fs.ErrNotExist)
		}
		if err := s.findSegment(ctx, ledger, func(source *segment.Reader) error {
			stored, err := source.OpenFile(archive.File{Category: archive.CategoryBucket, Bucket: hash})
			if errors.Is(err, segment.ErrNotFound) {
				ledger = source.Info().Receipt.Range.First - 1
				return ctx.Err()
			}
			if isFound, external = true, stored.External; err == nil && external == nil {
				content, err = decodeBucket(stored)
			}
			return classifyError(err)
		}); err != nil {
			return nil, err
		}
	}
	switch {
	case external == nil:
		return content, nil
	case external.Storage == segment.StorageObject:
		return s.readObject(ctx, external.GetObjectID())
	case mergeDepth == maxMergeDepth:
		return nil, newWrongDataError("bucket %s is derived by more than %d nested merges", hash, maxMergeDepth)
	}
	return s.mergeInputs(ctx, external, mergeDepth+1)
}

func decodeBucket(stored io.Reader) (content []byte, err error) {
	err = segment.DecodeFile(stored, func(decoded io.Reader) (err error) {
		content, err = readFileContent(decoded, archive.CategoryBucket)
		return err
	})
	return content, err
}

func (s storedBuckets) readObject(ctx context.Context, id segment.ObjectID) ([]byte, error) {
	body, _, err := s.files.OpenObject(ctx, id, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	content, err := readFileContent(body, archive.CategoryBucket)
	if err != nil {
		return nil, err
	}
	stored, err := segment.OpenObject(id, bytes.NewReader(content), int64(len(content)))
	if err == nil {
		content, err = decodeBucket(stored)
	}
	return content, classifyError(err)
}

// mergeInputs derives a bucket with segment.StorageMerge.
func (s storedBuckets) mergeInputs(ctx context.Context, bucket *segment.BucketInfo, mergeDepth int) ([]byte, error) {
	previous := bucket.Checkpoint - chain.CheckpointLedgers
	content, err := readStoredFile(ctx, s.findSegment, s.files, archive.File{Category: archive.CategoryHistory, Checkpoint: previous})
	if err != nil {
		return nil, err
	}
	state, err := archive.ParseState(content)
	if err != nil {
		return nil, newWrongDataError("the state file of checkpoint %d: %w", previous, err)
	}
	var inputs []io.Reader
	for _, hash := range bucket.ListMergeInputs(state) {
		input, err := s.readBucket(ctx, hash, previous, mergeDepth)
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, bytes.NewReader(input))
	}
	var output bytes.Buffer
	if err := bucketlist.MergeStreams(&output, inputs); err != nil {
		return nil, newWrongDataError("derive bucket %s: %w", bucket.Hash, err)
	}
	return output.Bytes(), nil
}
