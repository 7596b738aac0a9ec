package bucketlist

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"slices"

	"ledgersync/internal/platform/cpucache"
)

// A query asks a bucket in another process for records. It is a little-endian 64-bit word with one bit for each of a set of entry
// types, and then ascending short selectors, each as the uvarint of its difference from the previous one. The answer is the records
// of those types in their order, and then those of each short selector, all as a bucket encodes them. key_query.go has the other kinds.
const queryWordBytes = 8

// selector is the computeSelector of a key, or a tag prefix, which stands for an account's entries of one type. It has
// at most a fifth of the size of its key, and the asker compares the keys. A prefix has the parity that no tag has.
type selector uint64

func newPrefixSelector(prefix uint64) selector {
	value := prefix << tagHashBits
	return selector(value ^ computeParity(value) ^ 1)
}

func (s selector) isPrefix() bool { return computeParity(uint64(s)) != 0 }

// shortSelector is a selector that has lost the low bits of its prefix and of its hash, so that it takes
// about 4 bytes of a query. It has the layout of a tag, with the hash 0 for a prefix, and matches slightly more records.
type shortSelector tag

const (
	droppedPrefixBits = 16
	shortHashBits     = 11
	shortHashMask     = 1<<shortHashBits - 1
)

func shortenPrefix(prefix uint64) uint64 { return prefix &^ (1<<droppedPrefixBits - 1) }

func (s selector) shorten() shortSelector {
	short := shortSelector(shortenPrefix(tag(s).getPrefix()) << tagHashBits)
	if s.isPrefix() {
		return short
	}
	return short | max(shortSelector(s>>1)&shortHashMask, 1) // without the parity bit
}

func (s shortSelector) getPrefix() uint64 { return tag(s).getPrefix() }
func (s shortSelector) isPrefix() bool    { return s&shortHashMask == 0 }

// pack omits the bits that are always 0.
func (s shortSelector) pack() uint64 {
	return s.getPrefix()>>droppedPrefixBits<<shortHashBits | uint64(s&shortHashMask)
}

func unpackSelector(packed uint64) shortSelector {
	return shortSelector(packed>>shortHashBits<<(droppedPrefixBits+tagHashBits) | packed&shortHashMask)
}

func encodeQuery(entryTypes uint64, selectors []selector) []byte {
	const typicalSelectorBytes = 5
	packed := make([]uint64, len(selectors))
	for index, current := range selectors {
		packed[index] = current.shorten().pack()
	}
	slices.Sort(packed)
	query := binary.LittleEndian.AppendUint64(make([]byte, 0, queryWordBytes+typicalSelectorBytes*len(selectors)), entryTypes)
	var previous uint64
	for _, current := range slices.Compact(packed) {
		query = binary.AppendUvarint(query, current-previous)
		previous = current
	}
	return query
}

// selectorDecoder reads the short selectors of a query.
type selectorDecoder struct {
	unread   []byte
	previous uint64
}

// decodeBatch fills the capacity of batch, as far as selectors remain.
func (d *selectorDecoder) decodeBatch(batch []shortSelector) ([]shortSelector, error) {
	for len(d.unread) > 0 && len(batch) < cap(batch) {
		difference, sizeBytes := binary.Uvarint(d.unread)
		if sizeBytes <= 0 {
			return nil, fmt.Errorf("the query ends with %d bytes that are no selector", len(d.unread))
		}
		d.unread = d.unread[sizeBytes:]
		d.previous += difference
		batch = append(batch, unpackSelector(d.previous))
	}
	return batch, nil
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
	// lookups is the buffer of locateOrderedSelectors.
	lookups []warmLookup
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
	decoder := selectorDecoder{unread: selectors}
	var buffer [warmBatchSize]shortSelector
	capacity := min(len(selectors), lookupBatchSize+warmBatchSize)
	located := locatedSelectors{selectors: make([]shortSelector, 0, capacity), ranges: make([]blockRange, 0, capacity)}
	for len(decoder.unread) > 0 && a.err == nil {
		located.selectors, located.ranges = located.selectors[:0], located.ranges[:0]
		for len(decoder.unread) > 0 && len(located.ranges) < lookupBatchSize {
			batch, err := decoder.decodeBatch(buffer[:0])
			if err != nil {
				return err
			}
			a.locateSelectors(&located, batch)
		}
		a.readPages(located.ranges, a.runBlocking)
		for start := 0; start < len(located.ranges); start += cachedBlockCount {
			end := min(start+cachedBlockCount, len(located.ranges))
			a.addLocatedRecords(located.selectors[start:end], located.ranges[start:end])
		}
	}
	return nil
}

// locatedSelectors has, at each index, a selector and blocks that may have its records.
type locatedSelectors struct {
	selectors []shortSelector
	ranges    []blockRange
}

// locateSelectors adds the blocks of at most warmBatchSize selectors to located, in their order.
func (a *answer) locateSelectors(located *locatedSelectors, selectors []shortSelector) {
	for len(selectors) > 0 {
		isHashed, count := selectors[0].isHashed(), 1
		for count < len(selectors) && selectors[count].isHashed() == isHashed {
			count++
		}
		if isHashed {
			a.locateHashedSelectors(located, selectors[:count])
		} else {
			a.locateOrderedSelectors(located, selectors[:count])
		}
		selectors = selectors[count:]
	}
}

func (a *answer) locateHashedSelectors(located *locatedSelectors, selectors []shortSelector) {
	a.hashed.warmGroups(selectors)
	for _, asked := range selectors {
		located.ranges = a.hashed.appendBlocks(located.ranges, asked)
		for len(located.selectors) < len(located.ranges) {
			located.selectors = append(located.selectors, asked)
		}
	}
}

func (a *answer) locateOrderedSelectors(located *locatedSelectors, selectors []shortSelector) {
	a.lookups = a.admitSelectors(a.lookups[:0], selectors)
	locateRecords(a.lookups)
	for index := range a.lookups {
		lookup := &a.lookups[index]
		located.selectors = append(located.selectors, shortSelector(lookup.tag))
		located.ranges = append(located.ranges, blockRange{lookup.start, a.findPrefixEnd(lookup.start, lookup.tag.getPrefix())})
	}
}

// admitSelectors appends a lookup for each of at most warmBatchSize selectors that the filters admit.
func (a *answer) admitSelectors(lookups []warmLookup, selectors []shortSelector) []warmLookup {
	var words [warmBatchSize]*uint64
	var masks [warmBatchSize]uint64
	count := len(selectors)
	for index, asked := range selectors {
		hash := computeFilterHash(tag(asked))
		masks[index] = hash.mask
		a.partitionHint = a.findPartition(asked.getPrefix(), a.partitionHint)
		if a.partitionHint == len(a.partitions) {
			words[index] = &rejectingWord
		} else if found := a.partitions[a.partitionHint].getSelectorFilter(asked); len(found) > 0 {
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
			lookups = append(lookups, warmLookup{tag: tag(selectors[index]), source: &a.blocks})
		}
	}
	return lookups
}

// These stand in for the word of a filter.
var rejectingWord, admittingWord uint64 = 0, math.MaxUint64

// cachedBlockCount is the number of blocks that are loaded into the L1 cache at once.
const cachedBlockCount = 16

// addLocatedRecords adds the records of each of selectors, which are in the range with the same index.
func (a *answer) addLocatedRecords(selectors []shortSelector, ranges []blockRange) {
	for _, blocks := range ranges { // The first load of each block starts its page walk.
		start, _ := a.getExtent(blocks.first, blocks.end)
		cpucache.LoadValue(&a.file.lookupMapping[start])
	}
	for _, blocks := range ranges {
		start, end := a.getExtent(blocks.first, blocks.first+1)
		cpucache.LoadBytes(a.file.lookupMapping[start:end])
	}
	for index, asked := range selectors {
		a.visitBlocks(ranges[index], func(current record, _ int) bool {
			parsed := current.getKey()
			if asked.isHashed() {
				if parsed.computeSelector().shorten() == asked {
					a.addRecord(current)
				}
				return true
			}
			prefix := shortenPrefix(parsed.computePrefix())
			if prefix == asked.getPrefix() && (asked.isPrefix() || selector(parsed.computeTag()).shorten() == asked) {
				a.addRecord(current)
			}
			return prefix <= asked.getPrefix()
		})
	}
}
