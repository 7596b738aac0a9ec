package segment

import (
	"fmt"
	"io"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// CopyWithProvenance writes the segment with its blocks as they are, for a node of engine
// and with another provenance. If provenance ends before the segment does, so does the copy,
// which keeps the bytes of the later ledgers but no reference to them. It decompresses only those ledgers.
func (r *Reader) CopyWithProvenance(output io.Writer, engine string, provenance []chain.Provenance) error {
	return r.writeCopy(output, 0, engine, provenance)
}

// CopyEndWithProvenance is CopyWithProvenance without the first keptBytes, which equal those of the file of r. It does not verify those.
func (r *Reader) CopyEndWithProvenance(output io.Writer, engine string, provenance []chain.Provenance) (keptBytes int64, _ error) {
	var pageCount int64
	if r.footer.Identity.Version >= minVersionWithProvenance {
		pageCount = r.footer.DataEnd / pagePayloadBytes
	}
	return pageCount * pageBytes, r.writeCopy(output, pageCount*pagePayloadBytes, engine, provenance)
}

// writeCopy writes the pages of a copy from the content at offset, which starts a page within the data.
func (r *Reader) writeCopy(output io.Writer, offset int64, engine string, provenance []chain.Provenance) error {
	if len(provenance) == 0 || !r.footer.getRange().Contains(provenance[len(provenance)-1].Range.Last) || len(engine) > engineNameBytes {
		return fmt.Errorf("copy segment %s: invalid engine %q or provenance %v", r.footer.getRange(), engine, provenance)
	}
	copied, digests, err := r.cutFooter(provenance[len(provenance)-1].Range.Last)
	if err != nil {
		return err
	}
	// A copy keeps an earlier version, so that a store converts it.
	copied.Identity.Version = max(copied.Identity.Version, minVersionWithProvenance)
	copied.TableOffset, copied.Engine = copied.DataEnd, [engineNameBytes]byte{}
	copy(copied.Engine[:], engine)
	pages := newPageWriter(output, copied.Identity.First)
	if pages.offset = offset; offset == 0 {
		_, _ = pages.Write(appendStruct(nil, copied.Identity)) // Write errors are sticky.
	}
	for _, part := range []extent{
		{offset: pages.offset, sizeBytes: r.footer.DataEnd - pages.offset},
		{offset: r.footer.TableOffset, sizeBytes: int64(copied.getRange().Count()) * ledgerRowBytes},
		{offset: r.footer.getFileTableOffset(), sizeBytes: int64(copied.FileCount) * fileRowBytes},
	} {
		if err := CopyBlocks(pages, r.openExtent(part)); err != nil {
			return err
		}
	}
	var rows []byte
	if chain.NeedsFingerprints(provenance) { // The source's own may be absent, and nothing proves them.
		if rows, err = r.readLedgerRows(copied.getRange()); err != nil {
			return err
		}
	}
	return writeTail(pages, copied, digests, provenance, listFingerprints(rows))
}

// cutFooter returns the footer and the checkpoint digests of the ledgers up to last.
func (r *Reader) cutFooter(last chain.Sequence) (cut footer, digests []chain.Hash, err error) {
	cut, digests = r.footer, r.info.Receipt.CheckpointDigests
	if last == cut.Last {
		return cut, digests, nil
	}
	rows, err := r.readFileRows()
	if err != nil {
		return cut, nil, err
	}
	for cut.FileCount > 0 && rows[cut.FileCount-1].checkpoint > last {
		cut.FileCount--
	}
	err = r.visitLedgers(chain.Range{First: last, Last: cut.Last}, func(ledger chain.Ledger, summary Summary) bool {
		if ledger.Sequence > last {
			cut.TransactionCount -= uint64(archive.CountResults(ledger.Results))
			return true
		}
		cut.Last, cut.End, cut.CloseTime = last, chain.Boundary{HeaderHash: ledger.Hash, StateHash: ledger.StateHash}, summary.CloseTime
		count := last.CheckpointIndex() - cut.Identity.First.CheckpointIndex()
		digests = append(digests[:count:count], summary.RunningDigest)
		return true
	})
	return cut, digests, err
}
