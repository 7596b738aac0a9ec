package contractsim

import (
	"bytes"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/bucketlist"
)

// scanPosition is an EvictionIterator.
type scanPosition struct {
	bucketlist.BucketID
	offset int64
}

// evictionPass is the eviction scan of one ledger. It reads the buckets before the ledger, and the TTLs after its transactions.
type evictionPass struct {
	*Closer
	// evictedKeys holds each evicted key followed by the key of its TTL.
	evictedKeys [][]byte
	// afterLastEviction is where the next scan starts if this one reaches maxEntriesToArchive.
	afterLastEviction scanPosition
	// outdatedKeys holds the keys whose first scanned record is not their newest.
	outdatedKeys map[string]bool
	key          []byte
}

// evictEntries evicts the expired entries in the next evictionScanSize bytes of the live list, and stores the iterator.
func (c *Closer) evictEntries() (evictedKeys [][]byte, err error) {
	const id = xdr.ConfigSettingIdConfigSettingEvictionIterator
	stored := c.readSetting(id)
	position := scanPosition{offset: int64(binary.BigEndian.Uint64(stored[8:]))}
	position.Level = int(binary.BigEndian.Uint32(stored))
	position.IsCurr = binary.BigEndian.Uint32(stored[4:]) != 0
	if position.WasReplacedBy(c.live.Ledger()) {
		position.offset = 0
	}
	pass := evictionPass{Closer: c, outdatedKeys: map[string]bool{}}
	if position, err = pass.scanFrom(position); err != nil {
		return nil, err
	}
	if pass.isFull() {
		position = pass.afterLastEviction
	}
	var isCurr uint32
	if position.IsCurr {
		isCurr = 1
	}
	c.writeSetting(id, appendInt64(appendWords(nil, uint32(position.Level), isCurr), position.offset))
	c.state.EndStep(c.getSequence(), nil)
	c.state.Commit()
	return pass.evictedKeys, nil
}

func (p *evictionPass) isFull() bool {
	return len(p.evictedKeys) == 2*int(p.options.Archival.MaxEntriesToArchive)
}

// scanFrom returns the position after evictionScanSize bytes, or the start of the first bucket after one whole cycle.
func (p *evictionPass) scanFrom(position scanPosition) (scanPosition, error) {
	firstBucket, remainingBytes := position.BucketID, int64(p.options.Archival.EvictionScanSize)
	for {
		endOffset, err := p.scanBucket(position, remainingBytes)
		remainingBytes -= endOffset - position.offset
		if err != nil || remainingBytes <= 0 {
			return scanPosition{position.BucketID, endOffset}, err
		}
		position.offset = 0
		if position.IsCurr && position.Level < bucketlist.LevelCount-1 {
			position.IsCurr = false
		} else {
			position.BucketID = bucketlist.BucketID{Level: position.Level + 1, IsCurr: true}
		}
		if position.Level == bucketlist.LevelCount {
			position.Level = int(p.options.Archival.StartingEvictionScanLevel)
		}
		if position.BucketID == firstBucket {
			return position, nil
		}
	}
}

// scanBucket visits whole records until it has read minBytes or the bucket ends. It skips a bucket that precedes contracts.
func (p *evictionPass) scanBucket(start scanPosition, minBytes int64) (endOffset int64, err error) {
	sizeBytes, err := p.live.MeasureIfNewer(start.BucketID, ProtocolContracts)
	if err != nil || sizeBytes == 0 {
		return start.offset, err
	}
	if endOffset, err = p.live.SkipRecords(start.BucketID, start.offset, minBytes); err != nil {
		return 0, err
	}
	// The first pass reads all TTLs together, so that their cache misses overlap.
	var ttlKeys [][]byte
	err = p.live.VisitRange(start.BucketID, start.offset, endOffset, func(entry []byte, _ int64) {
		ttlKey := p.findTTLKey(entry)
		if ttlKeys = append(ttlKeys, ttlKey); ttlKey != nil {
			p.warmer.AddKey(ttlKey)
		}
	})
	if p.warmer.Warm(p.state); err != nil {
		return 0, err
	}
	return endOffset, p.live.VisitRange(start.BucketID, start.offset, endOffset, func(entry []byte, nextOffset int64) {
		if ttlKeys[0] != nil && !p.isFull() {
			p.evictIfExpired(entry, ttlKeys[0], scanPosition{start.BucketID, nextOffset})
		}
		ttlKeys = ttlKeys[1:]
	})
}

// findTTLKey returns the key of the TTL of a scanned xdr(LedgerEntry), or nil if the protocol evicts no such entry.
func (p *evictionPass) findTTLKey(record []byte) []byte {
	if kind := getKeyType(record[4:]); kind != xdr.LedgerEntryTypeContractData && kind != xdr.LedgerEntryTypeContractCode {
		return nil
	}
	p.key, _ = bucketlist.AppendKey(p.key[:0], record) // The key of a bucket record parses.
	if !isTemporary(p.key) && p.getVersion() < ProtocolHotArchive {
		return nil
	}
	return EncodeTTLKey(p.key)
}

// evictIfExpired evicts the entry of a scanned xdr(LedgerEntry) if the TTL with ttlKey has expired.
func (p *evictionPass) evictIfExpired(record, ttlKey []byte, after scanPosition) {
	if liveUntil := p.readLiveUntil(ttlKey); liveUntil == 0 || liveUntil >= p.getSequence() {
		return
	}
	p.key, _ = bucketlist.AppendKey(p.key[:0], record) // findTTLKey has parsed it.
	entry := p.state.Load(p.key)
	if !isTemporary(p.key) {
		newest := entry.AppendValue(nil)
		// At protocol 23 stellar-core archived the scanned record even if it was outdated. Leaving
		// such an entry to a later scan keeps every balance right, so the upgrade to protocol 24 repairs nothing.
		if p.getVersion() == ProtocolHotArchive && (p.outdatedKeys[string(p.key)] || !bytes.Equal(newest, record)) {
			p.outdatedKeys[string(p.key)] = true
			return
		}
		p.hotChanges = append(p.hotChanges, bucketlist.Change{Kind: bucketlist.Live, Data: newest})
	}
	entry.Remove()
	p.state.Load(ttlKey).Remove()
	p.evictedKeys = append(p.evictedKeys, bytes.Clone(p.key), ttlKey)
	p.afterLastEviction = after
}
