package segment

import "ledgersync/internal/stellar/chain"

// VisitMeta calls visit with the ledger of each of sequences, which ascend. Its Transactions may be nil. It
// decompresses each block once, into a reused buffer, so a ledger is valid only until visit returns.
func (r *Reader) VisitMeta(sequences []chain.Sequence, visit func(*chain.Ledger) error) error {
	arena := arenaPool.Get().(*blockArena)
	defer arena.release()
	span := chain.Range{First: sequences[0], Last: sequences[len(sequences)-1]}
	rows, err := r.readLedgerRows(span)
	if err != nil {
		return err
	}
	var loaded extent
	var block []byte
	for _, sequence := range sequences {
		row := parseLedgerRow(rows[(sequence-span.First)*ledgerRowBytes:])
		if row.block != loaded {
			if block, err = arena.loadBlock(r, row.block, true); err != nil {
				return err
			}
			loaded = row.block
		}
		ledger, err := parseRecord(block, row.recordOffset, sequence, nil)
		if err == nil {
			err = visit(&ledger)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
