package bucketlist

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"ledgersync/internal/platform/cpucache"
)

// answerTable holds the live records of each selector that was asked for. Unlike a Go map, it
// can read the slots of many selectors together; see journal/transaction-cost.md.
type answerTable struct {
	// slots has linear probing, and at most three quarters of it are in use.
	slots []answerSlot
	count int
	// records holds, at each offset, a 32-bit size and that many bytes of records. It is only appended to.
	records []byte
}

type answerSlot struct {
	halves [2]uint32 // of the selector; a 64-bit field would add padding
	offset uint32    // in records, or 0 in an empty slot
}

// emptyAnswerOffset is the offset that all selectors without a record share.
const emptyAnswerOffset = 4

func (s *answerSlot) getSelector() selector { return selector(s.halves[0])<<32 | selector(s.halves[1]) }

// answerSeed keeps a sender who chooses account IDs from choosing their slots.
var answerSeed = maphash.MakeSeed()

func (t *answerTable) getFirstIndex(asked selector) int {
	index, _ := bits.Mul64(maphash.Comparable(answerSeed, asked), uint64(len(t.slots)))
	return int(index)
}

// findSlot returns the slot of asked, or the empty one where it belongs. t has slots.
func (t *answerTable) findSlot(asked selector) *answerSlot {
	for index := t.getFirstIndex(asked); ; index++ {
		if current := &t.slots[index&(len(t.slots)-1)]; current.offset == 0 || current.getSelector() == asked {
			return current
		}
	}
}

// warmSlots reads the first slot of each of selectors.
func (t *answerTable) warmSlots(selectors []selector) {
	var indexes [warmBatchSize]int
	for batch := range slices.Chunk(selectors, warmBatchSize) {
		if t.count == 0 {
			return
		}
		for position, asked := range batch {
			indexes[position] = t.getFirstIndex(asked)
		}
		for _, index := range indexes[:len(batch)] {
			cpucache.LoadValue(&t.slots[index].offset)
		}
	}
}

// getOffset returns 0 if asked is not known.
func (t *answerTable) getOffset(asked selector) uint32 {
	if t.count == 0 {
		return 0
	}
	return t.findSlot(asked).offset
}

func (t *answerTable) find(asked selector) (records []byte, isKnown bool) {
	offset := t.getOffset(asked)
	if offset <= emptyAnswerOffset {
		return nil, offset != 0
	}
	return t.records[offset+4:][:binary.NativeEndian.Uint32(t.records[offset:])], true
}

func (t *answerTable) add(asked selector, records []byte) {
	if 4*t.count >= 3*len(t.slots) {
		t.growSlots()
	}
	found := t.findSlot(asked)
	if found.offset == 0 {
		t.count++
	}
	*found = answerSlot{[2]uint32{uint32(asked >> 32), uint32(asked)}, emptyAnswerOffset}
	if len(records) > 0 {
		found.offset = uint32(len(t.records))
		t.records = append(binary.NativeEndian.AppendUint32(t.records, uint32(len(records))), records...)
	}
}

func (t *answerTable) growSlots() {
	previous := t.slots
	if t.slots = make([]answerSlot, max(2*len(previous), 8)); previous == nil {
		t.records = make([]byte, emptyAnswerOffset+4)
	}
	for _, moved := range previous {
		if moved.offset != 0 {
			*t.findSlot(moved.getSelector()) = moved
		}
	}
}

func (t *answerTable) getSizeBytes() int {
	return len(t.slots)*int(unsafe.Sizeof(answerSlot{})) + cap(t.records)
}
