package archive

import "errors"

// Limits on untrusted input. Each is well above the sizes on the public network.
const (
	// MaxStateBytes bounds a state file.
	MaxStateBytes = 1 << 20
	// MaxHeaderRecordBytes bounds one header record.
	MaxHeaderRecordBytes = 16 << 10
	// MaxLedgerBytes bounds the meta of one ledger, and its record in a transactions or results file, from every kind of source.
	MaxLedgerBytes = 512 << 20
	// LargeLedgerBytes is the size above which a process reads one ledger at a time.
	LargeLedgerBytes = 64 << 20
	// MinCompactedBytes is the size from which meta loses what the node discards as soon as it is read.
	MinCompactedBytes = 8 << 20
	// MaxRecordBytes bounds every other record.
	MaxRecordBytes = 64 << 20
	// MaxCheckpointFileBytes bounds a transactions or results file, compressed or not.
	MaxCheckpointFileBytes = 2 << 30
	// MaxBucketBytes bounds a bucket, compressed or not, as stellar-core does.
	MaxBucketBytes = 100 << 30
	// MaxCompressionRatio bounds inflated over compressed bytes, and the
	// inverse, for the part of a gzip stream beyond RatioAllowanceBytes. Real buckets have 2 to 5.
	MaxCompressionRatio = 32
	// RatioAllowanceBytes is the size that is exempt from MaxCompressionRatio.
	RatioAllowanceBytes = 64 << 20
)

var (
	// ErrHashMismatch reports content that does not have the expected hash.
	ErrHashMismatch = errors.New("hash mismatch")
	// ErrLimitExceeded reports input beyond one of the limits of this package.
	ErrLimitExceeded = errors.New("size limit exceeded")
)

// GetMaxFileBytes returns the limit on the size of a file of category.
func GetMaxFileBytes(category Category) int64 {
	switch category {
	case CategoryBucket:
		return MaxBucketBytes
	case CategoryTransactions, CategoryResults:
		return MaxCheckpointFileBytes
	default:
		return 2 * MaxStateBytes
	}
}
