package segment

import (
	"bytes"
	"errors"
	"testing"

	"ledgersync/internal/stellar/chain"
)

// Sizes that the corruption tests need.
const (
	PageBytes     = pageBytes
	ChecksumBytes = checksumBytes
	HeaderBytes   = headerBytes
)

// RewriteChecksums makes every page of file verify, whatever its content.
func RewriteChecksums(file []byte) {
	if len(file) < headerBytes {
		return
	}
	first := parseIdentity(file).First
	for start := 0; start+checksumBytes < len(file); start += pageBytes {
		end := min(start+pageBytes, len(file)) - checksumBytes
		byteOrder.PutUint32(file[end:], computePageChecksum(file[start:end], first, int64(start/pageBytes)))
	}
}

// Functions under test.
var (
	IsMergeOfPrevious = (*BucketInfo).isMergeOfPrevious
	IsInMeta          = isInMeta
	CompressBlock     = compressBlock
	DecompressBlock   = decompressBlock
)

// SetMaxDeferredBytes changes the limit until the end of a test that is not parallel.
func SetMaxDeferredBytes(t *testing.T, limitBytes int64) {
	previous := maxDeferredBytes
	maxDeferredBytes = limitBytes
	t.Cleanup(func() { maxDeferredBytes = previous })
}

// SetTargetStructuredBytes changes the size of blocks until the end of a test that is not parallel.
func SetTargetStructuredBytes(t *testing.T, sizeBytes int) {
	previous := targetStructuredBytes
	targetStructuredBytes = sizeBytes
	t.Cleanup(func() { targetStructuredBytes = previous })
}

// SetMaxUnprovenMetaBytes changes the limit until the end of a test that is not parallel.
func SetMaxUnprovenMetaBytes(t *testing.T, limitBytes int) {
	previous := maxUnprovenMetaBytes
	maxUnprovenMetaBytes = limitBytes
	t.Cleanup(func() { maxUnprovenMetaBytes = previous })
}

// MoveToPlainBlock returns the segment of r with ledgers in one plain block, which has leadingBytes and trailingBytes of zeros around them.
func MoveToPlainBlock(r *Reader, ledgers []chain.Ledger, leadingBytes, trailingBytes int) ([]byte, error) {
	table, tableError := r.readLedgerRows(r.footer.getRange())
	fileRows, fileError := r.readFileRows()
	data, dataError := r.readExtent(extent{sizeBytes: r.footer.DataEnd})
	var rows []ledgerRow
	for offset := 0; offset < len(table); offset += ledgerRowBytes {
		rows = append(rows, parseLedgerRow(table[offset:]))
	}
	moved, plain := rows[ledgers[0].Sequence-r.footer.Identity.First:][:len(ledgers)], make([]byte, leadingBytes)
	for index := range ledgers {
		moved[index].position = uint32(len(plain))
		plain = appendRecord(plain, &ledgers[index])
	}
	block, err := compressBlock(nil, append(plain, make([]byte, trailingBytes)...))
	for index := range moved {
		moved[index].block = extent{offset: r.footer.DataEnd, sizeBytes: int64(len(block))}
	}
	var file bytes.Buffer
	pages, ending, receipt := newPageWriter(&file, r.footer.Identity.First), r.footer, &r.info.Receipt
	_, _ = pages.Write(append(data, block...)) // Write errors are sticky.
	ending.DataEnd, ending.TableOffset = pages.offset, pages.offset
	fingerprints := writeTables(pages, rows, fileRows, receipt.Provenance)
	tailError := writeTail(pages, ending, receipt.CheckpointDigests, receipt.Provenance, fingerprints)
	return file.Bytes(), errors.Join(tableError, fileError, dataError, err, tailError)
}
