package bucketlist

import (
	"fmt"
	"runtime/debug"
	"sort"
)

// BucketID names one bucket of a list.
type BucketID struct {
	Level  int
	IsCurr bool
}

func (l *List) getBucket(id BucketID) *bucket {
	if id.IsCurr {
		return l.levels[id.Level].curr
	}
	return l.levels[id.Level].snap
}

// WasReplaced reports whether the last ledger replaced a bucket below level 0 curr.
func (l *List) WasReplaced(id BucketID) bool {
	if id.IsCurr {
		return id.Level == 0 || isSpillLedger(l.ledger, id.Level-1)
	}
	return isSpillLedger(l.ledger, id.Level)
}

// DescribeBucket returns the protocol version and the uncompressed size of a bucket. Both are 0 if it is empty.
func (l *List) DescribeBucket(id BucketID) (version uint32, sizeBytes int64) {
	described := l.getBucket(id)
	return described.getVersion() &^ hotArchiveFlag, described.SizeBytes()
}

// SumBucketSizes returns the uncompressed size of all curr and snap buckets.
func (l *List) SumBucketSizes() (sizeBytes int64) {
	for _, current := range l.levels {
		sizeBytes += current.curr.SizeBytes() + current.snap.SizeBytes()
	}
	return sizeBytes
}

// ScanBucket reads whole records of a non-empty bucket, from the one that starts
// at offset until it has read minBytes or the bucket ends. It returns the offset
// after them. visit, unless it is nil, receives each LedgerEntry, which it must not retain, and the offset after its record.
func (l *List) ScanBucket(id BucketID, offset, minBytes int64, visit func(entry []byte, endOffset int64)) (endOffset int64, err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	scanned := l.getBucket(id)
	// Slot i starts record i. The METAENTRY ends at the first slot, and the bucket at the last.
	findSlot := func(target int64) int {
		return sort.Search(scanned.getRecordCount(), func(index int) bool { return int64(scanned.slots[index].getOffset()) >= target })
	}
	first, end := findSlot(offset), findSlot(offset+minBytes)
	if offset != 0 && int64(scanned.slots[first].getOffset()) != offset {
		return 0, fmt.Errorf("no record of bucket %s starts at offset %d", scanned.hash, offset)
	}
	for index := first; index < end && visit != nil; index++ {
		if current := scanned.getCheckedRecord(index); current.getKind() != Dead {
			visit(current.getPayload(), int64(scanned.slots[index+1].getOffset()))
		}
	}
	return int64(scanned.slots[end].getOffset()), nil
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
