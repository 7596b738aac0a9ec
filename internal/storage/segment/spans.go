package segment

import (
	"bytes"
	"io"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// At a checkpoint, each bucket of levels 0 to 2 holds the net changes of a fixed
// span of ledgers. spanEnds holds the offset in the checkpoint of each span's last ledger.
// Span 0 and spans 2 to 5 of the checkpoint before it make up the snap of level 2.
var spanEnds = [...]chain.Sequence{11, 43, 51, 59, 61, 63}

// maxDerivableProtocol is the last protocol whose meta has every change.
const maxDerivableProtocol = 19

// span is the bucket of the net changes of consecutive ledgers. The zero value is a span that is not known.
type span struct {
	ledgers chain.Range
	// getContent computes the bucket on its first call, and then frees the ledgers. It is safe for concurrent use.
	getContent func() ([]byte, error)
}

// spanTracker derives the small buckets of checkpoints from the consecutive ledgers of one segment.
type spanTracker struct {
	open              []chain.Ledger // of the unfinished span
	current, previous [len(spanEnds)]span
}

// addLedger adds the next ledger. One that is not derivable leaves its span unknown.
func (t *spanTracker) addLedger(ledger *chain.Ledger, isDerivable bool) {
	offset := ledger.Sequence % chain.CheckpointLedgers
	if offset == 0 {
		t.previous, t.current = t.current, [len(spanEnds)]span{}
	}
	if isDerivable {
		t.open = append(t.open, *ledger)
	}
	first := chain.Sequence(0)
	for index, end := range spanEnds {
		if ledgers := t.open; end == offset {
			if t.open = nil; len(ledgers) == int(end-first+1) {
				t.current[index] = span{
					ledgers:    chain.Range{First: ledgers[0].Sequence, Last: ledger.Sequence},
					getContent: sync.OnceValues(func() ([]byte, error) { return deriveFromLedgers(yieldLedgers(ledgers)) }),
				}
			}
		}
		first = end + 1
	}
}

func yieldLedgers(ledgers []chain.Ledger) func(func(chain.Ledger, error) bool) {
	return func(yield func(chain.Ledger, error) bool) {
		for i := 0; i < len(ledgers) && yield(ledgers[i], nil); i++ {
		}
	}
}

// releaseLedgers computes the finished spans, so that they no longer hold meta.
func (t *spanTracker) releaseLedgers() {
	for _, finished := range t.current {
		if finished.getContent != nil {
			_, _ = finished.getContent() // The error is kept for the caller that needs the content.
		}
	}
}

// findSpan returns the span that gives the bucket hash of state, the state after the last ledger, or the zero span.
func (t *spanTracker) findSpan(state *archive.State, hash chain.Hash) span {
	for level := range 3 {
		index := len(spanEnds) - 1 - 2*level
		switch {
		case state.Levels[level].Curr == hash:
			return t.current[index]
		case state.Levels[level].Snap != hash:
		case index > 1:
			return t.current[index-1]
		default:
			return mergeSpans(append(t.previous[2:len(spanEnds):len(spanEnds)], t.current[0]))
		}
	}
	return span{}
}

func mergeSpans(parts []span) span {
	for _, part := range parts {
		if part.getContent == nil {
			return span{}
		}
	}
	return span{ledgers: chain.Range{First: parts[0].ledgers.First, Last: parts[len(parts)-1].ledgers.Last}, getContent: func() ([]byte, error) {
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
