package warehouse

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
)

// The footer of a file has the XXH64 of all its bytes, with checksumPlaceholder in place of that value.
// The checksums of Parquet cover only the content of pages.
const (
	checksumKey         = "ledgersync_checksum"
	checksumPrefix      = "xxh64:"
	checksumPlaceholder = checksumPrefix + "0000000000000000"
	// checksumTailBytes exceeds what follows the value: the rest of the footer, which has no content of rows.
	checksumTailBytes = 4096
)

// ErrDamaged reports a file that does not have its checksum.
var ErrDamaged = errors.New("the file does not have the checksum in its footer")

// checksumWriter passes a file to output, and fills in its checksum.
type checksumWriter struct {
	output io.Writer
	digest *xxhash.Digest
	// tail, once it is not nil, holds the writes back until finish.
	tail *bytes.Buffer
}

func (w *checksumWriter) Write(content []byte) (int, error) {
	_, _ = w.digest.Write(content) // never fails
	if w.tail != nil {
		return w.tail.Write(content)
	}
	return w.output.Write(content)
}

// finish calls writeFooter, which must write checksumPlaceholder and end the file.
func (w *checksumWriter) finish(writeFooter func() error) error {
	w.tail = new(bytes.Buffer)
	if err := writeFooter(); err != nil {
		return err
	}
	tail := w.tail.Bytes()
	copy(tail[bytes.LastIndex(tail, []byte(checksumPlaceholder)):], formatChecksum(w.digest))
	_, err := w.output.Write(tail)
	return err
}

func formatChecksum(digest *xxhash.Digest) string {
	return fmt.Sprintf("%s%016x", checksumPrefix, digest.Sum64())
}

// CheckFile reads the sizeBytes of a file. It returns ErrDamaged unless a Writer wrote exactly those, or else the error of content.
func CheckFile(content io.Reader, sizeBytes int64) error {
	digest, tail := xxhash.New(), make([]byte, min(sizeBytes, checksumTailBytes))
	if _, err := io.CopyN(digest, content, sizeBytes-int64(len(tail))); err != nil {
		return err
	}
	if _, err := io.ReadFull(content, tail); err != nil {
		return err
	}
	offset := bytes.LastIndex(tail, []byte(checksumPrefix))
	if offset < 0 || offset+len(checksumPlaceholder) > len(tail) {
		return ErrDamaged
	}
	expected := string(tail[offset:][:len(checksumPlaceholder)])
	copy(tail[offset:], checksumPlaceholder)
	_, _ = digest.Write(tail) // never fails
	if formatChecksum(digest) != expected {
		return ErrDamaged
	}
	return nil
}
