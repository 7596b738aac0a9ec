package segment

import (
	"fmt"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
)

// newSparseDecoder returns a decoder whose ledgers are valid until the next one, and a function that gives the rows of span.
func (r *Reader) newSparseDecoder(span chain.Range) (_ *ledgerDecoder, getRow func(chain.Sequence) *ledgerRow, _ error) {
	startTime := time.Now()
	rows, err := r.readLedgerRows(span)
	if err != nil {
		return nil, nil, err
	}
	decoder := r.newDecoder()
	decoder.hadSlowRows = time.Since(startTime) > maxCachedReadTime
	decoder.mayReuseMemory = func() bool { return true }
	return decoder, func(sequence chain.Sequence) *ledgerRow {
		return new(parseLedgerRow(rows[(sequence-span.First)*ledgerRowBytes:]))
	}, nil
}

// readExcerpt calls read with the structured block of row, of which it loads only what read needs. cache may be nil.
func (d *ledgerDecoder) readExcerpt(row *ledgerRow, cache *BlockCache, read func(*ledgercodec.Block) error) error {
	if err := d.reader.checkBlockExtent(row); err != nil {
		return err
	}
	pages := &d.pages
	if cached := cache.acquire(d.reader, row.block); cached != nil {
		defer cache.release(cached)
		pages = new(cached.pages) // neededBytes and isSlow belong to this excerpt.
	} else if pages.reader == nil || pages.block != row.block {
		d.closeBlock()
		pages.reset(d.reader, row.block)
	}
	pages.neededBytes, pages.isSlow = int(row.getNeededBytes()), d.hadSlowRows
	block, err := ledgercodec.OpenBlock(pages.content, pages)
	if err == nil {
		defer block.Release()
		err = read(block)
	}
	return wrapBlockError(row.block, err)
}

// ReadExcerpt returns the header and the selected transactions of a ledger, and decodes little else.
// It returns nil if the ledger is in a plain block, which the caller reads whole. cache may be nil.
func (r *Reader) ReadExcerpt(sequence chain.Sequence, selection *ledgerview.Selection, cache *BlockCache) (*ledgercodec.Excerpt, error) {
	decoder, getRow, err := r.newSparseDecoder(chain.Range{First: sequence, Last: sequence})
	if err != nil {
		return nil, err
	}
	defer decoder.release()
	row, excerpt := getRow(sequence), new(ledgercodec.Excerpt)
	if !row.isStructured() {
		return nil, nil
	}
	return excerpt, decoder.readExcerpt(row, cache, func(block *ledgercodec.Block) (err error) {
		*excerpt, err = block.ReadExcerpt(sequence, selection)
		return err
	})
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
// if it had to be read whole, or else nil. Both are valid only until visit returns. cache may be nil.
func (r *Reader) VisitFinalEntries(selections []EntrySelection, cache *BlockCache,
	visit func(entries map[string][]byte, decoded *chain.Ledger),
) error {
	decoder, getRow, err := r.newSparseDecoder(chain.Range{First: selections[0].Ledger, Last: selections[len(selections)-1].Ledger})
	if err != nil {
		return err
	}
	defer decoder.release()
	for i := range selections {
		entries, decoded, err := decoder.readFinalEntries(getRow(selections[i].Ledger), &selections[i], cache)
		if err != nil {
			return err
		}
		visit(entries, decoded)
	}
	return nil
}

func (d *ledgerDecoder) readFinalEntries(row *ledgerRow, selection *EntrySelection, cache *BlockCache) (
	map[string][]byte, *chain.Ledger, error,
) {
	if row.isStructured() {
		var excerpt ledgercodec.Excerpt
		if err := d.readExcerpt(row, cache, func(block *ledgercodec.Block) (err error) {
			excerpt, err = block.ReadAccounts(selection.Ledger, selection.Accounts)
			return err
		}); err != nil {
			return nil, nil, err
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
