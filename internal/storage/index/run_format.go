package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"ledgersync/internal/stellar/chain"
)

// A run is an immutable sorted set of entries. Uploads and merged index files
// use the same layout (docs/format.md), with little-endian integers:
//
//	run       = partition* directory trailer
//	partition = data block{1,128} fence block, filter line*
//
// Every block, filter line, directory and trailer ends with a CRC32C that is
// seeded with its offset, so each can be read and verified alone. In a file, the seed of all
// but the trailer includes a random salt, so that a page of another file fails.
const (
	// runMagic is "LSIX". The trailer starts with its XOR with the salt.
	runMagic = 0x5849534c

	checksumBytes = 4
	// A lookup decodes a data block whole.
	maxBlockEntries = 256
	// firstPackedVersion is the first KeyRulesVersion whose blocks are bit-packed and whose entries have flags.
	firstPackedVersion = 3
	blocksPerPartition = 128

	fixedEntryBytes   = 8 + 16 + 4          // prefix, suffix, ledger
	fenceBytes        = fixedEntryBytes + 4 // first entry, block size u16, union of the flags u8, zero u8
	fenceFlagsOffset  = fixedEntryBytes + 2
	partitionRowBytes = fixedEntryBytes + 8 + 8 // first entry, fence offset, block count, filter line count
	segmentRowBytes   = 4 + 4 + 8               // first ledger, last ledger, digest
	trailerBytes      = 4 + 4 + 4 + 4 + checksumBytes

	filterLineBytes   = 64
	filterLineBits    = (filterLineBytes - checksumBytes) * 8
	filterKeysPerLine = 40 // 12 bits a key
	filterProbeCount  = 6
)

// ErrCorrupt reports a run that is truncated, malformed or fails a checksum.
var ErrCorrupt = errors.New("index run is corrupt")

var (
	byteOrder       = binary.LittleEndian
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

func computeChecksum(payload []byte, offset int64, salt uint32) uint32 {
	return crc32.Update(salt^uint32(offset)^uint32(offset>>32), castagnoliTable, payload)
}

// verifyBlock returns the payload of block, which was read at offset.
func verifyBlock(block []byte, offset int64, salt uint32) ([]byte, error) {
	payload := block[:len(block)-checksumBytes]
	if expected, actual := byteOrder.Uint32(block[len(payload):]), computeChecksum(payload, offset, salt); expected != actual {
		return nil, newCorruptionError("checksum at offset %d: expected %08x, actual %08x", offset, expected, actual)
	}
	return payload, nil
}

func appendFixedEntry(buffer []byte, entry *Entry) []byte {
	buffer = byteOrder.AppendUint64(buffer, entry.Key.Prefix)
	buffer = byteOrder.AppendUint64(buffer, entry.Key.Suffix[0])
	buffer = byteOrder.AppendUint64(buffer, entry.Key.Suffix[1])
	return byteOrder.AppendUint32(buffer, uint32(entry.Ledger))
}

func parseFixedEntry(row []byte) Entry {
	return Entry{
		Key:    Key{Prefix: byteOrder.Uint64(row), Suffix: [2]uint64{byteOrder.Uint64(row[8:]), byteOrder.Uint64(row[16:])}},
		Ledger: chain.Sequence(byteOrder.Uint32(row[24:])),
	}
}

// filterProbe selects one line of a blocked Bloom filter and bits within it.
// The filter holds prefixes, so it also answers for all trust lines of an account.
type filterProbe uint64

// filterWords is a filter line as little-endian words.
type filterWords [filterLineBytes / 8]uint64

// getLine uses the low bits of the prefix: a partition's keys share the high bits.
func (p filterProbe) getLine(lineCount int) int {
	return int(uint64(uint32(p)) * uint64(lineCount) >> 32)
}

// getNextBit returns a bit index and the state for the following one.
func getNextBit(state uint64) (bitIndex, next uint64) { return bits.Mul64(state, filterLineBits) }

func (p filterProbe) getState() uint64 { return uint64(p) * 0x9e3779b97f4a7c15 }

// setBits sets the filterProbeCount bits that hasBits tests. It is unrolled, because a merge calls it for every key.
func (p filterProbe) setBits(line *filterWords) {
	state := p.getState()
	setNextBit := func() {
		var bitIndex uint64
		bitIndex, state = getNextBit(state)
		line[bitIndex/64%8] |= 1 << (bitIndex % 64)
	}
	setNextBit()
	setNextBit()
	setNextBit()
	setNextBit()
	setNextBit()
	setNextBit()
}

func (p filterProbe) hasBits(line []byte) bool {
	var bitIndex uint64
	state := p.getState()
	for range filterProbeCount {
		bitIndex, state = getNextBit(state)
		if line[bitIndex/8]&(1<<(bitIndex%8)) == 0 {
			return false
		}
	}
	return true
}
