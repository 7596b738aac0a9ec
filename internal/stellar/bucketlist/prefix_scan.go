package bucketlist

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime/debug"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// scanCursor is the unread part of one bucket's range in a scan.
type scanCursor struct {
	bucket     *bucket
	index, end int
	prefix     uint64 // of the record at index
	age        int    // 0 for the newest bucket
}

// Scan calls visit, in key order, with the LedgerEntry XDR of every live entry
// whose LedgerKey XDR starts with keyPrefix. keyPrefix is an entry type, or the
// type and the account ID of accounts, trust lines, offers or data entries.
// visit must not retain entry. After an error, the visited entries must be discarded.
func (l *List) Scan(keyPrefix []byte, visit func(entry []byte)) (err error) {
	low, high, err := getScanRange(keyPrefix)
	if err != nil {
		return err
	}
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	var storage [2*LevelCount + 2]scanCursor
	cursors := storage[:0] // ordered so that the last holds the next record
	addCursor := func(source *bucket) {
		if cursor := source.openScanCursor(low, high, len(cursors)); cursor.index < cursor.end {
			cursors = append(cursors, cursor)
			reorderLastCursor(cursors)
		}
	}
	for _, current := range l.levels {
		addCursor(current.curr)
		addCursor(current.snap)
	}
	if l.IsShallow() {
		remote, err := l.deep.remote.openRange(low, high)
		if err != nil {
			return err
		}
		defer remote.Release()
		addCursor(l.deep.overlay)
		addCursor(remote)
	}
	var previous record
	previousPrefix := high
	for len(cursors) > 0 {
		next := &cursors[len(cursors)-1]
		current := next.bucket.getCheckedRecord(next.index)
		isShadowed := next.prefix == previousPrefix && bytes.Equal(current.getKey().fields, previous.getKey().fields)
		if entry := current.getPayload(); !isShadowed && current.getKind() != Dead && bytes.HasPrefix(entry[4:], keyPrefix) {
			visit(entry)
		}
		previous, previousPrefix = current, next.prefix
		if next.index++; next.index == next.end {
			cursors = cursors[:len(cursors)-1]
			continue
		}
		next.prefix = next.bucket.getIntactPrefix(next.index)
		reorderLastCursor(cursors)
	}
	return nil
}

// getScanRange returns the half-open range of tag prefixes that holds the keys with keyPrefix.
func getScanRange(keyPrefix []byte) (low, high uint64, err error) {
	if len(keyPrefix) >= 4 {
		entryType := binary.BigEndian.Uint32(keyPrefix)
		switch {
		case len(keyPrefix) == 4 && entryType < entryTypeCount-1:
			return uint64(entryType) << tagFieldBits, uint64(entryType+1) << tagFieldBits, nil
		case len(keyPrefix) == 4+accountIDSizeBytes && entryType <= uint32(xdr.LedgerEntryTypeData):
			low = key{xdr.LedgerEntryType(entryType), keyPrefix[4:]}.computeTag().getPrefix()
			return low, low + 1, nil
		}
	}
	return 0, 0, fmt.Errorf("key prefix %x is neither an entry type nor an entry type and an account ID", keyPrefix)
}

func (b *bucket) openScanCursor(low, high uint64, age int) scanCursor {
	if b.getRecordCount() == 0 {
		return scanCursor{}
	}
	cursor := scanCursor{bucket: b, index: b.findPrefix(low), end: b.findPrefix(high), age: age}
	// As in findRecord, a boundary counts only if the record beyond it confirms it.
	if cursor.index > cursor.end || cursor.index > 0 && b.getIntactPrefix(cursor.index-1) >= low || cursor.end < b.getRecordCount() && b.getIntactPrefix(cursor.end) < high {
		panic(fmt.Errorf("slots %d to %d of bucket %s do not match their records", cursor.index, cursor.end, b.hash))
	}
	if cursor.index < cursor.end {
		cursor.prefix = b.getIntactPrefix(cursor.index)
	}
	return cursor
}

// getIntactPrefix returns the prefix of a slot, and panics if its tag in a file is not that of its record.
func (b *bucket) getIntactPrefix(index int) uint64 {
	if b.file != nil && b.getCheckedRecord(index).getKey().computeTag() != b.slots[index].tag {
		panic(fmt.Errorf("tag %d of bucket %s does not match its record", index, b.hash))
	}
	return b.slots[index].tag.getPrefix()
}

// reorderLastCursor moves the last of cursors to its index among the others, which are ordered.
func reorderLastCursor(cursors []scanCursor) {
	for index := len(cursors) - 1; index > 0 && cursors[index-1].precedes(&cursors[index]); index-- {
		cursors[index-1], cursors[index] = cursors[index], cursors[index-1]
	}
}

func (c *scanCursor) precedes(other *scanCursor) bool {
	if c.prefix != other.prefix {
		return c.prefix < other.prefix
	}
	order := c.bucket.getCheckedRecord(c.index).getKey().compare(other.bucket.getCheckedRecord(other.index).getKey())
	return order < 0 || order == 0 && c.age < other.age
}
