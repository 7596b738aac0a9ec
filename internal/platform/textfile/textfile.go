// Package textfile prepares the content of a file that a person has saved for a parser of UTF-8.
package textfile

import (
	"bytes"
	"errors"
)

// ErrWrongEncoding reports a file in an encoding with code units wider than a byte.
var ErrWrongEncoding = errors.New("the file is encoded as UTF-16 or UTF-32; save it as UTF-8")

// Decode returns content without its UTF-8 byte order mark, or ErrWrongEncoding.
func Decode(content []byte) ([]byte, error) {
	// Without a byte order mark, the first ASCII character of such a file has a zero byte.
	if start := content[:min(len(content), 2)]; string(start) == "\xff\xfe" || string(start) == "\xfe\xff" || bytes.IndexByte(start, 0) >= 0 {
		return nil, ErrWrongEncoding
	}
	return bytes.TrimPrefix(content, []byte("\ufeff")), nil
}
