package prefix

import (
	"time"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// ledgerReads holds the queries for the hashes of ledgers within segments, which no receipt has.
type ledgerReads struct {
	byQuery map[protocol.LedgerQuery]*ledgerRead
	// hasResults is true if an answer has arrived since the last StitchSegments.
	hasResults bool
	// Anchors holds the trusted hashes of reported ledgers that are yet to be compared. It is nil until they are selected.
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

// ApplyLedgerHashes records the answers to TakeLedgerQueries.
func (p *Prefix) ApplyLedgerHashes(answers []protocol.LedgerHashes) {
	for _, answer := range answers {
		if read := p.ledgerReads.byQuery[answer.Query]; read != nil {
			read.answer = &answer
			p.ledgerReads.hasResults = true
		}
	}
}

// AwaitsLedgerHashes ignores the queries that have timed out, so that a blocked disk does not delay a new leader further.
func (p *Prefix) AwaitsLedgerHashes() bool {
	for _, read := range p.ledgerReads.byQuery {
		if read.answer == nil && !read.hasTimedOut {
			return true
		}
	}
	return false
}

// TakeLedgerQueries returns the queries to send to the holders of their segments, and drops those that no longer matter.
func (p *Prefix) TakeLedgerQueries(now time.Time) (due []protocol.LedgerQuery) {
	for query, read := range p.ledgerReads.byQuery {
		_, isAnchor := p.ledgerReads.anchors[query.Ledger]
		isPassed := !isAnchor && query.Ledger < p.GetStitchedLedger()
		switch {
		case isPassed, p.Table.GetSegment(query.Segment.Range) == nil:
			delete(p.ledgerReads.byQuery, query)
		case read.answer == nil && now.Sub(read.requestTime) > timers.ReplyTimeout:
			read.hasTimedOut = !read.requestTime.IsZero()
			read.requestTime = now
			due = append(due, query)
		}
	}
	return due
}

// readHeaderHash returns the hash of a stitched ledger, once a receipt or a store has given it.
func (p *Prefix) readHeaderHash(ledger chain.Sequence) (hash chain.Hash, isKnown bool) {
	path := p.Table.FindMatchingChain(p.Size.Index(ledger), func(segment *inventory.Segment) bool {
		return segment.IsStitched && p.Table.IsStitchable(segment, p.GetStitchedLedger())
	})
	for _, segment := range path {
		if segment.Range.Contains(ledger) {
			return p.ledgerReads.getHeaderHash(segment, ledger)
		}
	}
	return hash, false
}
