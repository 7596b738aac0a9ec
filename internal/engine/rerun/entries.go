package rerun

import (
	"bytes"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/ledgermeta"
)

// ownerPrefixBytes is the size of the entry type and the account ID that start a key.
const ownerPrefixBytes = 4 + 36

// knownEntries is what a record tells about the state at one point of a chain.
type knownEntries struct {
	// values holds an xdr(LedgerEntry) by key. nil means that the entry does not exist.
	values map[string][]byte
	// snapshot, which may be nil, has the entries that values lacks. Its offers are all in values.
	snapshot state.Reader
	// isComplete is set if an entry that values and snapshot lack does not exist.
	isComplete bool
	// uncertain holds the keys that have changed to a value that the record lacks.
	uncertain map[string]bool
	// isBookUncertain is set if offers may have changed in a way that the record lacks.
	isBookUncertain bool
	// groups holds the keys of values by owner prefix, and those of offers also by their selling and buying assets.
	groups map[string]map[string]struct{}
}

func newKnownEntries() *knownEntries {
	return &knownEntries{values: map[string][]byte{}, uncertain: map[string]bool{}, groups: map[string]map[string]struct{}{}}
}

func getKeyType(key []byte) xdr.LedgerEntryType {
	return xdr.LedgerEntryType(binary.BigEndian.Uint32(key))
}

// getMarket returns the selling and buying assets of an offer's xdr(LedgerEntry).
func getMarket(offer []byte) []byte {
	assets := offer[4+ownerPrefixBytes+8:]
	sellingBytes := len(envelope.SliceAsset(assets))
	return assets[:sellingBytes+len(envelope.SliceAsset(assets[sellingBytes:]))]
}

// setValue retains value, which is nil for an entry that does not exist.
func (k *knownEntries) setValue(key, value []byte) {
	kind := getKeyType(key)
	if kind > xdr.LedgerEntryTypeLiquidityPool && kind != xdr.LedgerEntryTypeConfigSetting {
		return
	}
	if previous := k.values[string(key)]; kind == xdr.LedgerEntryTypeOffer && previous != nil {
		delete(k.groups[string(getMarket(previous))], string(key))
	}
	k.values[string(key)] = value
	if kind == xdr.LedgerEntryTypeOffer && value != nil {
		k.addToGroup(getMarket(value), key)
	}
	if kind == xdr.LedgerEntryTypeOffer || kind == xdr.LedgerEntryTypeTrustline {
		k.addToGroup(key[:ownerPrefixBytes], key)
	}
}

func (k *knownEntries) addToGroup(group, key []byte) {
	if k.groups[string(group)] == nil {
		k.groups[string(group)] = map[string]struct{}{}
	}
	k.groups[string(group)][string(key)] = struct{}{}
}

// addEntry retains a valid xdr(LedgerEntry).
func (k *knownEntries) addEntry(entry []byte) error {
	key, err := bucketlist.AppendKey(nil, entry)
	if err == nil {
		k.setValue(key, entry)
	}
	return err
}

// loadSnapshot returns the complete state that list holds.
func loadSnapshot(list state.Reader) (k *knownEntries, err error) {
	k = newKnownEntries()
	k.snapshot, k.isComplete = list, true
	return k, list.Scan(binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeOffer)), func(entry []byte) {
		_ = k.addEntry(bytes.Clone(entry)) // the list has parsed the key
	})
}

// learnFirstValues records, from the first change of each key, the value that it has had since the
// start of the chain. That is exact, because consecutive ledgers record every change.
func (k *knownEntries) learnFirstValues(changes []ledgermeta.Change) {
	for _, change := range changes {
		if _, isKnown := k.values[string(change.Key)]; isKnown {
			continue
		}
		switch change.Type {
		case xdr.LedgerEntryChangeTypeLedgerEntryState:
			k.setValue(change.Key, change.Entry)
		case xdr.LedgerEntryChangeTypeLedgerEntryCreated:
			k.setValue(change.Key, nil)
		default:
			// Old versions of stellar-core omit some STATE changes. The later value is the closest guess.
			k.setValue(change.Key, change.Entry)
			k.uncertain[string(change.Key)] = true
		}
	}
}

// applyChanges makes recorded changes take effect.
func (k *knownEntries) applyChanges(changes []ledgermeta.Change) {
	for _, change := range changes {
		if change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState {
			k.setValue(change.Key, change.Entry)
			delete(k.uncertain, string(change.Key))
		}
	}
}

// applyBatch makes computed changes take effect.
func (k *knownEntries) applyBatch(changes []bucketlist.Change) error {
	for _, change := range changes {
		if change.Kind == bucketlist.Dead {
			k.setValue(change.Data, nil)
		} else if err := k.addEntry(bytes.Clone(change.Data)); err != nil {
			return err
		}
	}
	return nil
}

// findValue returns the entry of key, or nil. isKnown is false if the record does not tell whether it exists.
func (k *knownEntries) findValue(key []byte) (value []byte, isKnown bool, err error) {
	if value, isKnown = k.values[string(key)]; !isKnown && k.snapshot != nil {
		value, _, err = k.snapshot.Get(nil, key)
	}
	return value, isKnown || k.isComplete, err
}

// visitGroup visits the existing entries of one group.
func (k *knownEntries) visitGroup(group []byte, visit func(entry []byte)) {
	for key := range k.groups[string(group)] {
		if value := k.values[key]; value != nil {
			visit(value)
		}
	}
}

// scan has the contract of state.Reader.Scan.
func (k *knownEntries) scan(keyPrefix []byte, visit func(entry []byte)) error {
	if len(keyPrefix) == ownerPrefixBytes {
		k.visitGroup(keyPrefix, visit)
	} else {
		for _, value := range k.values {
			if value != nil && bytes.HasPrefix(value[4:], keyPrefix) {
				visit(value)
			}
		}
	}
	if k.snapshot == nil {
		return nil
	}
	var key []byte
	return k.snapshot.Scan(keyPrefix, func(entry []byte) {
		key, _ = bucketlist.AppendKey(key[:0], entry) // the snapshot has parsed the key
		if _, isReplaced := k.values[string(key)]; !isReplaced {
			visit(entry)
		}
	})
}

// hasFrozenKeys reports whether the network, from protocol 26, is known to have frozen any ledger key.
func (k *knownEntries) hasFrozenKeys() bool {
	key := xdr.LedgerKey{Type: xdr.LedgerEntryTypeConfigSetting, ConfigSetting: &xdr.LedgerKeyConfigSetting{
		ConfigSettingId: xdr.ConfigSettingIdConfigSettingFrozenLedgerKeys,
	}}
	value, _, err := k.findValue(encode(key))
	var entry xdr.LedgerEntry
	return err == nil && entry.UnmarshalBinary(value) == nil && len(entry.Data.ConfigSetting.FrozenLedgerKeys.Keys) > 0
}
