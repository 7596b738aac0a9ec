package meta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// Layout of a LedgerEntry.
const (
	entryDataOffset = 4 // after lastModifiedLedgerSeq
	liveUntilOffset = entryDataOffset + 4 + 32
)

// errInvalidChange marks an error that the meta causes, as opposed to the local disk.
var errInvalidChange = errors.New("invalid change")

func newChangeError(key []byte, format string, arguments ...any) error {
	return fmt.Errorf("%w to the %s with key %.80x: %s", errInvalidChange, getKeyType(key), key, fmt.Sprintf(format, arguments...))
}

func getKeyType(key []byte) xdr.LedgerEntryType {
	return xdr.LedgerEntryType(binary.BigEndian.Uint32(key))
}

// trackedEntry is an entry that the present ledger touches.
type trackedEntry struct {
	key       []byte
	value     []byte // nil if it does not exist
	initial   []byte // value before the ledger
	isWritten bool
	// earlierValues holds the other values that a TTL has had or been given in this ledger.
	earlierValues [][]byte
}

// changeSet applies the changes of one ledger to the state before it, and nets them into bucket batches.
type changeSet struct {
	ledger  chain.Sequence
	version uint32 // before the ledger's upgrades
	live    ledgermeta.EntryReader
	// hotArchive is nil before protocol 23, and for a partial state.
	hotArchive ledgermeta.EntryReader
	// isPartial means that live lacks entries, whose values are then taken from the meta.
	isPartial bool

	indexes map[string]int
	entries []trackedEntry
	values  []byte // backing of the values that were read from live
	// hotChanges is the batch of the hot archive.
	hotChanges []bucketlist.Change
	batch      []bucketlist.Change
}

// begin starts a ledger. It invalidates every slice that the previous ledger returned.
func (c *changeSet) begin(ledger chain.Sequence, version uint32) {
	if c.indexes == nil {
		c.indexes = map[string]int{}
	}
	clear(c.indexes)
	clear(c.entries)
	clear(c.hotChanges)
	clear(c.batch)
	c.ledger, c.version = ledger, version
	c.entries, c.values, c.hotChanges = c.entries[:0], c.values[:0], c.hotChanges[:0]
}

// track returns the entry of key, which stays valid until the next call. assumed is its value if a partial state lacks it.
func (c *changeSet) track(key, assumed []byte) (*trackedEntry, error) {
	index, isTracked := c.indexes[string(key)]
	if !isTracked {
		values, found, err := c.live.Get(c.values, key)
		if err != nil {
			return nil, err
		}
		entry := trackedEntry{key: key}
		if found {
			entry.value, c.values = slices.Clip(values[len(c.values):]), values
		} else if c.isPartial {
			entry.value = assumed
		}
		entry.initial = entry.value
		index, c.entries = len(c.entries), append(c.entries, entry)
		// The key is not modified before begin clears the map, so it needs no copy.
		c.indexes[unsafe.String(&key[0], len(key))] = index
	}
	return &c.entries[index], nil
}

// applyMeta applies every change of parsed but its evictions.
func (c *changeSet) applyMeta(parsed *ledgermeta.Ledger) error {
	return parsed.VisitChanges(func(list *[]ledgermeta.Change) error {
		changes := *list
		// amended is non-nil once the list differs from changes.
		var amended []ledgermeta.Change
		for start, end := 0, 1; start < len(changes); start, end = end, end+1 {
			for end < len(changes) && bytes.Equal(changes[end].Key, changes[start].Key) {
				end++
			}
			replacement, err := c.applyKeyChanges(changes[start:end], parsed.IsGeneralized)
			if err != nil {
				return err
			}
			if amended == nil && len(replacement) != end-start {
				amended = append(make([]ledgermeta.Change, 0, len(changes)), changes[:start]...)
			}
			if amended != nil {
				amended = append(amended, replacement...)
			}
		}
		if amended != nil {
			*list = amended
		}
		return c.checkRestorationMarks(*list)
	})
}

// checkNetChanges refuses writes that leave an entry as it was, which stellar-core cannot make since it sets lastModifiedLedgerSeq.
// They give the same bucket if the previous ledger has written the entry, and replies would name this ledger as its last change.
func (c *changeSet) checkNetChanges() error {
	for index := range c.entries {
		if entry := &c.entries[index]; entry.isWritten && entry.value != nil && bytes.Equal(entry.value, entry.initial) {
			return newChangeError(entry.key, "it is written, and keeps its value and its lastModifiedLedgerSeq")
		}
	}
	return nil
}

// applyKeyChanges applies the changes of one key in one list, and returns their
// canonical form. Producers before protocol 10 could omit a STATE, or record one without a change.
func (c *changeSet) applyKeyChanges(changes []ledgermeta.Change, isGeneralized bool) ([]ledgermeta.Change, error) {
	first, last := &changes[0], &changes[len(changes)-1]
	var assumed []byte
	if first.Type != xdr.LedgerEntryChangeTypeLedgerEntryCreated {
		assumed = first.Entry
	}
	entry, err := c.track(first.Key, assumed)
	if err != nil {
		return nil, err
	}
	isWrite := last.Type == xdr.LedgerEntryChangeTypeLedgerEntryUpdated || last.Type == xdr.LedgerEntryChangeTypeLedgerEntryRemoved
	switch isSingle := len(changes) == 1; {
	case first.Type == xdr.LedgerEntryChangeTypeLedgerEntryCreated && isSingle:
		if entry.value != nil {
			return nil, newChangeError(entry.key, "it is CREATED although it exists")
		}
		err = c.checkNotArchived(entry.key)
		c.write(entry, first.Entry)
	case first.Type == xdr.LedgerEntryChangeTypeLedgerEntryRestored && (isSingle || len(changes) == 2 && isWrite):
		err = c.restore(entry, first.Entry)
	case first.Type == xdr.LedgerEntryChangeTypeLedgerEntryState && len(changes) == 2 && isWrite:
		if c.hasUnsetLedger(entry, first.Entry) {
			first.Entry = entry.value
		}
		err = c.checkState(entry, first.Entry)
	case first.Type == xdr.LedgerEntryChangeTypeLedgerEntryState && isSingle && !isGeneralized:
		return nil, c.checkState(entry, first.Entry)
	case isWrite && isSingle && !isGeneralized && entry.value != nil:
		changes = []ledgermeta.Change{{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, Key: entry.key, Entry: entry.value}, *last}
	case isWrite && isSingle && !isGeneralized && c.isPartial:
	default:
		return nil, newChangeError(entry.key, "one list has %d changes of it, from %s to %s", len(changes), first.Type, last.Type)
	}
	if err == nil && isWrite {
		c.write(entry, last.Entry)
	}
	return changes, err
}

// checkNotArchived refuses the creation of an archived entry. With a later removal it would change no
// bucket, but queries would serve the entry as deleted.
func (c *changeSet) checkNotArchived(key []byte) error {
	if c.hotArchive == nil || !isPersistent(key) {
		return nil
	}
	_, isArchived, err := c.hotArchive.Get(nil, key)
	if isArchived && !slices.ContainsFunc(c.hotChanges, func(restored bucketlist.Change) bool { return bytes.Equal(restored.Data, key) }) {
		return newChangeError(key, "it is CREATED although it is archived")
	}
	return err
}

// hasUnsetLedger reports whether state is the value of a data entry with lastModifiedLedgerSeq 0.
// The first producers with data entries did not store that field in their database.
func (c *changeSet) hasUnsetLedger(entry *trackedEntry, state []byte) bool {
	const lastAffectedVersion = 3
	return c.version <= lastAffectedVersion && getKeyType(entry.key) == xdr.LedgerEntryTypeData && entry.value != nil &&
		binary.BigEndian.Uint32(state) == 0 && bytes.Equal(state[entryDataOffset:], entry.value[entryDataOffset:])
}

func (c *changeSet) checkState(entry *trackedEntry, state []byte) error {
	if entry.value == nil {
		return newChangeError(entry.key, "it has a STATE although it does not exist")
	}
	if !bytes.Equal(state, entry.value) && !slices.ContainsFunc(entry.earlierValues, func(value []byte) bool { return bytes.Equal(state, value) }) {
		return newChangeError(entry.key, "its STATE differs from the state before it")
	}
	return nil
}

// write sets an entry, or removes it if value is nil. From protocol 23
// transactions can extend one TTL in parallel, each from the value that it saw, and the largest result wins.
func (c *changeSet) write(entry *trackedEntry, value []byte) {
	entry.isWritten = true
	if c.version < versionWithHotArchive || getKeyType(entry.key) != xdr.LedgerEntryTypeTtl || value == nil || entry.value == nil {
		entry.value, entry.earlierValues = value, nil
		return
	}
	if bytes.Compare(value[liveUntilOffset:], entry.value[liveUntilOffset:]) >= 0 {
		value, entry.value = entry.value, value
	}
	entry.earlierValues = append(entry.earlierValues, value)
}

// restore applies a RESTORED change. The entry has expired in the live state, or was evicted to the hot archive.
func (c *changeSet) restore(entry *trackedEntry, value []byte) error {
	keyType := getKeyType(entry.key)
	if keyType != xdr.LedgerEntryTypeTtl && !isPersistent(entry.key) {
		return newChangeError(entry.key, "an entry of this kind cannot be RESTORED")
	}
	previous := entry.value
	switch {
	case keyType == xdr.LedgerEntryTypeTtl && !c.isPartial && previous != nil && !c.hasExpired(previous):
		return newChangeError(entry.key, "it is RESTORED although it has not expired")
	case keyType == xdr.LedgerEntryTypeTtl || previous == nil && c.isPartial:
		c.write(entry, value)
		return nil
	case previous == nil && c.hotArchive != nil:
		var err error
		if previous, _, err = c.hotArchive.Get(nil, entry.key); err != nil {
			return err
		}
		c.hotChanges = append(c.hotChanges, bucketlist.Change{Kind: bucketlist.Dead, Data: entry.key})
	}
	isCurrent := chain.Sequence(binary.BigEndian.Uint32(value)) == c.ledger
	switch {
	case previous == nil:
		return newChangeError(entry.key, "it is RESTORED although it is neither live nor archived")
	case !bytes.Equal(value[entryDataOffset:], previous[entryDataOffset:]) || !isCurrent && !bytes.Equal(value, entry.value):
		return newChangeError(entry.key, "its RESTORED value differs from the archived one")
	case isCurrent: // Otherwise the restoration changed only the TTL.
		c.write(entry, value)
	}
	return nil
}

// isPersistent reports whether key names contract code or persistent contract data, whose durability ends the key.
func isPersistent(key []byte) bool {
	keyType := getKeyType(key)
	return keyType == xdr.LedgerEntryTypeContractCode ||
		keyType == xdr.LedgerEntryTypeContractData && xdr.ContractDataDurability(key[len(key)-1]) == xdr.ContractDataDurabilityPersistent
}

func isTemporary(key []byte) bool {
	return getKeyType(key) == xdr.LedgerEntryTypeContractData && !isPersistent(key)
}

// buildBatch returns the net changes to the live list.
func (c *changeSet) buildBatch() []bucketlist.Change {
	c.batch = c.batch[:0]
	for index := range c.entries {
		switch entry := &c.entries[index]; {
		case !entry.isWritten || entry.initial == nil && entry.value == nil:
		case entry.value == nil:
			c.batch = append(c.batch, bucketlist.Change{Kind: bucketlist.Dead, Data: entry.key})
		case entry.initial != nil:
			c.batch = append(c.batch, bucketlist.Change{Kind: bucketlist.Live, Data: entry.value})
		default:
			c.batch = append(c.batch, bucketlist.Change{Kind: bucketlist.Init, Data: entry.value})
		}
	}
	return c.batch
}
