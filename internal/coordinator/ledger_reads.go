package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// ledgerReads holds the queries for the hashes of ledgers within segments, which no receipt has.
type ledgerReads struct {
	byQuery map[protocol.LedgerQuery]*ledgerRead
	// hasResults is true if an answer has arrived since the last stitchSegments.
	hasResults bool
	// anchors holds the trusted hashes of reported ledgers that are yet to be compared. It is nil until they are selected.
	anchors map[chain.Sequence]chain.Hash
}

type ledgerRead struct {
	requestTime time.Time
	hasTimedOut bool
	answer      *protocol.LedgerHashes
}

// getHashes returns the answer to query, or nil while that is being requested.
func (r *ledgerReads) getHashes(query protocol.LedgerQuery) *protocol.LedgerHashes {
	if r.byQuery[query] == nil {
		r.byQuery[query] = &ledgerRead{}
	}
	return r.byQuery[query].answer
}

// getHeaderHash returns the hash of a ledger of segment, once its receipt or a store has given it.
func (r *ledgerReads) getHeaderHash(segment *inventory.Segment, ledger chain.Sequence) (hash chain.Hash, isKnown bool) {
	if segment.Range.Last == ledger {
		return segment.Receipt.End.HeaderHash, true
	}
	if answer := r.getHashes(protocol.LedgerQuery{Segment: segment.Receipt.GetSegmentID(), Ledger: ledger}); answer != nil {
		return answer.HeaderHash, true
	}
	return hash, false
}

func (r *ledgerReads) applyAnswers(answers []protocol.LedgerHashes) {
	for _, answer := range answers {
		if read := r.byQuery[answer.Query]; read != nil {
			read.answer, r.hasResults = &answer, true
		}
	}
}

// hasUnanswered ignores the queries that have timed out, so that a blocked disk does not delay a new leader further.
func (r *ledgerReads) hasUnanswered() bool {
	for _, read := range r.byQuery {
		if read.answer == nil && !read.hasTimedOut {
			return true
		}
	}
	return false
}

// requestLedgerReads sends the unanswered queries to the holders of their segments, and drops those that no longer matter.
func (s *storeSet) requestLedgerReads(now time.Time) {
	p := s.prefix
	for query, read := range p.ledgerReads.byQuery {
		_, isAnchor := p.ledgerReads.anchors[query.Ledger]
		switch {
		case p.table.GetSegment(query.Segment.Range) == nil || !isAnchor && query.Ledger < p.getStitchedLedger():
			delete(p.ledgerReads.byQuery, query)
		case read.answer == nil && now.Sub(read.requestTime) > timers.ReplyTimeout:
			read.requestTime, read.hasTimedOut = now, !read.requestTime.IsZero()
			for name, store := range s.members {
				if store.Condition == inventory.Connected && p.table.HasCopy(store.Store, query.Segment.Range) {
					s.requestReads(name, func(reads *protocol.ReadRequests) { reads.Ledgers = append(reads.Ledgers, query) })
				}
			}
		}
	}
}

// maxAnchorReads bounds the trusted hashes that a new leader compares with stitched ledgers, and the unanswered reads of a new segment.
const maxAnchorReads = 64

// checkTrustedHashes refuses a configuration whose highest trusted hashes of reported ledgers differ from the
// stitched ones. Receipts have only the hash at the end of each segment, and no worker reads these ledgers again.
func (p *prefix) checkTrustedHashes(trusted []chain.Anchor) error {
	reads := &p.ledgerReads
	if reads.anchors == nil {
		reads.anchors = map[chain.Sequence]chain.Hash{}
		reported := slices.DeleteFunc(slices.Clone(trusted), func(anchor chain.Anchor) bool { return anchor.Ledger > p.getStitchedLedger() })
		for _, includesSubsumed := range []bool{false, true} {
			for index := len(reported) - 1; index >= 0 && len(reads.anchors) < maxAnchorReads; index-- {
				if includesSubsumed || !isSubsumed(reported, index) {
					reads.anchors[reported[index].Ledger] = reported[index].Hash
				}
			}
		}
	}
	for ledger, expected := range reads.anchors {
		if actual, isKnown := p.readHeaderHash(ledger); isKnown && actual != expected {
			return newRefusal("the stores hold another chain: their ledger %d has the hash %s, but the trusted hash is %s", ledger, actual, expected)
		} else if isKnown {
			delete(reads.anchors, ledger)
		}
	}
	return nil
}

// readHeaderHash returns the hash of a stitched ledger, once a receipt or a store has given it.
func (p *prefix) readHeaderHash(ledger chain.Sequence) (hash chain.Hash, isKnown bool) {
	path := p.table.FindMatchingChain(p.size.Index(ledger), func(segment *inventory.Segment) bool {
		return segment.IsStitched && p.table.IsStitchable(segment, p.getStitchedLedger())
	})
	for _, segment := range path {
		if segment.Range.Contains(ledger) {
			return p.ledgerReads.getHeaderHash(segment, ledger)
		}
	}
	return hash, false
}
