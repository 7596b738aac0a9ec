package index

import (
	"context"
	"crypto/subtle"
	"fmt"
	"io"

	"ledgersync/internal/storage/vfs"
)

// Each page of an index file has entries of all its segments, so only a read of all of them
// can rebuild it. A parity file restores a page from the other pages of its group instead.
// It has one record for each group (docs/format.md):
//
//	record = XOR of the group's pages, CRC32C of each page, checksum
//
// The pages of a stripe are assigned to its groups in rotation, so 1 MiB of
// consecutive bad pages in a full stripe has one page in each group.
const (
	paritySuffix = ".parity"

	pageBytes       = 4096
	pagesPerGroup   = 32
	groupsPerStripe = 256
	// minGroupsPerStripe lets a short stripe survive 64 KiB of consecutive bad pages.
	minGroupsPerStripe = 16
	pagesPerStripe     = pagesPerGroup * groupsPerStripe

	parityRecordBytes = pageBytes + pagesPerGroup*checksumBytes + checksumBytes
)

// stripe is consecutive pages of an index file. Its page i belongs to its group i % groupCount.
type stripe struct {
	firstPage, pageCount, groupCount int64
}

// findStripe returns the stripe that contains page in a file of sizeBytes.
func findStripe(page, sizeBytes int64) stripe {
	found := stripe{firstPage: page - page%pagesPerStripe}
	found.pageCount = min(countPages(sizeBytes)-found.firstPage, pagesPerStripe)
	found.groupCount = max((found.pageCount+pagesPerGroup-1)/pagesPerGroup, min(found.pageCount, minGroupsPerStripe))
	return found
}

func countPages(sizeBytes int64) int64 { return (sizeBytes + pageBytes - 1) / pageBytes }

func (s stripe) getRecordOffset(group int64) int64 {
	return (s.firstPage/pagesPerGroup + group) * parityRecordBytes
}

func computeParityBytes(runBytes int64) int64 {
	last := findStripe(max(countPages(runBytes)-1, 0), runBytes)
	return last.getRecordOffset(last.groupCount)
}

// getPageChecksum returns the field of record for the page with memberIndex in its group.
func getPageChecksum(record []byte, memberIndex int64) []byte {
	return record[pageBytes+memberIndex*checksumBytes:][:checksumBytes]
}

// readPages fills pages from firstPage on, with zeros after the end of the run.
func (r *runReader) readPages(pages []byte, firstPage int64) error {
	sizeBytes := min(int64(len(pages)), r.sizeBytes-firstPage*pageBytes)
	clear(pages[sizeBytes:])
	return readFully(r.source, pages[:sizeBytes], firstPage*pageBytes)
}

// writeParity writes the parity file of the run.
func (r *runReader) writeParity(ctx context.Context, output io.Writer) error {
	maxGroupCount := findStripe(0, r.sizeBytes).groupCount
	pages, records := make([]byte, maxGroupCount*pageBytes), make([]byte, maxGroupCount*parityRecordBytes)
	for firstPage := int64(0); firstPage < countPages(r.sizeBytes) && ctx.Err() == nil; firstPage += pagesPerStripe {
		current := findStripe(firstPage, r.sizeBytes)
		clear(records)
		for start := int64(0); start < current.pageCount; start += current.groupCount {
			count := min(current.groupCount, current.pageCount-start)
			if err := r.readPages(pages[:count*pageBytes], firstPage+start); err != nil {
				return err
			}
			for group := range count {
				page, record := pages[group*pageBytes:][:pageBytes], records[group*parityRecordBytes:]
				subtle.XORBytes(record, record[:pageBytes], page)
				byteOrder.PutUint32(getPageChecksum(record, start/current.groupCount), computeChecksum(page, (firstPage+start+group)*pageBytes))
			}
		}
		for group := range current.groupCount {
			payload := records[group*parityRecordBytes:][:parityRecordBytes-checksumBytes]
			byteOrder.PutUint32(records[(group+1)*parityRecordBytes-checksumBytes:], computeChecksum(payload, r.sizeBytes+current.getRecordOffset(group)))
		}
		if _, err := output.Write(records[:current.groupCount*parityRecordBytes]); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readParityRecord returns a verified record. The size of the run is in the seed of its checksum.
func (r *runReader) readParityRecord(parity io.ReaderAt, offset int64) ([]byte, error) {
	record := make([]byte, parityRecordBytes)
	if err := readFully(parity, record, offset); err != nil {
		return nil, err
	}
	return verifyBlock(record, r.sizeBytes+offset)
}

// restorePage returns a page as it was written, and whether the file has other content for it or fails to read it.
func (r *runReader) restorePage(parity io.ReaderAt, page int64) (content []byte, isBad bool, _ error) {
	current := findStripe(page, r.sizeBytes)
	group := (page - current.firstPage) % current.groupCount
	record, err := r.readParityRecord(parity, current.getRecordOffset(group))
	if err != nil {
		return nil, false, err
	}
	expected := byteOrder.Uint32(getPageChecksum(record, (page-current.firstPage)/current.groupCount))
	content = make([]byte, pageBytes)
	if r.readPages(content, page) == nil && computeChecksum(content, page*pageBytes) == expected {
		return content, false, nil
	}
	restored := record[:pageBytes]
	for other := current.firstPage + group; other < current.firstPage+current.pageCount; other += current.groupCount {
		if other != page {
			if err := r.readPages(content, other); err != nil {
				return nil, true, err
			}
			subtle.XORBytes(restored, restored, content)
		}
	}
	if computeChecksum(restored, page*pageBytes) != expected {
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
		record, err := r.readParityRecord(parity, offset)
		if err != nil {
			return err
		}
		_, _ = sink.Write(record)
	}
	return nil
}
