package segment

import (
	"bytes"
	"fmt"
	"io"
	"math"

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
		if rows[i].kind > kindBucket {
			return nil, newCorruptionError("file %d has unknown kind %d", i, rows[i].kind)
		}
		if rows[i].isDerived() && !r.info.Receipt.Range.Covers(rows[i].checkpoint.CheckpointRange()) {
			return nil, newCorruptionError("%s is derived from ledgers outside the segment", rows[i].getFile().Path())
		}
		if err := r.checkExtent(rows[i].extent); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (r *fileRow) getFile() archive.File {
	if r.kind == kindBucket {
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
	*io.SectionReader
	// Derived is the whole file if it is not stored. Each OpenFile compresses it again.
	Derived []byte
}

// OpenFile returns a file, or ErrNotFound.
func (r *Reader) OpenFile(file archive.File) (File, error) {
	rows, err := r.readFileRows()
	if err != nil {
		return File{}, err
	}
	for i := range rows {
		switch {
		case rows[i].getFile() != file:
		case rows[i].isDerived():
			content, err := r.deriveFile(file)
			return File{SectionReader: io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), Derived: content}, err
		default:
			return File{SectionReader: r.openExtent(rows[i].extent)}, nil
		}
	}
	return File{}, fmt.Errorf("%s is %w %s", file.Path(), ErrNotFound, r.info.Receipt.Range)
}

// deriveFile returns the gzip file of a checkpoint's transactions or results.
func (r *Reader) deriveFile(file archive.File) ([]byte, error) {
	var content bytes.Buffer
	compressor := archive.NewCompressor(&content)
	r.PrefetchLedgers(file.Checkpoint.CheckpointRange(), math.MaxInt64)
	err := r.visitLedgers(file.Checkpoint.CheckpointRange(), func(ledger chain.Ledger, _ Summary) bool {
		compressor.WriteRecord(archive.GetRecord(&ledger, file.Category))
		return true
	})
	_ = compressor.Close() // a bytes.Buffer does not fail
	return content.Bytes(), err
}
