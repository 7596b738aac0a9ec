// Package segment writes and reads segment files. A segment is the immutable
// database and archive of a ledger range: its ledgers, and the archive files and
// new buckets of the checkpoints that end in it. A bucket is stored in the file,
// stored as an object beside it, or derived on request; see BucketStorage.
//
// The content of a segment depends only on the chain, the range, the engine and the
// format version. Every byte is covered by a checksum that is verified before
// the byte is returned. docs/format.md specifies the layout.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"

	"ledgersync/internal/stellar/chain"
)

const (
	// FormatVersion is the version that this package writes. It reads every earlier one too.
	FormatVersion = 3
	// MaxLedgerCount is the largest number of ledgers in a segment. It keeps the
	// receipt within the last page.
	MaxLedgerCount = 4096

	magic = "LSEG"
	// targetPlainBytes ends a plain block. Reading a ledger decompresses all of it.
	targetPlainBytes = 64 << 10
	// maxBlockBytes bounds an uncompressed ledger block, far above real ledgers.
	maxBlockBytes = 1 << 30

	headerBytes     = 12
	engineNameBytes = 16
	ledgerRowBytes  = 56
	fileRowBytes    = 56
)

// targetStructuredBytes is the size of the ledgers that ends a structured block. Larger blocks have fewer bytes, but reading a whole
// ledger needs the block up to it. Only tests change it. See journal/ledger-codec.md.
var targetStructuredBytes = 8 << 20

var (
	// ErrCorrupt reports a segment that is truncated, malformed or fails a checksum or hash.
	ErrCorrupt = errors.New("segment is corrupt")
	// ErrUnknownVersion reports an intact segment of another format version.
	ErrUnknownVersion = errors.New("unknown segment format version")
	// ErrNotFound reports a ledger or file that the segment does not contain.
	ErrNotFound = errors.New("not in the segment")

	byteOrder = binary.LittleEndian
)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// Info is what a segment states about itself.
type Info struct {
	FormatVersion int
	Engine        string
	NetworkID     chain.Hash
	Capabilities  chain.Capabilities
	Receipt       chain.Receipt
}

// identity is both the first and the last headerBytes of the content, in every
// format version, so that a reader from either end can verify the first page
// that it sees and recognize the version.
type identity struct {
	Magic   [4]byte
	Version uint32
	First   chain.Sequence
}

func newIdentity(first chain.Sequence) identity {
	return identity{Magic: [4]byte([]byte(magic)), Version: FormatVersion, First: first}
}

func parseIdentity(data []byte) identity {
	return identity{Magic: [4]byte(data), Version: byteOrder.Uint32(data[4:]), First: chain.Sequence(byteOrder.Uint32(data[8:]))}
}

func (i identity) validate() error {
	if string(i.Magic[:]) != magic {
		return newCorruptionError("magic %q, expected %q", i.Magic[:], magic)
	}
	if i.Version < 1 || i.Version > FormatVersion {
		return fmt.Errorf("%w %d, expected at most %d", ErrUnknownVersion, i.Version, FormatVersion)
	}
	return nil
}

func appendStruct(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, byteOrder, value)
	if err != nil {
		panic(err) // value is not of fixed size
	}
	return buffer
}

// extent is a range of the content.
type extent struct{ offset, sizeBytes int64 }

func (e extent) getEnd() int64 { return e.offset + e.sizeBytes }

// Summary is the part of a ledger that is stored uncompressed.
type Summary struct {
	RunningDigest chain.Hash // see chain.ComputeRunningDigest
	CloseTime     int64      // Unix seconds
}

// ledgerRow is a row of the ledger table.
type ledgerRow struct {
	block extent
	// position is the offset of the record in a decompressed plain block, or flagStructured and ledgercodec.Sizes.PrefixBytes.
	position uint32
	Summary
}

const flagStructured = 1 << 31

func (r *ledgerRow) isStructured() bool { return r.position&flagStructured != 0 }

// getNeededBytes returns the size of the start of the block that reading the ledger needs.
func (r *ledgerRow) getNeededBytes() int64 {
	if r.isStructured() {
		return min(int64(r.position&^flagStructured), r.block.sizeBytes)
	}
	return r.block.sizeBytes
}

func (r *ledgerRow) appendTo(buffer []byte) []byte {
	buffer = byteOrder.AppendUint64(buffer, uint64(r.block.offset))
	buffer = byteOrder.AppendUint32(buffer, uint32(r.block.sizeBytes))
	buffer = byteOrder.AppendUint32(buffer, r.position)
	buffer = byteOrder.AppendUint64(buffer, uint64(r.CloseTime))
	return append(buffer, r.RunningDigest[:]...)
}

func parseLedgerRow(row []byte) ledgerRow {
	return ledgerRow{
		block:    extent{offset: int64(byteOrder.Uint64(row)), sizeBytes: int64(byteOrder.Uint32(row[8:]))},
		position: byteOrder.Uint32(row[12:]),
		Summary:  Summary{CloseTime: int64(byteOrder.Uint64(row[16:])), RunningDigest: chain.Hash(row[24:])},
	}
}

// fileKind is the type of an archive file.
type fileKind uint32

const (
	kindState fileKind = iota
	kindHeaders
	kindTransactions
	kindResults
	kindBucket
	// The rows of the remaining kinds have the uncompressed size of their bucket and no extent.
	kindObject
	kindLedgerBucket // offset is the first ledger << 32 | the last ledger
	kindMergedBucket // offset is the level, plus archive.LevelCount in the hot archive; readers ignore the size
	// kindPatchedBucket is the stored form of a row of kindLedgerBucket with a patch. The offset is that of the patch << 16, and a byte
	// each for how far the first and the last ledger precede the checkpoint. The size is that of the patch << 32 | that of the bucket.
	kindPatchedBucket
)

// fileRow is a row of the file table. An inline bucket that is new at several
// checkpoints of a segment has a row for each, with one extent.
type fileRow struct {
	kind       fileKind
	checkpoint chain.Sequence
	hash       chain.Hash // of a bucket; otherwise zero
	extent
	patch extent // empty except in some rows of kindLedgerBucket
}

// isDerived reports whether the file is not stored, but written from the ledger blocks.
func (r *fileRow) isDerived() bool {
	return r.sizeBytes == 0 && (r.kind == kindTransactions || r.kind == kindResults)
}

// setExtent records where the file or the patch of r is written.
func (r *fileRow) setExtent(written extent) {
	if r.kind <= kindBucket {
		r.extent = written
	} else if r.kind == kindLedgerBucket && written.sizeBytes > 0 {
		r.patch = written
	}
}

func (r *fileRow) appendTo(buffer []byte) []byte {
	kind, stored := r.kind, r.extent
	if r.patch.sizeBytes > 0 {
		ledgers := r.getLedgers()
		stored.offset = r.patch.offset<<16 | int64(r.checkpoint-ledgers.First)<<8 | int64(r.checkpoint-ledgers.Last)
		stored.sizeBytes |= r.patch.sizeBytes << 32
		kind = kindPatchedBucket
	}
	buffer = byteOrder.AppendUint32(buffer, uint32(kind))
	buffer = byteOrder.AppendUint32(buffer, uint32(r.checkpoint))
	buffer = byteOrder.AppendUint64(buffer, uint64(stored.offset))
	buffer = byteOrder.AppendUint64(buffer, uint64(stored.sizeBytes))
	return append(buffer, r.hash[:]...)
}

func parseFileRow(row []byte) fileRow {
	parsed := fileRow{
		kind:       fileKind(byteOrder.Uint32(row)),
		checkpoint: chain.Sequence(byteOrder.Uint32(row[4:])),
		extent:     extent{offset: int64(byteOrder.Uint64(row[8:])), sizeBytes: int64(byteOrder.Uint64(row[16:]))},
		hash:       chain.Hash(row[24:]),
	}
	if stored := parsed.extent; parsed.kind == kindPatchedBucket {
		ledgers := chain.Range{First: parsed.checkpoint - chain.Sequence(row[9]), Last: parsed.checkpoint - chain.Sequence(row[8])}
		parsed.setLedgers(ledgers, int64(uint32(stored.sizeBytes)))
		parsed.patch = extent{offset: stored.offset >> 16, sizeBytes: stored.sizeBytes >> 32}
	}
	return parsed
}
