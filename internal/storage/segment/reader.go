package segment

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"sort"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// Reader reads a segment. It caches nothing but the footer and is safe for
// concurrent use. Damage gives an error that matches ErrCorrupt; other errors
// of the file are passed on.
type Reader struct {
	pages  pageReader
	footer footer
	info   Info

	hasUnredactedSource bool
}

// Open reads the last page of a segment file, and earlier ones only as far as they hold provenance, or yield absent fingerprints.
func Open(file io.ReaderAt, sizeBytes int64) (*Reader, error) {
	r := &Reader{pages: pageReader{file: file, fileBytes: sizeBytes}}
	pageNumber := (sizeBytes - 1) / pageBytes
	page := make([]byte, max(sizeBytes-pageNumber*pageBytes, 0))
	if len(page) < headerBytes+checksumBytes {
		return nil, newCorruptionError("file of %d bytes has no footer", sizeBytes)
	}
	if err := r.pages.readFile(page, pageNumber*pageBytes); err != nil {
		return nil, err
	}
	trailer := parseIdentity(page[len(page)-checksumBytes-headerBytes:])
	r.pages.first = trailer.First
	payload, err := verifyPage(page, trailer.First, pageNumber)
	if err != nil {
		return nil, err
	}
	if r.footer, r.info, err = parseFooter(payload, getContentBytes(sizeBytes)); err != nil {
		return nil, err
	}
	if r.info.FormatVersion == 1 {
		return r, nil
	}
	var stored []byte
	if part := r.footer.getProvenanceExtent(); part.offset >= pageNumber*pagePayloadBytes {
		stored = payload[part.offset-pageNumber*pagePayloadBytes:][:part.sizeBytes]
	} else if stored, err = r.readExtent(part); err != nil {
		return nil, err
	}
	if err := parseProvenance(stored, &r.info.Receipt); err != nil {
		return nil, err
	}
	if err := r.addAbsentFingerprints(); err != nil {
		return nil, err
	}
	r.hasUnredactedSource = redactSources(r.info.Receipt.Provenance)
	return r, nil
}

// Info describes the segment. The caller must not modify it.
func (r *Reader) Info() *Info { return &r.info }

func (r *Reader) readExtent(part extent) ([]byte, error) {
	content := make([]byte, part.sizeBytes)
	if _, err := r.pages.ReadAt(content, part.offset); err != nil {
		return nil, err
	}
	return content, nil
}

// checkExtent checks a table's reference to a block or file.
func (r *Reader) checkExtent(part extent) error {
	if part.offset < headerBytes || part.sizeBytes < 0 || part.sizeBytes > r.footer.DataEnd-part.offset {
		return newCorruptionError("%d bytes at offset %d are outside the data, which ends at %d", part.sizeBytes, part.offset, r.footer.DataEnd)
	}
	return nil
}

// readLedgerRows returns the encoded table rows of ledgers.
func (r *Reader) readLedgerRows(ledgers chain.Range) ([]byte, error) {
	own := r.info.Receipt.Range
	if ledgers.Count() == 0 || !own.Covers(ledgers) {
		return nil, fmt.Errorf("ledgers %s are %w %s", ledgers, ErrNotFound, own)
	}
	return r.readExtent(extent{
		offset:    r.footer.TableOffset + int64(ledgers.First-own.First)*ledgerRowBytes,
		sizeBytes: int64(ledgers.Count()) * ledgerRowBytes,
	})
}

// ReadSummary returns the running digest and close time of a ledger without decompressing it.
func (r *Reader) ReadSummary(sequence chain.Sequence) (Summary, error) {
	row, err := r.readLedgerRows(chain.Range{First: sequence, Last: sequence})
	if err != nil {
		return Summary{}, err
	}
	return parseLedgerRow(row).Summary, nil
}

// FindLedgerByTime returns the last ledger of the segment that closed at or
// before unixSeconds, or 0 if there is none.
func (r *Reader) FindLedgerByTime(unixSeconds int64) (chain.Sequence, error) {
	ledgers := r.info.Receipt.Range
	rows, err := r.readLedgerRows(ledgers)
	if err != nil {
		return 0, err
	}
	count := sort.Search(ledgers.Count(), func(i int) bool { return parseLedgerRow(rows[i*ledgerRowBytes:]).CloseTime > unixSeconds })
	if count == 0 {
		return 0, nil
	}
	return ledgers.First + chain.Sequence(count-1), nil
}

// ReadLedger returns one ledger. Its byte slices may keep a plain block alive:
// 64 KiB, or more if the ledger is larger.
func (r *Reader) ReadLedger(sequence chain.Sequence) (ledger chain.Ledger, err error) {
	err = r.visitLedgers(chain.Range{First: sequence, Last: sequence}, func(current chain.Ledger, _ Summary) bool {
		ledger = current
		return true
	})
	return ledger, err
}

// ReadLedgers yields ledgers in ascending order and decompresses each block
// once. It ends after yielding an error.
func (r *Reader) ReadLedgers(ledgers chain.Range) iter.Seq2[chain.Ledger, error] {
	return func(yield func(chain.Ledger, error) bool) {
		if err := r.visitLedgers(ledgers, func(ledger chain.Ledger, _ Summary) bool { return yield(ledger, nil) }); err != nil {
			yield(chain.Ledger{}, err)
		}
	}
}

func (r *Reader) visitLedgers(ledgers chain.Range, visit func(chain.Ledger, Summary) bool) error {
	decoder := r.newDecoder()
	defer decoder.release()
	return decoder.visitLedgers(ledgers, visit)
}

// BuildIndexRun returns the segment's run under the present key rules, for index.Index.Add.
func (r *Reader) BuildIndexRun() ([]byte, error) {
	files, err := r.readFileRows()
	if err != nil {
		return nil, err
	}
	builder := index.NewBuilder(r.info.NetworkID)
	for ledger, err := range r.ReadLedgers(r.info.Receipt.Range) {
		if err != nil {
			return nil, err
		}
		if err := builder.AddLedger(&ledger); err != nil {
			return nil, newCorruptionError("%w", err)
		}
	}
	for i := range files {
		if files[i].kind >= kindBucket {
			builder.AddBucket(files[i].hash, files[i].checkpoint)
		}
	}
	var run bytes.Buffer
	err = builder.Finish(&run)
	return run.Bytes(), err
}
