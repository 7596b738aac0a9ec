package segment

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/minio/minlz"

	"ledgersync/internal/stellar/chain"
)

const (
	// The limits of the provenance, which holds at most one element for each ledger.
	maxProvenanceBytes       = 128 << 10
	maxProvenanceJSONBytes   = 8 << 20
	minVersionWithProvenance = 2
	// version1EngineWithoutMeta is the engine of those segments of version 1 that have no meta.
	version1EngineWithoutMeta = "none"
)

var (
	baseFooterBytes = binary.Size(baseFooter{})
	footerBytes     = binary.Size(footer{})
)

// footer ends the content. The receipt's checkpoint digests precede it.
type footer struct {
	Capabilities    chain.Capabilities
	ProvenanceBytes uint32 // after the file table
	baseFooter
}

// baseFooter is the whole footer of version 1. Offsets are in the content, which excludes page checksums.
type baseFooter struct {
	Engine           [engineNameBytes]byte
	NetworkID        chain.Hash
	Start, End       chain.Boundary
	PreviousDigest   chain.Hash // running digest of ledger First-1; zero at the start of a checkpoint
	CloseTime        int64
	TransactionCount uint64
	DataEnd          int64 // in version 1, an index run lies between DataEnd and TableOffset
	TableOffset      int64 // the ledger table, followed by the file table
	FileCount        uint32
	Last             chain.Sequence
	Identity         identity
}

func (f *footer) getRange() chain.Range { return chain.Range{First: f.Identity.First, Last: f.Last} }

func (f *footer) getFileTableOffset() int64 {
	return f.TableOffset + int64(f.getRange().Count())*ledgerRowBytes
}

func (f *footer) getProvenanceExtent() extent {
	return extent{offset: f.getFileTableOffset() + int64(f.FileCount)*fileRowBytes, sizeBytes: int64(f.ProvenanceBytes)}
}

// parseFooter parses lastPage, the verified payload of the last page of a segment
// with contentBytes of content. It leaves the provenance of later versions to parseProvenance.
func parseFooter(lastPage []byte, contentBytes int64) (parsed footer, info Info, err error) {
	trailer := parseIdentity(lastPage[len(lastPage)-headerBytes:])
	if err := trailer.validate(); err != nil {
		return parsed, info, err
	}
	tailBytes, target := footerBytes, any(&parsed)
	if trailer.Version == 1 {
		tailBytes, target = baseFooterBytes, &parsed.baseFooter
	}
	if _, err := binary.Decode(lastPage[max(len(lastPage)-tailBytes, 0):], byteOrder, target); err != nil {
		return parsed, info, newCorruptionError("decode a footer of %d bytes from a page of %d: %w", tailBytes, len(lastPage), err)
	}
	ledgers := parsed.getRange()
	if ledgers.First == 0 || ledgers.Count() < 1 || ledgers.Count() > MaxLedgerCount {
		return parsed, info, newCorruptionError("invalid range %s", ledgers)
	}
	digests := make([]chain.Hash, ledgers.Last.CheckpointIndex()-ledgers.First.CheckpointIndex()+1)
	tailBytes += len(digests) * len(chain.Hash{})
	if provenance := parsed.getProvenanceExtent(); tailBytes > len(lastPage) || parsed.DataEnd < headerBytes || parsed.TableOffset < parsed.DataEnd ||
		parsed.TableOffset > contentBytes || provenance.sizeBytes > maxProvenanceBytes || provenance.offset+provenance.sizeBytes+int64(tailBytes) > contentBytes {
		return parsed, info, newCorruptionError("data end %d, table offset %d, file count %d and provenance size %d do not fit %d bytes",
			parsed.DataEnd, parsed.TableOffset, parsed.FileCount, parsed.ProvenanceBytes, contentBytes)
	}
	for i := range digests {
		digests[i] = chain.Hash(lastPage[len(lastPage)-tailBytes+i*len(chain.Hash{}):])
	}
	info = Info{
		FormatVersion: int(trailer.Version), Engine: string(bytes.TrimRight(parsed.Engine[:], "\x00")), NetworkID: parsed.NetworkID,
		Receipt: chain.Receipt{
			Range: ledgers, Start: parsed.Start, End: parsed.End, CheckpointDigests: digests, PreviousDigest: parsed.PreviousDigest,
			CloseTime: parsed.CloseTime, TransactionCount: parsed.TransactionCount,
		},
	}
	if trailer.Version == 1 {
		hasMeta := info.Engine != version1EngineWithoutMeta
		if hasMeta {
			parsed.Capabilities = chain.CapabilityMeta
		}
		info.Receipt.Provenance = []chain.Provenance{{Range: ledgers, Method: getDefaultMethod(hasMeta)}}
	}
	info.Capabilities = parsed.Capabilities
	return parsed, info, nil
}

// getDefaultMethod returns how a ledger that states no method was closed.
func getDefaultMethod(hasMeta bool) chain.Method {
	if hasMeta {
		return chain.MethodExecuted
	}
	return chain.MethodFiles
}

// checkProvenance checks that provenance covers exactly ledgers, in ascending order.
func checkProvenance(provenance []chain.Provenance, ledgers chain.Range) error {
	last := ledgers.First - 1
	for _, part := range provenance {
		if part.Range.First != last+1 || part.Range.Count() == 0 {
			return fmt.Errorf("provenance of %s does not follow ledger %d", part.Range, last)
		}
		last = part.Range.Last
	}
	if last != ledgers.Last {
		return fmt.Errorf("provenance ends at ledger %d, expected %d", last, ledgers.Last)
	}
	return nil
}

// storedProvenance is an element of the provenance in a segment.
type storedProvenance struct {
	chain.Provenance
	// Fingerprints is the part of chain.Receipt.Fingerprints for Range. Earlier releases ignore it.
	Fingerprints []byte `json:"fingerprints,omitempty"`
}

// parseProvenance sets the Provenance and the Fingerprints of receipt.
func parseProvenance(stored []byte, receipt *chain.Receipt) error {
	var runs []storedProvenance
	sizeBytes, err := minlz.DecodedLen(stored)
	if err == nil && sizeBytes > maxProvenanceJSONBytes {
		err = fmt.Errorf("it claims %d bytes, the limit is %d", sizeBytes, maxProvenanceJSONBytes)
	}
	if err == nil {
		stored, err = minlz.Decode(nil, stored)
	}
	if err == nil {
		err = json.Unmarshal(stored, &runs)
	}
	for _, run := range runs {
		receipt.Provenance, receipt.Fingerprints = append(receipt.Provenance, run.Provenance), append(receipt.Fingerprints, run.Fingerprints...)
	}
	if err == nil {
		err = checkProvenance(receipt.Provenance, receipt.Range)
	}
	if count := len(receipt.Fingerprints); err == nil && count > 0 && count != receipt.Range.Count() {
		err = fmt.Errorf("it has %d fingerprints for ledgers %s", count, receipt.Range)
	}
	if err != nil {
		return newCorruptionError("read provenance: %w", err)
	}
	return nil
}

// writeTail writes what follows the file table, and finishes pages.
func writeTail(pages *pageWriter, ending footer, digests []chain.Hash, provenance []chain.Provenance, fingerprints []byte) error {
	if err := checkProvenance(provenance, ending.getRange()); err != nil {
		return err
	}
	runs := make([]storedProvenance, len(provenance))
	for index, run := range provenance {
		count := min(run.Range.Count(), len(fingerprints))
		runs[index], fingerprints = storedProvenance{run, fingerprints[:count]}, fingerprints[count:]
	}
	plain, err := json.Marshal(runs)
	if err != nil {
		return err
	}
	stored, err := compressBlock(nil, plain)
	if err != nil {
		return err
	}
	if len(plain) > maxProvenanceJSONBytes || len(stored) > maxProvenanceBytes {
		return fmt.Errorf("provenance has %d compressed bytes, the limit is %d", len(stored), maxProvenanceBytes)
	}
	ending.ProvenanceBytes = uint32(len(stored))
	tail := appendStruct(appendStruct(nil, digests), &ending)

	// Write errors are sticky, and finish returns them.
	_, _ = pages.Write(stored)
	if freeBytes := pages.getFreeBytes(); freeBytes < len(tail) {
		_, _ = pages.Write(make([]byte, freeBytes)) // The tail must lie within the last page.
	}
	_, _ = pages.Write(tail)
	return pages.finish()
}
