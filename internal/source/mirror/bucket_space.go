package mirror

import (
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

// spaceGuard passes a bucket through until it exceeds provenBytes or, if that is 0, the remaining free space. Errors are sticky.
type spaceGuard struct {
	content                 io.Reader
	getFreeBytes            func() (uint64, error)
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
	} else if g.provenBytes == 0 && err == nil && g.sizeBytes-g.checkedBytes >= spaceCheckBytes {
		g.checkedBytes = g.sizeBytes
		if freeBytes, err := g.getFreeBytes(); err == nil && uint64(g.sizeBytes) > freeBytes {
			g.err = errPostponed
		}
	}
	if g.err != nil {
		return 0, g.err
	}
	return count, err
}

// verifyWithinSpace calls f.verify with a bucket, or only proves it. It may return errPostponed or errSizeProven.
func (f *fetch) verifyWithinSpace(content io.Reader) error {
	if f.pool.getFreeBytes == nil {
		return f.verify(content)
	}
	if f.needsProvenSize {
		sizeBytes, err := io.Copy(io.Discard, archive.NewBucketReader(content, f.File.Bucket))
		if err != nil {
			return err
		}
		f.needsProvenSize, f.provenBytes = false, sizeBytes
		return errSizeProven
	}
	guard := &spaceGuard{content: content, getFreeBytes: f.pool.getFreeBytes, provenBytes: f.provenBytes}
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
