package segment

import (
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

// PrefetchLedgers starts the disk reads of a prefix of ledgers whose blocks have
// about storedBytes, so that reading them waits for the disk once and not for each block.
// It is advisory: the read that follows reports any error.
func (r *Reader) PrefetchLedgers(ledgers chain.Range, storedBytes int64) {
	if ledgers.Count() < 2 {
		return
	}
	rows, err := r.readLedgerRows(ledgers)
	if err != nil {
		return
	}
	// Blocks are adjacent, except that the files of a checkpoint follow its last block.
	var runs []extent
	for offset := 0; offset < len(rows) && storedBytes > 0; offset += ledgerRowBytes {
		row := parseLedgerRow(rows[offset:])
		if len(runs) == 0 || row.block.offset < runs[len(runs)-1].offset || row.block.offset > runs[len(runs)-1].getEnd() {
			runs = append(runs, extent{offset: row.block.offset})
		}
		run := &runs[len(runs)-1]
		addedBytes := max(row.block.offset+row.getNeededBytes()-run.getEnd(), 0)
		if run.sizeBytes += addedBytes; offset > 0 || !row.isStructured() { // The start of a structured block is mostly earlier ledgers.
			storedBytes -= addedBytes
		}
	}
	for _, run := range runs {
		r.prefetchExtent(run)
	}
}

func (r *Reader) prefetchExtent(part extent) {
	firstPage, lastPage := part.offset/pagePayloadBytes, (part.getEnd()-1)/pagePayloadBytes
	vfs.Prefetch(r.pages.file, firstPage*pageBytes, (lastPage-firstPage+1)*pageBytes)
}
