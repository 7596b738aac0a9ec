package ledgerview

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/xdrcursor"
)

// Stage is the step of closing a ledger that made a change.
type Stage uint8

// The stages. Meta lists changes by transaction, but a ledger charges all fees
// before it applies the first transaction, and refunds them after the last.
const (
	StageFee Stage = iota
	StageBeforeOperations
	StageOperation
	StageAfterOperations
	StageRefund // from protocol 23
	StageUpgrade
	StageEviction
)

// Change is the creation, modification, restoration or removal of one entry.
type Change struct {
	Stage            Stage
	TransactionIndex int // in apply order; meaningless from StageUpgrade
	OperationIndex   int // meaningful in StageOperation
	IsCreation       bool
	IsRestoration    bool

	Key []byte // LedgerKey
	// Before is the previous LedgerEntry. It is nil for a creation, for contract
	// data and code, and where meta before protocol 10 omits it.
	Before []byte
	After  []byte // LedgerEntry; nil for a removal
}

// GetEntryType returns the type of the changed entry.
func (c *Change) GetEntryType() xdr.LedgerEntryType {
	return xdr.LedgerEntryType(binary.BigEndian.Uint32(c.Key))
}

// MetaVisitor receives the parts of meta in stored order. Any field may be nil.
type MetaVisitor struct {
	// VisitChange must not retain the Change, which is reused.
	VisitChange func(change *Change)
	// VisitEvent receives each ContractEvent of an operation.
	VisitEvent func(operationIndex int, event xdr.ContractEventView)
	// StartTransaction precedes the parts of each transaction in the meta of a ledger. index is in apply order.
	StartTransaction func(index int)
}

// metaWalker reads a LedgerCloseMeta of any version in one pass.
type metaWalker struct {
	xdrcursor.Cursor
	MetaVisitor
	// visitTransaction, if set, receives transactions in apply order; false ends the walk.
	visitTransaction func(feeChanges, meta, refundChanges []byte) bool

	change Change
	// sequentialCount is the number of transactions that precede the parallel phase.
	sequentialCount int
	// header and set are those of the ledger, once walkLedger has started.
	header []byte
	set    xdrcursor.TransactionSet
}

func (w *metaWalker) walkLedger() {
	version, header, set := w.ReadMetaStart()
	w.header, w.set, w.sequentialCount = header, set, set.SequentialCount
	for index := range int(w.ReadUint32()) {
		if version == 2 {
			w.ReadAtMost(0, "ExtensionPoint version")
		}
		if w.StartTransaction != nil {
			w.StartTransaction(index)
		}
		if w.change.TransactionIndex = index; !w.walkTransaction(version) {
			return
		}
	}
	w.walkLedgerEnd(version)
}

// walkLedgerEnd reads what follows the transactions.
func (w *metaWalker) walkLedgerEnd(version uint32) {
	for range w.ReadUint32() {
		xdrcursor.ReadValue[xdr.LedgerUpgradeView](&w.Cursor)
		w.walkChanges(StageUpgrade)
	}
	if version == 0 || w.VisitChange == nil {
		return
	}
	xdrcursor.ReadValue[xdr.LedgerCloseMetaV1ScpInfoView](&w.Cursor)
	xdrcursor.ReadValue[xdr.Uint64View](&w.Cursor) // totalByteSizeOfLiveSorobanState
	for range w.ReadUint32() {
		w.change = Change{Stage: StageEviction, Key: w.ReadKey()}
		w.VisitChange(&w.change)
	}
}

// walkTransaction starts at the transaction's result.
func (w *metaWalker) walkTransaction(ledgerMetaVersion uint32) bool {
	w.ReadBytes(len(xdr.Hash{}))
	w.ReadResult()
	feeChanges := w.walkChanges(StageFee)
	start := w.Cursor
	w.walkTransactionMeta()
	meta := w.GetConsumed(start)
	var refundChanges []byte
	if ledgerMetaVersion == 2 {
		refundChanges = w.walkChanges(StageRefund)
	}
	return w.visitTransaction == nil || w.visitTransaction(feeChanges, meta, refundChanges)
}

func (w *metaWalker) walkTransactionMeta() {
	version := w.ReadAtMost(4, "TransactionMeta version")
	if version >= 3 {
		w.ReadAtMost(0, "ExtensionPoint version")
	}
	if version >= 1 {
		w.walkChanges(StageBeforeOperations)
	}
	for index := range int(w.ReadUint32()) {
		if version == 4 {
			w.ReadAtMost(0, "ExtensionPoint version")
		}
		w.change.OperationIndex = index
		w.walkChanges(StageOperation)
		if version == 4 {
			w.walkEvents(index)
		}
	}
	if version >= 2 {
		w.walkChanges(StageAfterOperations)
	}
	switch {
	case version == 3 && w.ReadBool():
		xdrcursor.ReadValue[xdr.SorobanTransactionMetaExtView](&w.Cursor)
		w.walkEvents(0)
		xdrcursor.ReadValue[xdr.ScValView](&w.Cursor)
		xdrcursor.ReadValue[xdr.SorobanTransactionMetaDiagnosticEventsView](&w.Cursor)
	case version == 4:
		xdrcursor.ReadValue[xdr.TransactionMetaV4SorobanMetaOptView](&w.Cursor)
		xdrcursor.ReadValue[xdr.TransactionMetaV4EventsView](&w.Cursor)
		xdrcursor.ReadValue[xdr.TransactionMetaV4DiagnosticEventsView](&w.Cursor)
	}
}

func (w *metaWalker) walkEvents(operationIndex int) {
	for range w.ReadUint32() {
		if event := xdrcursor.ReadValue[xdr.ContractEventView](&w.Cursor); w.VisitEvent != nil {
			w.VisitEvent(operationIndex, event)
		}
	}
}

// walkChanges reads a LedgerEntryChanges and returns its bytes.
func (w *metaWalker) walkChanges(stage Stage) []byte {
	start := w.Cursor
	var state []byte // the STATE that precedes a change of the same entry
	for range w.ReadUint32() {
		changeType := xdr.LedgerEntryChangeType(w.ReadAtMost(uint32(xdr.LedgerEntryChangeTypeLedgerEntryRestored), "LedgerEntryChange type"))
		var key, entry []byte
		if changeType == xdr.LedgerEntryChangeTypeLedgerEntryRemoved {
			key = w.ReadKey()
		} else {
			entry = w.ReadEntry()
		}
		if changeType == xdr.LedgerEntryChangeTypeLedgerEntryState || w.VisitChange == nil {
			state = entry
			continue
		}
		if key == nil {
			key = getEntryKey(entry)
		}
		if state != nil && !bytes.HasPrefix(state[entryDataOffset:], key) {
			state = nil
		}
		w.change.Stage, w.change.IsCreation = stage, changeType == xdr.LedgerEntryChangeTypeLedgerEntryCreated
		w.change.IsRestoration = changeType == xdr.LedgerEntryChangeTypeLedgerEntryRestored
		w.change.Key, w.change.Before, w.change.After = key, state, entry
		w.VisitChange(&w.change)
		state = nil
	}
	return w.GetConsumed(start)
}

func getEntryKey(entry []byte) []byte {
	key, err := bucketlist.ExtractKey(entry)
	if err != nil {
		xdrcursor.Reject("%v", err)
	}
	return key
}

func (w *metaWalker) tryWalkLedger() error {
	if err := xdrcursor.Try(w.walkLedger); err != nil {
		return fmt.Errorf("read LedgerCloseMeta: %w", err)
	}
	return nil
}

// VisitLedgerMeta visits meta, a LedgerCloseMeta. The visitor may use the Must
// accessors of views, whose failure becomes the returned error.
func VisitLedgerMeta(meta []byte, visitor MetaVisitor) error {
	return (&metaWalker{Cursor: meta, MetaVisitor: visitor}).tryWalkLedger()
}

// VisitMeta is VisitLedgerMeta for the part of one transaction, which may have no meta.
func (t *Transaction) VisitMeta(visitor MetaVisitor) error {
	return (&metaWalker{MetaVisitor: visitor}).tryWalkParts(t)
}

func (w *metaWalker) tryWalkParts(t *Transaction) error {
	w.change = Change{TransactionIndex: t.Index}
	err := xdrcursor.Try(func() {
		if w.Cursor = t.FeeChanges; t.FeeChanges != nil {
			w.walkChanges(StageFee)
		}
		if w.Cursor = t.Meta; t.Meta != nil {
			w.walkTransactionMeta()
		}
		if w.Cursor = t.RefundChanges; t.RefundChanges != nil {
			w.walkChanges(StageRefund)
		}
	})
	if err != nil {
		return fmt.Errorf("read meta of transaction %s: %w", t.Hash, err)
	}
	return nil
}

// VisitChangedKeys calls visit with the LedgerKey of each change in meta, a
// LedgerCloseMeta. A key that changed several times is visited several times.
func VisitChangedKeys(meta []byte, visit func(key []byte)) error {
	return VisitLedgerMeta(meta, MetaVisitor{VisitChange: func(change *Change) { visit(change.Key) }})
}

// getRank orders the current change: one of a higher rank takes effect later,
// and equal ranks take effect in stored order. The parallel phase applies the
// StageBeforeOperations of all its transactions before any of their operations.
func (w *metaWalker) getRank() Stage {
	switch stage := w.change.Stage; {
	case stage != StageOperation && stage != StageAfterOperations:
		return stage
	case w.change.TransactionIndex < w.sequentialCount:
		return StageBeforeOperations
	default:
		return StageOperation
	}
}

// GetFinalEntries returns the state after the ledger of each entry that meta, a
// LedgerCloseMeta, changes and whose LedgerKey matches. It maps the LedgerKey to
// the LedgerEntry, or to nil if the ledger removed or evicted the entry.
func GetFinalEntries(meta []byte, matches func(key []byte) bool) (map[string][]byte, error) {
	walker := metaWalker{Cursor: meta}
	entries := walker.collectFinalEntries(matches)
	return entries, walker.tryWalkLedger()
}

// collectFinalEntries returns the map that the walk then fills, as for GetFinalEntries.
func (w *metaWalker) collectFinalEntries(matches func(key []byte) bool) map[string][]byte {
	entries := map[string][]byte{}
	ranks := map[string]Stage{}
	w.VisitChange = func(change *Change) {
		if matches(change.Key) && w.supersedes(change, ranks[string(change.Key)], entries[string(change.Key)]) {
			entries[string(change.Key)], ranks[string(change.Key)] = change.After, w.getRank()
		}
	}
	return entries
}

// supersedes reports whether change, the current one, takes effect after the change of the given rank that left value.
func (w *metaWalker) supersedes(change *Change, rank Stage, value []byte) bool {
	return w.getRank() >= rank && !isShorterExtension(change, value)
}

// FinalEntry is one element of the result of GetFinalEntries. The zero value belongs to an entry without a change.
type FinalEntry struct {
	IsChanged bool
	Value     []byte
	rank      Stage
}

// FinalEntryTable returns the element for a LedgerKey in a caller's table, or nil for a key that does not match.
type FinalEntryTable func(key []byte) *FinalEntry

// FillFinalEntries is GetFinalEntries for a caller that has a table of the keys.
func FillFinalEntries(meta []byte, table FinalEntryTable) error {
	walker := metaWalker{Cursor: meta}
	walker.VisitChange = func(change *Change) { walker.updateFinalEntry(table, change) }
	return walker.tryWalkLedger()
}

// updateFinalEntry records change, the current one, in table.
func (w *metaWalker) updateFinalEntry(table FinalEntryTable, change *Change) {
	if entry := table(change.Key); entry != nil && w.supersedes(change, entry.rank, entry.Value) {
		*entry = FinalEntry{IsChanged: true, Value: change.After, rank: w.getRank()}
	}
}

// isShorterExtension reports whether change extends a TTL by less than current
// does. Parallel transactions extend one TTL independently, and the largest value wins.
func isShorterExtension(change *Change, current []byte) bool {
	if change.GetEntryType() != xdr.LedgerEntryTypeTtl || change.IsCreation || change.After == nil || current == nil {
		return false
	}
	getExpiry := func(entry xdr.LedgerEntryView) uint32 {
		return entry.MustData().MustTtl().MustLiveUntilLedgerSeq().MustValue()
	}
	return getExpiry(change.After) < getExpiry(current)
}
