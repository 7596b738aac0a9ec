package segment

import (
	"bytes"

	"github.com/minio/minlz"

	"ledgersync/internal/stellar/chain"
)

// EncodedLedgers is consecutive ledgers in blocks, for transfer to another process. It has a tenth to a half of their size.
type EncodedLedgers struct {
	First  chain.Sequence
	Rows   []byte   // as in the ledger table
	Blocks [][]byte // the distinct blocks of Rows, in order; a structured one ends with the last of its rows
}

// ReadEncodedLedgers returns a prefix of ledgers that is not empty. It adds no
// ledger of a structured block, and no plain block, once those that it has would decompress to targetBytes.
func (r *Reader) ReadEncodedLedgers(ledgers chain.Range, targetBytes int) (*EncodedLedgers, error) {
	table, err := r.readLedgerRows(ledgers)
	if err != nil {
		return nil, err
	}
	decoder := r.newDecoder()
	defer decoder.release()
	encoded := &EncodedLedgers{First: ledgers.First}
	for remainingBytes := max(targetBytes, 1); len(encoded.Rows) < len(table) && remainingBytes > 0; {
		var rows []ledgerRow // of the next block
		for offset := len(encoded.Rows); offset < len(table); offset += ledgerRowBytes {
			if row := parseLedgerRow(table[offset:]); len(rows) == 0 || row.block == rows[0].block {
				rows = append(rows, row)
			} else {
				break
			}
		}
		add := encoded.addPlainBlock
		if rows[0].isStructured() {
			add = encoded.addStructuredBlock
		}
		addedBytes, err := add(decoder, rows, remainingBytes)
		if err != nil {
			return nil, err
		}
		remainingBytes -= addedBytes
	}
	return encoded, nil
}

func (e *EncodedLedgers) addBlock(block []byte, rows []ledgerRow) {
	e.Blocks = append(e.Blocks, block)
	for i := range rows {
		e.Rows = rows[i].appendTo(e.Rows)
	}
}

func (e *EncodedLedgers) addPlainBlock(decoder *ledgerDecoder, rows []ledgerRow, _ int) (addedBytes int, _ error) {
	if err := decoder.reader.checkExtent(rows[0].block); err != nil {
		return 0, err
	}
	block, err := decoder.reader.readExtent(rows[0].block)
	if err != nil {
		return 0, err
	}
	if addedBytes, err = minlz.DecodedLen(block); err != nil {
		return 0, newCorruptionError("decompress block at offset %d: %w", rows[0].block.offset, err)
	}
	e.addBlock(block, rows)
	return addedBytes, nil
}

// addStructuredBlock adds rows until they have targetBytes, with the start of their block. If that is larger than
// they are, as for a small ledger after many others, it adds them as a plain block.
func (e *EncodedLedgers) addStructuredBlock(decoder *ledgerDecoder, rows []ledgerRow, targetBytes int) (addedBytes int, err error) {
	if err := decoder.openBlock(&rows[0], rows[0].getNeededBytes()); err != nil {
		return 0, err
	}
	first, count, prefixBytes := e.First+chain.Sequence(len(e.Rows)/ledgerRowBytes), 0, 0
	for ; count < len(rows) && addedBytes < targetBytes; count++ {
		sizes, err := decoder.structured.ReadSizes(first + chain.Sequence(count))
		if err != nil {
			return 0, wrapBlockError(rows[0].block, err)
		}
		addedBytes, prefixBytes = addedBytes+sizes.MetaBytes, max(prefixBytes, sizes.PrefixBytes)
	}
	if rows = rows[:count]; prefixBytes <= max(addedBytes, targetPlainBytes) {
		if err = decoder.pages.Load(0, prefixBytes); err == nil {
			e.addBlock(bytes.Clone(decoder.pages.content[:prefixBytes]), rows)
		}
		return addedBytes, err
	}
	decoder.mayReuseMemory = func() bool { return false }
	ledgers := make([]chain.Ledger, count)
	for i := range ledgers {
		if ledgers[i], err = decoder.readLedger(&rows[i], first+chain.Sequence(i), true); err != nil {
			return 0, err
		}
	}
	encoder := encoderPool.Get().(*blockEncoder)
	defer encoderPool.Put(encoder)
	var block bytes.Buffer
	err = encoder.writePlainBlock(&block, ledgers, rows)
	e.addBlock(block.Bytes(), rows)
	return addedBytes, err
}

// VisitLedgers calls visit with each ledger until it returns false. Without an error it visits at least one.
func (e *EncodedLedgers) VisitLedgers(visit func(*LocatedLedger) bool) error {
	if len(e.Rows) == 0 || len(e.Rows)%ledgerRowBytes != 0 {
		return newCorruptionError("encoded ledgers have %d bytes of rows, expected a positive multiple of %d", len(e.Rows), ledgerRowBytes)
	}
	decoder := decoderPool.Get().(*ledgerDecoder)
	defer decoder.release()
	decoder.blocks = e.Blocks
	return decoder.locateRows(e.First, e.Rows, visit)
}
