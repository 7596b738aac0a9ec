package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"

	"ledgersync/internal/stellar/archive"
)

// Only its hash tells a padded copy from a large bucket. An unproven copy may therefore take at most half of the free
// disk space. After that, copies are hashed without being stored, and the one that has the hash is fetched again.

// spaceCheckBytes is how much of a bucket is read between two checks of the free space.
const spaceCheckBytes = 4 << 20

// errSizeProven ends a transfer that has proven a bucket without passing it to the consumer.
var errSizeProven = errors.New("the bucket is proven, and must be fetched again")

const bucketLimitHint = "; if the bucket is that large, raise max_bucket_mb of the mirror"

// limitBucket returns content, the bucket that t reads, with the size limit of t. It counts t.contentBytes from 0.
func (t *transfer) limitBucket(content io.Reader) io.Reader {
	t.contentBytes.Store(0)
	return &bucketLimiter{content, t}
}

type bucketLimiter struct {
	content  io.Reader
	transfer *transfer
}

func (l *bucketLimiter) Read(buffer []byte) (int, error) {
	t := l.transfer
	if errors.Is(context.Cause(t.ctx), errRaceLost) { // Buffered bytes may inflate to much more padding.
		return 0, errRaceLost
	}
	count, err := l.content.Read(buffer)
	if t.contentBytes.Add(int64(count)) > t.maxBytes {
		return 0, fmt.Errorf("%w: bucket has more than %d bytes%s", archive.ErrLimitExceeded, t.maxBytes, t.limitHint)
	}
	return count, err
}

// exceedsFreeSpace reports whether a growing file of sizeBytes is larger than the remaining free space.
// It checks once in spaceCheckBytes, and keeps the size at the last check in checkedBytes.
func (p *Pool) exceedsFreeSpace(sizeBytes int64, checkedBytes *int64) bool {
	if p.getFreeBytes == nil || sizeBytes-*checkedBytes < spaceCheckBytes {
		return false
	}
	*checkedBytes = sizeBytes
	freeBytes, err := p.getFreeBytes()
	return err == nil && uint64(sizeBytes) > freeBytes
}

// spaceGuard passes a bucket through until it exceeds provenBytes or, if that is 0, the remaining free space. Errors are sticky.
type spaceGuard struct {
	content                 io.Reader
	pool                    *Pool
	provenBytes             int64
	sizeBytes, checkedBytes int64
	err                     error
}

func (g *spaceGuard) Read(buffer []byte) (int, error) {
	if g.err != nil {
		return 0, g.err
	}
	count, err := g.content.Read(buffer)
	g.sizeBytes += int64(count)
	if g.provenBytes > 0 && g.sizeBytes > g.provenBytes {
		g.err = fmt.Errorf("%w: the bucket has at least %d bytes, expected %d", archive.ErrLimitExceeded, g.sizeBytes, g.provenBytes)
	} else if g.provenBytes == 0 && err == nil && g.pool.exceedsFreeSpace(g.sizeBytes, &g.checkedBytes) {
		g.err = errPostponed
	}
	if g.err != nil {
		return 0, g.err
	}
	return count, err
}

// verifyWithinSpace calls f.verify with a bucket, or only proves it. It may return errPostponed or errSizeProven.
func (f *fetch) verifyWithinSpace(content io.Reader) error {
	if f.needsProvenSize {
		sizeBytes, err := io.Copy(io.Discard, archive.NewBucketReader(content, f.File.Bucket))
		if err != nil {
			return err
		}
		f.needsProvenSize, f.provenBytes = false, sizeBytes
		return errSizeProven
	}
	guard := &spaceGuard{content: content, pool: f.pool, provenBytes: f.provenBytes}
	if err := f.verify(guard); guard.err == nil {
		return err
	}
	f.needsProvenSize = f.provenBytes == 0
	return guard.err
}

// repeatTransfer discards t, and makes its mirror the first choice.
func (f *fetch) repeatTransfer(t *transfer) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.preferred = t.mirror
	f.removeTransfer(t)
}
