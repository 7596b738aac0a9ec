// Package cloning decides which worker takes which ledgers from a clone source,
// and how long replay waits for that. It does no I/O and is not safe for concurrent use.
package cloning

import (
	"iter"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// SourceTimeout is how long replay waits for a source that does not answer, if a mirror can replace it.
	SourceTimeout = httpclient.StallTimeout
	minRetryDelay = protocol.HeartbeatInterval
	maxRetryDelay = 3 * httpclient.StallTimeout
	// maxBlockingRetryDelay replaces maxRetryDelay for the lowest needed range, which blocks the watermark.
	// Each attempt downloads its range, so only that one polls for a repair of the source.
	maxBlockingRetryDelay = 8 * minRetryDelay
	// reportGrace is how long a store may take to report the segments of a finished request.
	reportGrace = 8 * protocol.HeartbeatInterval
	// FoundSourceName is the provenance of segments that a store found in its new directory.
	FoundSourceName = "data directory"
)

// attempt is the history of the requests for one aligned range.
type attempt struct {
	// worker runs the present request, or is empty. failedWorker ran the latest that failed.
	worker, failedWorker string
	ledgers              chain.Range // of the present request
	holder               string      // the store whose found segments it takes, or empty
	retryTime            time.Time
	failureTime          time.Time // zero unless the latest request has failed
	failureCount         int
	needsAnchors         bool // see protocol.CloneResult
	// replayTime, unless it is zero, is when replay stops waiting for the range.
	replayTime time.Time
}

// Planner holds the state of a clone.
type Planner struct {
	size    chain.SegmentSize
	anchors *trust.Anchors

	sources, inputOnly []protocol.CloneSource
	end                chain.Sequence // the last ledger that a source has
	found              foundSegments

	// hasMeta is true if the ledgers have meta, which only a content digest proves.
	hasMeta bool
	// contentDigest is the configured one, or zero. configured is zero until running digests have yielded it.
	contentDigest        chain.Anchor
	configured, stitched ContentDigests
	// sourceTimeout is how long replay waits for a source that does not answer.
	sourceTimeout time.Duration

	covered     []chain.Sequence // by aligned range: the last ledger that the stores hold from its start
	firstNeeded int
	attempts    map[int]*attempt
	workers     map[string]*worker
	rejected    map[int]bool
	unprovable  map[int]bool // see protocol.CloneResult.NeedsReplay
	// failingSince is the first transient failure after the last success, or zero.
	failingSince time.Time
}

// New returns a Planner without sources. contentDigest may be zero.
func New(size chain.SegmentSize, anchors *trust.Anchors, contentDigest chain.Anchor, hasMeta bool) *Planner {
	return &Planner{
		size: size, anchors: anchors, contentDigest: contentDigest, hasMeta: hasMeta, sourceTimeout: SourceTimeout,
		workers: map[string]*worker{}, attempts: map[int]*attempt{}, rejected: map[int]bool{}, unprovable: map[int]bool{},
	}
}

// SetSources sets the sources that can be cloned, and those that only replay may read.
func (p *Planner) SetSources(sources, inputOnly []protocol.CloneSource) {
	p.sources = sources
	p.inputOnly = inputOnly
	p.end = 0
	for _, source := range sources {
		p.end = max(p.end, source.End)
	}
}

// ReleaseSources drops the sources unless one has a ledger that a follower needs, and that the network may no longer retain.
// A follower starts at the aligned range of the ledger after stitched. If hasOtherMirror is true, that mirror supplies the stitched ledgers
// once a ledger after the sources' last is stitched. Until then it may be unavailable, whereas the sources have just answered.
func (p *Planner) ReleaseSources(stitched chain.Sequence, hasOtherMirror bool) {
	firstNeeded := p.size.Range(p.size.Index(stitched + 1)).First
	if hasOtherMirror {
		firstNeeded = max(firstNeeded, stitched)
	}
	if p.GetInputEnd() < firstNeeded {
		p.SetSources(nil, nil)
	}
}

// GetInputEnd returns the last ledger that a source is known to have for replay.
func (p *Planner) GetInputEnd() chain.Sequence {
	end := p.end
	for _, source := range p.inputOnly {
		end = max(end, source.End)
	}
	return end
}

// ListInputSources returns protocol.Lease.CloneSources for a lease of ledgers. A rejected segment is among
// the found ones, so for its range those have no End, which makes them the last resort.
func (p *Planner) ListInputSources(ledgers chain.Range) (sources []protocol.CloneSource) {
	var isRejected bool
	for index := range p.rejected {
		isRejected = isRejected || p.size.Index(ledgers.First) <= index && index <= p.size.Index(max(ledgers.First, ledgers.Last))
	}
	for _, store := range slices.Sorted(maps.Keys(p.found.ends)) {
		source := protocol.CloneSource{Name: FoundSourceName, Store: store}
		if !isRejected {
			source.End = p.found.ends[store]
		}
		sources = append(sources, source)
	}
	return slices.Concat(sources, p.sources, p.inputOnly)
}

// GetEnd returns the last ledger that a source or a store's found segments have.
func (p *Planner) GetEnd() chain.Sequence { return max(p.end, p.found.end) }

// SetSourceTimeout replaces SourceTimeout.
func (p *Planner) SetSourceTimeout(timeout time.Duration) { p.sourceTimeout = timeout }

// SetCoverage records the last ledger that the stores hold from the start of the aligned range with the given index.
func (p *Planner) SetCoverage(index int, covered chain.Sequence) {
	p.covered = append(p.covered, make([]chain.Sequence, max(0, index+1-len(p.covered)))...)
	p.covered[index] = covered
	p.firstNeeded = min(p.firstNeeded, index)
}

func (p *Planner) getCovered(index int) chain.Sequence {
	if index < len(p.covered) {
		return p.covered[index]
	}
	return 0
}

// RejectRange leaves the aligned range of ledgers to replay, since its segment contradicted another.
func (p *Planner) RejectRange(ledgers chain.Range) { p.rejected[p.size.Index(ledgers.First)] = true }

// IsRejected reports whether RejectRange was called for the aligned range of ledgers.
func (p *Planner) IsRejected(ledgers chain.Range) bool {
	return p.rejected[p.size.Index(ledgers.First)]
}

// DisconnectStore forgets the segments that a store has found.
func (p *Planner) DisconnectStore(name string) { p.found.removeStore(name) }

// applyResult records the end of a request of the named worker.
func (p *Planner) applyResult(now time.Time, name string, result *protocol.CloneResult) {
	index := p.size.Index(result.Range.First)
	state := p.attempts[index]
	if state == nil || state.worker != name {
		return
	}
	state.worker = ""
	state.failureTime = time.Time{}
	// A source that hangs has used up its timeout by the time the request fails.
	silentSince := p.workers[name].fetchTime
	switch {
	case result.IsStored:
		*state = attempt{retryTime: now.Add(reportGrace)}
		p.failingSince = time.Time{}
		return
	case result.NeedsReplay:
		p.unprovable[index] = true
		return
	case result.NeedsAnchors:
		if state.needsAnchors { // A store has not supplied a header file.
			state.retryTime = now.Add(reportGrace)
		}
		state.needsAnchors = true
		return
	case !result.IsTransient && p.found.remove(index, state.holder):
		return // another store or source may have it
	case !result.IsTransient:
		state.replayTime = now
		state.failureCount += 3
	case p.failingSince.IsZero() && state.holder == "":
		p.failingSince = silentSince
	}
	if state.replayTime.IsZero() {
		state.replayTime = silentSince.Add(p.sourceTimeout)
	}
	state.failedWorker, state.failureTime, state.retryTime = name, now, now.Add(getRetryDelay(state.failureCount, maxRetryDelay))
	state.failureCount++
}

// isDue reports whether the next request may start. isBlocking is true for the lowest needed range.
func (a *attempt) isDue(now time.Time, isBlocking bool) bool {
	if !now.Before(a.retryTime) {
		return true
	}
	if !isBlocking || a.failureTime.IsZero() {
		return false
	}
	return now.Sub(a.failureTime) >= maxBlockingRetryDelay
}

func getRetryDelay(failureCount int, limit time.Duration) time.Duration {
	return min(minRetryDelay<<min(failureCount, 10), limit)
}

// Assignment is a request for one worker.
type Assignment struct {
	Worker  string
	Request protocol.CloneRequest
}

// Plan returns the next requests for ledgers above reservedThrough up to target, and whether replay should
// wait for the clone. isAnchoring is true while ledgers without an anchor are expected to get one.
func (p *Planner) Plan(
	now time.Time, stores []protocol.StoreInfo, reservedThrough, target chain.Sequence, isAnchoring bool,
) (assignments []Assignment, isActive bool) {
	end := min(p.getProofEnd(), p.getProvableEnd(target))
	if end == 0 {
		return nil, false
	}
	p.forgetCovered()
	free := p.listFreeWorkers(now)
	if !slices.ContainsFunc(stores, func(store protocol.StoreInfo) bool { return store.Writable }) {
		free = nil
	}
	isSourceDown := !p.failingSince.IsZero() && now.Sub(p.failingSince) > p.sourceTimeout
	blockingIndex := max(p.firstNeeded, p.size.Index(reservedThrough+1))
	for index := range p.iterateRanges(end) {
		if isActive && len(free) == 0 {
			break
		}
		if !p.isCloneable(index) {
			continue
		}
		request, holder, isAnchored := p.chooseRange(index, end, stores)
		if request.Range.Last <= max(p.getCovered(index), reservedThrough, request.Range.First-1) {
			continue
		}
		state := p.attempts[index]
		if state == nil {
			state = &attempt{}
		}
		if state.needsAnchors && slices.ContainsFunc(p.listProofCheckpoints(request.Range), p.isUnproven) {
			isAnchored = false
		}
		hasSource := holder != "" || !isSourceDown
		if hasSource && state.delaysReplay(now) {
			isActive = isActive || isAnchored || isAnchoring
		}
		if !isAnchored || !state.canStart(now, index == blockingIndex) {
			continue
		}
		state.worker = free.takeWorker(p.isLarge(index), state.failedWorker)
		if state.worker == "" {
			continue
		}
		state.ledgers = request.Range
		state.holder = holder
		p.attempts[index] = state
		request.PreviousDigest, request.Digests = p.listDigests(request.Range)
		request.ProofEnd, request.HistoryAnchors = p.getProofEnd(), p.anchors.Select(p.listProofCheckpoints(request.Range))
		assignments = append(assignments, Assignment{state.worker, request})
	}
	return assignments, isActive
}

// forgetCovered passes the aligned ranges that the stores have, and drops their finished attempts.
func (p *Planner) forgetCovered() {
	for p.getCovered(p.firstNeeded) == p.size.Range(p.firstNeeded).Last {
		p.firstNeeded++
	}
	maps.DeleteFunc(p.attempts, func(index int, state *attempt) bool {
		return state.worker == "" && p.getCovered(index) == p.size.Range(index).Last
	})
}

// isCloneable reports whether the stores lack a part of the aligned range with index, and no failure has left it to replay.
func (p *Planner) isCloneable(index int) bool {
	if p.rejected[index] || p.unprovable[index] {
		return false
	}
	return p.getCovered(index) != p.size.Range(index).Last
}

// delaysReplay reports whether replay still waits for the range of a.
func (a *attempt) delaysReplay(now time.Time) bool {
	return a.replayTime.IsZero() || now.Before(a.replayTime)
}

// canStart reports whether a is due and has no worker.
func (a *attempt) canStart(now time.Time, isBlocking bool) bool {
	return a.worker == "" && a.isDue(now, isBlocking)
}

// A merge into level n is committed every 2^(2n-1) ledgers, and every fourth of them is stored.
const (
	deepestCommitLedgers = 1 << 19
	// From level 6 a stored bucket may be an object, and from level 7 its check may take seconds.
	objectCommitLedgers = 1 << 11
	largeCommitLedgers  = 1 << 13
)

// isLarge reports whether the aligned range with the given index may have a large object.
func (p *Planner) isLarge(index int) bool {
	ledgers := p.size.Range(index)
	return ledgers.Last-ledgers.Last%largeCommitLedgers >= ledgers.First
}

// iterateRanges yields the indexes of the aligned ranges up to end that may be needed, some twice. Those
// that can hold the largest buckets come first, since one bucket is a single stream with a single hash.
func (p *Planner) iterateRanges(end chain.Sequence) iter.Seq[int] {
	return func(yield func(int) bool) {
		lowest := int64(p.size.Range(p.firstNeeded).First)
		for interval := int64(deepestCommitLedgers); interval >= objectCommitLedgers; interval /= 4 {
			for _, commitIndex := range [...]int64{3, 2, 1, 0} {
				if commitIndex == 0 && interval < deepestCommitLedgers {
					continue // A deeper level has yielded these.
				}
				for ledger := int64(end) - int64(end)%(4*interval) + commitIndex*interval; ledger >= lowest; ledger -= 4 * interval {
					if ledger <= int64(end) && !yield(p.size.Index(chain.Sequence(ledger))) {
						return
					}
				}
			}
		}
		for index := p.firstNeeded; index <= p.size.Index(end) && yield(index); {
			index++
		}
	}
}

// chooseRange returns the request for the longest provable prefix of an aligned
// range, and the store that has found it, if any.
func (p *Planner) chooseRange(index int, end chain.Sequence, stores []protocol.StoreInfo) (request protocol.CloneRequest, holder string, isAnchored bool) {
	request = protocol.CloneRequest{Range: p.size.Range(index), Sources: p.sources}
	last := min(request.Range.Last, p.end)
	if store, foundLast := p.found.findHolder(index, stores); foundLast >= last && foundLast > p.getCovered(index) {
		holder = store
		last = foundLast
		request.Sources = []protocol.CloneSource{{Name: FoundSourceName, Store: store}}
	}
	last = min(last, end)
	// A walk anchors only checkpoints.
	request.Hash, isAnchored = p.anchors.GetHash(last)
	if !isAnchored {
		last = last.LastCheckpoint()
		request.Hash, isAnchored = p.anchors.GetHash(last)
	}
	request.Range.Last = last
	return request, holder, isAnchored
}

// isUnproven reports whether checkpoint has no anchor and no stored segment.
func (p *Planner) isUnproven(checkpoint chain.Sequence) bool {
	_, isAnchored := p.anchors.GetHash(checkpoint)
	return !isAnchored && p.getCovered(p.size.Index(checkpoint)) < checkpoint
}

// getProofEnd returns protocol.CloneRequest.ProofEnd.
func (p *Planner) getProofEnd() chain.Sequence { return min(p.GetEnd(), p.anchors.GetHighest()) }

// listProofCheckpoints returns the checkpoints outside ledgers whose headers the proof of ledgers may need.
func (p *Planner) listProofCheckpoints(ledgers chain.Range) []chain.Sequence {
	return append(bucketlist.ListHistoryCheckpoints(ledgers), bucketlist.ListCommitCheckpoints(ledgers, p.getProofEnd())...)
}
