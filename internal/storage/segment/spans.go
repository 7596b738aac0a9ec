package segment

import (
	"bytes"
	"io"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// At a checkpoint, each bucket of levels 0 to 2 holds the net changes of a fixed
// span of ledgers. spanEnds holds the offset in the checkpoint of each span's last ledger.
// Span 0 and spans 2 to 5 of the checkpoint before it make up the snap of level 2.
var spanEnds = [...]chain.Sequence{11, 43, 51, 59, 61, 63}

// span is the bucket of the net changes of consecutive ledgers. The zero value is a span that is not known.
type span struct {
	ledgers chain.Range
	// getContent is safe for concurrent use. It is nil if isExact.
	getContent func() ([]byte, error)
	// isExact means that the engine has built the span's bucket from the changes in the meta, so that netting them again gives that bucket.
	isExact bool
}

// spanTracker derives the small buckets of checkpoints from the consecutive ledgers of one segment.
type spanTracker struct {
	open              *changeNetter // of the unfinished span, or nil before its first derivable ledger
	exactCount        int           // the ledgers of the unfinished span that addExactLedger has not netted
	current, previous [len(spanEnds)]span
}

// addExactLedger is addLedger for a derivable ledger whose fresh bucket is the net changes of its meta, and is merged without shadows.
// A span that has such ledgers before others stays unknown.
func (t *spanTracker) addExactLedger(ledger *chain.Ledger, indexer *index.Builder) error {
	isNetted := t.open != nil
	if !isNetted {
		t.exactCount++
	}
	return t.addLedger(ledger, isNetted, indexer)
}

// addLedger adds the next ledger to t and, unless that is nil, to indexer; both share one pass
// over the meta. A ledger that is not derivable leaves its span unknown. Only indexer causes an error.
func (t *spanTracker) addLedger(ledger *chain.Ledger, isDerivable bool, indexer *index.Builder) (err error) {
	offset := ledger.Sequence % chain.CheckpointLedgers
	if offset == 0 {
		t.previous, t.current = t.current, [len(spanEnds)]span{}
	}
	if isDerivable && t.open == nil {
		t.open = newChangeNetter()
	}
	switch {
	case isDerivable && indexer != nil:
		err = indexer.AddAndVisitLedger(ledger, t.open.addChange)
		t.open.finishLedger(ledger)
	case isDerivable:
		t.open.addLedger(ledger)
	case indexer != nil:
		err = indexer.AddLedger(ledger)
	}
	if spanIndex := slices.Index(spanEnds[:], offset); spanIndex >= 0 {
		t.finishSpan(spanIndex, ledger.Sequence)
	}
	return err
}

// finishSpan computes the span that ends with ledger last, so that it no longer holds meta.
func (t *spanTracker) finishSpan(spanIndex int, last chain.Sequence) {
	ledgerCount := spanEnds[spanIndex] + 1
	if spanIndex > 0 {
		ledgerCount -= spanEnds[spanIndex-1] + 1
	}
	ledgers := chain.Range{First: last - ledgerCount + 1, Last: last}
	if t.exactCount == int(ledgerCount) {
		t.current[spanIndex] = span{ledgers: ledgers, isExact: true}
	}
	if t.exactCount = 0; t.open == nil {
		return
	}
	if t.open.ledgerCount == int(ledgerCount) {
		content, err := t.open.encodeBucket() // The error is kept for the caller that needs the content.
		t.current[spanIndex] = span{ledgers: ledgers, getContent: func() ([]byte, error) { return content, err }}
	}
	t.open.release()
	t.open = nil
}

// findSpan returns the span that gives the bucket hash of state, the state after the last ledger, or the zero span.
func (t *spanTracker) findSpan(state *archive.State, hash chain.Hash) span {
	for level := range 3 {
		spanIndex := len(spanEnds) - 1 - 2*level
		switch {
		case state.Levels[level].Curr == hash:
			return t.current[spanIndex]
		case state.Levels[level].Snap != hash:
		case spanIndex > 1:
			return t.current[spanIndex-1]
		default:
			return mergeSpans(append(t.previous[2:len(spanEnds):len(spanEnds)], t.current[0]))
		}
	}
	return span{}
}

func mergeSpans(parts []span) span {
	ledgers := chain.Range{First: parts[0].ledgers.First, Last: parts[len(parts)-1].ledgers.Last}
	if !slices.ContainsFunc(parts, func(part span) bool { return !part.isExact }) {
		return span{ledgers: ledgers, isExact: true}
	}
	for _, part := range parts {
		if part.getContent == nil {
			return span{}
		}
	}
	return span{ledgers: ledgers, getContent: func() ([]byte, error) {
		inputs, sizeBytes := make([]io.Reader, len(parts)), 0
		for i, part := range parts {
			content, err := part.getContent()
			if err != nil {
				return nil, err
			}
			inputs[i], sizeBytes = bytes.NewReader(content), sizeBytes+len(content)
		}
		merged := bytes.NewBuffer(make([]byte, 0, sizeBytes))
		err := bucketlist.MergeStreams(merged, inputs)
		return merged.Bytes(), err
	}}
}
