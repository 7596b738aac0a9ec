package segment

import "testing"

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

// Functions under test.
var (
	IsMergeOfPrevious = (*BucketInfo).isMergeOfPrevious
	IsInMeta          = isInMeta
	CompressBlock     = compressBlock
	DecompressBlock   = decompressBlock
)

// SetMaxDeferredBytes changes the limit until the end of a test that is not parallel.
func SetMaxDeferredBytes(t *testing.T, limitBytes int64) {
	previous := maxDeferredBytes
	maxDeferredBytes = limitBytes
	t.Cleanup(func() { maxDeferredBytes = previous })
}

// SetTargetStructuredBytes changes the size of blocks until the end of a test that is not parallel.
func SetTargetStructuredBytes(t *testing.T, sizeBytes int) {
	previous := targetStructuredBytes
	targetStructuredBytes = sizeBytes
	t.Cleanup(func() { targetStructuredBytes = previous })
}
