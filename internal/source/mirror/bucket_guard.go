package mirror

import (
	"cmp"
	"context"
	"errors"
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
	// mirrorCheckBytes is how much of a bucket is then read between two checks for added and removed mirrors.
	mirrorCheckBytes = 1 << 20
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
	checkedBytes   int64        // sizeBytes at the last call of requestSizes and isRemoved
	requestSizes   func()       // asks each mirror that it has not asked yet
	isRemoved      func() bool  // reports whether the mirror of content has left the pool
	statedBytes    atomic.Int64 // the smallest file of another mirror
	sizeBytes      atomic.Int64
	isPostponed    bool
}

func (g *bucketGuard) Read(buffer []byte) (int, error) {
	if sizeBytes := g.sizeBytes.Load(); sizeBytes > g.uncheckedBytes && len(buffer) > 0 && !g.isPostponed {
		if sizeBytes-g.checkedBytes >= mirrorCheckBytes {
			g.requestSizes()
			g.checkedBytes, g.isPostponed = sizeBytes, g.isRemoved()
		}
		g.isPostponed = g.isPostponed || sizeBytes/plausibleBucketRatio > g.statedBytes.Load()
	}
	if g.isPostponed {
		return 0, errPostponed
	}
	count, err := g.content.Read(buffer)
	if g.sizeBytes.Add(int64(count)); err != nil {
		g.uncheckedBytes = math.MaxInt64 // A copy that has ended is judged by its hash.
	}
	return count, err
}

// waitForSize returns once sizeBytes have passed through g, or ctx has ended.
func (g *bucketGuard) waitForSize(ctx context.Context, sizeBytes int64) {
	for g.sizeBytes.Load() < sizeBytes && ctx.Err() == nil {
		wait.Sleep(ctx, monitorInterval)
	}
}

// verifyBucket calls f.verify with a bucket, the body of t. Once it is proven, the postponed copies that were larger are rejected.
func (f *fetch) verifyBucket(content io.Reader, t *transfer) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(context.WithoutCancel(t.ctx))
	defer cancel()
	defer context.AfterFunc(f.pool.lifetime, cancel)()
	f.pool.mutex.Lock()
	previous, isAwaiting := f.postponedCopies[t.mirror], f.isAwaitingSmallerCopy(t.mirror, time.Now())
	f.pool.mutex.Unlock()
	if isAwaiting { // t is a hedge of the postponed transfer.
		return errPostponed
	}
	guard := &bucketGuard{content: content, uncheckedBytes: max(uncheckedBucketBytes, uncheckedGrowth*previous.sizeBytes)}
	guard.statedBytes.Store(archive.MaxBucketBytes)
	isAsked := map[*mirror]bool{}
	guard.requestSizes = func() {
		for _, other := range f.listOtherMirrors(t.mirror) {
			if !isAsked[other] {
				isAsked[other] = true
				requests.Go(func() { f.lowerToStatedSize(ctx, other, guard) })
			}
		}
	}
	guard.isRemoved = func() bool {
		f.pool.mutex.Lock()
		defer f.pool.mutex.Unlock()
		return t.stripe == nil && !slices.Contains(f.pool.mirrors, t.mirror) // The pieces of a stripe come from the present mirrors.
	}
	err := f.verifyWithinSpace(guard)
	if guard.isPostponed || errors.Is(err, errPostponed) {
		f.pool.mutex.Lock()
		defer f.pool.mutex.Unlock()
		if f.postponedCopies == nil {
			f.postponedCopies = map[*mirror]postponedCopy{}
		}
		f.postponedCopies[t.mirror] = postponedCopy{guard.sizeBytes.Load(), cmp.Or(previous.since, time.Now())}
		return errPostponed
	}
	if err == nil {
		f.blameFalseSizes(guard.sizeBytes.Load())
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
		if m != current && f.includesMirror(m) && f.answers[m].kind != protocol.AnswerInvalid {
			others = append(others, m)
		}
	}
	// A clone source may have to derive the bucket to state its size, so it is asked only if no mirror can be.
	if mirrors := slices.DeleteFunc(slices.Clone(others), func(m *mirror) bool { return m.isCloneSource }); len(mirrors) > 0 {
		return mirrors
	}
	return others
}

// findFileSize asks m for the size of the file until it has one or ctx ends. A file whose
// size m does not state is read, but only as far as its end would make the copy of guard suspect.
func (f *fetch) findFileSize(ctx context.Context, m *mirror, guard *bucketGuard) (fileBytes int64, isFound bool) {
	for requestedBytes, failureCount := int64(1), 0; ctx.Err() == nil; {
		switch result, err := f.probeMirror(ctx, m, requestedBytes); {
		case IsTransientFailure(err):
			failureCount++
			wait.Sleep(ctx, computeBackoff(failureCount))
		case err != nil: // The mirror may lag, or be repaired.
			guard.waitForSize(ctx, 2*guard.sizeBytes.Load())
		case result.fileBytes >= 0 || result.measuredBytes > 0:
			return max(result.fileBytes, result.measuredBytes), true
		default:
			guard.waitForSize(ctx, uncheckedGrowth*plausibleBucketRatio*requestedBytes)
			requestedBytes = guard.sizeBytes.Load() / plausibleBucketRatio
		}
	}
	return 0, false
}

// lowerToStatedSize lowers guard.statedBytes to the size of the file of m.
func (f *fetch) lowerToStatedSize(ctx context.Context, m *mirror, guard *bucketGuard) {
	fileBytes, isFound := f.findFileSize(ctx, m, guard)
	if !isFound {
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
	f.statedSizes[m] = fileBytes
	guard.statedBytes.Store(min(guard.statedBytes.Load(), fileBytes))
}
