package bucketlist

import (
	"io"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
)

// bucket is an immutable, indexed, reference-counted bucket. It implements
// chain.Bucket. The nil pointer is the empty bucket.
type bucket struct {
	hash    chain.Hash
	version uint32
	data    []byte
	index
	// isStub marks a deep bucket of a shallow list, which has only its hash.
	isStub bool

	referenceCount atomic.Int32
	buffer         []byte      // pooled backing of data and index, or nil
	arena          *arena      // the owner of buffer, or nil for the pool
	lookupView     *bucket     // the same file through bucketFile.lookupMapping, or nil
	file           *bucketFile // mapped backing of data and index, or nil
}

func (b *bucket) Hash() chain.Hash {
	if b == nil {
		return chain.Hash{}
	}
	return b.hash
}

func (b *bucket) SizeBytes() int64 { return int64(b.getSizeBytes()) }

func (b *bucket) WriteTo(writer io.Writer) (int64, error) {
	if b.file != nil {
		return b.file.writeContent(writer)
	}
	count, err := writer.Write(b.data)
	return int64(count), err
}

func (b *bucket) retain() *bucket {
	if b != nil {
		b.referenceCount.Add(1)
	}
	return b
}

func (b *bucket) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("bucket " + b.hash.String() + " was released more often than retained")
	case count > 0:
	case b.file != nil:
		b.file.close()
	default:
		releaseBuffer(b.arena, b.buffer)
	}
}

// releaseSuperseded releases a bucket that a later ledger has replaced.
func (b *bucket) releaseSuperseded() {
	if b != nil && b.file != nil {
		b.file.superseded.Store(true)
	}
	b.Release()
}

func (b *bucket) getVersion() uint32 {
	if b == nil {
		return 0
	}
	return b.version
}

// getRecordCount returns the number of records other than the METAENTRY.
func (b *bucket) getRecordCount() int {
	if b == nil {
		return 0
	}
	return len(b.slots) - 1
}

func (b *bucket) getSizeBytes() int {
	if b == nil {
		return 0
	}
	return len(b.data)
}

func (b *bucket) getRecord(recordIndex int) record {
	return b.data[b.slots[recordIndex].getOffset():b.slots[recordIndex+1].getOffset()]
}
