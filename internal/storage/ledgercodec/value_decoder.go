package ledgercodec

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	memoBits = 14
	// maxArgumentBytes is the largest argument of an opcode without an operand: an asset with two references.
	maxArgumentBytes = 2*maxNumberBytes + 12 + hashBytes
)

// Loader fills the bytes of a block on demand.
type Loader interface {
	// Load makes the bytes from start to end valid. They are within the block.
	Load(start, end int) error
}

// failure ends a decoding through a panic, which the exported functions recover.
type failure struct{ err error }

func reject(format string, arguments ...any) {
	panic(&failure{fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))})
}

func recoverFailure(err *error) {
	if recovered := recover(); recovered != nil {
		caught, isFailure := recovered.(*failure)
		if !isFailure {
			panic(recovered)
		}
		*err = caught.err
	}
}

// memoCell locates a value that an output already has.
type memoCell struct {
	generation uint32 // of the output
	offset     int32  // of its record
	start      int32  // in the output
	sizeDepth  int32  // its size<<4 | its depth
}

// valueScript is the parsed script of a value.
type valueScript struct {
	patches extent
	code    int32 // the size and the flags; 0 in an unused element of valueDecoder.scripts
}

// record is the head of a value's record.
type record struct {
	offset, arguments int
	patches           extent
	baseOffset        int // -1 without a base
	sizeBytes         int // 0 for that of the base
	isState           bool
}

// valueDecoder appends values to its output. Each costs at most maxDepth+1 patches for each of its words.
type valueDecoder struct {
	// heap ends with the open ledger.
	heap                     []byte
	heapOffset               int // in the block
	ledgerTable              []byte
	shortTables, longTables  [dictionaryCount][]byte
	firstLedger              uint32
	ledgerIndex, ledgerStart int
	loader                   Loader // nil if all bytes are valid

	output         []byte
	maxOutputBytes int

	// generation counts the outputs. earlierOutputs has those from firstGeneration on; one that is no longer valid is nil.
	generation, firstGeneration uint32
	earlierOutputs              [][]byte
	// scripts has the rows of the short and then the long table of value scripts that the open ledger has used.
	scripts     []valueScript
	usedScripts []*valueScript // the elements of scripts that are set
	memo        [1 << memoBits]memoCell
	ancestors   [maxDepth]record
}

// forgetScripts leaves an unused element in d.scripts for each row of the tables. An excerpt uses few of thousands.
func (d *valueDecoder) forgetScripts() {
	for _, script := range d.usedScripts {
		script.code = 0
	}
	rowCount := firstLongReference + len(d.longTables[valueScripts])/offsetBytes
	d.usedScripts, d.scripts = d.usedScripts[:0], slices.Grow(d.scripts[:0], rowCount)[:rowCount]
}

// forgetOutputs ends the use of the earlier outputs.
func (d *valueDecoder) forgetOutputs() {
	if d.generation > math.MaxUint32/2 {
		clear(d.memo[:])
		d.generation = 0
	}
	clear(d.earlierOutputs)
	d.earlierOutputs, d.firstGeneration = d.earlierOutputs[:0], d.generation+1
}

// setOutput starts another output, which outgrows buffer if it must.
func (d *valueDecoder) setOutput(buffer []byte, maxBytes int) {
	d.output, d.maxOutputBytes = buffer[:0:min(cap(buffer), maxBytes)], maxBytes
	d.generation++
	d.earlierOutputs = append(d.earlierOutputs, nil)
}

// keepOutput lets later outputs copy the values of this one, which stays unchanged until forgetOutputs.
func (d *valueDecoder) keepOutput() { d.earlierOutputs[len(d.earlierOutputs)-1] = d.output }

// extendOutput returns sizeBytes at the end of the output, with any content.
func (d *valueDecoder) extendOutput(sizeBytes int) []byte {
	start := len(d.output)
	if start+sizeBytes > cap(d.output) {
		d.growOutput(sizeBytes)
	}
	d.output = d.output[:start+sizeBytes]
	return d.output[start:]
}

func (d *valueDecoder) growOutput(addedBytes int) {
	if addedBytes > d.maxOutputBytes-len(d.output) {
		reject("the output exceeds its stated size")
	}
	d.output = slices.Grow(d.output, min(max(addedBytes, len(d.output)), d.maxOutputBytes-len(d.output)))
	d.output = d.output[:len(d.output):min(cap(d.output), d.maxOutputBytes)]
}

func (d *valueDecoder) writeWord(word uint32) {
	if cap(d.output)-len(d.output) < wordBytes {
		d.growOutput(wordBytes)
	}
	d.output = binary.BigEndian.AppendUint32(d.output, word)
}

// load makes up to sizeBytes of the heap valid from position on.
func (d *valueDecoder) load(position, sizeBytes int) {
	if d.loader != nil {
		d.loadHeap(position, sizeBytes)
	}
}

//go:noinline
func (d *valueDecoder) loadHeap(position, sizeBytes int) {
	d.loadBlock(d.heapOffset+position, d.heapOffset+min(position+sizeBytes, len(d.heap)))
}

func (d *valueDecoder) loadBlock(start, end int) {
	if d.loader != nil && start < end {
		if err := d.loader.Load(start, end); err != nil {
			panic(&failure{err})
		}
	}
}

func (d *valueDecoder) getBytes(position, sizeBytes int) []byte {
	if sizeBytes > len(d.heap)-position {
		panic(errDistance)
	}
	d.load(position, sizeBytes)
	return d.heap[position : position+sizeBytes]
}

// readCount is parseNumber in the heap for a number of at most limit.
func (d *valueDecoder) readCount(position, limit int) (count, next int) {
	d.load(position, maxNumberBytes)
	number, next := parseNumber(d.heap, position)
	if number > uint64(limit) {
		reject("a count or distance is %d, expected at most %d", number, limit)
	}
	return int(number), next
}

// errDistance is allocated once, like errOverrun.
var errDistance = &failure{fmt.Errorf("%w: a distance or a reference is outside its ledger", ErrMalformed)}

// readDistance returns the earlier offset that the number at position names. The caller has loaded that number.
func (d *valueDecoder) readDistance(position int) (offset, next int) {
	distance, next := parseNumber(d.heap, position)
	if distance > uint64(position) {
		panic(errDistance)
	}
	return position - int(distance), next
}

// readReference returns the offset that the loaded reference at position names, and the position after its number.
func (d *valueDecoder) readReference(dictionaryIndex, position int) (offset, next int, isInline bool) {
	number, next := parseNumber(d.heap, position)
	table, index := d.shortTables[dictionaryIndex], number-1
	if number >= firstLongReference {
		if table, index = d.longTables[dictionaryIndex], (number-firstLongReference)/2; number%2 == 0 && index <= uint64(position) {
			return position - int(index), next, false
		}
	} else if number == 0 {
		return next, next, true
	}
	if index >= uint64(len(table)/offsetBytes) {
		panic(errDistance)
	}
	return getOffset(table[index*offsetBytes:]), next, false
}

// copyContent fills destination from the loaded reference at position.
func (d *valueDecoder) copyContent(destination []byte, position int) (next int) {
	offset, next, isInline := d.readReference(blobs, position)
	if copy(destination, d.getBytes(offset, len(destination))); isInline {
		return next + len(destination)
	}
	return next
}

// copyID is copyContent for an ID.
func (d *valueDecoder) copyID(destination *[hashBytes]byte, position int) (next int) {
	offset, next, isInline := d.readReference(blobs, position)
	if offset+hashBytes > len(d.heap) {
		panic(errDistance)
	}
	d.load(offset, hashBytes)
	id := [hashBytes]byte(d.heap[offset:])
	if *destination = id; isInline {
		return next + hashBytes
	}
	return next
}

// readScript returns the script of the record at position, which it has loaded, and the position after its reference.
func (d *valueDecoder) readScript(dictionaryIndex, position int) (script extent, next int) {
	d.load(position, maxNumberBytes)
	start, next, isInline := d.readReference(dictionaryIndex, position)
	d.load(start, maxNumberBytes)
	sizeBytes, start := parseNumber(d.heap, start)
	if sizeBytes > uint64(len(d.heap)-start) {
		panic(errDistance)
	}
	if d.load(start, int(sizeBytes)); isInline {
		next = start + int(sizeBytes)
	}
	return extent{int32(start), int32(start + int(sizeBytes))}, next
}

func (d *valueDecoder) parseValueScript(offset int) (_ valueScript, next int) {
	script, next := d.readScript(valueScripts, offset)
	d.load(int(script.start), maxNumberBytes)
	code, patchesStart := parseNumber(d.heap, int(script.start))
	if code < valueHasBase || code>>sizeShift > MaxMetaBytes/wordBytes || patchesStart > int(script.end) {
		reject("invalid size of the value at offset %d", offset)
	}
	return valueScript{extent{int32(patchesStart), script.end}, int32(code)}, next
}

// getScriptRow returns the element of d.scripts for the reference of a table's row at offset, or nil.
// Its branches let the CPU go on to the arguments before it has parsed the reference.
func (d *valueDecoder) getScriptRow(offset int) (_ *valueScript, next int) {
	if offset+2 > len(d.heap) {
		return nil, 0
	}
	first := int(d.heap[offset])
	if first&1 == 1 && first > 1 {
		return &d.scripts[first>>1], offset + 1
	}
	number := (first | int(d.heap[offset+1])<<8) >> 2
	if index := (number + firstLongReference) / 2; first&7 == 6 && number >= firstLongReference && index < len(d.scripts) {
		return &d.scripts[index], offset + 2
	}
	return nil, 0
}

func (d *valueDecoder) readRecord(offset int, into *record) {
	d.load(offset, 2*maxNumberBytes)
	var script valueScript
	known, position := d.getScriptRow(offset)
	if known != nil && known.code != 0 {
		script = *known
	} else if script, position = d.parseValueScript(offset); known != nil {
		*known, d.usedScripts = script, append(d.usedScripts, known)
	}
	into.offset, into.patches, into.baseOffset = offset, script.patches, -1
	into.sizeBytes, into.isState = int(script.code>>sizeShift)*wordBytes, script.code&valueIsState != 0
	if script.code&valueHasBase != 0 {
		d.load(position, maxNumberBytes)
		if into.baseOffset, position = d.readDistance(position); into.baseOffset >= offset {
			panic(errDistance)
		}
	}
	into.arguments = position
}

// findKnownValue returns the value whose record is at offset and the number of its ancestors, if an output has it.
func (d *valueDecoder) findKnownValue(offset int) (value []byte, depth int) {
	cell := d.getMemoCell(offset)
	age := cell.generation - d.firstGeneration
	if int(cell.offset) != offset || age >= uint32(len(d.earlierOutputs)) {
		return nil, 0
	}
	if value = d.earlierOutputs[age]; cell.generation == d.generation {
		value = d.output
	} else if value == nil {
		return nil, 0
	}
	return value[cell.start:][:cell.sizeDepth>>4], int(cell.sizeDepth & maxDepth)
}

// getMemoCell gives neighboring records neighboring cells, so that those of recent values are in the CPU's cache.
func (d *valueDecoder) getMemoCell(offset int) *memoCell {
	const heapBytesPerCell = 8
	return &d.memo[uint(offset)/heapBytesPerCell%(1<<memoBits)]
}

// writeValueAt appends the value whose record is at offset, and returns the position after that.
func (d *valueDecoder) writeValueAt(offset int) (next int) {
	var head record
	d.readRecord(offset, &head)
	start := len(d.output)
	return d.finishValue(&head, start, d.writeBase(head.baseOffset))
}

// writeUpdate appends a STATE and an UPDATED from the records at offset, and returns the position after those.
func (d *valueDecoder) writeUpdate(offset int) (next int) {
	var head record
	d.readRecord(offset, &head)
	d.writeWord(changeState)
	start := len(d.output)
	depth := d.writeBase(head.baseOffset)
	if head.isState {
		next = d.finishValue(&head, start, depth)
		d.writeWord(changeUpdated)
		return d.writeValueAt(next)
	}
	end := len(d.output)
	updated := d.extendOutput(wordBytes + end - start)
	binary.BigEndian.PutUint32(updated, changeUpdated)
	copy(updated[wordBytes:], d.output[start:end])
	return d.finishValue(&head, end+wordBytes, depth)
}

// writeBase appends the value at offset, or nothing for -1, and returns the number of ancestors of a value that is based on it.
func (d *valueDecoder) writeBase(offset int) (depth int) {
	start, count := len(d.output), 0
	for ; offset >= 0; count++ {
		if known, knownDepth := d.findKnownValue(offset); known != nil {
			copy(d.extendOutput(len(known)), known)
			depth = knownDepth + 1
			break
		} else if count == maxDepth {
			panic(errDepth)
		}
		d.readRecord(offset, &d.ancestors[count])
		offset = d.ancestors[count].baseOffset
	}
	for index := count - 1; index >= 0; index-- {
		d.applyRecord(&d.ancestors[index], start)
	}
	return depth + count
}

var errDepth = &failure{fmt.Errorf("%w: a value has more than %d ancestors", ErrMalformed, maxDepth)}

// finishValue is applyRecord for a value that stays in the output and has depth ancestors.
func (d *valueDecoder) finishValue(head *record, start, depth int) (next int) {
	if depth > maxDepth {
		panic(errDepth)
	}
	next = d.applyRecord(head, start)
	*d.getMemoCell(head.offset) = memoCell{d.generation, int32(head.offset), int32(start), int32((len(d.output)-start)<<4 | depth)}
	return next
}

// applyRecord turns the output from start on, which is the base of source, into its value.
func (d *valueDecoder) applyRecord(source *record, start int) (next int) {
	if source.sizeBytes != 0 {
		addedBytes := source.sizeBytes - (len(d.output) - start)
		if addedBytes < 0 {
			reject("the value at offset %d is shorter than its base", source.offset)
		}
		clear(d.extendOutput(addedBytes))
	}
	return d.applyPatches(d.output[start:], source)
}

// findLedger returns the index of the earlier ledger that holds the record at offset.
func (d *valueDecoder) findLedger(offset int) int {
	low, high := 0, d.ledgerIndex
	for low < high {
		if middle := (low + high) / 2; offset < getOffset(d.ledgerTable[middle*ledgerRowBytes+offsetBytes:]) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// patchBytes has the bytes that each opcode changes. Those of opBlob follow from its operand.
var patchBytes = func() (sizes [1 << (8 - skipBits)]uint8) {
	for operation := range sizes {
		sizes[operation] = wordBytes
	}
	for operation := opSetWide; operation <= opSubtractReferenceWide; operation++ {
		sizes[operation] = 2 * wordBytes
	}
	sizes[opMaxInt64], sizes[opID], sizes[opAsset4], sizes[opAsset12] = 2*wordBytes, hashBytes, 12+hashBytes, 20+hashBytes
	return sizes
}()

// arithmetic describes an opcode that computes former&keptMask + factor*number + constant.
type arithmetic struct{ keptMask, factor, constant int8 }

var arithmetics = [1 << (8 - skipBits)]arithmetic{
	opSet: {0, 1, 0}, opAdd: {-1, 1, 0}, opSubtract: {-1, -1, 0},
	opSetReference: {0, 1, 0}, opAddReference: {-1, 1, 0}, opSubtractReference: {-1, -1, 0},
	opSetWide: {0, 1, 0}, opAddWide: {-1, 1, 0}, opSubtractWide: {-1, -1, 0},
	opSetReferenceWide: {0, 1, 0}, opAddReferenceWide: {-1, 1, 0}, opSubtractReferenceWide: {-1, -1, 0},
	opLedgerPlus: {0, 1, 0}, opLedgerMinus: {0, -1, 0}, opTimePlus: {0, 1, 0}, opTimeMinus: {0, -1, 0},
	opOne: {0, 0, 1}, opTwo: {0, 0, 2}, opIncrement: {-1, 0, 1}, opDecrement: {-1, 0, -1},
	opByte: {0, 1, 0}, opSubtractHundreds: {-1, -100, 0},
}

// apply changes a field of one or two words.
func (a arithmetic) apply(field []byte, number uint64) {
	number = number*uint64(a.factor) + uint64(a.constant)
	if len(field) == wordBytes {
		binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)&uint32(a.keptMask)+uint32(number))
	} else {
		binary.BigEndian.PutUint64(field, binary.BigEndian.Uint64(field)&uint64(a.keptMask)+number)
	}
}

var errPatch = &failure{fmt.Errorf("%w: a patch is invalid or exceeds its value", ErrMalformed)}

func splitField(value []byte, skip uint64, sizeBytes int) (field, rest []byte) {
	start := int(skip) * wordBytes
	if start+sizeBytes > len(value) {
		panic(errPatch)
	}
	return value[start : start+sizeBytes], value[start+sizeBytes:]
}

// applyPatches changes value, and returns the position after the arguments of source.
func (d *valueDecoder) applyPatches(value []byte, source *record) int {
	heap, position, ledgerIndex := d.heap, source.arguments, d.ledgerIndex
	if source.offset < d.ledgerStart {
		ledgerIndex = d.findLedger(source.offset)
	}
	for index, end := int(source.patches.start), int(source.patches.end); index < end; {
		operation, skip := opcode(heap[index]>>skipBits), uint64(heap[index]&longSkip)
		if index++; skip == longSkip {
			d.load(index, maxNumberBytes)
			skip, index = parseNumber(heap, index)
			if skip += longSkip; index > end {
				panic(errPatch)
			}
		}
		d.load(position, maxArgumentBytes)
		var field []byte
		var number uint64
		field, value = splitField(value, skip, int(patchBytes[operation]))
		switch operation {
		case opSet, opAdd, opSubtract, opSetWide, opAddWide, opSubtractWide:
			number, position = parseNumber(heap, position)
		case opSetReference, opAddReference, opSubtractReference, opSetReferenceWide, opAddReferenceWide, opSubtractReferenceWide:
			var offset int
			offset, position = d.readDistance(position)
			d.load(offset, maxNumberBytes)
			number, _ = parseNumber(heap, offset)
		case opLedger:
			binary.BigEndian.PutUint32(field, d.firstLedger+uint32(ledgerIndex))
			continue
		case opOne, opTwo, opIncrement, opDecrement:
		case opByte, opSubtractHundreds:
			number, index = d.readOperand(index, end)
		case opID:
			position = d.copyID((*[hashBytes]byte)(field), position)
			continue
		case opAsset4, opAsset12:
			position = d.patchAsset(field, position)
			continue
		case opBlob:
			number, index = d.readOperand(index, end)
			field, value = splitField(field[:wordBytes+len(value)], 0, int(max(number, 1))*wordBytes)
			position = d.copyContent(field, position)
			continue
		case opTopByte:
			number, index = d.readOperand(index, end)
			binary.BigEndian.PutUint32(field, uint32(number)<<24)
			continue
		case opMaxInt64:
			binary.BigEndian.PutUint64(field, math.MaxInt64)
			continue
		default:
			position = d.patchTime(field, operation, position, ledgerIndex)
			continue
		}
		arithmetics[operation].apply(field, number)
	}
	return position
}

func (d *valueDecoder) readOperand(index, end int) (operand uint64, next int) {
	if index >= end {
		panic(errPatch)
	}
	return uint64(d.heap[index]), index + 1
}

func (d *valueDecoder) patchTime(field []byte, operation opcode, position, ledgerIndex int) (next int) {
	word := d.firstLedger + uint32(ledgerIndex)
	if operation > opTimeMinus {
		panic(errPatch)
	} else if operation >= opTime {
		word = binary.LittleEndian.Uint32(d.ledgerTable[ledgerIndex*ledgerRowBytes+2*offsetBytes:])
	}
	if operation != opTime {
		var number uint64
		number, position = parseNumber(d.heap, position)
		word += uint32(number) * uint32(arithmetics[operation].factor)
	}
	binary.BigEndian.PutUint32(field, word)
	return position
}

func (d *valueDecoder) patchAsset(asset []byte, position int) (next int) {
	code, issuer := asset[wordBytes:len(asset)-wordBytes-hashBytes], asset[len(asset)-hashBytes:]
	binary.BigEndian.PutUint32(asset, uint32(1+len(code)/8))
	binary.BigEndian.PutUint32(asset[wordBytes+len(code):], 0)
	offset, next, isInline := d.readReference(assets, position)
	d.load(offset, maxArgumentBytes)
	copy(code, d.getBytes(offset, len(code)))
	if end := d.copyID((*[hashBytes]byte)(issuer), offset+len(code)); isInline {
		return end
	}
	return next
}
