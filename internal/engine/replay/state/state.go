// Package state holds ledger entries while a ledger closes: a bounded cache of
// XDR values in front of the bucket list, an undo log, typed accessors that edit
// the XDR in place, and an order book and an inflation tally that are built on first use.
//
// Changes are grouped in steps (a fee, a sequence number update, an operation).
// A step yields one LedgerEntryChanges list. Savepoints nest freely between two
// commits. An entry counts as changed once any setter was called on it, whether
// or not its value differs.
package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

// maxKeyBytes is the size of the longest supported key: a data entry with a 64-byte name.
const maxKeyBytes = 4 + 36 + 4 + 64

// Reader reads the state as of the last closed ledger. *bucketlist.List implements it.
type Reader interface {
	// Get appends the xdr(LedgerEntry) of an xdr(LedgerKey) to buffer, if the entry exists.
	Get(buffer, key []byte) (entry []byte, found bool, err error)
	// Scan calls visit with each entry whose key starts with keyPrefix: an entry
	// type, or an entry type and an account ID. visit does not retain entry.
	Scan(keyPrefix []byte, visit func(entry []byte)) error
}

// State is the mutable ledger state. It is not safe for concurrent use.
// Accessors that it returns are valid until FinishLedger.
type State struct {
	// Counters are part of every savepoint.
	Counters

	reader      Reader
	budgetBytes int64
	cache       cache
	recent      *recentHashes // nil before the first Preloader
	err         error
	keyBuffer   [maxKeyBytes]byte

	undoLog        []undoRecord
	undoBytes      []byte
	stepStart      int // index in undoLog
	savepointStart int // index in undoLog from which a record serves the newest savepoint
	stepRecords    []undoRecord

	dirty   []*entry
	changes []bucketlist.Change
	book    orderBook // nil until it is first read
	votes   voteTally // nil until it is first read

	newOwnerFetcher func() OwnerFetcher // nil before FetchOfferOwners
}

// Counters are the fields of the ledger header that transactions change.
type Counters struct {
	TotalCoins, FeePool int64
	InflationSequence   uint32
	IDPool              uint64
}

// New returns a state whose cache holds at most budgetBytes between ledgers.
func New(reader Reader, budgetBytes int64) *State {
	return &State{reader: reader, budgetBytes: budgetBytes, cache: newCache()}
}

// Err returns the first failure to read entries. Such entries appear to be
// absent, so everything computed since then must be discarded with the State.
func (s *State) Err() error { return s.err }

// Load returns the accessor of the entry with an xdr(LedgerKey), which may not exist.
func (s *State) Load(key []byte) Entry {
	e, isNew := s.cache.findOrInsert(key)
	if isNew {
		value, err := appendValidEntry(s.reader, e.value, e.key)
		if err == nil {
			e.value = value
			s.cache.accountSize(e)
		} else if s.err == nil {
			s.err = fmt.Errorf("load ledger entry %x: %w", e.key, err)
		}
	}
	return Entry{state: s, entry: e}
}

// appendValidEntry appends the xdr(LedgerEntry) of key to buffer, if it exists. Accessors index a value without further checks.
func appendValidEntry(reader Reader, buffer, key []byte) ([]byte, error) {
	extended, found, err := reader.Get(buffer, key)
	if err == nil && found {
		err = xdr.LedgerEntryView(extended[len(buffer):]).ValidateFull()
	}
	return extended, err
}

// GetEntry returns a copy of the xdr(LedgerEntry) of key, or nil if there is
// none. It may be called only between ledgers.
func (s *State) GetEntry(key []byte) ([]byte, error) {
	if len(key) > maxKeyBytes {
		return nil, fmt.Errorf("ledger key has %d bytes, expected at most %d", len(key), maxKeyBytes)
	}
	value := s.Load(key).AppendValue(nil)
	s.cache.evict(s.budgetBytes)
	return value, s.err
}

// scanReader visits the entries with keyPrefix as of the last closed ledger.
func (s *State) scanReader(keyPrefix []byte, visit func(entry []byte)) {
	if err := s.reader.Scan(keyPrefix, visit); err != nil && s.err == nil {
		s.err = fmt.Errorf("scan ledger entries with key prefix %x: %w", keyPrefix, err)
	}
}

// listChanged yields once each entry with keyPrefix that the open ledger has changed.
func (s *State) listChanged(keyPrefix []byte) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, e := range s.dirty {
			if bytes.HasPrefix(e.key, keyPrefix) && !yield(e) {
				return
			}
		}
		for _, record := range s.undoLog {
			if e := record.entry; record.previousNumber == 0 && !e.isDirty && bytes.HasPrefix(e.key, keyPrefix) && !yield(e) {
				return
			}
		}
	}
}

// listKeys returns the keys with keyPrefix of all entries that exist or that the open ledger has removed, in key order.
func (s *State) listKeys(keyPrefix []byte) (keys [][]byte) {
	s.scanReader(keyPrefix, func(entry []byte) {
		// The reader has parsed the key of every entry that it holds.
		key, _ := bucketlist.AppendKey(nil, entry)
		keys = append(keys, key)
	})
	for e := range s.listChanged(keyPrefix) {
		keys = append(keys, e.key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func getTypePrefix(kind xdr.LedgerEntryType) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(kind))
}

// FinishLedger passes the net changes of the open ledger, in no particular
// order, to write. write must make them visible to the Reader and must not retain them.
func (s *State) FinishLedger(write func([]bucketlist.Change) error) error {
	s.changes = s.changes[:0]
	s.cache.finishedCount++
	for _, e := range s.dirty {
		e.isDirty, e.lastChange = false, s.cache.finishedCount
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
