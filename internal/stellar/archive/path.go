// Package archive implements the Stellar history archive format for every
// protocol version: paths, state files, record streams, hash rules, and the
// conversion between archive files and canonical [chain.Ledger] values.
//
// Readers treat their input as untrusted: they bound its size, verify it by
// hash and normalize the bytes that no hash covers. Writers are deterministic.
// All functions are safe for concurrent use.
package archive

import (
	"fmt"
	"strconv"
	"strings"

	"ledgersync/internal/stellar/chain"
)

// Category is a top-level directory of an archive.
type Category string

// The categories of an archive. The optional scp directory is not used.
const (
	CategoryHistory      Category = "history"
	CategoryLedger       Category = "ledger"
	CategoryTransactions Category = "transactions"
	CategoryResults      Category = "results"
	CategoryBucket       Category = "bucket"
)

// RootStatePath is the path of the state file of the newest checkpoint.
const RootStatePath = ".well-known/stellar-history.json"

// File identifies an immutable archive file.
type File struct {
	Category   Category
	Checkpoint chain.Sequence // zero for a bucket
	Bucket     chain.Hash     // set only for a bucket
}

// Path returns the slash-separated path of f, relative to the archive root.
func (f File) Path() string {
	if f.Category == CategoryBucket {
		return GetBucketPath(f.Bucket)
	}
	return GetCheckpointPath(f.Category, f.Checkpoint)
}

// GetCheckpointPath returns the path of the file of category for the
// checkpoint that contains ledger.
func GetCheckpointPath(category Category, ledger chain.Sequence) string {
	return formatPath(category, fmt.Sprintf("%08x", uint32(ledger.Checkpoint())))
}

// GetBucketPath returns the path of the bucket with the given hash.
func GetBucketPath(hash chain.Hash) string { return formatPath(CategoryBucket, hash.String()) }

func formatPath(category Category, digits string) string {
	extension := ".xdr.gz"
	if category == CategoryHistory {
		extension = ".json"
	}
	return string(category) + "/" + digits[0:2] + "/" + digits[2:4] + "/" + digits[4:6] + "/" +
		string(category) + "-" + digits + extension
}

// ParsePath is the inverse of [File.Path]. It reports false for every other
// path, including [RootStatePath].
func ParsePath(path string) (File, bool) {
	directory, _, _ := strings.Cut(path, "/")
	_, name, _ := strings.Cut(path, "-")
	digits, _, _ := strings.Cut(name, ".")
	file := File{Category: Category(directory)}
	var err error
	switch file.Category {
	case CategoryBucket:
		file.Bucket, err = chain.ParseHash(digits)
	case CategoryHistory, CategoryLedger, CategoryTransactions, CategoryResults:
		var checkpoint uint64
		checkpoint, err = strconv.ParseUint(digits, 16, 32)
		file.Checkpoint = chain.Sequence(checkpoint)
	default:
		return File{}, false
	}
	if err != nil || file.Path() != path {
		return File{}, false
	}
	return file, true
}
