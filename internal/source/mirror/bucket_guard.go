package mirror

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

const (
	// uncheckedBucketBytes is how much of a bucket is read before the other mirrors are asked for its size.
	uncheckedBucketBytes = 32 << 20
	// uncheckedGrowth multiplies that size after each postponement, so a false small size cannot exclude the good copy.
	uncheckedGrowth = 4
	// plausibleBucketRatio is the size of a bucket over that of another mirror's file above which a copy is suspect. Real buckets have 2 to 5.
	plausibleBucketRatio = 8
)

// postponedCopy is a copy of a bucket that had at least sizeBytes.
type postponedCopy struct {
	mirrorName string
	sizeBytes  int64
}

// bucketGuard passes a bucket through until it is implausibly larger than the file of another mirror. No hash
// covers a bucket's size, so a padded copy would otherwise fail only at its end. Errors are sticky.
type bucketGuard struct {
	content        io.Reader
	uncheckedBytes int64
	requestSizes   func()       // may be called repeatedly
	statedBytes    atomic.Int64 // the smallest file of another mirror
	sizeBytes      int64
	isPostponed    bool
}

func (g *bucketGuard) Read(buffer []byte) (int, error) {
	if g.sizeBytes > g.uncheckedBytes && len(buffer) > 0 {
		g.requestSizes()
		g.isPostponed = g.sizeBytes/plausibleBucketRatio > g.statedBytes.Load()
	}
	if g.isPostponed {
		return 0, errPostponed
	}
	count, err := g.content.Read(buffer)
	if g.sizeBytes += int64(count); err != nil {
		g.uncheckedBytes = math.MaxInt64 // A copy that has ended is judged by its hash.
	}
	return count, err
}

// verifyBucket calls f.verify with a bucket, the body of t. Once it is proven, the postponed copies that were larger are rejected.
func (f *fetch) verifyBucket(content io.Reader, t *transfer) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(f.pool.lifetime)
	defer cancel()
	guard := &bucketGuard{content: content, uncheckedBytes: uncheckedBucketBytes}
	for _, postponed := range f.postponedCopies {
		guard.uncheckedBytes = uncheckedGrowth * postponed.sizeBytes
	}
	guard.statedBytes.Store(archive.MaxBucketBytes)
	guard.requestSizes = sync.OnceFunc(func() {
		for _, other := range f.listOtherMirrors(t.mirror) {
			requests.Go(func() { f.lowerToStatedSize(ctx, other, &guard.statedBytes) })
		}
	})
	err := f.verify(guard)
	if guard.isPostponed {
		f.postponedCopies = append(f.postponedCopies, postponedCopy{t.mirror.name, guard.sizeBytes})
		return errPostponed
	}
	for _, postponed := range f.postponedCopies {
		if err == nil && postponed.sizeBytes > guard.sizeBytes {
			f.pool.RejectFile(postponed.mirrorName, f.File, fmt.Sprintf("the bucket has at least %d bytes, expected %d", postponed.sizeBytes, guard.sizeBytes))
		}
	}
	return err
}

// listOtherMirrors returns the mirrors other than current that may have a good copy.
func (f *fetch) listOtherMirrors(current *mirror) (others []*mirror) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	for _, m := range f.pool.mirrors {
		// A clone source may have to derive the bucket to state its size.
		if m != current && f.includesMirror(m) && !m.isCloneSource && f.answers[m].kind != protocol.AnswerInvalid {
			others = append(others, m)
		}
	}
	return others
}

// lowerToStatedSize asks m for the size of the file, and lowers smallestBytes to it.
func (f *fetch) lowerToStatedSize(ctx context.Context, m *mirror, smallestBytes *atomic.Int64) {
	var sizeBytes int64
	request := &fetch{Request: Request{File: f.File, IsOptional: true, IsUnproven: true}, pool: f.pool, path: f.path, only: m, statedBytes: &sizeBytes}
	if _, err := request.run(ctx); err != nil || sizeBytes < 0 {
		return
	}
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	if f.answers[m].kind == protocol.AnswerMissing { // It has the file now.
		delete(f.answers, m)
	}
	smallestBytes.Store(min(smallestBytes.Load(), sizeBytes))
}
