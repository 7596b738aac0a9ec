package segmenttest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// FileRow is a row of a segment's file table, as docs/format.md specifies it.
type FileRow struct {
	Kind       uint32
	Checkpoint chain.Sequence
	Offset     uint64
	SizeBytes  uint64
	Hash       chain.Hash
}

// Kinds of the rows of buckets.
const (
	KindInline = 4 + iota
	KindObject
	KindLedgers
	KindMerge
)

// EditFileRows returns a segment file of version 2 with the rows that edit returns, which must not be more, and with valid checksums.
func EditFileRows(t testing.TB, file []byte, edit func([]FileRow) []FileRow) (edited []byte) {
	t.Helper()
	order := binary.LittleEndian
	content, footer := decodePages(file)
	first, last, rows := order.Uint32(footer[264:]), order.Uint32(footer[252:]), make([]FileRow, order.Uint32(footer[248:]))
	table := content[order.Uint64(footer[240:])+uint64(last-first+1)*rowBytes:]
	provenance := bytes.Clone(table[len(rows)*rowBytes:][:order.Uint32(footer[4:])])
	_, err := binary.Decode(table, order, rows)
	require.NoError(t, err)
	rows = edit(rows)
	tableBytes, err := binary.Encode(table, order, rows)
	require.NoError(t, err)
	copy(table[tableBytes:], provenance)
	order.PutUint32(footer[248:], uint32(len(rows)))
	return encodePages(content, first)
}

// ForgeCloseTime returns a segment file with valid checksums and the same receipt, in which the first ledger closed one second later.
func ForgeCloseTime(file []byte) []byte {
	const closeTimeOffset = 16
	order := binary.LittleEndian
	content, footer := decodePages(file)
	closeTime := content[order.Uint64(footer[240:])+closeTimeOffset:]
	order.PutUint64(closeTime, order.Uint64(closeTime)+1)
	return encodePages(content, order.Uint32(footer[264:]))
}

const pageBytes, checksumBytes, rowBytes, footerBytes = 4096, 4, 56, 268

func decodePages(file []byte) (content, footer []byte) {
	for page := range slices.Chunk(file, pageBytes) {
		content = append(content, page[:len(page)-checksumBytes]...)
	}
	return content, content[len(content)-footerBytes:]
}

func encodePages(content []byte, first uint32) (edited []byte) {
	order := binary.LittleEndian
	for payload := range slices.Chunk(content, pageBytes-checksumBytes) {
		seed := first*0x9e3779b1 + uint32(len(edited)/pageBytes)
		edited = order.AppendUint32(append(edited, payload...), crc32.Update(seed, crc32.MakeTable(crc32.Castagnoli), payload))
	}
	return edited
}
