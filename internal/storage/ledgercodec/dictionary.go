package ledgercodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	// A row of a table has 3 bytes, so bytes enter the long table at their 4th use. The short table is for the most frequent.
	longTableUses  = 4
	shortTableUses = 8
)

// dictionary finds earlier bytes of one kind, and assigns their references.
type dictionary struct {
	index                 hashTable // into terms
	terms                 []term
	shortTable, longTable []byte
}

type term struct {
	content   []byte // equal to what the reference gives
	hash      uint64
	offset    int32
	useCount  uint16
	reference uint16 // 0 outside the tables
}

func (d *dictionary) reset(cellCount int) {
	d.index.reset(cellCount)
	d.terms, d.shortTable, d.longTable = append(d.terms[:0], term{}), d.shortTable[:0], d.longTable[:0]
}

// maxExactBytes is the size up to which different contents have different hashes, unless one of them is longer.
const maxExactBytes = 7

func hashContent(content []byte) uint64 {
	switch {
	case len(content) == hashBytes:
		return binary.LittleEndian.Uint64(content[8:]) ^ bits.RotateLeft64(binary.LittleEndian.Uint64(content[24:]), 7)
	case len(content) > maxExactBytes:
		return xxhash.Sum64(content)
	case cap(content) > maxExactBytes:
		return binary.LittleEndian.Uint64(content[:8])&(1<<(8*len(content))-1) | uint64(len(content))<<56
	}
	var padded [8]byte
	copy(padded[:], content)
	return binary.LittleEndian.Uint64(padded[:]) | uint64(len(content))<<56
}

// holds reports whether t has content, whose hash is given. For most scripts it need not read the heap.
func (t *term) holds(content []byte, hash uint64) bool {
	return t.hash == hash && len(t.content) == len(content) && (len(content) <= maxExactBytes || bytes.Equal(t.content, content))
}

// appendReference appends the reference to content to heap. If added is not nil, the reference is 0,
// and the caller appends the stored form and sets added.content to a copy that stays unchanged.
func (d *dictionary) appendReference(heap, content []byte) (_ []byte, added *term) {
	hash := hashContent(content)
	cell := d.index.find(hash)
	known := &d.terms[cell.get()]
	if cell.get() == 0 || !known.holds(content, hash) {
		cell.set(int32(len(d.terms)))
		heap = appendNumber(heap, 0)
		d.terms = append(d.terms, term{hash: hash, offset: int32(len(heap)), useCount: 1})
		return heap, &d.terms[len(d.terms)-1]
	}
	switch known.useCount++; {
	case known.useCount == longTableUses && known.reference == 0 && len(d.longTable) < maxLongCount*offsetBytes:
		known.reference = uint16(firstLongReference + 2*len(d.longTable)/offsetBytes + 1)
		d.longTable = appendOffset(d.longTable, int(known.offset))
	case known.useCount == shortTableUses && len(d.shortTable) < maxShortCount*offsetBytes:
		d.shortTable = appendOffset(d.shortTable, int(known.offset))
		known.reference = uint16(len(d.shortTable) / offsetBytes)
	}
	reference := uint64(known.reference)
	if reference == 0 {
		reference = uint64(firstLongReference + 2*(len(heap)-int(known.offset)))
	}
	return appendNumber(heap, reference), nil
}
