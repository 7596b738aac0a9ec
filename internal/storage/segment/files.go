package segment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func (r *Reader) readFileRows() ([]fileRow, error) {
	table, err := r.readExtent(extent{offset: r.footer.getFileTableOffset(), sizeBytes: int64(r.footer.FileCount) * fileRowBytes})
	if err != nil {
		return nil, err
	}
	rows := make([]fileRow, r.footer.FileCount)
	for i := range rows {
		rows[i] = parseFileRow(table[i*fileRowBytes:])
		if err := r.checkFileRow(&rows[i]); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (r *Reader) checkFileRow(row *fileRow) error {
	own := r.info.Receipt.Range
	switch {
	case row.kind > kindMergedBucket || (row.kind > kindBucket && r.info.FormatVersion == 1):
		return newCorruptionError("a file has unknown kind %d", row.kind)
	case row.isDerived() && !own.Covers(row.checkpoint.CheckpointRange()),
		row.kind == kindLedgerBucket && !isSpanOf(row.getLedgers(), own):
		return newCorruptionError("%s is derived from ledgers outside the segment", row.getFile().Path())
	case row.kind <= kindBucket:
		return r.checkExtent(row.extent)
	case row.patch != extent{} && (r.checkExtent(row.patch) != nil || max(row.sizeBytes, row.patch.sizeBytes) > maxDeferredBytes):
		return newCorruptionError("%s of %d bytes has the invalid patch %v", row.getFile().Path(), row.sizeBytes, row.patch)
	case row.kind != kindMergedBucket && (row.sizeBytes < 0 || row.sizeBytes > archive.MaxBucketBytes) || !own.Contains(row.checkpoint) ||
		(row.kind == kindMergedBucket && (row.offset%archive.LevelCount < minMergedLevel || row.offset >= 2*archive.LevelCount)):
		return newCorruptionError("%s has invalid size %d, checkpoint %d or level %d", row.getFile().Path(), row.sizeBytes, row.checkpoint, row.offset)
	}
	return nil
}

func isSpanOf(ledgers, own chain.Range) bool {
	return ledgers.Count() > 0 && ledgers.Count() <= chain.CheckpointLedgers && own.Covers(ledgers)
}

func (r *fileRow) getFile() archive.File {
	if r.kind >= kindBucket {
		return archive.File{Category: archive.CategoryBucket, Bucket: r.hash}
	}
	return archive.File{Category: checkpointCategories[r.kind], Checkpoint: r.checkpoint}
}

func (r *Reader) openExtent(part extent) *io.SectionReader {
	return io.NewSectionReader(&r.pages, part.offset, part.sizeBytes)
}

// File is an archive file of a segment. It is in its stored encoding; see IsArchiveFile.
// Its bytes are verified as they are read, so any read may report ErrCorrupt.
type File struct {
	*io.SectionReader // nil if External is set
	// Derived is the whole file if it is computed from the ledgers. Each OpenFile does that again.
	Derived []byte
	// External describes a bucket with StorageObject or StorageMerge.
	External *BucketInfo
}

func (r *Reader) findFile(file archive.File) (*fileRow, error) {
	rows, err := r.readFileRows()
	if err != nil {
		return nil, err
	}
	for i := range rows {
		if rows[i].getFile() == file {
			return &rows[i], nil
		}
	}
	return nil, fmt.Errorf("%s is %w %s", file.Path(), ErrNotFound, r.info.Receipt.Range)
}

// OpenFile returns a file, or ErrNotFound.
func (r *Reader) OpenFile(file archive.File) (File, error) {
	return r.OpenFileContext(context.Background(), file)
}

// AdmitFunc waits until a computation may start, or ctx ends. The caller must call release after it.
type AdmitFunc func(ctx context.Context) (release func(), _ error)

type admitKey struct{}

// WithBucketAdmission returns a context for which OpenFileContext calls admit before it derives a bucket.
func WithBucketAdmission(ctx context.Context, admit AdmitFunc) context.Context {
	return context.WithValue(ctx, admitKey{}, admit)
}

func admitDerivation(ctx context.Context) (release func(), _ error) {
	if admit, isLimited := ctx.Value(admitKey{}).(AdmitFunc); isLimited {
		return admit(ctx)
	}
	return func() {}, nil
}

// OpenFileContext is OpenFile, but stops deriving a transactions or results file when ctx ends.
func (r *Reader) OpenFileContext(ctx context.Context, file archive.File) (File, error) {
	row, err := r.findFile(file)
	var content []byte
	switch {
	case err != nil:
	case row.isDerived():
		content, err = r.deriveFile(ctx, file)
	case row.kind == kindLedgerBucket:
		var release func()
		if release, err = admitDerivation(ctx); err == nil {
			defer release()
			content, err = r.deriveLedgerBucket(row)
		}
	case row.kind > kindBucket:
		return File{External: new(row.getBucketInfo())}, nil
	default:
		return File{SectionReader: r.openExtent(row.extent)}, nil
	}
	if err != nil {
		return File{}, err
	}
	return File{SectionReader: io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), Derived: content}, nil
}

// deriveFile returns the gzip file of a checkpoint's transactions or results.
func (r *Reader) deriveFile(ctx context.Context, file archive.File) ([]byte, error) {
	var content bytes.Buffer
	compressor := archive.NewCompressor(&content)
	decoder := r.newDecoder()
	defer decoder.release()
	decoder.omitsMeta = true
	var err error
	for ledger, readError := range decoder.scanLedgers(file.Checkpoint.CheckpointRange(), true) {
		compressor.WriteRecord(archive.GetRecord(&ledger, file.Category))
		if err = cmp.Or(readError, ctx.Err()); err != nil {
			break
		}
	}
	_ = compressor.Close() // a bytes.Buffer does not fail
	return content.Bytes(), err
}
