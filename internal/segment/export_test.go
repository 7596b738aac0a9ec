package segment

// Sizes that the corruption tests need.
const (
	PageBytes     = pageBytes
	ChecksumBytes = checksumBytes
	HeaderBytes   = headerBytes
)

// RewriteChecksums makes every page of file verify, whatever its content.
func RewriteChecksums(file []byte) {
	if len(file) < headerBytes {
		return
	}
	first := parseIdentity(file).First
	for start := 0; start+checksumBytes < len(file); start += pageBytes {
		end := min(start+pageBytes, len(file)) - checksumBytes
		byteOrder.PutUint32(file[end:], computePageChecksum(file[start:end], first, int64(start/pageBytes)))
	}
}

// IsInMeta exposes isInMeta.
var IsInMeta = isInMeta
