// Package ledgercodec stores consecutive ledgers with meta as one structured block, and returns the same bytes.
//
// A block is a heap of records that refer only to earlier ones, without entropy coding and without adaptive state.
// So one transaction is decoded from its own record and the few that it refers to, whatever the size of the block.
//
//   - A value, such as an operation or a ledger entry, is a list of patches to an earlier value or to zeros.
//   - A part, such as the meta of a transaction, is a list of small words and values.
//   - The opcodes of such a list are its script. A script that repeats is stored once, and each record holds only its arguments.
//
// Only the encoder knows Stellar's schema, so it can improve without a new format. docs/format.md specifies the layout.
package ledgercodec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

const (
	// MaxLedgerCount is the largest number of ledgers in a block.
	MaxLedgerCount = 64
	// MaxMetaBytes is the largest meta of a ledger in a block.
	MaxMetaBytes = 32 << 20

	// marker is the first byte of a block. Another layout would have another one.
	marker = 1
	// The header is the marker, the ledger count u8, the first ledger u32, the network ID,
	// and for each dictionary the sizes of its short table u8 and its long table u16.
	dictionariesOffset = 6 + hashBytes
	headerBytes        = dictionariesOffset + 3*dictionaryCount
	// A ledger row is the offset of the ledger's directory u24, its end u24, and the low half of its close time u32.
	ledgerRowBytes = 2*offsetBytes + 4
	offsetBytes    = 3
	maxHeapBytes   = 1<<(8*offsetBytes) - 1
	// paddingBytes follow each ledger, so that a number is read with one load.
	paddingBytes = 7
	// maxDepth is the largest number of ancestors of a value. It bounds the decoder's work for each byte of output.
	maxDepth = 15

	wordBytes      = 4
	hashBytes      = 32
	idWords        = hashBytes / wordBytes
	signatureBytes = 64
)

var (
	// ErrMalformed reports a block that no encoder wrote.
	ErrMalformed = errors.New("malformed structured block")
	// ErrUnsupported reports ledgers that a block cannot hold. The caller stores them plainly.
	ErrUnsupported = errors.New("ledgers do not fit a structured block")
)

// A reference names bytes in the heap. It is a number: 0 if they follow, an index in the short table of its dictionary plus 1,
// or else firstLongReference plus twice their distance, or plus twice an index in the long table and 1.
const (
	firstLongReference = 1 << 7
	maxShortCount      = firstLongReference - 1
	maxLongCount       = (1<<14 - firstLongReference) / 2
)

// The dictionaries.
const (
	valueScripts = iota
	partScripts
	blobs
	assets
	dictionaryCount
)

// The script of a value starts with the number wordCount<<sizeShift and these flags. A wordCount of 0 is that of the base.
const (
	valueIsState = 1 << iota // in an update, the value is the STATE, and the next record is the UPDATED
	valueHasBase
	sizeShift = iota
)

// Each patch is the byte opcode<<skipBits | skip, where skip is the number of unchanged words before it.
// A skip of longSkip is increased by a number. An operand follows in the script, and an argument is in the record.
const (
	skipBits = 3
	longSkip = 1<<skipBits - 1
)

type opcode uint8

const (
	// These six take a number, or the distance back to one, and change one word.
	opSet opcode = iota
	opAdd
	opSubtract
	opSetReference
	opAddReference
	opSubtractReference
	// The same for two words.
	opSetWide
	opAddWide
	opSubtractWide
	opSetReferenceWide
	opAddReferenceWide
	opSubtractReferenceWide

	// These set one word to the sequence or the close time of the record's ledger, with a number for an offset.
	opLedger
	opLedgerPlus
	opLedgerMinus
	opTime
	opTimePlus
	opTimeMinus

	opOne
	opTwo
	opByte    // the operand is the value of the word
	opTopByte // the operand is the first byte of the word
	opIncrement
	opDecrement
	opSubtractHundreds // the operand is the number of hundreds
	opMaxInt64

	// These take a reference.
	opID      // 32 bytes
	opBlob    // the operand is the number of words
	opAsset4  // the content is a code of 4 bytes and a reference to the issuer
	opAsset12 // the same with 12 bytes

	referenceOffset = opSetReference - opSet
	wideOffset      = opSetWide - opSet
)

// A token of a part's script that is below tokenUpdates is a word of output. An update is a STATE and an UPDATED:
// the record of a value and its base, or two records.
const (
	maxRunLength = 16
	// The low bits of these are a count less 1.
	tokenUpdates        = 0xc0
	tokenCountedUpdates = tokenUpdates + maxRunLength // their number of changes precedes them
	tokenValues         = tokenCountedUpdates + maxRunLength
)

const (
	tokenCreation       = tokenValues + maxRunLength + iota // a CREATED of a value
	tokenRemoval                                            // a STATE of a value and its REMOVED; the operand is the words of the key
	tokenRepeat                                             // the operand is the index of a word of this part
	tokenHint                                               // a reference to 4 bytes
	tokenSignature                                          // 64 bytes, which follow their length in the output
	tokenSignedEnd                                          // the end of what the transaction's hash covers
	tokenInnerSignedEnd                                     // the same for the inner transaction of a fee bump
	tokenInnerHash
	tokenSplit      // the end of the envelope, of the fee changes, or of the TransactionMeta
	tokenEnvelopes  // a count, and the index in apply order of each envelope
	tokenProcessing // the elements of txProcessing
)

// Flags of a ledger's directory.
const (
	flagGeneralized = 1 << iota
	flagParallelPhase
	flagTransactionsRecord // the ledger has a TransactionHistoryEntry
	flagExtensionPoint     // each element of txProcessing starts with one
	flagUpgrades
)

// Types of a LedgerEntryChange.
const (
	changeCreated = iota
	changeUpdated
	changeRemoved
	changeState
)

func getWord(data []byte, index int) uint32 {
	return binary.BigEndian.Uint32(data[index*wordBytes : index*wordBytes+wordBytes])
}

func getOffset(data []byte) int { return int(data[0]) | int(data[1])<<8 | int(data[2])<<16 }

func appendOffset(output []byte, offset int) []byte {
	return append(output, byte(offset), byte(offset>>8), byte(offset>>16))
}

// A number has 7 bits for each of its 1 to 8 bytes. It is little-endian, and its trailing zero bits count the bytes after the first.
const (
	maxNumber      = 1<<56 - 1
	maxNumberBytes = 8
)

// getNumberBytes divides by 7 as a multiplication by 37/256, which is exact in its range.
func getNumberBytes(number uint64) int { return (bits.Len64(number|1) + 6) * 37 >> 8 }

func appendNumber(output []byte, number uint64) []byte {
	sizeBytes := getNumberBytes(number)
	return binary.LittleEndian.AppendUint64(output, (number<<1|1)<<((sizeBytes-1)&63))[:len(output)+sizeBytes]
}

// errOverrun is allocated once, which lets the compiler inline parseNumber.
var errOverrun = &failure{fmt.Errorf("%w: a number exceeds its ledger", ErrMalformed)}

// parseNumber returns the number at position and the position after it. It reads 8 bytes.
func parseNumber(data []byte, position int) (number uint64, next int) {
	if position > len(data)-maxNumberBytes {
		panic(errOverrun)
	}
	number = binary.LittleEndian.Uint64(data[position:])
	extraBytes := bits.TrailingZeros64(number | 0x80)
	return number >> (extraBytes + 1) & (1<<((7*extraBytes+7)&63) - 1), position + extraBytes + 1
}
