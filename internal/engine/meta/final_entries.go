package meta

import (
	"bytes"
	"maps"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
)

// listFinalEntries returns what queries serve, after the ledger, for each entry that the canonical meta changes.
func listFinalEntries(meta []byte) (map[string][]byte, error) {
	return ledgerview.GetFinalEntries(meta, func(key []byte) bool { return !isUnrecordedSetting(key) })
}

// isUnrecordedSetting reports whether key names a config setting that changes without meta, and that no query serves.
func isUnrecordedSetting(key []byte) bool {
	return getKeyType(key) == xdr.LedgerEntryTypeConfigSetting &&
		(bytes.Equal(key, encodeSettingKey(xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow)) ||
			bytes.Equal(key, encodeSettingKey(xdr.ConfigSettingIdConfigSettingEvictionIterator)))
}

// finalEntries holds what queries derive from the canonical meta for each entry of a changeSet that has applied it.
type finalEntries struct {
	changes *changeSet
	served  []ledgerview.FinalEntry
}

func (c *changeSet) newFinalEntries() finalEntries {
	return finalEntries{c, make([]ledgerview.FinalEntry, len(c.entries))}
}

// locate is a ledgerview.FinalEntryTable.
func (f finalEntries) locate(key []byte) *ledgerview.FinalEntry {
	if index, isTracked := f.changes.indexes[string(key)]; isTracked && !isUnrecordedSetting(key) {
		return &f.served[index]
	}
	return nil
}

// check requires that the filled entries have the values that the bucket list hash proves.
func (f finalEntries) check() error {
	for index := range f.changes.entries {
		entry := &f.changes.entries[index]
		if f.served[index].IsChanged && !bytes.Equal(f.served[index].Value, entry.value) {
			return newChangeError(entry.key, "its final value in the meta differs from the state after the ledger")
		}
	}
	return nil
}

// haveEqualFinalEntries reports whether two canonical copies of a ledger's meta lead to the same state.
func haveEqualFinalEntries(first, second []byte) bool {
	firstEntries, firstErr := listFinalEntries(first)
	secondEntries, secondErr := listFinalEntries(second)
	return firstErr == nil && secondErr == nil && maps.EqualFunc(firstEntries, secondEntries, bytes.Equal)
}
