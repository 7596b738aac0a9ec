package index

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/storage/vfs"
)

// Each page of an index file has entries of all its segments, so only a read of all of them
// can rebuild it. A parity file restores a page from the other pages of its group instead.
// It has one record for each group (docs/format.md):
//
//	record = XOR of the group's pages, CRC32C of each page, checksum
//
// The pages of a stripe are assigned to its groups in rotation, so 1 MiB of
// consecutive bad pages has one page in each group.
const (
	paritySuffix = ".parity"

	pageBytes       = 4096
	pagesPerGroup   = 32
	groupsPerStripe = 256
	pagesPerStripe  = pagesPerGroup * groupsPerStripe

	parityRecordBytes = pageBytes + pagesPerGroup*checksumBytes + checksumBytes
)

func countPages(sizeBytes int64) int64 { return (sizeBytes + pageBytes - 1) / pageBytes }

// locatePage returns the offset of the record of a page's group, and the page's index in that group.
func locatePage(page int64) (recordOffset, memberIndex int64) {
	return (page/pagesPerStripe*groupsPerStripe + page%groupsPerStripe) * parityRecordBytes, page % pagesPerStripe / groupsPerStripe
}

func computeParityBytes(runBytes int64) int64 {
	pageCount := countPages(runBytes)
	return (pageCount/pagesPerStripe*groupsPerStripe + min(pageCount%pagesPerStripe, groupsPerStripe)) * parityRecordBytes
}

// getPageChecksum returns the field of record for the page with memberIndex in its group.
func getPageChecksum(record []byte, memberIndex int64) []byte {
	return record[pageBytes+memberIndex*checksumBytes:][:checksumBytes]
}

// parityWriter writes the parity file of the run that is written to it.
type parityWriter struct {
	output      io.Writer
	outputBytes int64
	records     []byte // of the open stripe
	pageCount   int64
	partialPage []byte
	err         error // the first write error
}

func (w *parityWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		count := min(len(remaining), pageBytes-len(w.partialPage))
		if count == pageBytes {
			w.addPage(remaining[:count])
		} else if w.partialPage = append(w.partialPage, remaining[:count]...); len(w.partialPage) == pageBytes {
			w.addPage(w.partialPage)
			w.partialPage = w.partialPage[:0]
		}
		remaining = remaining[count:]
	}
	return len(data), w.err
}

func (w *parityWriter) addPage(page []byte) {
	recordOffset, memberIndex := locatePage(w.pageCount)
	if memberIndex == 0 {
		w.records = append(w.records, make([]byte, parityRecordBytes)...)
	}
	record := w.records[recordOffset-w.outputBytes:]
	subtle.XORBytes(record, record[:pageBytes], page)
	byteOrder.PutUint32(getPageChecksum(record, memberIndex), computeChecksum(page, w.pageCount*pageBytes, 0))
	if w.pageCount++; w.pageCount%pagesPerStripe == 0 {
		w.flushStripe()
	}
}

func (w *parityWriter) flushStripe() {
	for record := range slices.Chunk(w.records, parityRecordBytes) {
		payload := record[:parityRecordBytes-checksumBytes]
		byteOrder.PutUint32(record[len(payload):], computeChecksum(payload, w.outputBytes, 0))
		w.outputBytes += parityRecordBytes
	}
	if w.err == nil {
		_, w.err = w.output.Write(w.records)
	}
	w.records = w.records[:0]
}

// writeParity writes the parity file of the run that writeRun produces.
func writeParity(output io.Writer, writeRun func(io.Writer) error) error {
	w := &parityWriter{output: output}
	if err := writeRun(w); err != nil {
		return err
	}
	_, _ = w.Write(make([]byte, (pageBytes-len(w.partialPage))%pageBytes)) // The error is kept.
	w.flushStripe()
	return w.err
}

// copyContent writes the bytes of the run, until ctx ends.
func (r *runReader) copyContent(ctx context.Context, output io.Writer) (err error) {
	buffer := make([]byte, min(r.sizeBytes, groupsPerStripe*pageBytes))
	for offset := int64(0); offset < r.sizeBytes && err == nil; offset += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), r.sizeBytes-offset)]
		if err = cmp.Or(ctx.Err(), readFully(r.source, buffer, offset)); err == nil {
			_, err = output.Write(buffer)
		}
	}
	return err
}

// readPage fills content with a page, and with zeros after the end of the run.
func (r *runReader) readPage(content []byte, page int64) error {
	sizeBytes := min(pageBytes, r.sizeBytes-page*pageBytes)
	clear(content[sizeBytes:])
	return readFully(r.source, content[:sizeBytes], page*pageBytes)
}

func readParityRecord(parity io.ReaderAt, offset int64) ([]byte, error) {
	record := make([]byte, parityRecordBytes)
	if err := readFully(parity, record, offset); err != nil {
		return nil, err
	}
	return verifyBlock(record, offset, 0)
}

// restorePage returns a page as it was written, and whether the file has other content for it or fails to read it.
func (r *runReader) restorePage(parity io.ReaderAt, page int64) (content []byte, isBad bool, _ error) {
	recordOffset, memberIndex := locatePage(page)
	record, err := readParityRecord(parity, recordOffset)
	if err != nil {
		return nil, false, err
	}
	expected := byteOrder.Uint32(getPageChecksum(record, memberIndex))
	content = make([]byte, pageBytes)
	if r.readPage(content, page) == nil && computeChecksum(content, page*pageBytes, 0) == expected {
		return content, false, nil
	}
	restored, first := record[:pageBytes], page-memberIndex*groupsPerStripe
	for other := first; other < min(first+pagesPerStripe, countPages(r.sizeBytes)); other += groupsPerStripe {
		if other != page {
			if err := r.readPage(content, other); err != nil {
				return nil, true, err
			}
			subtle.XORBytes(restored, restored, content)
		}
	}
	if computeChecksum(restored, page*pageBytes, 0) != expected {
		return nil, true, newCorruptionError("the parity group of page %d has several bad pages", page)
	}
	return restored, true, nil
}

// parityFile restores the pages of the index file at runPath.
type parityFile struct {
	fs      vfs.FS
	runPath string
	// reportRepair receives the cause of each restoration.
	reportRepair func(error)
}

// restoreBytes fills buffer with the bytes that were written at offset, after a read or a
// checksum has failed with cause. It rewrites the bad pages, and returns cause if it cannot restore them.
func (r *runReader) restoreBytes(buffer []byte, offset int64, cause error) error {
	if r.parity == nil {
		return cause
	}
	parity, err := r.parity.fs.Open(r.parity.runPath + paritySuffix)
	if err != nil {
		return cause
	}
	defer parity.Close()
	if sizeBytes, err := parity.Size(); err != nil || sizeBytes != computeParityBytes(r.sizeBytes) { // One of the two is truncated.
		return cause
	}
	badPages := map[int64][]byte{}
	for len(buffer) > 0 {
		content, isBad, err := r.restorePage(parity, offset/pageBytes)
		if err != nil {
			return cause
		}
		if isBad {
			badPages[offset/pageBytes] = content
		}
		copiedBytes := copy(buffer, content[offset%pageBytes:])
		buffer, offset = buffer[copiedBytes:], offset+int64(copiedBytes)
	}
	if len(badPages) == 0 { // The failure was transient, or another read has repaired the file.
		return nil
	}
	outcome := "repaired from its parity file"
	if err := r.rewritePages(badPages); err != nil {
		outcome = fmt.Sprintf("read through its parity file, because the rewrite failed (%v)", err)
	}
	r.parity.reportRepair(fmt.Errorf("index file %s is %s: %w", r.parity.runPath, outcome, cause))
	return nil
}

// rewritePages needs no sync: a page that a power loss reverts is restored again.
func (r *runReader) rewritePages(pages map[int64][]byte) error {
	file, err := r.parity.fs.OpenReadWrite(r.parity.runPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if sizeBytes, err := file.Size(); err == nil && sizeBytes == 0 { // The file was deleted, and the open has created it.
		return r.parity.fs.Remove(r.parity.runPath)
	}
	for page, content := range pages {
		if _, err := file.WriteAt(content[:min(pageBytes, r.sizeBytes-page*pageBytes)], page*pageBytes); err != nil {
			return err
		}
	}
	return nil
}

// verifyParity checks every record of the parity file, and writes them to sink.
func (r *runReader) verifyParity(ctx context.Context, sink io.Writer) error {
	parity, err := r.parity.fs.Open(r.parity.runPath + paritySuffix)
	if err != nil {
		return err
	}
	defer parity.Close()
	for offset := int64(0); offset < computeParityBytes(r.sizeBytes) && ctx.Err() == nil; offset += parityRecordBytes {
		record, err := readParityRecord(parity, offset)
		if err != nil {
			return err
		}
		_, _ = sink.Write(record)
	}
	return nil
}
