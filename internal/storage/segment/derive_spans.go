package segment

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// deriveLedgerBucket returns the proven bucket of a row of kindLedgerBucket, as a MinLZ stream.
func (r *Reader) deriveLedgerBucket(row *fileRow) ([]byte, error) {
	content, err := r.deriveLedgerContent(row)
	if err != nil {
		return nil, err
	}
	stored := bytes.NewBuffer(make([]byte, 0, len(content)/2))
	err = writeStream(stored, bytes.NewReader(content))
	return stored.Bytes(), err
}

// deriveLedgerContent is deriveLedgerBucket without compression.
func (r *Reader) deriveLedgerContent(row *fileRow) ([]byte, error) {
	decoder := r.newDecoder()
	defer decoder.release()
	content, err := deriveFromSpans(decoder.scanLedgers(row.getLedgers(), false))
	if err != nil {
		return nil, fmt.Errorf("derive bucket %s: %w", row.hash, err)
	}
	return content, checkLedgerBucket(row, content)
}

// deriveFromSpans returns the bucket of ledgers that form whole spans, as spanTracker computes it for the writer.
// Each span is netted alone: before protocol 11, an entry that one span creates and another removes leaves a tombstone.
func deriveFromSpans(ledgers iter.Seq2[chain.Ledger, error]) ([]byte, error) {
	var parts []span
	open := newChangeNetter()
	defer func() { open.release() }()
	for ledger, err := range ledgers {
		if err != nil {
			return nil, err
		}
		if open.addLedger(&ledger); !slices.Contains(spanEnds[:], ledger.Sequence%chain.CheckpointLedgers) {
			continue
		}
		content, err := open.encodeBucket()
		if err != nil {
			return nil, err
		}
		open.release()
		parts, open = append(parts, span{getContent: func() ([]byte, error) { return content, nil }}), newChangeNetter()
	}
	switch {
	case open.ledgerCount > 0 || len(parts) == 0:
		return nil, newCorruptionError("the ledgers of a derived bucket do not end with a span")
	case len(parts) == 1:
		return parts[0].getContent()
	}
	return mergeSpans(parts).getContent()
}
