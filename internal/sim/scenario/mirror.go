package scenario

import "reflect"

// Mirror describes one archive server. The zero value is a fast, correct mirror.
type Mirror struct {
	MegabitsPerSecond   float64 `json:"mbit_s,omitempty"` // shared by all responses; 0: unlimited
	LatencyMilliseconds float64 `json:"latency_ms,omitempty"`
	LagCheckpoints      int     `json:"lag_checkpoints,omitempty"`
	// ForkFrom is the fraction of the chain from which the mirror serves a
	// different, self-consistent chain; nil for the true chain.
	ForkFrom *float64 `json:"fork_from,omitempty"`
	// Faults maps a kind to the fraction of files or requests that it affects.
	Faults map[FaultKind]float64 `json:"faults,omitempty"`

	// MaxConcurrentRequests is the concurrency above which the reply is 429; 0: unlimited.
	MaxConcurrentRequests int `json:"max_concurrent_requests,omitempty"`
	// OmitRetryAfter removes the Retry-After header from 429 and 503 replies.
	OmitRetryAfter bool `json:"omit_retry_after,omitempty"`
	// RootState is "", RootStateFrozen or RootStateAlternating.
	RootState string `json:"root_state,omitempty"`
	// Cached404Milliseconds is how long a 404 is repeated after it was first
	// given. The newest checkpoint at start-up begins with a cached 404.
	Cached404Milliseconds int `json:"cached_404_ms,omitempty"`
	// Outages are the periods in which every connection is reset.
	Outages []Outage `json:"outages,omitempty"`
	// MissingShard, if set, is [index, count]: the mirror lacks every file whose path
	// hashes to index modulo count. Mirrors with different indexes complement each other.
	MissingShard []int `json:"missing_shard,omitempty"`
}

// maxHealthyLatencyMilliseconds is the highest latency that is no fault.
const maxHealthyLatencyMilliseconds = 100

func (m Mirror) hasFaults() bool {
	if len(m.Faults) > 0 || m.LatencyMilliseconds > maxHealthyLatencyMilliseconds {
		return true
	}
	return !reflect.DeepEqual(m, Mirror{LatencyMilliseconds: m.LatencyMilliseconds, Faults: m.Faults})
}

// Values of Mirror.RootState.
const (
	RootStateFrozen      = "frozen"
	RootStateAlternating = "alternating"
)

// Outage is a period measured from the first request that the mirror receives.
type Outage struct {
	StartMilliseconds    int `json:"start_ms"`
	DurationMilliseconds int `json:"duration_ms"`
}

// FaultKind names a mirror fault.
type FaultKind string

// Faults that are permanent for a file.
const (
	FaultMissing         FaultKind = "missing"
	FaultTruncated       FaultKind = "truncated"
	FaultBitFlip         FaultKind = "bit_flip"
	FaultEmpty           FaultKind = "empty"
	FaultHTML200         FaultKind = "html_200"
	FaultWrongCheckpoint FaultKind = "wrong_checkpoint"
	FaultTampered        FaultKind = "tampered"
	FaultRecompressed    FaultKind = "recompressed"
	FaultHalfFile        FaultKind = "half_file"
	FaultEmptyGzip       FaultKind = "empty_gzip"
	FaultHTML403         FaultKind = "html_403"
	FaultHTML500         FaultKind = "html_500"
	FaultContentEncoding FaultKind = "content_encoding"
	FaultRedirect        FaultKind = "redirect"
	FaultGzipBomb        FaultKind = "gzip_bomb"
	FaultHugeRecord      FaultKind = "huge_record"
)

// Faults that are drawn for each request.
const (
	FaultStall            FaultKind = "stall"
	FaultTrickle          FaultKind = "trickle"
	FaultHTTP429          FaultKind = "http_429"
	FaultHTTP503          FaultKind = "http_503"
	FaultReset            FaultKind = "reset"
	FaultSilence          FaultKind = "silence"
	FaultOneBytePerSecond FaultKind = "one_byte_per_second"
	FaultResetLargeBucket FaultKind = "reset_large_bucket"
)

// PermanentFaults lists the kinds that are permanent for a file. A file has at
// most one, so their fractions sum to at most 1. The order is part of the
// assignment of faults to files.
var PermanentFaults = []FaultKind{
	FaultMissing, FaultTruncated, FaultBitFlip, FaultEmpty, FaultHTML200, FaultWrongCheckpoint,
	FaultTampered, FaultRecompressed, FaultHalfFile, FaultEmptyGzip, FaultHTML403, FaultHTML500,
	FaultContentEncoding, FaultRedirect, FaultGzipBomb, FaultHugeRecord,
}

// RequestFaults lists the kinds that are drawn for each request. A request has
// at most one, so their fractions sum to at most 1.
var RequestFaults = []FaultKind{
	FaultStall, FaultTrickle, FaultHTTP429, FaultHTTP503, FaultReset, FaultSilence,
	FaultOneBytePerSecond, FaultResetLargeBucket,
}

// IsHarmless reports whether a correct client obtains the true content despite the fault.
func (k FaultKind) IsHarmless() bool {
	return k == FaultRecompressed || k == FaultContentEncoding || k == FaultRedirect
}
