package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// Beyond its prefix a transfer is not hedged, since only one copy is verified at a time. It is abandoned
// once another mirror has sent the prefix at a rate that would finish the whole file much sooner.
const (
	// failoverFactor is how many times sooner that must be.
	failoverFactor = 4
	// The rate of a transfer is measured over intervals that double from minRateInterval to maxRateInterval.
	minRateInterval = 2 * minHedgeDelay
	maxRateInterval = 5 * time.Second
	// maxBurstBytes bounds the start of a reply that a probe excludes from the rate of a mirror.
	maxBurstBytes = 64 << 20
)

// errTooSlow ends a transfer that another mirror is expected to finish sooner.
var errTooSlow = errors.New("stalled or much slower than another mirror")

// probe is a request for the start of a file, whose content is not verified.
type probe struct {
	requestedBytes int64
	// fileBytes is the size that the mirror states, or -1.
	fileBytes, receivedBytes int64
	// measuredBytes is the size of a file without a stated size that has ended within the probe, or 0.
	measuredBytes int64
}

// probeMirror asks m once for the first requestedBytes of the file of f.
func (f *fetch) probeMirror(ctx context.Context, m *mirror, requestedBytes int64) (probe, error) {
	result := probe{requestedBytes: requestedBytes}
	request := &fetch{Request: Request{File: f.File, IsOptional: true, IsUnproven: true}, pool: f.pool, path: f.path, object: f.object, only: m, sample: &result}
	_, err := request.run(activity.WithObserver(ctx, func() {}))
	return result, err
}

// finishProbe discards the requested bytes that follow the prefix of t.
func (f *fetch) finishProbe(t *transfer) error {
	if remainingBytes := f.sample.requestedBytes - int64(len(t.prefix)); remainingBytes > 0 && t.err == nil {
		go f.superviseStream(t)
		if _, _ = io.CopyN(io.Discard, t, remainingBytes); t.hasFailed() {
			return t.err
		}
	}
	f.sample.fileBytes, f.sample.receivedBytes = t.progress.response.fileBytes, t.progress.receivedBytes
	if f.sample.fileBytes == 0 && f.only == nil {
		return errors.New("the file is empty")
	}
	if f.sample.fileBytes < 0 && errors.Is(t.err, io.EOF) {
		f.sample.measuredBytes = f.sample.receivedBytes
	}
	return nil
}

// readWithFailover is readContent for a transfer that continues beyond its prefix. It may return errTooSlow.
func (f *fetch) readWithFailover(content io.Reader, t *transfer) error {
	go f.abandonIfOutpaced(t)
	err := f.readContent(content, t)
	if err != nil && errors.Is(context.Cause(t.ctx), errTooSlow) {
		return errTooSlow
	}
	return err
}

// abandonIfOutpaced compares t with the other mirrors until it ends. Each failover
// doubles the time before the first comparison, so that some transfer finishes.
func (f *fetch) abandonIfOutpaced(t *transfer) {
	f.pool.mutex.Lock()
	interval := minRateInterval << f.failoverCount
	f.pool.mutex.Unlock()
	for previous := t.getProgress(); wait.Sleep(t.ctx, interval); interval = min(2*interval, maxRateInterval) {
		current := t.getProgress()
		waited := current.waited + current.throttled - previous.waited - previous.throttled
		secondsPerByte := waited.Seconds() / float64(max(current.countFileBytes()-previous.countFileBytes(), stallBytes))
		if previous = current; waited < interval/2 {
			continue // The consumer limits the rate.
		}
		if m := f.findFasterMirror(t, secondsPerByte); m != nil {
			f.preferMirror(t, m)
		}
	}
}

// preferMirror lets m take over from t: the remaining pieces if it can share them, or else the whole file.
func (f *fetch) preferMirror(t *transfer, m *mirror) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	if t.sharesPieces(m) {
		delete(m.failureRates, f.File.Category) // This ends its demotion.
		return
	}
	t.successor = m
	t.abort(errTooSlow)
}

// sharesPieces reports whether m is not known to be unable to supply pieces of the copy that t reads. It requires Pool.mutex.
func (t *transfer) sharesPieces(m *mirror) bool {
	return t.stripe != nil && m.servesPieces() && t.stripe.excluded[m] != protocol.AnswerInvalid
}

// findFasterMirror returns a mirror that would send the whole file much sooner than t its rest at secondsPerByte, or nil.
func (f *fetch) findFasterMirror(t *transfer, secondsPerByte float64) *mirror {
	isFaster := func(statedBytes int64, estimateSeconds func(sizeBytes float64) float64) bool {
		current := t.getProgress()
		receivedBytes, fileBytes := current.countFileBytes(), current.response.fileBytes
		if fileBytes < 0 {
			fileBytes = max(statedBytes, 2*receivedBytes)
		}
		return failoverFactor*estimateSeconds(float64(fileBytes))+minHedgeDelay.Seconds() < secondsPerByte*float64(fileBytes-receivedBytes)
	}
	var candidates []*mirror
	f.pool.mutex.Lock()
	now := time.Now()
	for _, m := range f.pool.mirrors {
		if f.canReplace(t, m, now) && isFaster(0, func(sizeBytes float64) float64 { return m.estimateSeconds(sizeBytes, now) }) {
			candidates = append(candidates, m)
		}
	}
	abandonedBytes := maps.Clone(f.abandonedBytes)
	f.pool.mutex.Unlock()
	slices.SortStableFunc(candidates, func(a, b *mirror) int { return cmp.Compare(abandonedBytes[a], abandonedBytes[b]) })
	for _, m := range candidates {
		// A mirror that has lost this file may be fast only at the start of each reply, so only the later bytes count.
		burstBytes := min(abandonedBytes[m], maxBurstBytes)
		requestedBytes := burstBytes + max(burstBytes, prefixBytes)
		start, before := time.Now(), t.getProgress().countFileBytes()
		// A later result could not satisfy isFaster, and would delay the other candidates.
		ctx, cancel := context.WithTimeout(t.ctx, toDuration(secondsPerByte*float64(requestedBytes)/failoverFactor))
		result, err := f.probeMirror(ctx, m, requestedBytes)
		cancel()
		seconds := time.Since(start).Seconds()
		if receivedBytes := t.getProgress().countFileBytes() - before; receivedBytes > 2*blockBytes { // t may have recovered.
			secondsPerByte = min(secondsPerByte, seconds/float64(receivedBytes))
		}
		if err == nil && isFaster(result.fileBytes, func(sizeBytes float64) float64 {
			if result.receivedBytes < requestedBytes { // That was the whole file.
				return seconds * max(1, sizeBytes/float64(result.receivedBytes))
			}
			return seconds * max(1, sizeBytes/float64(requestedBytes-burstBytes))
		}) {
			return m
		}
	}
	return nil
}

// canReplace reports whether m may take over the file from t. It requires Pool.mutex.
func (f *fetch) canReplace(t *transfer, m *mirror, now time.Time) bool {
	kind := f.answers[m].kind
	isUnused := m != t.mirror
	if t.sharesPieces(m) { // It competes for each piece, unless it is demoted.
		isUnused = t.stripe.excluded[m] == "" && m.isDemoted(f.File.Category)
	}
	return isUnused && f.includesMirror(m) && !now.Before(m.blockedUntil) &&
		(kind == "" || kind == protocol.AnswerTransient) && !f.isAwaitingSmallerCopy(m, now)
}

// abandonTransfer discards t, and makes its successor the first choice. The mirror of t remains usable.
func (f *fetch) abandonTransfer(t *transfer) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	t.recordTiming()
	t.mirror.recordFailure(f.File.Category)
	t.mirror.recordTransientError(t.request.path, errTooSlow.Error())
	f.pool.hedging.duplicateBytes += t.getProgress().countFileBytes()
	f.preferred = t.successor
	if f.failoverCount++; f.abandonedBytes == nil {
		f.abandonedBytes = map[*mirror]int64{}
	}
	f.abandonedBytes[t.mirror] = t.getProgress().countFileBytes()
	delete(f.answers, t.successor)
	f.removeTransfer(t)
}
