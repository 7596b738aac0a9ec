package bucketlist

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"runtime/debug"

	"ledgersync/internal/platform/cpucache"
	"ledgersync/internal/stellar/chain"
)

// A query asks a bucket in another process for records. It is little-endian 64-bit words: a set of
// entry types, as one bit for each, and then selectors. The answer is the records of those types in
// their order, and then the records of each selector, all as a bucket encodes them. key_query.go has the other kinds.
const queryWordBytes = 8

// selector is the tag of a key, or a tag prefix, which stands for an account's entries of one type. A tag has
// a fifth of the size of its key, and the asker compares the keys. A prefix has the parity that no tag has.
type selector uint64

func newPrefixSelector(prefix uint64) selector {
	value := prefix << tagHashBits
	return selector(value ^ computeParity(value) ^ 1)
}

func (s selector) isPrefix() bool { return computeParity(uint64(s)) != 0 }

func encodeQuery(entryTypes uint64, selectors []selector) []byte {
	query := binary.LittleEndian.AppendUint64(make([]byte, 0, queryWordBytes*(1+len(selectors))), entryTypes)
	for _, current := range selectors {
		query = binary.LittleEndian.AppendUint64(query, uint64(current))
	}
	return query
}

// ServedBucket is a bucket of a Directory that answers the queries of shallow lists. It
// implements chain.Bucket. Its methods report a damaged file as a *DiskError, and discard it.
type ServedBucket struct {
	*bucket
	// verifiedFilter is a copy in anonymous memory. A page of the mapping may be read from the disk
	// again at any time, and a damaged filter is the only part that no record can contradict.
	verifiedFilter filter
}

// OpenServed returns the bucket with hash, which is not zero. It calls fetch if the directory lacks it.
func (d *Directory) OpenServed(ctx context.Context, hash chain.Hash, fetch FetchFunc) (*ServedBucket, error) {
	loaded, err := d.WithObserver(ctx).loadBucket(ctx, hash, fetch)
	if err != nil {
		return nil, err
	}
	footer := &loaded.file.footer
	served := &ServedBucket{bucket: loaded, verifiedFilter: make(filter, footer.FilterWordCount)}
	tail := &tailWriter{skipBytes: footer.getFilterOffset() - footer.IndexOffset, tail: castSlice[byte](served.verifiedFilter)}
	if _, err := loaded.file.copyRegion(tail, footer.IndexOffset, footer.getFooterOffset(), footer.IndexChecksum); err != nil {
		loaded.Release()
		return nil, err
	}
	return served, nil
}

// tailWriter fills tail with what follows the first skipBytes.
type tailWriter struct {
	skipBytes int64
	tail      []byte
}

func (w *tailWriter) Write(data []byte) (int, error) {
	skipped := min(w.skipBytes, int64(len(data)))
	w.skipBytes -= skipped
	w.tail = w.tail[copy(w.tail, data[skipped:]):]
	return len(data), nil
}

// Retain adds a reference, which needs a Release of its own.
func (b *ServedBucket) Retain() { b.retain() }

// Verify rereads the file, and writes its content to sink.
func (b *ServedBucket) Verify(sink io.Writer) error {
	if _, err := b.file.writeContent(sink); err != nil {
		return err
	}
	return b.file.verifyIndex()
}

// WriteAnswer writes the answer to a query. After an error, what it has written must be discarded.
func (b *ServedBucket) WriteAnswer(output io.Writer, query []byte) (err error) {
	if len(query) < queryWordBytes {
		return fmt.Errorf("the query has %d bytes, expected at least %d", len(query), queryWordBytes)
	}
	defer recoverFault(debug.SetPanicOnFault(true), &err, b.file.verify)
	switch binary.LittleEndian.Uint64(query) {
	case keyQuery:
		return b.writeKeyAnswer(output, query[queryWordBytes:])
	case layoutQuery:
		return b.writeLayoutAnswer(output, query[queryWordBytes:])
	}
	return b.writeSelectorAnswer(output, query)
}

// writeSelectorAnswer panics if the file is damaged.
func (b *ServedBucket) writeSelectorAnswer(output io.Writer, query []byte) (err error) {
	if len(query)%queryWordBytes != 0 {
		return fmt.Errorf("the query has %d bytes, expected a multiple of %d", len(query), queryWordBytes)
	}
	buffer := buffers.get(2 * blockSizeBytes)
	defer buffers.put(buffer)
	block := buffer[:0]
	appendRecord := func(current record) {
		block = append(appendRecordHeader(block, current.getKind(), len(current.getPayload())), current.getPayload()...)
		if len(block) >= blockSizeBytes {
			if err == nil {
				_, err = output.Write(block)
			}
			block = block[:0]
		}
	}
	for entryType := range uint64(entryTypeCount) {
		if binary.LittleEndian.Uint64(query)&(1<<entryType) != 0 {
			low := entryType << tagFieldBits
			b.visitProvenRange(b.findPrefix(low), low, low+1<<tagFieldBits, func(current record, _ tag) { appendRecord(current) })
		}
	}
	var lookups [warmBatchSize]warmLookup
	for query = query[queryWordBytes:]; len(query) > 0 && err == nil; {
		var admitted []warmLookup
		admitted, query = b.admitSelectors(lookups[:0], query)
		locateRecords(admitted)
		for index := range admitted {
			b.lookupView.loadNeighbours(admitted[index].start)
		}
		for index := range admitted {
			asked := selector(admitted[index].tag)
			prefix := tag(asked).getPrefix()
			b.lookupView.visitProvenRange(admitted[index].start, prefix, prefix+1, func(current record, keyTag tag) {
				if asked.isPrefix() || keyTag == tag(asked) {
					appendRecord(current)
				}
			})
		}
	}
	if err == nil {
		_, err = output.Write(block)
	}
	return err
}

// admitSelectors fills the capacity of lookups, at most, with the next selectors that the filter admits, and returns the unread ones.
func (b *ServedBucket) admitSelectors(lookups []warmLookup, selectors []byte) (_ []warmLookup, unread []byte) {
	for len(selectors) > 0 && len(lookups) < cap(lookups)/2 {
		batch := selectors[:min(len(selectors), queryWordBytes*(cap(lookups)-len(lookups)))]
		selectors = selectors[len(batch):]
		for offset := 0; offset < len(batch) && len(b.verifiedFilter) > 0; offset += queryWordBytes {
			cpucache.LoadValue(b.verifiedFilter.getWord(computeFilterHash(tag(binary.LittleEndian.Uint64(batch[offset:])))))
		}
		for ; len(batch) > 0; batch = batch[queryWordBytes:] {
			if asked := tag(binary.LittleEndian.Uint64(batch)); selector(asked).isPrefix() || b.verifiedFilter.mayContain(computeFilterHash(asked)) {
				lookups = append(lookups, warmLookup{tag: asked, source: b.lookupView})
			}
		}
	}
	return lookups, selectors
}

// loadNeighbours brings the record at recordIndex and those on both sides into the CPU's caches, unless a damaged index misplaces them.
func (b *bucket) loadNeighbours(recordIndex int) {
	const maxBytes = 1 << 10
	start, end := b.slots[max(recordIndex-1, 0)].getOffset(), b.slots[min(recordIndex+2, b.getRecordCount())].getOffset()
	if start <= end && end <= len(b.data) {
		cpucache.LoadBytes(b.data[start:min(end, start+maxBytes)])
	}
}

// visitProvenRange visits the records whose prefixes are in [low, high), and panics if the file is damaged.
// start, from the index, only suggests the first. The proof that none is missing is that they lie, without
// a gap, between two records outside the range, and that all of those match their checksums.
func (b *bucket) visitProvenRange(start int, low, high uint64, visit func(record, tag)) {
	require := func(isIntact bool) {
		if !isIntact {
			panic(fmt.Errorf("the index of bucket %s contradicts its records", b.hash))
		}
	}
	readProven := func(recordIndex int) (record, tag) {
		current := b.getCheckedRecord(recordIndex)
		keyTag := current.getKey().computeTag()
		require(keyTag == b.slots[recordIndex].tag)
		return current, keyTag
	}
	count := b.getRecordCount()
	if start > 0 {
		_, before := readProven(start - 1)
		require(before.getPrefix() < low)
	} else {
		_, metadataBytes := parseMetadata(b.data)
		require(b.slots[0].getOffset() == metadataBytes)
	}
	for recordIndex := start; recordIndex < count; recordIndex++ {
		current, keyTag := readProven(recordIndex)
		if keyTag.getPrefix() >= high {
			return
		}
		require(keyTag.getPrefix() >= low)
		visit(current, keyTag)
	}
	require(b.slots[count].getOffset() == len(b.data))
}
