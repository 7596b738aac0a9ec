package bucketlist

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
)

// BucketID names one bucket of a list.
type BucketID struct {
	Level  int
	IsCurr bool
}

func listBucketIDs() (ids []BucketID) {
	for index := range LevelCount {
		ids = append(ids, BucketID{index, true}, BucketID{index, false})
	}
	return ids
}

func (l *level) getBucket(isCurr bool) *bucket {
	if isCurr {
		return l.curr
	}
	return l.snap
}

func (l *List) getBucket(id BucketID) *bucket { return l.levels[id.Level].getBucket(id.IsCurr) }

// openScanned returns nil if l holds the bucket, or if that is empty.
func (l *List) openScanned(id BucketID) *scannedBucket {
	stub := l.getBucket(id)
	if stub == nil || !stub.isStub {
		return nil
	}
	return l.deep.scans.openBucket(Position{l.ledger.Checkpoint(), id}, stub.hash)
}

// WasReplacedBy reports whether ledger replaces the bucket.
func (id BucketID) WasReplacedBy(ledger chain.Sequence) bool {
	if id.IsCurr {
		return id.Level == 0 || isSpillLedger(ledger, id.Level-1)
	}
	return isSpillLedger(ledger, id.Level)
}

// MeasureIfNewer returns the uncompressed size of a bucket of a live list, or 0 if its protocol version is below minVersion.
// For a deep bucket of a shallow list it may wait until a store has loaded that.
func (l *List) MeasureIfNewer(id BucketID, minVersion uint32) (sizeBytes int64, _ error) {
	if remote := l.openScanned(id); remote != nil {
		return remote.measureIfNewer(minVersion)
	}
	if local := l.getBucket(id); local.getVersion() >= minVersion {
		return local.SizeBytes(), nil
	}
	return 0, nil
}

// SumBucketSizes returns the uncompressed size of all curr and snap buckets. It may wait as MeasureIfNewer does.
func (l *List) SumBucketSizes() (int64, error) {
	var sizeBytes atomic.Int64
	var group errgroup.Group
	for _, id := range listBucketIDs() {
		if remote := l.openScanned(id); remote != nil {
			group.Go(func() error {
				_, remoteBytes, err := remote.describe()
				sizeBytes.Add(remoteBytes)
				return err
			})
		}
	}
	err := group.Wait()
	return l.SumLocalBucketSizes() + sizeBytes.Load(), err
}

// SumLocalBucketSizes is SumBucketSizes without the buckets that a shallow list leaves to the stores.
func (l *List) SumLocalBucketSizes() (sizeBytes int64) {
	for _, current := range l.levels {
		sizeBytes += current.curr.SizeBytes() + current.snap.SizeBytes()
	}
	return sizeBytes
}

// findSlot returns the index of the first slot whose offset is at least target, or that of the last slot.
// Slot i starts record i. The METAENTRY ends at the first slot, and the bucket at the last.
func (b *bucket) findSlot(target int64) int {
	return sort.Search(b.getRecordCount(), func(index int) bool { return int64(b.slots[index].getOffset()) >= target })
}

// findBoundary returns the first offset from target on at which a record of a non-empty bucket starts, or else its size.
func (l *List) findBoundary(id BucketID, target int64) (_ int64, err error) {
	if remote := l.openScanned(id); remote != nil {
		return remote.findBoundary(target)
	}
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	local := l.getBucket(id)
	return int64(local.slots[local.findSlot(target)].getOffset()), nil
}

// SkipRecords passes whole records of a non-empty bucket, from the one that starts
// at offset until it has passed minBytes or the bucket ends. It returns the offset after them.
func (l *List) SkipRecords(id BucketID, offset, minBytes int64) (endOffset int64, _ error) {
	start, err := l.findBoundary(id, offset)
	if err != nil {
		return 0, err
	}
	if offset != 0 && start != offset {
		return 0, fmt.Errorf("no record of bucket %s starts at offset %d", l.getBucket(id).hash, offset)
	}
	return l.findBoundary(id, offset+minBytes)
}

// LocatedEntry is a LedgerEntry in one bucket. Entry is nil if the bucket has no record of the key, or a tombstone.
type LocatedEntry struct {
	Entry []byte
	// EndOffset is the offset after its record.
	EndOffset int64
}

// LocateEntries returns what one bucket has for each of ledgerKeys. The caller must not modify the entries.
func (l *List) LocateEntries(id BucketID, ledgerKeys []string) (_ []LocatedEntry, err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	records := make([]locatedRecord, len(ledgerKeys))
	for index, ledgerKey := range ledgerKeys {
		target, err := parseKey([]byte(ledgerKey))
		if err != nil {
			return nil, err
		}
		records[index] = l.getBucket(id).locateRecord(target)
		records[index].record = bytes.Clone(records[index].record)
	}
	if remote := l.openScanned(id); remote != nil {
		records, err = remote.locateRecords(ledgerKeys, func() []string { return l.deep.scans.listEvictedKeys(l.ledger) })
	}
	entries := make([]LocatedEntry, len(records))
	for index, found := range records {
		if found.record != nil && found.getKind() != Dead {
			entries[index] = LocatedEntry{found.getPayload(), found.offset + int64(len(found.record))}
		}
	}
	return entries, err
}

// VisitEntries calls visit with each LedgerEntry of a bucket that l holds, if its protocol version is at least minVersion.
// visit must not retain the entry.
func (l *List) VisitEntries(id BucketID, minVersion uint32, visit func(entry []byte)) (err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	visited := l.getBucket(id)
	if visited.getVersion()&^hotArchiveFlag < minVersion {
		return nil
	}
	for index := range visited.getRecordCount() {
		if current := visited.getCheckedRecord(index); current.getKind() != Dead {
			visit(current.getPayload())
		}
	}
	return nil
}

// ContinueFrom makes GetSnapshot of l, which was just restored, omit the buckets of the
// checkpoint before it. previous is the list of that checkpoint or of a ledger between the two.
func (l *List) ContinueFrom(previous *List) error {
	if !previous.ledger.IsCheckpoint() {
		l.previousHashes = previous.previousHashes
		return nil
	}
	clone := previous.Clone()
	defer clone.Close()
	err := clone.recordCheckpoint()
	l.previousHashes = clone.previousHashes
	return err
}
