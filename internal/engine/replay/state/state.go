// Package state holds ledger entries while a ledger closes: a bounded cache of
// XDR values in front of the bucket list, an undo log, and typed accessors that
// edit the XDR in place.
//
// Changes are grouped in steps (a fee, a sequence number update, an operation).
// A step yields one LedgerEntryChanges list, and can be rolled back alone or
// with all steps since the last Commit. An entry counts as changed once any
// setter was called on it, whether or not its value differs.
package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

// maxKeyBytes is the size of the longest supported key: a data entry with a 64-byte name.
const maxKeyBytes = 4 + 36 + 4 + 64

// Reader reads the state as of the last closed ledger.
type Reader interface {
	// Get appends the xdr(LedgerEntry) of an xdr(LedgerKey) to buffer, if the entry exists.
	Get(buffer, key []byte) (entry []byte, found bool, err error)
}

// undoRecord locates the value that an entry had before a step in State.undoBytes.
type undoRecord struct {
	entry      *entry
	start, end int
}

// State is the mutable ledger state. It is not safe for concurrent use.
// Accessors that it returns are valid until FinishLedger.
type State struct {
	reader      Reader
	budgetBytes int64
	cache       cache
	err         error
	keyBuffer   [maxKeyBytes]byte

	stepID    uint64
	stepStart int // index in undoLog
	undoLog   []undoRecord
	undoBytes []byte
	dirty     []*entry
	changes   []bucketlist.Change
}

// New returns a state whose cache holds at most budgetBytes between ledgers.
func New(reader Reader, budgetBytes int64) *State {
	return &State{reader: reader, budgetBytes: budgetBytes, cache: newCache(), stepID: 1}
}

// Err returns the first failure to load an entry. Such an entry appears to be
// absent, so everything computed since then must be discarded with the State.
func (s *State) Err() error { return s.err }

func (s *State) load(key []byte) handle {
	e, isNew := s.cache.findOrInsert(key)
	if isNew {
		value, found, err := s.reader.Get(e.value, e.key)
		if err == nil && found {
			err = checkSupported(value)
		}
		if err == nil {
			e.value = value
			s.cache.accountSize(e)
		} else if s.err == nil {
			s.err = fmt.Errorf("load ledger entry %x: %w", e.key, err)
		}
	}
	return handle{state: s, entry: e}
}

// GetEntry returns a copy of the xdr(LedgerEntry) of key, or nil if there is
// none. It may be called only between ledgers.
func (s *State) GetEntry(key []byte) ([]byte, error) {
	if len(key) > maxKeyBytes {
		return nil, fmt.Errorf("ledger key has %d bytes, expected at most %d", len(key), maxKeyBytes)
	}
	value := append([]byte(nil), s.load(key).entry.value...)
	s.cache.evict(s.budgetBytes)
	return value, s.err
}

// saveForUndo records the value of e before the open step first changes it.
func (s *State) saveForUndo(e *entry) {
	e.stepID = s.stepID
	start := len(s.undoBytes)
	s.undoBytes = append(s.undoBytes, e.value...)
	s.undoLog = append(s.undoLog, undoRecord{entry: e, start: start, end: len(s.undoBytes)})
}

func (s *State) beginStep() {
	s.stepID++
	s.stepStart = len(s.undoLog)
}

// EndStep ends the open step and stamps its entries with ledgerSequence. Unless
// meta is nil, it appends the step's LedgerEntryChange values to meta in key
// order, without a length prefix, and returns their number.
func (s *State) EndStep(ledgerSequence uint32, meta []byte) (extended []byte, changeCount uint32) {
	records := s.undoLog[s.stepStart:]
	s.beginStep()
	for _, record := range records {
		if value := record.entry.value; len(value) > 0 {
			binary.BigEndian.PutUint32(value, ledgerSequence)
		}
	}
	if meta == nil {
		return nil, 0
	}
	if len(records) > 1 {
		slices.SortFunc(records, func(a, b undoRecord) int { return bucketlist.CompareKeys(a.entry.key, b.entry.key) })
	}
	for _, record := range records {
		before, after := s.undoBytes[record.start:record.end], record.entry.value
		if len(before) == 0 {
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryCreated, after)
			changeCount++
			continue
		}
		meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryState, before)
		if len(after) == 0 {
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryRemoved, record.entry.key)
		} else {
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryUpdated, after)
		}
		changeCount += 2
	}
	return meta, changeCount
}

func appendChange(meta []byte, kind xdr.LedgerEntryChangeType, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(meta, uint32(kind)), body...)
}

// RollBackStep discards the changes of the open step.
func (s *State) RollBackStep() { s.rollBackTo(s.stepStart) }

// RollBack discards all changes since the last Commit.
func (s *State) RollBack() { s.rollBackTo(0) }

func (s *State) rollBackTo(index int) {
	for _, record := range slices.Backward(s.undoLog[index:]) {
		e := record.entry
		e.value = append(e.value[:0], s.undoBytes[record.start:record.end]...)
		s.cache.accountSize(e)
	}
	s.undoLog = s.undoLog[:index]
	s.beginStep()
}

// Commit makes all ended steps part of the open ledger.
func (s *State) Commit() {
	for _, record := range s.undoLog {
		if e := record.entry; !e.isDirty {
			e.isDirty, e.existedBeforeLedger = true, record.end > record.start
			s.dirty = append(s.dirty, e)
		}
	}
	s.undoLog, s.undoBytes = s.undoLog[:0], s.undoBytes[:0]
	s.beginStep()
}

// FinishLedger passes the net changes of the open ledger, in no particular
// order, to write. write must make them visible to the Reader and must not retain them.
func (s *State) FinishLedger(write func([]bucketlist.Change) error) error {
	s.changes = s.changes[:0]
	for _, e := range s.dirty {
		e.isDirty = false
		s.cache.accountSize(e)
		switch exists := len(e.value) > 0; {
		case exists && e.existedBeforeLedger:
			s.changes = append(s.changes, bucketlist.Change{Kind: bucketlist.Live, Data: e.value})
		case exists:
			s.changes = append(s.changes, bucketlist.Change{Kind: bucketlist.Init, Data: e.value})
		case e.existedBeforeLedger:
			s.changes = append(s.changes, bucketlist.Change{Kind: bucketlist.Dead, Data: e.key})
		}
	}
	s.dirty = s.dirty[:0]
	if err := write(s.changes); err != nil {
		return err
	}
	s.cache.evict(s.budgetBytes)
	return nil
}
