package mirror

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// The consumer reads one transfer, the primary. If another mirror is expected to finish much sooner, a second transfer,
// the rival, downloads its copy beside it. The primary is cancelled only once that copy has verified. See journal/transfer-races.md.
const (
	// raceFactor is how many times sooner a rival must be expected to finish.
	raceFactor = 4
	// minRaceGain is the least time that a race must be expected to save, since a lost one costs up to the whole file.
	minRaceGain = stallTimeout / 5
	// Rates are measured over intervals that double from minRateInterval to maxRateInterval.
	minRateInterval = 2 * minHedgeDelay
	maxRateInterval = stallTimeout / 2
	// uncheckedBucketBytes is how much of a bucket is read before the other mirrors are asked for its size.
	uncheckedBucketBytes = 32 << 20
	// plausibleBucketRatio is the size of a bucket over that of another mirror's file above which the primary may be padded.
	// Real buckets have 2 to 5. Races for that reason fetch at most the primary's size over this ratio from each mirror.
	plausibleBucketRatio = 8
)

// errRaceLost ends a transfer in favor of the other one.
var errRaceLost = errors.New("stalled or much slower than another mirror")

// candidate is what a race knows of one mirror.
type candidate struct {
	// statedBytes is the size of its file if hasFile is true, or -1 if it states none.
	statedBytes int64
	hasFile     bool
	// The size is requested again once the primary has sizeRequestBytes.
	sizeRequestBytes int64
	spentBytes       int64 // in the races that it has lost
	lossCount        int
	failureCount     int // of size requests and races
	retryTime        time.Time
}

// rateSample is the start of an interval over which the rates of a race are measured.
type rateSample struct {
	primary, rival progress
	interval       time.Duration
	endTime        time.Time
}

// race selects and cancels the rivals of one primary. Pool.mutex guards it.
type race struct {
	fetch      *fetch
	ctx        context.Context // of the fetch
	primary    *transfer
	candidates map[*mirror]*candidate
	rival      *transfer // nil if none runs
	// slotRequest waits for a connection slot of the next rival's mirror, or is nil.
	slotRequest *fetch
	sample      rateSample
	// primarySeconds and rivalSeconds are the projected times to their ends. primarySeconds is 0 while the consumer limits the rate.
	primarySeconds, rivalSeconds float64
	hasEnded                     bool
	// winner is the rival that has verified, or nil.
	winner *transfer
}

// runRace calls verify, which reads primary, while rivals may race it. It returns errRaceLost if one has won.
func (f *fetch) runRace(ctx context.Context, primary *transfer, verify func() error) error {
	r := &race{fetch: f, ctx: ctx, primary: primary, candidates: map[*mirror]*candidate{}}
	r.startInterval(minRateInterval << f.lostRaceCount) // Each lost race doubles it, so that some transfer finishes.
	go func() {
		for wait.Sleep(primary.ctx, monitorInterval) {
			r.advance()
		}
	}()
	err := verify()
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	r.hasEnded = true
	r.releaseSlotRequest()
	if r.rival != nil { // It becomes the primary unless the fetch ends.
		r.rival.spool.isPromoted.Store(true)
	}
	if _, isConsumerError := errors.AsType[consumerError](err); err == nil || isConsumerError {
		return err
	}
	if r.winner != nil {
		r.blamePrimary()
		return errRaceLost
	}
	if errors.Is(context.Cause(primary.ctx), errPostponed) {
		return errPostponed
	}
	return err
}

// blamePrimary records that the primary has lost to r.winner.
func (r *race) blamePrimary() {
	f, t := r.fetch, r.primary
	t.recordTiming()
	t.mirror.recordFailure(f.File.Category)
	f.pool.hedging.duplicateBytes += t.getProgress().countFileBytes()
	f.lostRaceCount++
	f.preferred = r.winner.mirror
	delete(f.answers, r.winner.mirror)
	if f.File.Category == archive.CategoryBucket {
		f.needsProvenSize, f.provenBytes = false, r.winner.contentBytes.Load()
	}
	if sizeBytes := t.contentBytes.Load(); sizeBytes > f.provenBytes && !t.stripe.hasSeveralSources() {
		reason := fmt.Sprintf("the bucket has at least %d bytes, expected %d", sizeBytes, f.provenBytes)
		t.mirror.recordRejection(protocol.RejectedFile{Path: f.path, Reason: reason})
		return
	}
	t.mirror.recordTransientError(t.request.path, errRaceLost.Error())
}

func (r *race) startInterval(interval time.Duration) {
	r.sample = rateSample{primary: r.primary.getProgress(), interval: interval, endTime: time.Now().Add(interval)}
	if r.rival != nil {
		r.sample.rival = r.rival.getProgress()
	}
}

// advance cancels a rival that is projected to lose, and starts one that is expected to win.
func (r *race) advance() {
	pool, now := r.fetch.pool, time.Now()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if r.hasEnded || r.winner != nil {
		return
	}
	if !now.Before(r.sample.endTime) {
		r.finishInterval()
	}
	if r.primary.contentBytes.Load() > uncheckedBucketBytes {
		// The pieces of a stripe come from the present mirrors.
		if r.primary.stripe == nil && !slices.Contains(pool.mirrors, r.primary.mirror) {
			r.primary.abort(errPostponed)
			return
		}
		r.requestSizes(now)
	}
	m, maxBytes := r.selectRival(now)
	if m == nil {
		r.releaseSlotRequest()
	} else if r.acquireSlot(m, now) {
		r.startRival(m, maxBytes, now)
	}
}

// finishInterval projects the ends of both transfers from their rates since r.sample.
func (r *race) finishInterval() {
	projectSeconds := func(start, current, other progress, elapsed time.Duration) float64 {
		receivedBytes := current.countFileBytes()
		remainingBytes := estimateFileBytes(current, other) - receivedBytes
		return elapsed.Seconds() * float64(remainingBytes) / float64(max(receivedBytes-start.countFileBytes(), stallBytes))
	}
	start, primary, interval := r.sample.primary, r.primary.getProgress(), r.sample.interval
	r.primarySeconds = 0
	if waited := primary.waited + primary.throttled - start.waited - start.throttled; waited >= interval/2 {
		r.primarySeconds = projectSeconds(start, primary, progress{}, waited)
	}
	if r.rival != nil {
		rival := r.rival.getProgress()
		r.rivalSeconds = projectSeconds(r.sample.rival, rival, primary, interval)
		if r.rivalSeconds > projectSeconds(start, primary, rival, interval) {
			r.cancelRival()
		}
	}
	r.startInterval(min(2*interval, maxRateInterval))
}

// estimateFileBytes returns the size of the file that current reads. One without a stated size is
// assumed to have that of other, and to continue for at least as many bytes again.
func estimateFileBytes(current, other progress) int64 {
	if current.response != nil && current.response.fileBytes >= 0 {
		return current.response.fileBytes
	}
	sizeBytes := max(2*current.countFileBytes(), blockBytes)
	if other.response != nil {
		sizeBytes = max(sizeBytes, other.response.fileBytes)
	}
	return sizeBytes
}

func (r *race) getCandidate(m *mirror) *candidate {
	if r.candidates[m] == nil {
		r.candidates[m] = new(candidate)
	}
	return r.candidates[m]
}

// delayRetry follows a failed size request or a lost race.
func (c *candidate) delayRetry() {
	c.failureCount++
	c.hasFile, c.sizeRequestBytes = false, 0
	c.retryTime = time.Now().Add(wait.ComputeBackoff(monitorInterval, maxRateInterval, c.failureCount))
}

// requestSizes asks the other mirrors for the size of the bucket, whatever they have answered before, since they may lag or be repaired.
func (r *race) requestSizes(now time.Time) {
	f, sizeBytes := r.fetch, r.primary.contentBytes.Load()
	// A clone source may have to derive the bucket to state its size, so it is asked only if no mirror can be.
	hasMirror := slices.ContainsFunc(f.pool.mirrors, func(m *mirror) bool {
		return m != r.primary.mirror && !m.isCloneSource && f.answers[m].kind != protocol.AnswerInvalid
	})
	for _, m := range f.pool.mirrors {
		c := r.getCandidate(m)
		if m == r.primary.mirror || m.isCloneSource && hasMirror || sizeBytes < c.sizeRequestBytes || now.Before(c.retryTime) {
			continue
		}
		c.sizeRequestBytes = math.MaxInt64
		go func() {
			statedBytes, err := f.pool.requestSize(r.primary.ctx, f.File, m)
			f.pool.mutex.Lock()
			defer f.pool.mutex.Unlock()
			if err != nil {
				c.delayRetry()
				return
			}
			c.hasFile, c.statedBytes, c.sizeRequestBytes = true, statedBytes, 2*sizeBytes
			if f.answers[m].kind == protocol.AnswerMissing {
				delete(f.answers, m)
			}
		}()
	}
}

// selectRival returns the mirror to race next and the bytes that it may send, or nil. Those that have lost least come first.
func (r *race) selectRival(now time.Time) (best *mirror, maxBytes int64) {
	for _, m := range r.fetch.pool.mirrors {
		c := r.getCandidate(m)
		if !r.fetch.includesMirror(m) || m.breaker.IsOpen(now) || now.Before(c.retryTime) || r.rival != nil && r.rival.mirror == m {
			continue
		}
		if allowedBytes := r.computeAllowedBytes(m, now); allowedBytes > 0 && (best == nil || c.lossCount < r.candidates[best].lossCount) {
			best, maxBytes = m, allowedBytes
		}
	}
	return best, maxBytes
}

// computeAllowedBytes returns how much m may send in a race, which is 0 unless it is much faster or its file is much smaller.
func (r *race) computeAllowedBytes(m *mirror, now time.Time) int64 {
	beats := func(sizeBytes int64, seconds float64) bool {
		return raceFactor*m.estimateSeconds(float64(sizeBytes), now)+minRaceGain.Seconds() < seconds
	}
	rivalSeconds := math.Inf(1)
	if r.rival != nil {
		rivalSeconds = r.rivalSeconds
	}
	if r.isUnused(m) && beats(estimateFileBytes(r.primary.getProgress(), progress{}), min(r.primarySeconds, rivalSeconds)) {
		return math.MaxInt64
	}
	c := r.candidates[m]
	allowedBytes, neededBytes := r.primary.contentBytes.Load()/plausibleBucketRatio-c.spentBytes, c.statedBytes
	if neededBytes < 0 { // Each attempt may read further than all earlier ones together.
		neededBytes = 2 * c.spentBytes
	}
	if c.hasFile && neededBytes <= allowedBytes && beats(neededBytes, rivalSeconds) {
		return allowedBytes
	}
	return 0
}

// isUnused reports whether m may have a good copy, and takes no part in the primary.
func (r *race) isUnused(m *mirror) bool {
	if kind := r.fetch.answers[m].kind; kind != "" && kind != protocol.AnswerTransient {
		return false
	}
	if s := r.primary.stripe; s != nil && m.servesPieces() && s.excluded[m] != protocol.AnswerInvalid {
		// One that takes part competes for each piece, but it may be seconds until a slow mirror ends its present one.
		// The only supplier would race itself.
		return s.excluded[m] == "" && (!s.hasSupplied[m] || m.isDemoted(r.fetch.File.Category) && len(s.hasSupplied) > 1)
	}
	return m != r.primary.mirror
}

// acquireSlot reports whether it has taken a connection slot of m. Otherwise the race waits in the pool's queue, as a retry does.
func (r *race) acquireSlot(m *mirror, now time.Time) bool {
	f := r.fetch
	if r.slotRequest == nil || r.slotRequest.only != m {
		r.releaseSlotRequest()
		r.cancelRival()
		for _, hedge := range slices.Clone(f.running) { // At most two transfers run.
			if hedge != r.primary {
				f.removeTransfer(hedge)
			}
		}
		r.slotRequest = &fetch{Request: Request{File: f.File}, pool: f.pool, only: m, attemptCount: 1, wakeup: wait.NewSignal()}
	}
	request := r.slotRequest
	if request.granted == nil && request.reserveMirror(now) == nil {
		request.joinQueue()
		return false
	}
	request.leaveQueue()
	r.slotRequest = nil
	return true
}

func (r *race) releaseSlotRequest() {
	if r.slotRequest != nil {
		r.slotRequest.releaseReservation()
		r.slotRequest = nil
	}
}

// cancelRival ends the rival, if one runs, without blame.
func (r *race) cancelRival() {
	if r.rival != nil {
		r.rival.recordTiming()
		r.fetch.removeTransfer(r.rival)
		r.recordLoss()
	}
}

func (r *race) recordLoss() {
	c, receivedBytes := r.candidates[r.rival.mirror], r.rival.getProgress().receivedBytes
	c.spentBytes += receivedBytes
	c.lossCount++
	c.delayRetry()
	r.fetch.pool.hedging.duplicateBytes += receivedBytes
	r.rival, r.rivalSeconds = nil, 0
}
