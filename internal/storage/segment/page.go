package segment

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
)

// A segment file is its content cut into pages, each followed by a CRC32C. Only
// the last page may be short. The checksum is seeded with the page number and
// the first ledger, so a page that lands at the wrong offset does not verify.
const (
	pageBytes        = 4096
	checksumBytes    = 4
	pagePayloadBytes = pageBytes - checksumBytes

	transferBytes = 64 * pageBytes
	// largeReadBytes holds a block of usual ledgers, so that a slow disk is waited for once.
	largeReadBytes = 4 * transferBytes
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	transferPool    = sync.Pool{New: func() any { return new([transferBytes]byte) }}
	largeReadPool   = sync.Pool{New: func() any { return new([largeReadBytes]byte) }}
)

func computePageChecksum(payload []byte, first chain.Sequence, pageNumber int64) uint32 {
	return crc32.Update(uint32(first)*0x9e3779b1+uint32(pageNumber), castagnoliTable, payload)
}

// verifyPage returns the payload of page.
func verifyPage(page []byte, first chain.Sequence, pageNumber int64) ([]byte, error) {
	if len(page) <= checksumBytes {
		return nil, newCorruptionError("page %d has only %d bytes", pageNumber, len(page))
	}
	payload := page[:len(page)-checksumBytes]
	if expected, actual := byteOrder.Uint32(page[len(payload):]), computePageChecksum(payload, first, pageNumber); expected != actual {
		return nil, newCorruptionError("checksum of the page at offset %d: expected %08x, actual %08x", pageNumber*pageBytes, expected, actual)
	}
	return payload, nil
}

// getContentBytes returns the content size of a file.
func getContentBytes(fileBytes int64) int64 {
	return fileBytes - (fileBytes+pageBytes-1)/pageBytes*checksumBytes
}

// pageWriter cuts content into pages. After an error every call returns it.
type pageWriter struct {
	output io.Writer
	first  chain.Sequence
	buffer []byte // whole pages, then the payload of the open page
	offset int64  // content bytes written
	err    error
}

func newPageWriter(output io.Writer, first chain.Sequence) *pageWriter {
	return &pageWriter{output: output, first: first, buffer: transferPool.Get().(*[transferBytes]byte)[:0]}
}

// getFreeBytes returns the space left in the open page.
func (w *pageWriter) getFreeBytes() int { return pagePayloadBytes - len(w.buffer)%pageBytes }

func (w *pageWriter) Write(content []byte) (int, error) {
	remaining := content
	for len(remaining) > 0 && w.err == nil {
		count := min(len(remaining), w.getFreeBytes())
		w.buffer = append(w.buffer, remaining[:count]...)
		w.offset += int64(count)
		remaining = remaining[count:]
		if w.getFreeBytes() == 0 {
			w.finishPage()
		}
		if len(w.buffer) == transferBytes {
			w.flush()
		}
	}
	return len(content) - len(remaining), w.err
}

func (w *pageWriter) finishPage() {
	payload := w.buffer[len(w.buffer)-len(w.buffer)%pageBytes:]
	w.buffer = byteOrder.AppendUint32(w.buffer, computePageChecksum(payload, w.first, (w.offset-1)/pagePayloadBytes))
}

func (w *pageWriter) flush() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.output.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// finish writes the remaining pages. The pageWriter must not be used afterwards.
func (w *pageWriter) finish() error {
	if len(w.buffer)%pageBytes != 0 {
		w.finishPage()
	}
	w.flush()
	transferPool.Put((*[transferBytes]byte)(w.buffer[:transferBytes]))
	w.buffer = nil
	return w.err
}

// pageReader is an io.ReaderAt of the content that returns only verified bytes.
type pageReader struct {
	file      io.ReaderAt
	fileBytes int64
	first     chain.Sequence
	// getChecksums, if not nil, returns the only checksums that the pages may have.
	getChecksums func() (PageChecksums, error)
}

// readFile fills buffer with whole pages of the file. A short file is corrupt.
func (r *pageReader) readFile(buffer []byte, offset int64) error {
	count, err := r.file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer) && r.getChecksums == nil:
		return nil
	case count == len(buffer):
		checksums, err := r.getChecksums()
		if err != nil {
			return err
		}
		return checksums.comparePages(buffer, offset)
	case errors.Is(err, io.EOF):
		return newCorruptionError("truncated at offset %d, expected size %d", offset+int64(count), r.fileBytes)
	default:
		return fmt.Errorf("read segment at offset %d: %w", offset, err)
	}
}

// ReadAt requires that the range is within the content.
func (r *pageReader) ReadAt(content []byte, offset int64) (int, error) {
	return r.readExcept(content, offset, nil)
}

// readExcept is ReadAt that does not write the pages for which isKept is set. Its index 0 is the page that holds offset. It may be nil.
func (r *pageReader) readExcept(content []byte, offset int64, isKept []atomic.Bool) (int, error) {
	if len(content) > transferBytes {
		buffer := largeReadPool.Get().(*[largeReadBytes]byte)
		defer largeReadPool.Put(buffer)
		return r.readThrough(buffer[:], content, offset, isKept)
	}
	buffer := transferPool.Get().(*[transferBytes]byte)
	defer transferPool.Put(buffer)
	return r.readThrough(buffer[:], content, offset, isKept)
}

// readThrough is readExcept with a buffer for the pages.
func (r *pageReader) readThrough(buffer, content []byte, offset int64, isKept []atomic.Bool) (int, error) {
	end := min((offset+int64(len(content))+pagePayloadBytes-1)/pagePayloadBytes*pageBytes, r.fileBytes)
	count, firstPageNumber := 0, offset/pagePayloadBytes
	for count < len(content) {
		pageNumber := offset / pagePayloadBytes
		pages := buffer[:min(int64(len(buffer)), end-pageNumber*pageBytes)]
		if err := r.readFile(pages, pageNumber*pageBytes); err != nil {
			return count, err
		}
		for start := 0; start < len(pages); start += pageBytes {
			payload, err := verifyPage(pages[start:min(start+pageBytes, len(pages))], r.first, pageNumber)
			if err != nil {
				return count, err
			}
			payload = payload[offset%pagePayloadBytes:]
			payload = payload[:min(len(payload), len(content)-count)]
			if isKept == nil || !isKept[pageNumber-firstPageNumber].Load() {
				copy(content[count:], payload)
			}
			count += len(payload)
			offset += int64(len(payload))
			pageNumber++
		}
	}
	return count, nil
}

// verifyPages checks consecutive pages from offset in their file, and returns the payload of the last.
func verifyPages(pages []byte, first chain.Sequence, offset int64) (payload []byte, err error) {
	for start := 0; start < len(pages) && err == nil; start += pageBytes {
		payload, err = verifyPage(pages[start:min(start+pageBytes, len(pages))], first, (offset+int64(start))/pageBytes)
	}
	return payload, err
}

// fileTail is an io.ReaderAt of the end of a file, which holds the provenance and the footer.
type fileTail struct {
	previous, last []byte
	offset         int64 // of last
}

func (t *fileTail) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	if offset -= t.offset; offset < -int64(len(t.previous)) {
		return 0, newCorruptionError("the provenance is not at the end of the file")
	} else if offset < 0 {
		count = copy(buffer, t.previous[int64(len(t.previous))+offset:])
	}
	return count + copy(buffer[count:], t.last[max(offset, 0):]), nil
}

// CopyValidated copies a segment file from source to destination while it checks
// every page checksum and the footer, and returns the segment's Info and size.
// It decompresses no ledger. After an error the caller discards what was copied.
func CopyValidated(destination io.Writer, source io.Reader) (Info, int64, error) {
	buffers := [2]*[transferBytes]byte{transferPool.Get().(*[transferBytes]byte), transferPool.Get().(*[transferBytes]byte)}
	defer transferPool.Put(buffers[0])
	defer transferPool.Put(buffers[1])
	var header identity
	var fileBytes int64
	var tail fileTail
	for isEnd := false; !isEnd; {
		buffer := buffers[fileBytes/transferBytes%2]
		count, err := fillBuffer(source, buffer[:])
		if isEnd = errors.Is(err, io.EOF); err != nil && !isEnd {
			return Info{}, fileBytes, fmt.Errorf("read segment at offset %d: %w", fileBytes+int64(count), err)
		}
		if fileBytes == 0 {
			if count < headerBytes {
				return Info{}, 0, newCorruptionError("file has only %d bytes", count)
			}
			header = parseIdentity(buffer[:])
		}
		if _, err := verifyPages(buffer[:count], header.First, fileBytes); err != nil {
			return Info{}, fileBytes, err
		}
		if err := header.validate(); err != nil {
			return Info{}, fileBytes, err
		}
		if count > 0 {
			tail = fileTail{previous: tail.last, last: buffer[:count], offset: fileBytes}
			if _, err := destination.Write(buffer[:count]); err != nil {
				return Info{}, fileBytes, fmt.Errorf("write segment at offset %d: %w", fileBytes, err)
			}
			fileBytes += int64(count)
		}
	}
	reader, err := Open(&tail, fileBytes)
	if err != nil {
		return Info{}, fileBytes, err
	}
	if reader.footer.Identity != header {
		return Info{}, fileBytes, newCorruptionError("file ends at offset %d without its footer", fileBytes)
	}
	return reader.info, fileBytes, nil
}

// fillBuffer is io.ReadFull, except that it returns the error of source
// unchanged: an HTTP body reports a broken connection as io.ErrUnexpectedEOF.
func fillBuffer(source io.Reader, buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		var readCount int
		readCount, err = source.Read(buffer[count:])
		count += readCount
	}
	return count, err
}
