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
	return bytes.Equal(key, encodeSettingKey(xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow)) ||
		bytes.Equal(key, encodeSettingKey(xdr.ConfigSettingIdConfigSettingEvictionIterator))
}

// checkFinalEntries requires that queries derive from meta, the canonical form of what c has applied, the values that the bucket list hash proves.
func (c *changeSet) checkFinalEntries(meta []byte) error {
	served := make([]ledgerview.FinalEntry, len(c.entries))
	err := ledgerview.FillFinalEntries(meta, func(key []byte) *ledgerview.FinalEntry {
		if index, isTracked := c.indexes[string(key)]; isTracked && !isUnrecordedSetting(key) {
			return &served[index]
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index := range c.entries {
		entry := &c.entries[index]
		if served[index].IsChanged && !bytes.Equal(served[index].Value, entry.value) {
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
