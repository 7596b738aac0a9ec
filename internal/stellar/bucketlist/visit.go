package bucketlist

import "runtime/debug"

// VisitRange calls visit with each LedgerEntry whose record starts from startOffset up to endOffset in a non-empty
// bucket that l holds, and with the offset after that record. visit must not retain the entry.
func (l *List) VisitRange(id BucketID, startOffset, endOffset int64, visit func(entry []byte, nextOffset int64)) (err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	visited := l.getBucket(id)
	for index, end := visited.findSlot(startOffset), visited.findSlot(endOffset); index < end; index++ {
		if current := visited.getCheckedRecord(index); current.getKind() != Dead {
			visit(current.getPayload(), int64(visited.slots[index+1].getOffset()))
		}
	}
	return nil
}
