package query

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// A cursor that carries a sum ends with a checksum of itself and of its subject, which names what is summed. Otherwise a truncated
// cursor, or that of another asset or holder, would give a wrong amount. The checksum does not authenticate the cursor.

func appendCursorChecksum(cursor, subject string) string {
	return fmt.Sprintf("%s-%08x", cursor, crc32.ChecksumIEEE([]byte(subject+" "+cursor)))
}

// removeCursorChecksum is the inverse of appendCursorChecksum.
func removeCursorChecksum(cursor, subject string) (string, error) {
	content := cursor[:max(strings.LastIndexByte(cursor, '-'), 0)]
	if appendCursorChecksum(content, subject) != cursor {
		return "", newCursorError(cursor)
	}
	return content, nil
}
