package mirror

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

const (
	// uncheckedBucketBytes is how much of a bucket is read before the other mirrors are asked for its size.
	uncheckedBucketBytes = 32 << 20
	// uncheckedGrowth multiplies that size after each postponement of a copy, so a false small size cannot exclude the good copy.
	uncheckedGrowth = 4
	// plausibleBucketRatio is the size of a bucket over that of another mirror's file above which a copy is suspect. Real buckets have 2 to 5.
	plausibleBucketRatio = 8
)

// postponedCopy is a copy of a bucket that had at least sizeBytes.
type postponedCopy struct {
	sizeBytes int64
	since     time.Time // its first postponement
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
	f.pool.mutex.Lock()
	previous, isAwaiting := f.postponedCopies[t.mirror], f.isAwaitingSmallerCopy(t.mirror, time.Now())
	f.pool.mutex.Unlock()
	if isAwaiting { // t is a hedge of the postponed transfer.
		return errPostponed
	}
	guard := &bucketGuard{content: content, uncheckedBytes: max(uncheckedBucketBytes, uncheckedGrowth*previous.sizeBytes)}
	guard.statedBytes.Store(archive.MaxBucketBytes)
	guard.requestSizes = sync.OnceFunc(func() {
		for _, other := range f.listOtherMirrors(t.mirror) {
			requests.Go(func() { f.lowerToStatedSize(ctx, other, &guard.statedBytes) })
		}
	})
	err := f.verify(guard)
	if guard.isPostponed {
		f.pool.mutex.Lock()
		defer f.pool.mutex.Unlock()
		if f.postponedCopies == nil {
			f.postponedCopies = map[*mirror]postponedCopy{}
		}
		f.postponedCopies[t.mirror] = postponedCopy{guard.sizeBytes, cmp.Or(previous.since, time.Now())}
		return errPostponed
	}
	if err == nil {
		f.blameFalseSizes(guard.sizeBytes)
	}
	return err
}

// blameFalseSizes compares the postponed copies, and the sizes that postponed them, with the proven size of the bucket.
func (f *fetch) blameFalseSizes(provenBytes int64) {
	for m, postponed := range f.postponedCopies { // Only this goroutine writes the map.
		if postponed.sizeBytes > provenBytes {
			f.pool.RejectFile(m.name, f.File, fmt.Sprintf("the bucket has at least %d bytes, expected %d", postponed.sizeBytes, provenBytes))
		}
	}
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	for m, statedBytes := range f.statedSizes {
		m.statedFalseSize = m.statedFalseSize || f.answers[m].kind == protocol.AnswerTransient && provenBytes/plausibleBucketRatio > statedBytes
	}
}

// isAwaitingSmallerCopy reports whether the copy of m is postponed for that of a mirror
// which may still deliver, for at most the transient timeout. It requires Pool.mutex.
func (f *fetch) isAwaitingSmallerCopy(m *mirror, now time.Time) bool {
	postponed, isPostponed := f.postponedCopies[m]
	return isPostponed && now.Sub(postponed.since) < f.pool.transientTimeout && slices.ContainsFunc(f.pool.mirrors, func(other *mirror) bool {
		statedBytes, isStated := f.statedSizes[other]
		return isStated && postponed.sizeBytes/plausibleBucketRatio > statedBytes && f.postponedCopies[other].sizeBytes < postponed.sizeBytes &&
			!other.statedFalseSize && !f.isSettled(f.answers[other], now)
	})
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

// lowerToStatedSize asks m for the size of the file until it answers definitely, and lowers smallestBytes to it.
func (f *fetch) lowerToStatedSize(ctx context.Context, m *mirror, smallestBytes *atomic.Int64) {
	result, err := f.probeMirror(ctx, m, 1)
	for failureCount := 1; IsTransientFailure(err) && wait.Sleep(ctx, computeBackoff(failureCount)); failureCount++ {
		result, err = f.probeMirror(ctx, m, 1)
	}
	if err != nil || result.fileBytes < 0 {
		return
	}
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	if f.answers[m].kind == protocol.AnswerMissing { // It has the file now.
		delete(f.answers, m)
	}
	if f.statedSizes == nil {
		f.statedSizes = map[*mirror]int64{}
	}
	f.statedSizes[m] = result.fileBytes
	smallestBytes.Store(min(smallestBytes.Load(), result.fileBytes))
}
