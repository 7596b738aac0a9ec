package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/derivation"
	"ledgersync/internal/store/segmentstore"
)

// An object is not the gzip file that /archive/ serves, whose size is therefore unknown. At the first request, a store that
// holds the object compresses it once and keeps its segment.ArchiveLayout. See journal/archive-layouts.md.
const (
	// maxMeasurementCount lets a small object pass a large one, which uses all cores.
	maxMeasurementCount = 2
	// maxResultCount bounds the results in memory, which matter if the disk cannot save them.
	maxResultCount = 16
	// layoutPollInterval separates the requests for a layout that is being measured. Each is answered at once, so none is hedged.
	layoutPollInterval = readTimeout / 100
	// maxWindowBlockCount bounds the cores that compress for one download.
	maxWindowBlockCount = 8
)

// layoutMeasurements holds the measurements of this store's objects.
type layoutMeasurements struct {
	mutex     sync.Mutex
	isRunning map[segment.ObjectID]bool
	results   *lru.Cache[segment.ObjectID, layoutResult]
}

type layoutResult struct {
	layout *segment.ArchiveLayout
	err    error
	// objectBytes and endTime tell whether the result still applies.
	objectBytes int64
	endTime     time.Time
}

func newLayoutMeasurements() *layoutMeasurements {
	results, _ := lru.New[segment.ObjectID, layoutResult](maxResultCount) // fails only for a size below 1
	return &layoutMeasurements{isRunning: map[segment.ObjectID]bool{}, results: results}
}

// readLayoutReply has no Layout while that is being measured.
type readLayoutReply struct{ Layout *segment.ArchiveLayout }

var readLayoutOperation = operation[segment.ObjectID, readLayoutReply]{"ReadLayout", execution.readLayout}

func (e execution) readLayout(id *segment.ObjectID) (*readLayoutReply, error) {
	objectBytes := e.segments.Objects.GetObjectSize(*id)
	if objectBytes == 0 || e.segments.Read(id.Checkpoint, func(*segment.Reader) error { return nil }) != nil {
		return nil, segmentstore.ErrNotHeld
	}
	if layout := e.segments.Objects.LoadArchiveLayout(*id); layout != nil {
		return &readLayoutReply{layout}, nil
	}
	m := e.reader.layouts
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A failure outlasts the attempts of one read, which would otherwise start the measurement again and again.
	result, isKnown := m.results.Get(*id)
	if isKnown && result.objectBytes == objectBytes && (result.err == nil || time.Since(result.endTime) < readTimeout) {
		return &readLayoutReply{result.layout}, result.err
	}
	if !m.isRunning[*id] && len(m.isRunning) < maxMeasurementCount {
		m.isRunning[*id] = true
		e.reader.deriver.StartTask(func(ctx context.Context) {
			layout, err := e.segments.MeasureArchiveLayout(ctx, *id)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.results.Add(*id, layoutResult{layout, err, objectBytes, time.Now()})
			delete(m.isRunning, *id)
		})
	}
	return &readLayoutReply{}, nil
}

// waitForLayout returns the layout of an object from any of its holders. A measurement continues if ctx ends.
func (r *Reader) waitForLayout(ctx context.Context, id segment.ObjectID) (*segment.ArchiveLayout, error) {
	for {
		reply, err := readLayoutOperation.route(ctx, r, id.Checkpoint, &id)
		switch {
		case err != nil:
			return nil, err
		case reply.Layout != nil:
			return reply.Layout, nil
		case !wait.Sleep(ctx, layoutPollInterval):
			return nil, ctx.Err()
		}
	}
}

// openObjectFile returns the gzip file of a bucket whose object is a MinLZ stream, or with isVerbatim that file.
func (r *Reader) openObjectFile(
	ctx context.Context, request readFileRequest, bucket segment.BucketInfo, isVerbatim bool, access Access,
) (*File, error) {
	// The file of a smaller bucket is one deflate history, so only the whole can be computed.
	if isVerbatim || access == AccessSize || bucket.SizeBytes > archive.MaxSerialBucketBytes {
		if file, err := r.openByLayout(ctx, request, bucket); err == nil {
			return file, nil
		}
	}
	// A derivation needs no layout, and so also serves while replicas or builds differ.
	return r.deriveBucket(ctx, bucket, derivation.EncodingArchive, access)
}

func (r *Reader) openByLayout(ctx context.Context, request readFileRequest, bucket segment.BucketInfo) (*File, error) {
	layout, err := r.waitForLayout(ctx, bucket.GetObjectID())
	if err != nil {
		return nil, err
	}
	stored, _, err := r.openStoredFile(ctx, request) // The measurement may have quarantined the replica that was opened before.
	if err != nil {
		return nil, err
	}
	if stored == nil || stored.SizeBytes != layout.StoredBytes || !layout.IsOfThisBuild() {
		return nil, fmt.Errorf("the layout of bucket %s is from another replica or build", bucket.Hash)
	}
	blockCount := min(machine.GetCoreCount(), maxWindowBlockCount)
	content := checkedReader{segment.NewArchiveReader(layout, stored.ReadSeeker.(io.ReaderAt), blockCount), r, bucket.Checkpoint}
	return &File{
		ReadSeeker: io.NewSectionReader(content, 0, layout.FileBytes), SizeBytes: layout.FileBytes,
		MemoryBytes: chunkBytes + int64(min(blockCount, len(layout.Blocks)))*segment.ArchiveReaderBytesPerBlock,
	}, nil
}

// checkedReader has the segment of checkpoint checked if content finds corruption.
type checkedReader struct {
	content    io.ReaderAt
	reader     *Reader
	checkpoint chain.Sequence
}

func (r checkedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.content.ReadAt(buffer, offset)
	if errors.Is(err, segment.ErrCorrupt) {
		r.reader.deriver.StartCheck(r.checkpoint)
		err = fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return count, err
}
