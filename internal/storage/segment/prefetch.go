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
	var previous extent
	for offset := 0; offset < len(rows) && storedBytes > 0; offset += ledgerRowBytes {
		block := parseLedgerRow(rows[offset:]).block
		switch {
		case block == previous:
			continue
		case len(runs) > 0 && block.offset == previous.offset+previous.sizeBytes:
			runs[len(runs)-1].sizeBytes += block.sizeBytes
		default:
			runs = append(runs, block)
		}
		previous, storedBytes = block, storedBytes-block.sizeBytes
	}
	for _, run := range runs {
		firstPage, lastPage := run.offset/pagePayloadBytes, (run.offset+run.sizeBytes-1)/pagePayloadBytes
		vfs.Prefetch(r.pages.file, firstPage*pageBytes, (lastPage-firstPage+1)*pageBytes)
	}
}
