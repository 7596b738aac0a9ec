package meta

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// A restoration that finds its entry in the live list gives the same buckets as an update, so no hash covers its RESTORED
// marks. The state decides them instead: an entry is restored exactly if it is persistent and its expired TTL is written.

func getTTLKey(key []byte) []byte {
	keyHash := sha256.Sum256(key)
	return append(binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeTtl)), keyHash[:]...)
}

func isRestoration(change ledgermeta.Change) bool {
	return change.Type == xdr.LedgerEntryChangeTypeLedgerEntryRestored
}

func (c *changeSet) hasExpired(ttl []byte) bool {
	return chain.Sequence(binary.BigEndian.Uint32(ttl[liveUntilOffset:])) < c.ledger
}

// isUnmarkedRenewal reports whether change starts a write of an expired TTL that is not marked RESTORED.
// Before protocol 23 the marks are optional.
func (c *changeSet) isUnmarkedRenewal(change ledgermeta.Change) bool {
	isTTLState := change.Type == xdr.LedgerEntryChangeTypeLedgerEntryState && getKeyType(change.Key) == xdr.LedgerEntryTypeTtl
	return isTTLState && c.version >= versionWithHotArchive && c.hasExpired(change.Entry)
}

// checkRestorationMarks requires that one list marks an entry and its TTL RESTORED together, and that it
// writes an expired TTL without that mark only to replace or remove a temporary entry.
func (c *changeSet) checkRestorationMarks(changes []ledgermeta.Change) error {
	if !slices.ContainsFunc(changes, func(change ledgermeta.Change) bool { return isRestoration(change) || c.isUnmarkedRenewal(change) }) {
		return nil
	}
	var restoredKeys [][]byte
	temporaryTTLKeys := map[string]bool{}
	for _, change := range changes {
		if isRestoration(change) {
			restoredKeys = append(restoredKeys, change.Key)
		} else if isTemporary(change.Key) {
			temporaryTTLKeys[string(getTTLKey(change.Key))] = true
		}
	}
	if key := findUnpairedTTLKey(restoredKeys); key != nil {
		return newChangeError(key, "it is not RESTORED together with its entry")
	}
	for _, change := range changes {
		if c.isUnmarkedRenewal(change) && !temporaryTTLKeys[string(change.Key)] {
			return newChangeError(change.Key, "it has expired, and is written without a RESTORED change")
		}
	}
	return nil
}

// findUnpairedTTLKey returns the lowest TTL key that keys names more or less often than its entry, or nil.
func findUnpairedTTLKey(keys [][]byte) (lowest []byte) {
	surplusCounts := map[string]int{} // of each TTL key over its entry
	for _, key := range keys {
		if getKeyType(key) == xdr.LedgerEntryTypeTtl {
			surplusCounts[string(key)]++
		} else {
			surplusCounts[string(getTTLKey(key))]--
		}
	}
	for key, count := range surplusCounts {
		if count != 0 && (lowest == nil || bytes.Compare([]byte(key), lowest) < 0) {
			lowest = []byte(key)
		}
	}
	return lowest
}
