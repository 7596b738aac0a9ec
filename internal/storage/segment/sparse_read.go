package segment

import (
	"fmt"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
)

// newSparseDecoder returns a decoder whose ledgers are valid until the next one, and a function that gives the rows of span.
func (r *Reader) newSparseDecoder(span chain.Range) (_ *ledgerDecoder, getRow func(chain.Sequence) *ledgerRow, _ error) {
	rows, err := r.readLedgerRows(span)
	if err != nil {
		return nil, nil, err
	}
	decoder := r.newDecoder()
	decoder.mayReuseMemory = func() bool { return true }
	return decoder, func(sequence chain.Sequence) *ledgerRow {
		return new(parseLedgerRow(rows[(sequence-span.First)*ledgerRowBytes:]))
	}, nil
}

// openForExcerpt opens the structured block of row without reading it. An excerpt reads about a dozen pages, each of which
// names the next. So the disk is asked for all that it may need at once, while the process copies only those that it does.
func (d *ledgerDecoder) openForExcerpt(row *ledgerRow) error {
	if err := d.reader.checkExtent(row.block); err != nil {
		return err
	}
	d.reader.prefetchExtent(extent{offset: row.block.offset, sizeBytes: row.getNeededBytes()})
	return d.openBlock(row, 0)
}

// ReadExcerpt returns the header and the selected transactions of a ledger, and decodes little else.
// It returns nil if the ledger is in a plain block, which the caller reads whole.
func (r *Reader) ReadExcerpt(sequence chain.Sequence, selection *ledgerview.Selection) (*ledgercodec.Excerpt, error) {
	decoder, getRow, err := r.newSparseDecoder(chain.Range{First: sequence, Last: sequence})
	if err != nil {
		return nil, err
	}
	defer decoder.release()
	row := getRow(sequence)
	if !row.isStructured() {
		return nil, nil
	} else if err := decoder.openForExcerpt(row); err != nil {
		return nil, err
	}
	excerpt, err := decoder.structured.ReadExcerpt(sequence, selection)
	if err != nil {
		return nil, decoder.wrapError(err)
	}
	return &excerpt, nil
}

// VisitMeta calls visit with the ledger of each of sequences, which ascend. Its Transactions may be nil.
// A ledger is in a reused buffer, so it is valid only until visit returns.
func (r *Reader) VisitMeta(sequences []chain.Sequence, visit func(*chain.Ledger) error) error {
	decoder, getRow, err := r.newSparseDecoder(chain.Range{First: sequences[0], Last: sequences[len(sequences)-1]})
	if err != nil {
		return err
	}
	defer decoder.release()
	for _, sequence := range sequences {
		ledger, err := decoder.readLedger(getRow(sequence), sequence, false)
		if err == nil {
			err = visit(&ledger)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EntrySelection selects the classic entries that Ledger changed, that Matches,
// and whose key has one of Accounts as its owner, its issuer or the pool of its shares.
type EntrySelection struct {
	Ledger   chain.Sequence
	Accounts [][32]byte
	Matches  func(ledgerKey []byte) bool
}

// ExtractEntries returns the selected entries of ledger by key, as ledgerview.GetFinalEntries does.
func (s *EntrySelection) ExtractEntries(ledger *chain.Ledger) (map[string][]byte, error) {
	entries, err := ledgerview.GetFinalEntriesOfAccounts(ledger, s.Accounts, s.Matches)
	if err != nil {
		return nil, fmt.Errorf("ledger %d: %w", ledger.Sequence, err)
	}
	return entries, nil
}

// VisitFinalEntries calls visit with the entries of each of selections, whose ledgers ascend. decoded is the ledger
// if it had to be read whole, or else nil. Both are valid only until visit returns.
func (r *Reader) VisitFinalEntries(selections []EntrySelection, visit func(entries map[string][]byte, decoded *chain.Ledger)) error {
	decoder, getRow, err := r.newSparseDecoder(chain.Range{First: selections[0].Ledger, Last: selections[len(selections)-1].Ledger})
	if err != nil {
		return err
	}
	defer decoder.release()
	for i := range selections {
		entries, decoded, err := decoder.readFinalEntries(getRow(selections[i].Ledger), &selections[i])
		if err != nil {
			return err
		}
		visit(entries, decoded)
	}
	return nil
}

func (d *ledgerDecoder) readFinalEntries(row *ledgerRow, selection *EntrySelection) (map[string][]byte, *chain.Ledger, error) {
	if row.isStructured() {
		if err := d.openForExcerpt(row); err != nil {
			return nil, nil, err
		}
		excerpt, err := d.structured.ReadAccounts(selection.Ledger, selection.Accounts)
		if err != nil {
			return nil, nil, d.wrapError(err)
		} else if !excerpt.HasUpgrades {
			entries, err := ledgerview.GetFinalEntriesOfTransactions(excerpt.Transactions, excerpt.Set.SequentialCount, selection.Matches)
			return entries, nil, err
		}
	}
	ledger, err := d.readLedger(row, selection.Ledger, false)
	if err != nil {
		return nil, nil, err
	}
	entries, err := selection.ExtractEntries(&ledger)
	return entries, &ledger, err
}
