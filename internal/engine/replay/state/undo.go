package state

import (
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

// undoRecord locates an earlier value of an entry in State.undoBytes.
type undoRecord struct {
	entry      *entry
	start, end int
	// previousNumber is the entry's undoNumber before this record: 0 for its first record since the last commit.
	previousNumber int
}

// Savepoint is a state to which RollBack can return until the next Commit.
// A savepoint that is no longer needed is simply dropped.
type Savepoint struct {
	undoLength int
	counters   Counters
}

// saveForUndo records the value of e before its first change since the newest savepoint.
func (s *State) saveForUndo(e *entry) {
	start := len(s.undoBytes)
	s.undoBytes = append(s.undoBytes, e.value...)
	s.undoLog = append(s.undoLog, undoRecord{entry: e, start: start, end: len(s.undoBytes), previousNumber: e.undoNumber})
	e.undoNumber = len(s.undoLog)
}

func (s *State) getSavedValue(record *undoRecord) []byte { return s.undoBytes[record.start:record.end] }

// CreateSavepoint marks the current state.
func (s *State) CreateSavepoint() Savepoint {
	s.savepointStart = len(s.undoLog)
	return Savepoint{undoLength: len(s.undoLog), counters: s.Counters}
}

// RollBack discards all changes and savepoints since savepoint. The changed
// entries no longer count as changed.
func (s *State) RollBack(savepoint Savepoint) {
	for index := len(s.undoLog) - 1; index >= savepoint.undoLength; index-- {
		record := &s.undoLog[index]
		s.replaceValue(record.entry, s.getSavedValue(record))
		record.entry.undoNumber = record.previousNumber
		s.undoBytes = s.undoBytes[:record.start]
		s.cache.accountSize(record.entry)
	}
	s.undoLog, s.Counters = s.undoLog[:savepoint.undoLength], savepoint.counters
	s.savepointStart, s.stepStart = len(s.undoLog), min(s.stepStart, len(s.undoLog))
}

// replaceValue copies value, which may be empty, into e and keeps the order book current.
func (s *State) replaceValue(e *entry, value []byte) {
	if s.book != nil && e.getType() == xdr.LedgerEntryTypeOffer {
		s.book.replace(e.value, value)
	}
	e.value = append(e.value[:0], value...)
}

// EndStep ends the open step and stamps its entries with ledgerSequence. Unless
// meta is nil, it appends the step's LedgerEntryChange values to meta in key
// order, without a length prefix, and returns their number.
func (s *State) EndStep(ledgerSequence uint32, meta []byte) (extended []byte, changeCount uint32) {
	records := s.stepRecords[:0]
	for _, record := range s.undoLog[s.stepStart:] {
		if record.previousNumber > s.stepStart {
			continue
		}
		records = append(records, record)
		if value := record.entry.value; len(value) > 0 {
			binary.BigEndian.PutUint32(value, ledgerSequence)
		}
	}
	s.stepRecords, s.stepStart, s.savepointStart = records, len(s.undoLog), len(s.undoLog)
	if meta == nil {
		return nil, 0
	}
	if len(records) > 1 {
		slices.SortFunc(records, func(a, b undoRecord) int { return bucketlist.CompareKeys(a.entry.key, b.entry.key) })
	}
	for index := range records {
		e, before := records[index].entry, s.getSavedValue(&records[index])
		if len(before) > 0 {
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryState, before)
			changeCount++
		}
		switch {
		case len(before) == 0 && len(e.value) == 0:
			continue
		case len(before) == 0:
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryCreated, e.value)
		case len(e.value) == 0:
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryRemoved, e.key)
		default:
			meta = appendChange(meta, xdr.LedgerEntryChangeTypeLedgerEntryUpdated, e.value)
		}
		changeCount++
	}
	return meta, changeCount
}

func appendChange(meta []byte, kind xdr.LedgerEntryChangeType, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(meta, uint32(kind)), body...)
}

// Commit makes all ended steps part of the open ledger.
func (s *State) Commit() {
	if s.votes != nil {
		s.addUncommittedVotes(1)
	}
	for _, record := range s.undoLog {
		e := record.entry
		if e.undoNumber = 0; !e.isDirty {
			e.isDirty, e.existedBeforeLedger = true, record.end > record.start
			s.dirty = append(s.dirty, e)
		}
	}
	s.undoLog, s.undoBytes, s.stepStart, s.savepointStart = s.undoLog[:0], s.undoBytes[:0], 0, 0
}
