package segment

import (
	"context"
	"io"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// transcoder writes a segment again with the blocks of the present version.
// It copies the files, except the buckets that follow from the meta.
type transcoder struct {
	ctx    context.Context
	source *Reader
	pages  *pageWriter

	block      blockCutter
	ledgers    []chain.Ledger // of the open block
	ledgerRows []ledgerRow
	fileRows   []fileRow
	// copiedCount is the number of fileRows that are written, and copies has the new extent of each old one.
	copiedCount int
	copies      map[extent]extent

	// spans is filled if isDerivable, and state is then that of the newest checkpoint.
	isDerivable bool
	spans       spanTracker
	state       *archive.State
}

func (r *Reader) transcode(ctx context.Context, output io.Writer) (err error) {
	ending := r.footer
	ending.Identity = newIdentity(ending.Identity.First)
	t := transcoder{ctx: ctx, source: r, pages: newPageWriter(output, ending.Identity.First), copies: map[extent]extent{}}
	t.isDerivable = r.info.Capabilities.Has(chain.CapabilityMeta) &&
		!slices.ContainsFunc(r.info.Receipt.Provenance, func(run chain.Provenance) bool { return !run.Method.IsStateProven() })
	if t.fileRows, err = r.readFileRows(); err != nil {
		return err
	}
	_, _ = t.pages.Write(appendStruct(nil, ending.Identity)) // Write errors are sticky.
	var writeError error
	err = r.visitLedgers(ending.getRange(), func(ledger chain.Ledger, summary Summary) bool {
		if writeError = ctx.Err(); writeError == nil {
			writeError = t.addLedger(&ledger, summary)
		}
		return writeError == nil
	})
	if err != nil {
		return err
	} else if writeError != nil {
		return writeError
	}
	ending.DataEnd, ending.TableOffset, ending.FileCount = t.pages.offset, t.pages.offset, uint32(t.copiedCount)
	fingerprints := writeTables(t.pages, t.ledgerRows, t.fileRows[:t.copiedCount], r.info.Receipt.Provenance)
	return writeTail(t.pages, ending, r.info.Receipt.CheckpointDigests, r.info.Receipt.Provenance, fingerprints)
}

func (t *transcoder) addLedger(ledger *chain.Ledger, summary Summary) error {
	_ = t.spans.addLedger(ledger, t.isDerivable, nil) // Only an indexer causes an error.
	if !t.block.accepts(ledger) {
		if err := t.finishBlock(); err != nil {
			return err
		}
	}
	t.ledgers, t.ledgerRows = append(t.ledgers, *ledger), append(t.ledgerRows, ledgerRow{Summary: summary})
	if isComplete := t.block.addLedger(ledger); isComplete || ledger.Sequence == t.source.footer.Last {
		if err := t.finishBlock(); err != nil {
			return err
		}
	}
	for ; t.copiedCount < len(t.fileRows) && t.fileRows[t.copiedCount].checkpoint <= ledger.Sequence; t.copiedCount++ {
		if err := t.writeFile(&t.fileRows[t.copiedCount], ledger); err != nil {
			return err
		}
	}
	return nil
}

func (t *transcoder) finishBlock() error {
	rows := t.ledgerRows[len(t.ledgerRows)-len(t.ledgers):]
	err := runTasks(t.pages, []task{newBlockTask(t.source.info.NetworkID, t.ledgers, nil, rows)}, 1)
	clear(t.ledgers)
	t.ledgers, t.block = t.ledgers[:0], blockCutter{}
	return err
}

// writeFile writes the file of row, whose checkpoint ends with last.
func (t *transcoder) writeFile(row *fileRow, last *chain.Ledger) (err error) {
	stored, start, isDerived := row.extent, t.pages.offset, false
	switch copied, isCopied := t.copies[stored]; {
	case row.kind == kindState && t.isDerivable:
		t.state, _, err = t.source.verifyState(row, last)
	case row.kind == kindBucket && isCopied:
		row.extent = copied
		return nil
	case row.kind == kindBucket && t.state != nil:
		isDerived, err = t.writeDerived(row)
	case row.kind > kindBucket:
		stored = row.patch
	}
	if err == nil && !isDerived {
		err = CopyBlocks(t.pages, t.source.openExtent(stored))
	}
	if row.setExtent(extent{offset: start, sizeBytes: t.pages.offset - start}); row.kind == kindBucket {
		t.copies[stored] = row.extent
	}
	return err
}

func (t *transcoder) writeDerived(row *fileRow) (isDerived bool, err error) {
	if t.spans.findSpan(t.state, row.hash).getContent == nil {
		return false, nil
	}
	bucket := &inlineBucket{ctx: t.ctx, reader: t.source, row: new(*row)}
	if bucket.sizeBytes, err = bucket.WriteTo(io.Discard); err != nil || bucket.sizeBytes <= maxTrivialBucketBytes {
		return false, err
	}
	return t.spans.writeDerived(t.pages, row, bucket, t.state)
}
