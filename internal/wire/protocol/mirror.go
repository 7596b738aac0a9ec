package protocol

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// MirrorConfig is one archive mirror or meta source. A zero cap means the default.
type MirrorConfig struct {
	URL string `toml:"url"` // may contain credentials
	// MaxConcurrency caps the requests in flight from one process.
	MaxConcurrency int `toml:"max_concurrency,omitempty"`
	// MaxClusterConcurrency caps the requests in flight from all workers and stores.
	MaxClusterConcurrency int `toml:"max_cluster_concurrency,omitempty" json:",omitempty"`
	// WithheldRequestCount is the part of MaxClusterConcurrency that the process which receives Settings may not use.
	WithheldRequestCount int `toml:"-" json:",omitempty"`
	// MaxMbitPerSecond caps the bandwidth: of the cluster in configuration, and
	// of the receiving process in Settings.
	MaxMbitPerSecond float64 `toml:"max_mbit_s,omitempty"`
	// MaxBucketMiB caps the size of a bucket from this mirror, compressed or not. No hash covers that size.
	MaxBucketMiB int `toml:"max_bucket_mb,omitempty" json:",omitempty"`
	// IsCloneSource marks the archive of a node or backup that is cloned. It is asked first for header files and last for others.
	IsCloneSource bool `toml:"-"`
	// IsAdded marks a mirror that a command has added or changed, which the flags of sync do not remove.
	IsAdded bool `toml:"-" json:",omitempty"`
	// IsTrusted applies to a meta source: its meta is accepted where the state cannot be recomputed from it.
	IsTrusted bool `toml:"trusted,omitempty"`
	// LedgersPerBatch and BatchesPerPartition apply to a meta source that is a data lake without a manifest.
	LedgersPerBatch     uint32 `toml:"ledgers_per_batch,omitempty"`
	BatchesPerPartition uint32 `toml:"batches_per_partition,omitempty"`
}

// HasLayout reports whether c states the layout of a data lake.
func (c MirrorConfig) HasLayout() bool { return c.LedgersPerBatch > 0 || c.BatchesPerPartition > 0 }

// KindMetaSource is the MirrorStats.Kind of a source of LedgerCloseMeta.
const KindMetaSource = "meta_source"

// MirrorStats counts the use of one mirror since the process started.
type MirrorStats struct {
	URL             string `json:"url"`            // without credentials
	Kind            string `json:"kind,omitempty"` // empty for an archive mirror
	Requests        uint64 `json:"requests"`
	BytesFetched    uint64 `json:"bytes_fetched"`
	FilesVerified   uint64 `json:"files_verified"`
	PiecesFetched   uint64 `json:"pieces_fetched"` // parts of large files, which no single mirror completes
	TransientErrors uint64 `json:"transient_errors"`
	RejectedCount   uint64 `json:"rejected_count"` // files that were missing or failed verification
	// RejectedFiles holds the most recent of them, at most MaxRejectedFiles.
	RejectedFiles []RejectedFile `json:"rejected_files"`
	LastError     string         `json:"last_error,omitempty"` // of the latest transient error
	// DemandMbitPerSecond is the part of the mirror's max_mbit_s that the process could use now. It is 0 without such a cap.
	DemandMbitPerSecond float64 `json:"-" cbor:"demand,omitempty"`
	// RequestUse is zero without a max_cluster_concurrency.
	RequestUse RequestUse `json:"-" cbor:"request_use,omitzero"`
}

// RequestUse is the present part of one process in a mirror's max_cluster_concurrency.
type RequestUse struct {
	// Share is the number of requests that it may have in flight. After a decrease, InFlight may still exceed it.
	Share, InFlight int
	// Demand is the number that it could have in flight.
	Demand int
}

// MaxRejectedFiles limits MirrorStats.RejectedFiles.
const MaxRejectedFiles = 100

// RejectedFile is a file that a mirror lacks or serves with wrong content.
type RejectedFile struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// AnswerKind classifies a mirror's failure to supply a file.
type AnswerKind string

// Only AnswerMissing and AnswerInvalid are definite.
const (
	AnswerMissing   AnswerKind = "missing"
	AnswerInvalid   AnswerKind = "invalid"
	AnswerTransient AnswerKind = "transient"
)

// MirrorAnswer is why one mirror did not supply a good copy.
type MirrorAnswer struct {
	URL    string     `json:"url"` // without credentials
	Kind   AnswerKind `json:"kind"`
	Reason string     `json:"reason"`
}

// FileFailure describes a file of which no mirror has a good copy.
type FileFailure struct {
	Path string `json:"path"` // relative to the archive root
	// Range is the file's checkpoint. It is zero for a bucket.
	Range   chain.Range    `json:"range"`
	Answers []MirrorAnswer `json:"mirrors"`
	// VerifiedCheckpoint is the highest checkpoint that was known to be published before the
	// mirrors were asked. The scheduler sets it.
	VerifiedCheckpoint chain.Sequence `json:"-"`
}

// HasAnswer reports whether some mirror gave an answer of kind.
func (f *FileFailure) HasAnswer(kind AnswerKind) bool {
	return slices.ContainsFunc(f.Answers, func(answer MirrorAnswer) bool { return answer.Kind == kind })
}
