package mirror

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/archive"
)

const (
	gzipMagic = "\x1f\x8b"
	// sniffBytes is the start of a reply in which an error page is recognized.
	sniffBytes = 16
	// minParallelFileBytes is the size from which a bucket file may have independent blocks, at the largest usual compression ratio.
	minParallelFileBytes = archive.MaxSerialBucketBytes / 8
)

// readContent calls the consumer with the uncompressed form of content, the body of t.
func (f *fetch) readContent(content io.Reader, t *transfer) error {
	if f.WrapBody != nil {
		content = f.WrapBody(content)
	}
	return f.decodeContent(content, t, func(content io.Reader) error {
		switch f.File.Category {
		case categoryObject:
			return f.object.Verify(t.mirror.name, t.request.path, content)
		case archive.CategoryTransactions, archive.CategoryResults:
			return f.verifyRecords(content)
		case archive.CategoryBucket:
			return f.verifyWithinSpace(t.limitBucket(content))
		default:
			return f.verify(content)
		}
	})
}

// decodeContent calls verify with the uncompressed form of content, the body of t.
//
// Content-Encoding: gzip on an .xdr.gz file may label the file's own
// compression or add a second layer. No record stream starts with the gzip
// magic number, so the inflated bytes tell which.
func (f *fetch) decodeContent(content io.Reader, t *transfer, verify func(io.Reader) error) error {
	if !t.progress.response.isGzipEncoded {
		buffered := bufio.NewReaderSize(content, sniffBytes)
		// An error is sticky, so verify sees it.
		if start, _ := buffered.Peek(sniffBytes); bytes.HasPrefix(bytes.TrimLeft(start, "\xef\xbb\xbf \t\r\n"), []byte("<")) {
			return errors.New("the reply is an HTML or XML page, not the file")
		}
		content = buffered
	}
	isCompressed := f.File.Category != archive.CategoryHistory && f.object == nil
	if t.progress.response.isGzipEncoded {
		decoder := archive.NewDecompressor(content)
		defer decoder.Close()
		decoded := bufio.NewReader(decoder)
		magic, _ := decoded.Peek(len(gzipMagic)) // The decoder's errors are sticky, so verify sees them.
		content, isCompressed = decoded, isCompressed && string(magic) == gzipMagic
	}
	if isCompressed {
		decompressor := f.newDecompressor(content, t)
		defer decompressor.Close()
		content = decompressor
	}
	return verify(content)
}

// newDecompressor inflates a large bucket on several cores, if its file allows that.
func (f *fetch) newDecompressor(compressed io.Reader, t *transfer) io.ReadCloser {
	if f.File.Category == archive.CategoryBucket && t.progress.response.fileBytes >= minParallelFileBytes && machine.GetCoreCount() > 1 {
		return archive.NewParallelDecompressor(compressed)
	}
	return archive.NewDecompressor(compressed)
}
