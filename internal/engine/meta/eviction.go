package meta

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

// evictionIterator is the offset in the live list at which the next eviction scan starts.
type evictionIterator struct {
	bucketlist.BucketID
	offset int64
}

func convertIterator(stored *xdr.EvictionIterator) evictionIterator {
	id := bucketlist.BucketID{Level: int(stored.BucketListLevel), IsCurr: stored.IsCurrBucket}
	return evictionIterator{id, int64(stored.BucketFileOffset)}
}

// evictionScan repeats stellar-core's scan of the list before a ledger. The meta
// names the evicted entries, so the scan reads no TTL: it only locates their records.
type evictionScan struct {
	list     *bucketlist.List
	settings *xdr.StateArchivalSettings
	// unseen holds the keys of the evicted data and code that the scan has not met.
	unseen map[string]bool
	// scannedValues holds the first record of each of the others, by key.
	scannedValues map[string][]byte
	afterLastSeen evictionIterator
}

// run scans from the stored iterator, and returns the one to store.
func (s *evictionScan) run(iterator evictionIterator) (evictionIterator, error) {
	firstLevel, evictedCount := int(s.settings.StartingEvictionScanLevel), len(s.unseen)
	if max(firstLevel, iterator.Level) >= bucketlist.LevelCount {
		return iterator, fmt.Errorf("%w: the eviction scan is at level %d and starts at level %d", errInvalidChange, iterator.Level, firstLevel)
	}
	if iterator.Level < firstLevel {
		iterator = evictionIterator{BucketID: bucketlist.BucketID{Level: firstLevel, IsCurr: true}}
	}
	if iterator.WasReplacedBy(s.list.Ledger()) {
		iterator.offset = 0
	}
	start, remainingBytes := iterator.BucketID, int64(s.settings.EvictionScanSize)
	for range 2 * bucketlist.LevelCount {
		// Older buckets hold no contract entries, and do not count.
		sizeBytes, err := s.list.MeasureIfNewer(iterator.BucketID, versionWithSoroban)
		if err != nil {
			return iterator, err
		}
		if sizeBytes > 0 {
			if remainingBytes > 0 {
				endOffset, err := s.scanBucket(iterator, remainingBytes)
				if err != nil {
					return iterator, err
				}
				remainingBytes, iterator.offset = remainingBytes-(endOffset-iterator.offset), endOffset
			}
			if remainingBytes <= 0 {
				break
			}
		}
		if iterator = (evictionIterator{BucketID: getNextBucket(iterator.BucketID, firstLevel)}); iterator.BucketID == start {
			break
		}
	}
	if len(s.unseen) > 0 {
		return iterator, newChangeError([]byte(slices.Min(slices.Collect(maps.Keys(s.unseen)))), "it is evicted although the eviction scan does not reach it")
	}
	if evictedCount > 0 && evictedCount >= int(s.settings.MaxEntriesToArchive) {
		return s.afterLastSeen, nil
	}
	return iterator, nil
}

func (s *evictionScan) scanBucket(iterator evictionIterator, minBytes int64) (endOffset int64, err error) {
	endOffset, err = s.list.SkipRecords(iterator.BucketID, iterator.offset, minBytes)
	if err != nil || len(s.unseen) == 0 {
		return endOffset, err
	}
	keys := slices.Collect(maps.Keys(s.unseen))
	located, err := s.list.LocateEntries(iterator.BucketID, keys)
	lastSeenOffset := iterator.offset
	for index, found := range located {
		if found.EndOffset > iterator.offset && found.EndOffset <= endOffset {
			delete(s.unseen, keys[index])
			s.scannedValues[keys[index]] = found.Entry
			lastSeenOffset = max(lastSeenOffset, found.EndOffset)
			s.afterLastSeen = evictionIterator{iterator.BucketID, lastSeenOffset}
		}
	}
	return endOffset, err
}

// getNextBucket returns the bucket that the scan reads after id. The last level has no snap.
func getNextBucket(id bucketlist.BucketID, firstLevel int) bucketlist.BucketID {
	switch {
	case id.Level == bucketlist.LevelCount-1:
		return bucketlist.BucketID{Level: firstLevel, IsCurr: true}
	case id.IsCurr:
		return bucketlist.BucketID{Level: id.Level}
	}
	return bucketlist.BucketID{Level: id.Level + 1, IsCurr: true}
}

// checkEvictedKeys requires pairs of an entry that the protocol evicts and its TTL. A deletion gives
// the live list the same record as an eviction, but queries serve an evicted entry as restorable.
func (c *changeSet) checkEvictedKeys(keys [][]byte) error {
	for _, key := range keys {
		canBeArchived := isPersistent(key) && c.version >= versionWithHotArchive
		if getKeyType(key) != xdr.LedgerEntryTypeTtl && !isTemporary(key) && !canBeArchived {
			return newChangeError(key, "an entry of this kind cannot be evicted at protocol %d", c.version)
		}
	}
	if key := findUnpairedTTLKey(keys); key != nil {
		return newChangeError(key, "it is not evicted together with its entry")
	}
	return nil
}

// applyEvictions removes the evicted entries, archives the persistent ones, and
// writes the eviction iterator. The scan precedes the ledger, so it follows the protocol before the ledger's upgrades.
func (c *changeSet) applyEvictions(list *bucketlist.List, keys [][]byte, settings *xdr.StateArchivalSettings) error {
	scan := evictionScan{list: list, settings: settings}
	if len(keys) > 0 {
		scan.unseen, scan.scannedValues = map[string]bool{}, map[string][]byte{}
	}
	if err := c.checkEvictedKeys(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if getKeyType(key) != xdr.LedgerEntryTypeTtl {
			scan.unseen[string(key)] = true
		}
	}
	setting, err := c.readSetting(xdr.ConfigSettingIdConfigSettingEvictionIterator)
	if err != nil {
		return err
	}
	stored := setting.EvictionIterator
	next, err := scan.run(convertIterator(stored))
	if err != nil {
		return err
	}
	*stored = xdr.EvictionIterator{BucketListLevel: xdr.Uint32(next.Level), IsCurrBucket: next.IsCurr, BucketFileOffset: xdr.Uint64(next.offset)}
	for _, key := range keys {
		entry, err := c.track(key, nil)
		if err != nil {
			return err
		}
		if entry.value == nil || entry.isWritten && getKeyType(key) == xdr.LedgerEntryTypeTtl {
			return newChangeError(key, "it is evicted although it does not exist or was just extended")
		}
		if getKeyType(key) == xdr.LedgerEntryTypeTtl && !c.hasExpired(entry.value) {
			return newChangeError(key, "it is evicted although it has not expired")
		}
		if isPersistent(key) {
			archived := entry.value
			if c.version < versionWithRepairedArchive {
				archived = scan.scannedValues[string(key)] // Protocol 23 archives the record that the scan met, which may be outdated.
			}
			c.hotChanges = append(c.hotChanges, bucketlist.Change{Kind: bucketlist.Live, Data: archived})
		}
		c.write(entry, nil)
	}
	return c.writeSetting(setting)
}
