// Package cloning decides which store takes which ledgers from a clone source,
// and how long replay waits for that. It does no I/O and is not safe for concurrent use.
package cloning

import (
	"iter"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

const (
	// SourceTimeout is how long replay waits for a source that does not answer.
	SourceTimeout = 10 * time.Second
	// maxStoreRequests is the requests that wait or run at one store.
	maxStoreRequests = 64
	minRetryDelay    = 250 * time.Millisecond
	maxRetryDelay    = 30 * time.Second
	// reportGrace is how long a store may take to report the segments of a finished request.
	reportGrace = 2 * time.Second
	// deepSpillLedgers is the interval at which the bucket list creates a bucket of level 7.
	deepSpillLedgers = 8192
	// FoundSourceName is the provenance of segments that a store found in its new directory.
	FoundSourceName = "data directory"
)

// attempt is the history of the requests for one aligned range.
type attempt struct {
	store        string // that runs the present request, or empty
	retryTime    time.Time
	failureCount int
	needsAnchors bool // see protocol.CloneResult
	// replayTime, unless it is zero, is when replay stops waiting for the range.
	replayTime time.Time
}

// Planner holds the state of a clone.
type Planner struct {
	size     chain.SegmentSize
	replicas int
	anchors  *trust.Anchors

	sources []protocol.CloneSource
	end     chain.Sequence // the last ledger that a source has
	found   foundSegments

	// contentDigest is the configured one, or zero. digests holds the running digests that yield it, once they are known.
	contentDigest chain.Anchor
	digests       []chain.Hash

	covered     []chain.Sequence // by aligned range: the last ledger that the stores hold from its start
	firstNeeded int
	attempts    map[int]*attempt
	rejected    map[int]bool
	// failingSince is the first transient failure after the last success, or zero.
	failingSince time.Time
}

// New returns a Planner without sources. contentDigest may be zero.
func New(size chain.SegmentSize, anchors *trust.Anchors, contentDigest chain.Anchor) *Planner {
	return &Planner{size: size, replicas: 1, anchors: anchors, contentDigest: contentDigest, attempts: map[int]*attempt{}, rejected: map[int]bool{}}
}

// SetReplicas sets the number of stores that keep each range.
func (p *Planner) SetReplicas(replicas int) { p.replicas = max(replicas, 1) }

// SetSources sets the sources that have answered, and the last ledger that any of them has.
func (p *Planner) SetSources(sources []protocol.CloneSource, end chain.Sequence) {
	p.sources, p.end = sources, end
}

// NeedsDigests reports whether nothing can be cloned before SetDigests.
func (p *Planner) NeedsDigests() bool { return p.contentDigest.Ledger > 0 && p.digests == nil }

// SetDigests sets the running digests that were checked against the content digest.
func (p *Planner) SetDigests(digests []chain.Hash) { p.digests = digests }

// SetCoverage records the last ledger that the stores hold from the start of the aligned range with the given index.
func (p *Planner) SetCoverage(index int, covered chain.Sequence) {
	p.covered = append(p.covered, make([]chain.Sequence, max(0, index+1-len(p.covered)))...)
	p.covered[index], p.firstNeeded = covered, min(p.firstNeeded, index)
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

// DisconnectStore offers the requests of a store again.
func (p *Planner) DisconnectStore(name string) {
	p.found.removeStore(name)
	for _, state := range p.attempts {
		if state.store == name {
			state.store = ""
		}
	}
}

// ApplyResult records the end of a request at the named store.
func (p *Planner) ApplyResult(now time.Time, store string, result *protocol.CloneResult) {
	index := p.size.Index(result.Range.First)
	state := p.attempts[index]
	if state == nil || state.store != store {
		return
	}
	state.store = ""
	switch {
	case len(result.Segments) > 0:
		*state, p.failingSince = attempt{retryTime: now.Add(reportGrace)}, time.Time{}
		return
	case result.NeedsAnchors:
		if state.needsAnchors { // A store has not supplied a header file.
			state.retryTime = now.Add(reportGrace)
		}
		state.needsAnchors = true
		return
	case p.found.remove(index, store):
		return // another store or source may have it
	case !result.IsTransient:
		state.replayTime, state.failureCount = now, state.failureCount+3
	case p.failingSince.IsZero():
		p.failingSince = now
	}
	if state.replayTime.IsZero() {
		state.replayTime = now.Add(SourceTimeout)
	}
	state.retryTime = now.Add(min(minRetryDelay<<min(state.failureCount, 10), maxRetryDelay))
	state.failureCount++
}

// Assignment is a request for one store.
type Assignment struct {
	Store   string
	Request protocol.CloneRequest
}

// Plan returns the next requests for ledgers above heldThrough up to target, and whether replay should
// wait for the clone. isAnchoring is true while ledgers without an anchor are expected to get one.
func (p *Planner) Plan(now time.Time, stores []protocol.StoreInfo, heldThrough, target chain.Sequence, isAnchoring bool) (assignments []Assignment, isActive bool) {
	end := min(max(p.end, p.found.end), target, p.anchors.GetHighest())
	if end == 0 || p.NeedsDigests() {
		return nil, false
	}
	for p.getCovered(p.firstNeeded) == p.size.Range(p.firstNeeded).Last {
		p.firstNeeded++
	}
	maps.DeleteFunc(p.attempts, func(index int, state *attempt) bool {
		return state.store == "" && p.getCovered(index) == p.size.Range(index).Last
	})
	requestCounts := map[string]int{}
	for _, state := range p.attempts {
		requestCounts[state.store]++
	}
	isSourceDown := !p.failingSince.IsZero() && now.Sub(p.failingSince) > SourceTimeout
	limit := maxStoreRequests
	if !p.failingSince.IsZero() {
		limit /= 4
	}
	var skippedCount int
	for index := range p.iterateRanges(end) {
		if skippedCount >= maxStoreRequests*len(stores) {
			break
		}
		request, holder, isAnchored := p.chooseRange(index, end, stores)
		if p.rejected[index] || request.Range.Last <= max(p.getCovered(index), heldThrough, request.Range.First-1) {
			continue
		}
		state := p.attempts[index]
		isAwaited := (holder != "" || !isSourceDown) && (state == nil || state.replayTime.IsZero() || now.Before(state.replayTime))
		isActive = isActive || isAwaited && (isAnchored || isAnchoring)
		if !isAnchored || state != nil && (state.store != "" || now.Before(state.retryTime)) {
			continue
		}
		if state == nil {
			state = &attempt{}
		}
		candidates := p.listCandidates(index, state, holder, stores)
		if len(candidates) == 0 {
			return assignments, isActive
		}
		store := slices.MinFunc(candidates, func(a, b string) int { return requestCounts[a] - requestCounts[b] })
		if requestCounts[store] >= limit {
			skippedCount++
			continue
		}
		state.store, p.attempts[index] = store, state
		requestCounts[store]++
		request.Digests = p.listDigests(request.Range)
		assignments = append(assignments, Assignment{store, request})
	}
	return assignments, isActive
}

// iterateRanges yields the indexes of the aligned ranges up to end that may be needed, some twice. Those
// that can hold the largest buckets come first, since the check of one bucket cannot be divided among cores.
func (p *Planner) iterateRanges(end chain.Sequence) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ledger := end - end%deepSpillLedgers; ledger > 0 && p.size.Index(ledger) >= p.firstNeeded; ledger -= deepSpillLedgers {
			if !yield(p.size.Index(ledger)) {
				return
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
		holder, last, request.Sources = store, foundLast, []protocol.CloneSource{{Name: FoundSourceName}}
	}
	last = min(last, end)
	// A walk anchors only checkpoints.
	if request.Hash, isAnchored = p.anchors.GetHash(last); !isAnchored {
		last = last.LastCheckpoint()
		request.Hash, isAnchored = p.anchors.GetHash(last)
	}
	request.Range.Last = last
	checkpoints := segment.ListHistoryCheckpoints(p.size.Range(index))
	request.HistoryAnchors = p.anchors.Select(checkpoints)
	if state := p.attempts[index]; state != nil && state.needsAnchors {
		isAnchored = isAnchored && !slices.ContainsFunc(checkpoints, p.isUnproven)
	}
	return request, holder, isAnchored
}

// isUnproven reports whether checkpoint has no anchor and no stored segment.
func (p *Planner) isUnproven(checkpoint chain.Sequence) bool {
	_, isAnchored := p.anchors.GetHash(checkpoint)
	return !isAnchored && p.getCovered(p.size.Index(checkpoint)) < checkpoint
}

// listCandidates returns the stores that would keep the range. After a failure, which may be the store's, it returns the next one.
func (p *Planner) listCandidates(index int, state *attempt, holder string, stores []protocol.StoreInfo) (names []string) {
	if holder != "" {
		return []string{holder}
	}
	for _, member := range protocol.RankStores(stores, uint64(index)) {
		names = append(names, member.Name)
	}
	if state.failureCount > 0 && len(names) > 0 {
		return []string{names[state.failureCount%len(names)]}
	}
	return names[:min(len(names), p.replicas)]
}

// listDigests returns the proven running digests of the checkpoints that ledgers intersects.
func (p *Planner) listDigests(ledgers chain.Range) (digests []chain.Anchor) {
	for first := ledgers.First; first <= min(ledgers.Last, p.contentDigest.Ledger); first = first.Checkpoint() + 1 {
		digests = append(digests, chain.Anchor{Ledger: min(first.Checkpoint(), p.contentDigest.Ledger), Hash: p.digests[first.CheckpointIndex()]})
	}
	return digests
}
