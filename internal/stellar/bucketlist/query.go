package bucketlist

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"runtime/debug"

	"ledgersync/internal/platform/cpucache"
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

// lookupBatchSize bounds the lookups whose disk reads overlap.
const lookupBatchSize = 256

// answerWriter collects the records of an answer into large writes.
type answerWriter struct {
	output io.Writer
	buffer []byte
	err    error // the first error of output
}

// addRecord writes the record's mark in its canonical form, which a bucket need not have.
func (w *answerWriter) addRecord(current record) {
	w.buffer = append(appendRecordHeader(w.buffer, current.getKind(), len(current.getPayload())), current.getPayload()...)
	if len(w.buffer) >= blockSizeBytes {
		w.flushBuffer()
	}
}

func (w *answerWriter) flushBuffer() {
	if w.err == nil {
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// answer is the state of one call of WriteAnswer. Its methods panic if the file is damaged.
type answer struct {
	*ServedBucket
	answerWriter
	runBlocking BlockingFunc
	// partitionHint is the partition of the last selector.
	partitionHint int
}

// WriteAnswer writes the answer to a query. After an error, what it has written must be discarded. runBlocking may be nil.
func (b *ServedBucket) WriteAnswer(output io.Writer, query []byte, runBlocking BlockingFunc) (err error) {
	if len(query) < queryWordBytes {
		return fmt.Errorf("the query has %d bytes, expected at least %d", len(query), queryWordBytes)
	}
	if runBlocking == nil {
		runBlocking = func(read func()) { read() }
	}
	buffer := buffers.get(2 * blockSizeBytes)
	defer buffers.put(buffer)
	defer recoverFault(debug.SetPanicOnFault(true), &err, b.verifyContent)
	a := &answer{ServedBucket: b, answerWriter: answerWriter{output: output, buffer: buffer[:0]}, runBlocking: runBlocking}
	switch kind, arguments := binary.LittleEndian.Uint64(query), query[queryWordBytes:]; kind {
	case keyQuery:
		err = a.addKeyRecords(arguments)
	case layoutQuery:
		err = a.addLayout(arguments)
	default:
		a.addTypeRecords(kind)
		err = a.addSelectedRecords(arguments)
	}
	a.flushBuffer()
	return cmp.Or(err, a.err)
}

// addTypeRecords adds all records of entryTypes, which has one bit for each type.
func (a *answer) addTypeRecords(entryTypes uint64) {
	for entryType := range uint64(entryTypeCount) {
		if entryTypes&(1<<entryType) == 0 {
			continue
		}
		low := entryType << tagFieldBits
		end := a.blocks.bisect(0, a.getBlockCount(), low+1<<tagFieldBits)
		a.scanBlocks(blockRange{a.blocks.findPrefix(low), min(end+1, a.getBlockCount())}, a.runBlocking, func(current record, _ int) bool {
			if uint64(current.getKey().entryType) == entryType {
				a.addRecord(current)
			}
			return a.err == nil
		})
	}
}

// addSelectedRecords takes each step for a batch of selectors, so that their cache misses and disk reads overlap.
func (a *answer) addSelectedRecords(selectors []byte) error {
	if len(selectors)%queryWordBytes != 0 {
		return fmt.Errorf("the selectors have %d bytes, expected a multiple of %d", len(selectors), queryWordBytes)
	}
	lookups := make([]warmLookup, 0, min(len(selectors)/queryWordBytes, lookupBatchSize+warmBatchSize))
	ranges := make([]blockRange, cap(lookups))
	for len(selectors) > 0 && a.err == nil {
		for lookups = lookups[:0]; len(selectors) > 0 && len(lookups) < lookupBatchSize; {
			batchBytes := min(len(selectors), warmBatchSize*queryWordBytes)
			lookups = a.admitSelectors(lookups, selectors[:batchBytes])
			selectors = selectors[batchBytes:]
		}
		locateRecords(lookups)
		for index := range lookups {
			ranges[index] = blockRange{lookups[index].start, a.findPrefixEnd(lookups[index].start, lookups[index].tag.getPrefix())}
		}
		a.readPages(ranges[:len(lookups)], a.runBlocking)
		for start := 0; start < len(lookups); start += cachedBlockCount {
			end := min(start+cachedBlockCount, len(lookups))
			a.addLocatedRecords(lookups[start:end], ranges[start:end])
		}
	}
	return nil
}

// admitSelectors appends a lookup for each of at most warmBatchSize selectors that the filters admit.
func (a *answer) admitSelectors(lookups []warmLookup, selectors []byte) []warmLookup {
	var words [warmBatchSize]*uint64
	var masks [warmBatchSize]uint64
	count := len(selectors) / queryWordBytes
	for index := range count {
		asked := tag(binary.LittleEndian.Uint64(selectors[index*queryWordBytes:]))
		hash := computeFilterHash(asked)
		masks[index] = hash.mask
		a.partitionHint = a.findPartition(asked.getPrefix(), a.partitionHint)
		if a.partitionHint == len(a.partitions) {
			words[index] = &rejectingWord
		} else if found := a.partitions[a.partitionHint].getSelectorFilter(selector(asked)); len(found) > 0 {
			words[index] = found.getWord(hash)
		} else {
			words[index] = &admittingWord
		}
	}
	for _, word := range words[:count] {
		cpucache.LoadValue(word)
	}
	for index, word := range words[:count] {
		if *word&masks[index] == masks[index] {
			lookups = append(lookups, warmLookup{tag: tag(binary.LittleEndian.Uint64(selectors[index*queryWordBytes:])), source: &a.blocks})
		}
	}
	return lookups
}

// These stand in for the word of a filter.
var rejectingWord, admittingWord uint64 = 0, math.MaxUint64

// cachedBlockCount is the number of blocks that are loaded into the L1 cache at once.
const cachedBlockCount = 16

// addLocatedRecords adds the records of each of lookups, which are in the range with the same index.
func (a *answer) addLocatedRecords(lookups []warmLookup, ranges []blockRange) {
	for _, blocks := range ranges { // The first load of each block starts its page walk.
		start, _ := a.getExtent(blocks.first, blocks.end)
		cpucache.LoadValue(&a.file.lookupMapping[start])
	}
	for _, blocks := range ranges {
		start, end := a.getExtent(blocks.first, blocks.first+1)
		cpucache.LoadBytes(a.file.lookupMapping[start:end])
	}
	for index := range lookups {
		asked := lookups[index].tag
		a.visitBlocks(ranges[index], func(current record, _ int) bool {
			parsed := current.getKey()
			prefix := parsed.computePrefix()
			if prefix == asked.getPrefix() && (selector(asked).isPrefix() || parsed.computeTag() == asked) {
				a.addRecord(current)
			}
			return prefix <= asked.getPrefix()
		})
	}
}
