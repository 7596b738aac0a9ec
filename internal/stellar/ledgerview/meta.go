package ledgerview

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// phase orders the changes of a ledger. Meta lists them by transaction, but a
// ledger charges all fees before it applies the first transaction.
type phase uint8

const (
	phaseFee phase = iota
	phaseApply
	phaseRefund
	phaseUpgrade
)

// metaWalker reads a LedgerCloseMeta in one pass. Either callback may be nil.
type metaWalker struct {
	cursor
	// visitChange receives a LedgerKey and the new LedgerEntry, or nil for a removal.
	visitChange func(changePhase phase, key, entry []byte)
	// visitTransaction receives transactions in apply order; false ends the walk.
	visitTransaction func(feeChanges, meta []byte) bool
}

func (w *metaWalker) walkLedger() {
	version := w.readVersion("LedgerCloseMeta", 2)
	if version > 0 {
		w.advance(xdr.LedgerCloseMetaExtView(w.cursor).MustRaw())
	}
	w.advance(xdr.LedgerHeaderHistoryEntryView(w.cursor).MustRaw())
	if version == 0 {
		w.advance(xdr.TransactionSetView(w.cursor).MustRaw())
	} else {
		w.advance(xdr.GeneralizedTransactionSetView(w.cursor).MustRaw())
	}
	for range w.readUint32() {
		if !w.walkTransaction(version) {
			return
		}
	}
	for range w.readUint32() {
		w.advance(xdr.LedgerUpgradeView(w.cursor).MustRaw())
		w.walkChanges(phaseUpgrade)
	}
}

func (w *metaWalker) walkTransaction(ledgerMetaVersion uint32) bool {
	if ledgerMetaVersion == 2 {
		w.readVersion("ExtensionPoint", 0)
	}
	w.advance(xdr.TransactionResultPairView(w.cursor).MustRaw())
	start := w.cursor
	w.walkChanges(phaseFee)
	feeChanges := w.getConsumed(start)
	start = w.cursor
	w.walkTransactionMeta()
	meta := w.getConsumed(start)
	if ledgerMetaVersion == 2 {
		w.walkChanges(phaseRefund)
	}
	return w.visitTransaction == nil || w.visitTransaction(feeChanges, meta)
}

func (w *metaWalker) walkTransactionMeta() {
	version := w.readVersion("TransactionMeta", 4)
	if version >= 3 {
		w.readVersion("ExtensionPoint", 0)
	}
	if version >= 1 {
		w.walkChanges(phaseApply)
	}
	for range w.readUint32() {
		if version == 4 {
			w.readVersion("ExtensionPoint", 0)
		}
		w.walkChanges(phaseApply)
		if version == 4 {
			w.advance(xdr.OperationMetaV2EventsView(w.cursor).MustRaw())
		}
	}
	if version >= 2 {
		w.walkChanges(phaseApply)
	}
	switch version {
	case 3:
		w.advance(xdr.TransactionMetaV3SorobanMetaOptView(w.cursor).MustRaw())
	case 4:
		w.advance(xdr.TransactionMetaV4SorobanMetaOptView(w.cursor).MustRaw())
		w.advance(xdr.TransactionMetaV4EventsView(w.cursor).MustRaw())
		w.advance(xdr.TransactionMetaV4DiagnosticEventsView(w.cursor).MustRaw())
	}
}

func (w *metaWalker) walkChanges(changePhase phase) {
	for range w.readUint32() {
		changeType := xdr.LedgerEntryChangeType(w.readVersion("LedgerEntryChange", uint32(xdr.LedgerEntryChangeTypeLedgerEntryRestored)))
		if changeType == xdr.LedgerEntryChangeTypeLedgerEntryRemoved {
			key := w.advance(xdr.LedgerKeyView(w.cursor).MustRaw())
			if w.visitChange != nil {
				w.visitChange(changePhase, key, nil)
			}
			continue
		}
		entry := w.advance(xdr.LedgerEntryView(w.cursor).MustRaw())
		if w.visitChange != nil && changeType != xdr.LedgerEntryChangeTypeLedgerEntryState {
			w.visitChange(changePhase, getEntryKey(entry), entry)
		}
	}
}

// getEntryKey returns the LedgerKey of entry. It allocates only for contract
// entries; the data of every other entry starts with its key.
func getEntryKey(entry xdr.LedgerEntryView) []byte {
	data := entry.MustData()
	if entryType := data.MustType(); entryType != xdr.LedgerEntryTypeContractData && entryType != xdr.LedgerEntryTypeContractCode {
		return xdr.LedgerKeyView(data).MustRaw()
	}
	key, err := entry.LedgerKey()
	if err != nil {
		panic(err)
	}
	return key
}

func walkChanges(meta []byte, visitChange func(changePhase phase, key, entry []byte)) error {
	walker := metaWalker{cursor: meta, visitChange: visitChange}
	if err := xdr.TryVoid(walker.walkLedger); err != nil {
		return fmt.Errorf("read entry changes from LedgerCloseMeta: %w", err)
	}
	return nil
}

// VisitChangedKeys calls visit with the LedgerKey of each change in meta, a
// LedgerCloseMeta. A key that changed several times is visited several times.
func VisitChangedKeys(meta []byte, visit func(key []byte)) error {
	return walkChanges(meta, func(_ phase, key, _ []byte) { visit(key) })
}

// GetFinalEntries returns the state after the ledger of each entry that meta, a
// LedgerCloseMeta, changes and whose LedgerKey matches. It maps the LedgerKey to
// the LedgerEntry, or to nil if the ledger removed the entry.
func GetFinalEntries(meta []byte, matches func(key []byte) bool) (map[string][]byte, error) {
	entries := map[string][]byte{}
	phases := map[string]phase{}
	err := walkChanges(meta, func(changePhase phase, key, entry []byte) {
		if matches(key) && changePhase >= phases[string(key)] {
			entries[string(key)], phases[string(key)] = entry, changePhase
		}
	})
	return entries, err
}
