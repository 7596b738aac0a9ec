package segment

import (
	"github.com/minio/minlz"

	"ledgersync/internal/stellar/chain"
)

// EncodedLedgers is consecutive ledgers as a segment stores them, for transfer
// to another process. It has about a fifth of their size.
type EncodedLedgers struct {
	First  chain.Sequence
	Rows   []byte   // of the ledger table
	Blocks [][]byte // the distinct blocks of Rows, in order
}

// ReadEncodedLedgers returns a prefix of ledgers that is not empty. It adds no
// block once those that it has would decompress to targetBytes.
func (r *Reader) ReadEncodedLedgers(ledgers chain.Range, targetBytes int) (*EncodedLedgers, error) {
	rows, err := r.readLedgerRows(ledgers)
	if err != nil {
		return nil, err
	}
	encoded := &EncodedLedgers{First: ledgers.First, Rows: rows}
	var loaded extent
	for offset, sizeBytes := 0, 0; offset < len(rows); offset += ledgerRowBytes {
		part := parseLedgerRow(rows[offset:]).block
		if part == loaded {
			continue
		}
		if offset > 0 && sizeBytes >= targetBytes {
			encoded.Rows = rows[:offset]
			break
		}
		if err := r.checkExtent(part); err != nil {
			return nil, err
		}
		block, err := r.readExtent(part)
		if err != nil {
			return nil, err
		}
		blockBytes, err := minlz.DecodedLen(block)
		if err != nil {
			return nil, newCorruptionError("decompress block at offset %d: %w", part.offset, err)
		}
		encoded.Blocks, loaded, sizeBytes = append(encoded.Blocks, block), part, sizeBytes+blockBytes
	}
	return encoded, nil
}

// VisitLedgers calls visit with each ledger until it returns false. Without an error it visits at least one.
func (e *EncodedLedgers) VisitLedgers(visit func(chain.Ledger, Summary) bool) error {
	if len(e.Rows) == 0 || len(e.Rows)%ledgerRowBytes != 0 {
		return newCorruptionError("encoded ledgers have %d bytes of rows, expected a positive multiple of %d", len(e.Rows), ledgerRowBytes)
	}
	blockCount := 0
	return visitRows(e.First, e.Rows, func(part extent) ([]byte, error) {
		if blockCount++; blockCount > len(e.Blocks) {
			return nil, newCorruptionError("encoded ledgers have only %d blocks", len(e.Blocks))
		}
		return decodeBlock(nil, e.Blocks[blockCount-1], part)
	}, nil, visit)
}
