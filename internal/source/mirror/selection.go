package mirror

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// explorationRate is the share of first attempts sent to a random mirror,
	// which keeps the estimates of unused mirrors current.
	explorationRate = 1.0 / 16
	// baseCostSeconds keeps noise from deciding among fast mirrors.
	baseCostSeconds = 0.002
	// maxAttemptsPerMirror allows two hedges to a mirror that is already serving the file.
	maxAttemptsPerMirror = 3
)

// The rank of a mirror is the sum of those that apply. Each outweighs all earlier ones together.
const (
	// rankOtherKind is for a mirror if the file has headers, and otherwise for a clone source.
	rankOtherKind = 1 << iota
	rankDemoted
	rankAvoided
	rankAsked
	rankSettled
)

// The functions in this file require Pool.mutex.

// rankMirror returns the preference class of m for f, lowest first, and
// whether f may send it a request now, given a free slot.
func (f *fetch) rankMirror(m *mirror, now time.Time) (rank int, isEligible bool) {
	answer := f.answers[m]
	runningCount := 0
	for _, transfer := range f.running {
		if transfer.mirror != m {
			continue
		}
		if transfer.holdsSlot && transfer.hasFairShare() {
			return 0, false
		}
		runningCount++
	}
	isSettled := f.isSettled(answer, now)
	if !f.includesMirror(m) || f.isBlocked(m, now) || now.Before(answer.retryAt) ||
		isSettled && !f.needsRecheck(answer, now) || runningCount >= maxAttemptsPerMirror {
		return 0, false
	}
	if m == f.preferred {
		return -1, true
	}
	if f.pool.hasCloneSource && m.isCloneSource != (f.File.Category == archive.CategoryLedger) {
		rank += rankOtherKind
	}
	if m.isDemoted(f.File.Category) {
		rank += rankDemoted
	}
	if slices.Contains(f.AvoidMirrors, m.name) {
		rank += rankAvoided
	}
	if answer.kind != "" || runningCount > 0 {
		rank += rankAsked
	}
	if answer.needsRevalidation {
		rank += rankAsked
	}
	if isSettled {
		rank += rankSettled
	}
	return rank, true
}

// listCandidates appends the eligible mirrors of the best rank.
func (f *fetch) listCandidates(candidates []*mirror, now time.Time) []*mirror {
	bestRank := math.MaxInt
	for _, m := range f.pool.mirrors {
		rank, isEligible := f.rankMirror(m, now)
		if !isEligible || rank > bestRank {
			continue
		}
		if rank < bestRank {
			bestRank, candidates = rank, candidates[:0]
		}
		candidates = append(candidates, m)
	}
	return candidates
}

// reserveMirror takes a slot of the mirror that should serve the next attempt
// of f. It returns nil if f must wait.
//
// The cost is the estimated duration times the requests in flight. Load from
// other processes shows in the duration, so independent pools converge on
// equal queueing delay at every mirror.
func (f *fetch) reserveMirror(now time.Time) *mirror {
	category := f.File.Category
	best := f.drawExploratoryMirror(now)
	if best == nil {
		var storage [8]*mirror
		bestCost := math.Inf(1)
		for _, m := range f.listCandidates(storage[:0], now) {
			successRate := max(1-m.failureRates[category], 0.01)
			cost := (m.estimateSeconds(f.pool.typicalBytes[category], now) + baseCostSeconds) *
				float64(m.inFlight+1) / successRate * (1 + 0.2*rand.Float64())
			if cost < bestCost && (m.hasFreeSlot() || len(f.running) > 0 && m.hasHedgeSlot()) {
				best, bestCost = m, cost
			}
		}
	}
	if best == nil && f.isProbe {
		best = f.reserveProbeSlot(now)
	}
	if best != nil {
		if best.inFlight++; best.firstRequest.IsZero() {
			best.firstRequest = now
		}
	}
	return best
}

func (f *fetch) drawExploratoryMirror(now time.Time) *mirror {
	// A queued fetch draws repeatedly, and a whole bucket is too large to risk.
	if f.attemptCount > 0 || f.isQueued || f.File.Category == archive.CategoryBucket && f.piece == nil ||
		len(f.pool.mirrors) < 2 || rand.Float64() >= explorationRate {
		return nil
	}
	m := f.pool.mirrors[rand.IntN(len(f.pool.mirrors))]
	rank, isEligible := f.rankMirror(m, now)
	if !isEligible || rank > 0 && rank != rankDemoted || !m.hasFreeSlot() {
		return nil
	}
	// Failing and slow mirrors are explored less often, but not never.
	category := f.File.Category
	probability := (1 - m.failureRates[category]) * minHedgeDelay.Seconds() / max(m.estimateSeconds(f.pool.typicalBytes[category], now), minHedgeDelay.Seconds())
	if rand.Float64() >= max(probability, 0.1) {
		return nil
	}
	return m
}

// FindFasterObjectMirror returns a mirror that includes accepts, and that is measured to serve the objects of a checkpoint
// much sooner than current. Without one it returns current.
// Unlike the other functions of this file, it takes Pool.mutex.
func (p *Pool) FindFasterObjectMirror(current string, includes func(mirrorURL string) bool) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, now := slices.IndexFunc(p.mirrors, func(m *mirror) bool { return m.name == current }), time.Now()
	if index < 0 {
		return current
	}
	sizeBytes := p.typicalBytes[categoryObject]
	// A busy mirror answers each request later, but one with few connections needs several round trips.
	estimateSeconds := func(m *mirror) float64 {
		return m.estimateSeconds(sizeBytes, now) * max(1, chain.CheckpointLedgers/float64(m.maxConcurrency))
	}
	best, bestSeconds := current, estimateSeconds(p.mirrors[index])/raceFactor-baseCostSeconds
	for _, m := range p.mirrors {
		isHealthy := m.stats.FilesVerified > 0 && !m.isDemoted(categoryObject) && !m.breaker.IsOpen(now)
		if seconds := estimateSeconds(m); isHealthy && seconds < bestSeconds && includes(m.name) {
			best, bestSeconds = m.name, seconds
		}
	}
	return best
}

// dispatchQueue grants free slots to waiting fetches, oldest first.
func (p *Pool) dispatchQueue() {
	if len(p.queue) == 0 {
		return
	}
	now := time.Now()
	isAvailable := func(m *mirror) bool { return m.hasFreeSlot() && !m.breaker.IsOpen(now) }
	for index := 0; index < len(p.queue) && slices.ContainsFunc(p.mirrors, isAvailable); {
		f := p.queue[index]
		if m := f.reserveMirror(now); m != nil {
			p.queue = slices.Delete(p.queue, index, index+1)
			f.isQueued, f.granted = false, m
			f.wakeup.Notify()
		} else {
			index++
		}
	}
}

// joinQueue adds f to the queue, if it is not there. Retries and hedges precede first attempts.
func (f *fetch) joinQueue() {
	if f.isQueued {
		return
	}
	index := len(f.pool.queue)
	if f.attemptCount > 0 {
		index = 0
		for index < len(f.pool.queue) && f.pool.queue[index].attemptCount > 0 {
			index++
		}
	}
	f.isQueued, f.pool.queue = true, slices.Insert(f.pool.queue, index, f)
}

// leaveQueue removes f from the queue, if it is there.
func (f *fetch) leaveQueue() {
	if f.isQueued {
		f.isQueued = false
		f.pool.queue = slices.DeleteFunc(f.pool.queue, func(other *fetch) bool { return other == f })
	}
}

// releaseSlot returns a slot of m.
func (p *Pool) releaseSlot(m *mirror) {
	m.inFlight--
	p.dispatchQueue()
}
