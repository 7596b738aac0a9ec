package segment

import (
	"context"
	"io"

	"ledgersync/internal/stellar/chain"
)

// transcoder writes a segment again with the blocks of the present version. The files are copied as they are.
type transcoder struct {
	source *Reader
	pages  *pageWriter

	block      blockCutter
	ledgers    []chain.Ledger // of the open block
	ledgerRows []ledgerRow
	fileRows   []fileRow
	// copiedCount is the number of fileRows that are written, and copies has the new extent of each old one.
	copiedCount int
	copies      map[extent]extent
}

func (r *Reader) transcode(ctx context.Context, output io.Writer) (err error) {
	ending := r.footer
	ending.Identity = newIdentity(ending.Identity.First)
	t := transcoder{source: r, pages: newPageWriter(output, ending.Identity.First), copies: map[extent]extent{}}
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
		if err := t.copyFile(&t.fileRows[t.copiedCount]); err != nil {
			return err
		}
	}
	return nil
}

func (t *transcoder) finishBlock() error {
	rows := t.ledgerRows[len(t.ledgerRows)-len(t.ledgers):]
	err := runTasks(t.pages, []task{newBlockTask(t.source.info.NetworkID, t.ledgers, rows)}, 1)
	clear(t.ledgers)
	t.ledgers, t.block = t.ledgers[:0], blockCutter{}
	return err
}

func (t *transcoder) copyFile(row *fileRow) error {
	if row.kind > kindBucket {
		return nil
	}
	copied, isKnown := t.copies[row.extent]
	if !isKnown || row.sizeBytes == 0 {
		copied = extent{offset: t.pages.offset, sizeBytes: row.sizeBytes}
		if err := CopyBlocks(t.pages, t.source.openExtent(row.extent)); err != nil {
			return err
		}
	}
	t.copies[row.extent] = copied
	row.extent = copied
	return nil
}
