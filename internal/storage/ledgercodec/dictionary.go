package ledgercodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/stellar/xdrcursor"
)

const (
	// A row of a table has 3 bytes, so bytes enter the long table at their 4th use. The short table is for the most frequent.
	longTableUses  = 4
	shortTableUses = 8
)

// dictionary finds earlier bytes of one kind, and assigns their references.
type dictionary struct {
	index hashTable // into terms, in words
	// terms has a header and the content of each term. They are adjacent, so that a hit costs one cache miss less.
	terms                 []byte
	termCount             int
	shortTable, longTable []byte
}

// The header of a term is its hash u64, the size of its content u32, its offset in the heap u32, its use count u16,
// and its reference u16, which is 0 outside the tables.
const (
	termSizeOffset      = 8
	termHeapOffset      = 12
	termUsesOffset      = 16
	termReferenceOffset = 18
	termHeaderBytes     = 20
)

func (d *dictionary) reset() {
	d.index.reset(minCellCount)
	d.termCount = 0
	d.terms, d.shortTable, d.longTable = append(d.terms[:0], make([]byte, termHeaderBytes)...), d.shortTable[:0], d.longTable[:0]
}

// maxExactBytes is the size up to which different contents have different hashes, unless one of them is longer.
const maxExactBytes = 7

func hashContent(content []byte) uint64 {
	switch {
	case len(content) == hashBytes:
		return binary.LittleEndian.Uint64(content[8:]) ^ bits.RotateLeft64(binary.LittleEndian.Uint64(content[24:]), 7)
	case len(content) > 2*pairBytes:
		return xxhash.Sum64(content)
	case len(content) > maxExactBytes:
		return mixHash(binary.LittleEndian.Uint64(content), uint64(len(content))) + binary.LittleEndian.Uint64(content[len(content)-8:])
	case cap(content) > maxExactBytes:
		return binary.LittleEndian.Uint64(content[:8])&(1<<(8*len(content))-1) | uint64(len(content))<<56
	}
	var padded [8]byte
	copy(padded[:], content)
	return binary.LittleEndian.Uint64(padded[:]) | uint64(len(content))<<56
}

// hashAsset returns a hash of the first 24 bytes of an issued asset after its type, which have its code and a part of its issuer.
func hashAsset(asset []byte) uint64 {
	order, start := binary.LittleEndian, asset[wordBytes:wordBytes+24]
	return mixHash(order.Uint64(start), 0) ^ mixHash(order.Uint64(start[8:]), 1)*3 ^ order.Uint64(start[16:])
}

// findReference returns the reference to content from position in the heap. If that is 0, the stored form must follow it.
func (d *dictionary) findReference(content []byte, hash uint64, position int) uint64 {
	order, cell := binary.LittleEndian, d.index.find(hash)
	term := d.terms[int(cell.get())*wordBytes:]
	header := (*[termHeaderBytes]byte)(term)
	isKnown := cell.get() != 0 && order.Uint64(header[:]) == hash && int(order.Uint32(header[termSizeOffset:])) == len(content) &&
		(len(content) <= maxExactBytes || bytes.Equal(term[termHeaderBytes:][:len(content)], content))
	if !isKnown {
		d.addTerm(cell, content, hash, position+1)
		return 0
	}
	useCount, offset := order.Uint16(header[termUsesOffset:]), int(order.Uint32(header[termHeapOffset:]))
	if useCount < shortTableUses {
		d.countUse(header, useCount+1, offset)
	}
	reference := uint64(order.Uint16(header[termReferenceOffset:]))
	return reference | -convertToBit(reference == 0)&uint64(firstLongReference+2*(position-offset))
}

func (d *dictionary) addTerm(cell *tableCell, content []byte, hash uint64, offset int) {
	number := len(d.terms) / wordBytes
	if number > cellNumberMask { // A cell could not locate the header.
		return
	}
	cell.set(int32(number))
	order := binary.LittleEndian
	terms := order.AppendUint32(order.AppendUint32(order.AppendUint64(d.terms, hash), uint32(len(content))), uint32(offset))
	terms = append(append(order.AppendUint16(order.AppendUint16(terms, 1), 0), content...), 0, 0, 0)
	d.terms = terms[:len(terms)&^(wordBytes-1)]
	if d.termCount++; 2*d.termCount > len(d.index.cells) {
		d.growIndex()
	}
}

// growIndex doubles the index. It starts small, because the few terms of most dictionaries then stay in the CPU's caches.
func (d *dictionary) growIndex() {
	d.index.reset(len(d.index.cells))
	for offset := termHeaderBytes; offset < len(d.terms); {
		d.index.find(binary.LittleEndian.Uint64(d.terms[offset:])).set(int32(offset / wordBytes))
		offset += termHeaderBytes + xdrcursor.PadLength(int(binary.LittleEndian.Uint32(d.terms[offset+termSizeOffset:])))
	}
}

// countUse records the use of a term, which may move it into a table.
func (d *dictionary) countUse(header *[termHeaderBytes]byte, useCount uint16, offset int) {
	order := binary.LittleEndian
	order.PutUint16(header[termUsesOffset:], useCount)
	switch {
	case useCount == longTableUses && len(d.longTable) < maxLongCount*offsetBytes:
		order.PutUint16(header[termReferenceOffset:], uint16(firstLongReference+2*len(d.longTable)/offsetBytes+1))
		d.longTable = appendOffset(d.longTable, offset)
	case useCount == shortTableUses && len(d.shortTable) < maxShortCount*offsetBytes:
		d.shortTable = appendOffset(d.shortTable, offset)
		order.PutUint16(header[termReferenceOffset:], uint16(len(d.shortTable)/offsetBytes))
	}
}
