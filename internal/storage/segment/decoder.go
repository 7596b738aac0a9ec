package segment

import (
	"errors"
	"iter"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
)

// maxStructuredBytes exceeds any structured block.
const maxStructuredBytes = 17 << 20

// ledgerDecoder reads ledgers from blocks of either kind, and keeps the latest block open.
type ledgerDecoder struct {
	reader *Reader
	// blocks is read in order instead if reader is nil.
	blocks [][]byte
	// mayReuseMemory, if not nil, makes the ledgers valid only until release, or until it reports true when the next one is read.
	// New memory for each ledger costs as much as decompressing it.
	mayReuseMemory func() bool
	// isChecking makes the reads of consecutive ledgers also check the parts of their blocks that no hash covers.
	isChecking bool
	// checkedBytes is then the end of the latest record in a plain block.
	checkedBytes int
	// hadSlowRows predicts that the pages of excerpts are not cached either.
	hadSlowRows bool
	// omitsMeta allows a ledger without Meta.
	omitsMeta bool
	// isLocating makes such a read set located, which is nil for a plain block.
	isLocating bool
	located    []ledgerview.Transaction

	open       extent
	plain      []byte             // decompressed
	structured *ledgercodec.Block // or nil

	pages        blockPages // of the open block, unless that is cached
	buffers      [][]byte   // for the results
	usedCount    int
	transactions []byte // the buffer of parseRecord
}

var decoderPool = sync.Pool{New: func() any { return new(ledgerDecoder) }}

func (r *Reader) newDecoder() *ledgerDecoder {
	decoder := decoderPool.Get().(*ledgerDecoder)
	decoder.reader = r
	return decoder
}

func (d *ledgerDecoder) release() {
	d.closeBlock()
	d.pages.reader = nil
	*d = ledgerDecoder{pages: d.pages, buffers: d.buffers, transactions: d.transactions}
	decoderPool.Put(d)
}

func (d *ledgerDecoder) closeBlock() {
	if d.structured != nil {
		d.structured.Release()
	}
	d.open, d.plain, d.structured = extent{}, nil, nil
	d.checkedBytes = 0
}

// getBuffer returns the memory for the next result.
func (d *ledgerDecoder) getBuffer() *[]byte {
	if d.mayReuseMemory == nil {
		return new([]byte)
	} else if d.mayReuseMemory() {
		d.usedCount = 0
	}
	if d.usedCount++; d.usedCount > len(d.buffers) {
		d.buffers = append(d.buffers, nil)
	}
	return &d.buffers[d.usedCount-1]
}

// openBlock makes the block of row the open one. It reads loadedBytes of it at once.
func (d *ledgerDecoder) openBlock(row *ledgerRow, loadedBytes int64) (err error) {
	if row.block == d.open && (d.plain != nil || d.structured != nil) && row.isStructured() == (d.structured != nil) {
		return nil
	}
	d.closeBlock()
	var stored []byte
	var loader ledgercodec.Loader
	switch d.open = row.block; {
	case d.reader != nil:
		err = d.loadStored(row, loadedBytes)
		stored, loader = d.pages.content, &d.pages
	case len(d.blocks) > 0:
		stored, d.blocks = d.blocks[0], d.blocks[1:]
	default:
		err = newCorruptionError("encoded ledgers lack the block at offset %d", row.block.offset)
	}
	if err != nil {
		return err
	} else if row.isStructured() {
		d.structured, err = ledgercodec.OpenBlock(stored, loader)
		return wrapBlockError(row.block, err)
	}
	buffer := d.getBuffer()
	if d.plain, err = decompressBlock(*buffer, stored); err != nil {
		return newCorruptionError("decompress block at offset %d: %w", d.open.offset, err)
	}
	*buffer = d.plain
	return nil
}

func (d *ledgerDecoder) loadStored(row *ledgerRow, loadedBytes int64) error {
	if err := d.reader.checkBlockExtent(row); err != nil {
		return err
	}
	d.pages.reset(d.reader, row.block)
	return d.pages.Load(0, int(loadedBytes))
}

func (r *Reader) checkBlockExtent(row *ledgerRow) error {
	if row.isStructured() && row.block.sizeBytes > maxStructuredBytes {
		return newCorruptionError("block at offset %d has %d bytes, the limit is %d", row.block.offset, row.block.sizeBytes, maxStructuredBytes)
	}
	return r.checkExtent(row.block)
}

// wrapBlockError makes an error of a malformed structured block match ErrCorrupt.
func wrapBlockError(block extent, err error) error {
	if errors.Is(err, ledgercodec.ErrMalformed) {
		return newCorruptionError("block at offset %d: %w", block.offset, err)
	}
	return err
}

// readLedger returns the ledger of row. Unless it needsTransactions, those may be nil.
func (d *ledgerDecoder) readLedger(row *ledgerRow, sequence chain.Sequence, needsTransactions bool) (chain.Ledger, error) {
	if d.isChecking && row.block != d.open {
		if err := d.checkPlainEnd(); err != nil {
			return chain.Ledger{}, err
		}
	}
	if err := d.openBlock(row, row.getNeededBytes()); err != nil {
		return chain.Ledger{}, err
	}
	if d.located = nil; d.structured == nil {
		var buffer *[]byte
		if needsTransactions && d.mayReuseMemory != nil {
			buffer = &d.transactions
		} else if needsTransactions {
			buffer = new([]byte)
		}
		ledger, err := parseRecord(d.plain, row.position, sequence, buffer)
		if err == nil && d.isChecking {
			err = d.checkPlain(row, sequence)
		}
		return ledger, err
	}
	buffer, read := d.getBuffer(), d.structured.ReadLedger
	if d.omitsMeta {
		read = d.structured.ReadArchiveRecords
	}
	records, err := read(sequence, buffer, d.usedCount != 1) // The first buffer starts a reuse of all.
	if err == nil && d.isChecking {
		err = d.checkStructured(row, sequence, &records)
	} else if err == nil && d.isLocating {
		d.located, err = d.structured.ListTransactions(&records)
	}
	if err != nil {
		return chain.Ledger{}, wrapBlockError(row.block, err)
	}
	return newLedger(sequence, &records)
}

// checkPlain requires that the records of a plain block fill it, so that a read decompresses only proven ledgers of
// one checkpoint. The last block of a segment may have later ledgers; see CopyWithProvenance.
func (d *ledgerDecoder) checkPlain(row *ledgerRow, sequence chain.Sequence) error {
	if int(row.position) != d.checkedBytes {
		return newCorruptionError("record of ledger %d is at offset %d of its block, expected %d", sequence, row.position, d.checkedBytes)
	}
	d.checkedBytes += measureRecord(d.plain[row.position:])
	if sequence.IsCheckpoint() {
		return d.checkPlainEnd()
	}
	return nil
}

func (d *ledgerDecoder) checkPlainEnd() error {
	if d.checkedBytes != len(d.plain) {
		return newCorruptionError("block at offset %d has %d bytes, but its records end at %d", d.open.offset, len(d.plain), d.checkedBytes)
	}
	return nil
}

func (d *ledgerDecoder) checkStructured(row *ledgerRow, sequence chain.Sequence, records *ledgercodec.Records) error {
	if err := d.structured.CheckLedger(records); err != nil {
		return err
	}
	sizes, err := d.structured.ReadSizes(sequence)
	if err == nil && row.position != flagStructured|uint32(sizes.PrefixBytes) {
		return newCorruptionError("end of ledger %d in its block: stored %d, actual %d", sequence, row.getNeededBytes(), sizes.PrefixBytes)
	}
	return err
}

// visitLedgers calls visit with each of ledgers until it returns false.
func (d *ledgerDecoder) visitLedgers(ledgers chain.Range, visit func(chain.Ledger, Summary) bool) error {
	rows, err := d.reader.readLedgerRows(ledgers)
	if err != nil {
		return err
	}
	return d.visitRows(ledgers.First, rows, visit)
}

func (d *ledgerDecoder) visitRows(first chain.Sequence, rows []byte, visit func(chain.Ledger, Summary) bool) error {
	for i := range len(rows) / ledgerRowBytes {
		row := parseLedgerRow(rows[i*ledgerRowBytes:])
		ledger, err := d.readLedger(&row, first+chain.Sequence(i), true)
		if err != nil || !visit(ledger, row.Summary) {
			return err
		}
	}
	return nil
}

// LocatedLedger is a ledger for queries.
type LocatedLedger struct {
	chain.Ledger
	Summary
	// Located is the result of ledgerview.GetTransactions if decoding has found it, or else nil.
	Located []ledgerview.Transaction
}

func (d *ledgerDecoder) locateRows(first chain.Sequence, rows []byte, visit func(*LocatedLedger) bool) error {
	d.isLocating = true
	return d.visitRows(first, rows, func(ledger chain.Ledger, summary Summary) bool {
		return visit(&LocatedLedger{ledger, summary, d.located})
	})
}

// VisitLedgers calls visit with each of ledgers until it returns false.
func (r *Reader) VisitLedgers(ledgers chain.Range, visit func(*LocatedLedger) bool) error {
	rows, err := r.readLedgerRows(ledgers)
	if err != nil {
		return err
	}
	decoder := r.newDecoder()
	defer decoder.release()
	return decoder.locateRows(ledgers.First, rows, visit)
}

// scanLedgers is Reader.ReadLedgers. The ledgers are valid until release or, if isTransient, until the next one.
// Their Transactions are always valid only until the next one.
func (d *ledgerDecoder) scanLedgers(ledgers chain.Range, isTransient bool) iter.Seq2[chain.Ledger, error] {
	d.mayReuseMemory = func() bool { return isTransient }
	return func(yield func(chain.Ledger, error) bool) {
		d.reader.PrefetchLedgers(ledgers, maxBlockBytes)
		if err := d.visitLedgers(ledgers, func(ledger chain.Ledger, _ Summary) bool { return yield(ledger, nil) }); err != nil {
			yield(chain.Ledger{}, err)
		}
	}
}
