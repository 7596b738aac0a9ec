package segment

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"slices"

	"ledgersync/internal/stellar/archive"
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
	return r.completeLedgerBucket(row, content)
}

// completeLedgerBucket returns the proven bucket of row from the net changes of its ledgers.
func (r *Reader) completeLedgerBucket(row *fileRow, content []byte) ([]byte, error) {
	if row.patch.sizeBytes > 0 {
		patch, err := r.readExtent(row.patch)
		if err != nil {
			return nil, err
		}
		if content, err = applyPatch(content, patch, row.sizeBytes); err != nil {
			return nil, newCorruptionError("patch the bucket of ledgers %s: %w", row.getLedgers(), err)
		}
	}
	if actual := chain.Hash(sha256.Sum256(content)); actual != row.hash || int64(len(content)) != row.sizeBytes {
		return nil, newCorruptionError("bucket of ledgers %s: expected %s of %d bytes, actual %s of %d",
			row.getLedgers(), row.hash, row.sizeBytes, actual, len(content))
	}
	return content, nil
}

// writeDerived makes row one of kindLedgerBucket and writes its patch, if any. It does nothing unless the spans
// are exact or give the content of bucket, a bucket of state, so no defect of outside meta can lose it.
func (t *spanTracker) writeDerived(output io.Writer, row *fileRow, bucket chain.Bucket, state *archive.State) (isDerived bool, _ error) {
	source := t.findSpan(state, row.hash)
	switch {
	case bucket.SizeBytes() > maxDeferredBytes:
		return false, nil
	case source.isExact:
		row.setLedgers(source.ledgers, bucket.SizeBytes())
		return true, nil
	case source.getContent == nil:
		return false, nil
	}
	content, err := source.getContent()
	if err != nil {
		return false, nil //nolint:nilerr // The bucket is stored instead.
	}
	var patch []byte
	if !hasContent(bucket, content) {
		actual := bytes.NewBuffer(make([]byte, 0, bucket.SizeBytes()))
		if _, err = bucket.WriteTo(actual); err == nil {
			patch, err = computePatch(content, actual.Bytes())
		}
		if patch == nil {
			return false, err
		}
	}
	row.setLedgers(source.ledgers, bucket.SizeBytes())
	_, err = output.Write(patch)
	return true, err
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
