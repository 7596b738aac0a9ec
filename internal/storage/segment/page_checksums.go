package segment

import (
	"bytes"
	"io"
	"slices"
)

// PageChecksums is the stored checksum of each page of one file, in order. A page of another segment with
// the same first ledger has a valid checksum too, so only this list tells it from the file's own page.
type PageChecksums []byte

// Write appends the checksums of pages, which CopyValidated has verified.
func (c *PageChecksums) Write(pages []byte) (int, error) {
	for page := range slices.Chunk(pages, pageBytes) {
		*c = append(*c, page[len(page)-checksumBytes:]...)
	}
	return len(pages), nil
}

// comparePages returns ErrCorrupt unless c has the checksums of pages, which start at offset in their file.
func (c *PageChecksums) comparePages(pages []byte, offset int64) error {
	for page := range slices.Chunk(pages, pageBytes) {
		expected := (*c)[min(offset/pageBytes*checksumBytes, int64(len(*c))):]
		if !bytes.HasPrefix(expected, page[max(len(page)-checksumBytes, 0):]) {
			return newCorruptionError("checksum of the page at offset %d is not the one that the file was stored with", offset)
		}
		offset += pageBytes
	}
	return nil
}

// WithPageChecksums returns a copy of r that compares each page with the result of getChecksums. It calls that for each read.
func (r *Reader) WithPageChecksums(getChecksums func() (PageChecksums, error)) *Reader {
	copied := *r
	copied.pages.getChecksums = getChecksums
	return &copied
}

// MatchesProvenancePages reports whether checksums has those of the pages with the provenance.
// Two files of one segment may have the same size and differ only there.
func (r *Reader) MatchesProvenancePages(checksums PageChecksums) bool {
	if r.info.FormatVersion == 1 {
		return true
	}
	_, err := r.WithPageChecksums(func() (PageChecksums, error) { return checksums, nil }).readExtent(r.footer.getProvenanceExtent())
	return err == nil
}

// ProvePageChecksums reads the checksums of the file, and returns them if check accepts a reader of exactly those pages.
func (r *Reader) ProvePageChecksums(check func(*Reader) error) (checksums PageChecksums, err error) {
	if err = r.CopyFile(&checksums); err == nil {
		err = check(r.WithPageChecksums(func() (PageChecksums, error) { return checksums, nil }))
	}
	if err != nil {
		return nil, err
	}
	return checksums, nil
}

// CopyFile is CopyValidated for the file of r.
func (r *Reader) CopyFile(output io.Writer) error {
	_, _, err := CopyValidated(output, r.pages.openFile())
	return err
}

// openFile returns a reader of the whole file. Each read must be of whole pages.
func (r *pageReader) openFile() io.Reader {
	return io.NewSectionReader(comparedFile{r}, 0, r.fileBytes)
}

// comparedFile is the io.ReaderAt of pageReader.readFile.
type comparedFile struct{ pages *pageReader }

func (f comparedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.pages.readFile(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
