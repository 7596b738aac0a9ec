package bucketlist

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// keyOverheadBytes is the memory of one element of a keyCache beside its key and record.
const keyOverheadBytes = 80

// needsKeyQuery reports whether remote entries of a type are requested by key instead of by selector.
func needsKeyQuery(entryType xdr.LedgerEntryType) bool {
	return entryType == xdr.LedgerEntryTypeContractData
}

func (k key) encode() string {
	return string(binary.BigEndian.AppendUint32(nil, uint32(k.entryType))) + string(k.fields)
}

// keyCache holds the newest remote record, or nil, by LedgerKey. It is safe for concurrent use.
type keyCache struct {
	parts    RemoteParts
	maxBytes int

	mutex sync.Mutex
	// Once current has half of maxBytes, it replaces previous. A record that is read again moves to current.
	current, previous map[string]record
	currentBytes      int
}

func (c *keyCache) findCached(ledgerKey string) (_ record, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, isKnown := c.current[ledgerKey]
	if isKnown {
		return found, true
	}
	if found, isKnown = c.previous[ledgerKey]; isKnown {
		c.add(ledgerKey, found)
	}
	return found, isKnown
}

// add requires c.mutex.
func (c *keyCache) add(ledgerKey string, found record) {
	if c.current == nil {
		c.current = map[string]record{}
	}
	c.current[ledgerKey] = found
	c.currentBytes += len(ledgerKey) + len(found) + keyOverheadBytes
}

// findRecord returns the record of target, or nil. It waits for the stores if that was not prefetched.
func (c *keyCache) findRecord(target key) (record, error) {
	ledgerKey := target.encode()
	if found, isKnown := c.findCached(ledgerKey); isKnown {
		return found, nil
	}
	found, err := c.fetchRecords([]string{ledgerKey}, true)
	if err != nil {
		return nil, err
	}
	return found[0].record, nil
}

// prefetch fetches those of keys that c lacks. It modifies keys.
func (c *keyCache) prefetch(keys map[string]struct{}) error {
	maps.DeleteFunc(keys, func(ledgerKey string, _ struct{}) bool {
		_, isKnown := c.findCached(ledgerKey)
		return isKnown
	})
	// Neighbouring keys share the first steps of a store's search.
	_, err := c.fetchRecords(slices.Sorted(maps.Keys(keys)), false)
	return err
}

func (c *keyCache) fetchRecords(keys []string, isMiss bool) ([]locatedRecord, error) {
	found, err := queryKeys(c.parts, keys, isMiss)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.currentBytes > c.maxBytes/2 {
		c.previous, c.current = c.current, nil
		c.currentBytes = 0
	}
	for index, ledgerKey := range keys {
		c.add(ledgerKey, found[index].record)
	}
	return found, nil
}
