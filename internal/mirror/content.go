package mirror

import (
	"bufio"
	"bytes"
	"io"

	"ledgersync/internal/archive"
)

const gzipMagic = "\x1f\x8b"

// readContent calls verify with the uncompressed content of t.
//
// Content-Encoding: gzip on an .xdr.gz file may label the file's own
// compression or add a second layer. No record stream starts with the gzip
// magic number, so the inflated bytes tell which.
func readContent(t *transfer, request *Request, verify func(io.Reader) error) error {
	content := io.MultiReader(bytes.NewReader(t.prefix), t)
	isCompressed := request.File.Category != archive.CategoryHistory
	if t.progress.response.isGzipEncoded {
		decoder := archive.NewDecompressor(content)
		defer decoder.Close()
		decoded := bufio.NewReader(decoder)
		magic, _ := decoded.Peek(len(gzipMagic)) // The decoder's errors are sticky, so verify sees them.
		content, isCompressed = decoded, isCompressed && string(magic) == gzipMagic
	}
	if request.StartCopy != nil && isCompressed {
		content = io.TeeReader(content, request.StartCopy())
	} else if request.StartCopy != nil { // Content-Encoding was the file's own compression.
		compressor := archive.NewCompressor(request.StartCopy())
		defer compressor.Close()
		content = io.TeeReader(content, compressor)
	}
	if isCompressed {
		decompressor := archive.NewDecompressor(content)
		defer decompressor.Close()
		content = decompressor
	}
	return verify(content)
}
