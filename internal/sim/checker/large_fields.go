package checker

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/segmentio/asm/base64"
)

// placeholderPrefix is a value that no reply contains.
var placeholderPrefix = []byte(rand.Text())

// largeFields keeps the large base64 strings of a reply from encoding/json, which would take most of a client's time on them.
type largeFields struct {
	buffer []byte // backs values
	values [][]byte
}

// unmarshal is json.Unmarshal, except that a base64 string whose key ends in keySuffix may be replaced by the base64 of a
// placeholder. The caller must pass each such field to resolve. keySuffix must not be valid JSON outside of a string.
func (f *largeFields) unmarshal(body []byte, keySuffix string, reply any) error {
	f.buffer, f.values = slices.Grow(f.buffer[:0], len(body)), f.values[:0]
	separator, free := []byte(keySuffix+`":"`), f.buffer[:len(body)]
	var shortened []byte
	for {
		before, after, isFound := bytes.Cut(body, separator)
		length := bytes.IndexByte(after, '"')
		if !isFound || length < 0 {
			return json.Unmarshal(append(shortened, body...), reply)
		}
		shortened, body = append(append(shortened, before...), separator...), after
		// The decoder skips line breaks, which a JSON string must not contain.
		if sizeBytes, err := base64.StdEncoding.Decode(free, after[:length]); err == nil && base64.StdEncoding.EncodedLen(sizeBytes) == length {
			placeholder := binary.BigEndian.AppendUint32(slices.Clip(placeholderPrefix), uint32(len(f.values)))
			shortened = append(shortened, base64.StdEncoding.EncodeToString(placeholder)...)
			f.values, free, body = append(f.values, free[:sizeBytes:sizeBytes]), free[sizeBytes:], after[length:]
		}
	}
}

// resolve returns the value that a decoded field stands for, which is valid until the next unmarshal.
func (f *largeFields) resolve(field []byte) []byte {
	if index, isPlaceholder := bytes.CutPrefix(field, placeholderPrefix); isPlaceholder {
		return f.values[binary.BigEndian.Uint32(index)]
	}
	return field
}
