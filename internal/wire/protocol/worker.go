package protocol

import (
	"time"

	"ledgersync/internal/stellar/chain"
)

// LeaseStallTimeout is how long a lease may show no progress before its work is offered again. The lease keeps
// running, and the one that is further ahead stays. The timers of the scheduler and of a lease's reads derive from it.
const LeaseStallTimeout = 24 * HeartbeatInterval

// LeaseKind is the job that a lease assigns.
type LeaseKind string

// A worker runs all its leases at once: at most one LeaseFollow, its WorkerReport.ChunkSlots, one more, and its probes.
const (
	// LeaseReplay closes Range and uploads its segments. Range.First starts an
	// aligned range. If Range.Last does not end one, the last segment is short. A
	// lease of only a short segment may start after any checkpoint.
	LeaseReplay LeaseKind = "replay"
	// LeaseFollow is the open-ended chunk: Range.First starts an aligned range,
	// Range.Last is zero, and the worker anchors ledgers to the network itself.
	// Each short segment starts an aligned range or holds one ledger, so those of several followers form one chain.
	LeaseFollow LeaseKind = "follow"
	// LeaseWalk reads the header files of Range and returns their hashes.
	LeaseWalk LeaseKind = "walk"
	// LeaseProbe reads Lease.Probe and discards it. It reports the sources' present answers, and waits for no transient timeout.
	LeaseProbe LeaseKind = "probe"
)

// PartKind is a part of a checkpoint that sources supply.
type PartKind string

// Each part but PartHeaders is verified against the headers.
const (
	PartHeaders PartKind = "headers"
	PartContent PartKind = "content" // the transactions, or the meta if the engine needs that
	PartResults PartKind = "results"
	PartState   PartKind = "state"
	PartBucket  PartKind = "bucket"
)

// Part identifies input independently of the source that supplies it, and of the lease that needs it.
type Part struct {
	Kind PartKind
	// Anchor is the last needed ledger of the checkpoint. It is zero for a bucket that belongs to no start snapshot.
	Anchor chain.Anchor
	Bucket chain.Hash `json:",omitzero"` // for PartBucket
}

// IsOpenEnded reports whether a lease of kind k follows the tip.
func (k LeaseKind) IsOpenEnded() bool { return k == LeaseFollow }

// LeaseID is unique across epochs.
type LeaseID uint64

// Lease assigns a range to a worker. Leases are soft state: overlapping leases
// waste work but never change the result.
type Lease struct {
	ID    LeaseID
	Kind  LeaseKind
	Range chain.Range
	// Anchors is in ascending order. For LeaseReplay it holds Range.First-1
	// (unless that is 0), each checkpoint ledger in Range, and Range.Last. For
	// LeaseWalk it holds Range.Last if that hash is known, and is otherwise
	// empty. For LeaseFollow it holds the known ones of its first two aligned ranges.
	// Only the message that starts the lease has anchors.
	Anchors []chain.Anchor
	// MergeAnchors holds the anchored ledgers among bucketlist.ListProofCheckpoints(Range.First-1) and bucketlist.ListDeepCheckpoints.
	MergeAnchors []chain.Anchor
	// StitchedDigests is empty unless Range starts at or below the watermark. It then holds the content
	// digest at Range.First-1, at each stitched checkpoint ledger in Range, and at the watermark if that is in Range.
	// It omits each checkpoint ledger whose digest no member has.
	StitchedDigests map[chain.Sequence]chain.Hash
	// StitchedFingerprints holds the chain.Receipt.Fingerprints of the stitched ledgers from Range.First.
	StitchedFingerprints []byte `json:",omitempty"`
	// UnprovenStates holds, in ascending order, the last ledger of each stitched segment that precedes
	// a segment of Range and was cloned. Its state file may omit a pending merge, whose output the node then lacks.
	UnprovenStates []chain.Sequence `json:",omitempty"`
	// CloneSources supply headers, transactions and meta beside the mirrors.
	CloneSources []CloneSource `json:",omitempty"`
	// CloneDigests is what their meta must match.
	CloneDigests CloneDigests `json:",omitzero"`
	// MayBeShallow lets a LeaseFollow leave the deep levels to the stores. It then starts in seconds,
	// but must load a whole snapshot at their next change, for which no state file exists yet.
	MayBeShallow bool
	// AvoidMirrors lists the URLs, without credentials, that an unanchored walk
	// uses only if no other mirror answers.
	AvoidMirrors []string
	// RetryCheckpoint, if not zero, is a checkpoint that had no good copy. The
	// worker fetches its input first and fails before it loads a snapshot.
	RetryCheckpoint chain.Sequence
	// Probe is set for LeaseProbe.
	Probe *Part `json:",omitempty"`
	// ProbeRepeats is how many more times Probe is read, unless a read ends otherwise than the first.
	ProbeRepeats int `json:",omitempty"`
}

// WorkerCommand is a message from the coordinator to a worker.
type WorkerCommand struct {
	// Settings and Stores are sent before the first lease and when they change.
	Settings *Settings
	Stores   []StoreInfo
	// Leases starts each lease with a new ID and lowers Range.Last of the others.
	// A worker that has passed the new end stops at its next segment boundary.
	Leases []Lease
	// Clone starts each request whose range the worker is not cloning.
	Clone []CloneRequest
	// Cancel lists leases to abandon at once, without a Result.
	Cancel []LeaseID
	// Tip is the highest ledger that the coordinator has seen at any network endpoint, or 0.
	Tip chain.Sequence
	// StitchedLedger is the last ledger that the stores should serve.
	StitchedLedger chain.Sequence
	// NoWorkLeft is true while nothing remains to replay but the tip and
	// retries, and enough other workers stay. The worker may then exit.
	NoWorkLeft bool
}

// WorkerReport is a message from a worker to the coordinator. It is sent at
// least every HeartbeatInterval, and at once when a lease ends.
type WorkerReport struct {
	Hello *Hello // in the first message of a session
	// Leases has an element for each lease that the worker holds.
	Leases []LeaseProgress
	// Results reports each ended lease once.
	Results []LeaseResult
	// RetainedLedger is the last ledger of an engine session that the worker
	// keeps open without a lease, or 0. A lease that starts at the next ledger
	// continues that session and needs no snapshot.
	RetainedLedger chain.Sequence
	// Mirrors is sent when it has changed, at most once a second unless it has a demand, and with every Result.
	Mirrors []MirrorStats
	// VerifiedCheckpoint is the highest checkpoint whose header file the worker has verified.
	VerifiedCheckpoint chain.Sequence
	// Problems lists the errors that persist, such as a full disk.
	Problems []Problem
	// Warnings lists events since the last report that the worker has overcome, such as a ledger that it could not execute.
	Warnings []Problem
	Waits    WorkerWaits
	// ChunkSlots is the number of chunks that fill the cores of the worker. 0 counts as 1.
	ChunkSlots int
	Clone      CloneReport
	// Leaving is true after SIGTERM: the worker takes no more leases, and the coordinator ends the session.
	Leaving bool
	// ExitsWhenIdle is true if the worker acts on WorkerCommand.NoWorkLeft.
	ExitsWhenIdle bool
}

// WorkerWaits is the time that a worker's chunks have spent in each stage since the process started.
type WorkerWaits struct {
	Mirrors   time.Duration // waiting for headers and transactions
	Snapshots time.Duration // loading start snapshots
	Uploads   time.Duration // waiting for the segment writer and the stores
	Replay    time.Duration // in the engine
}

// LeaseProgress is the state of a running lease.
type LeaseProgress struct {
	ID    LeaseID
	Kind  LeaseKind
	Range chain.Range
	// Loading is true until the start snapshot is loaded.
	Loading bool
	// HasUnusualStart is true if the time of the load says nothing about that of another: the
	// stores first had to fetch their buckets, or the lease started again from a whole snapshot.
	HasUnusualStart bool
	// IsShallow is true once a session is open that leaves the deep levels to the stores.
	IsShallow bool
	// Replayed is the last closed ledger and Uploaded the last one up to which
	// every segment of the lease is on a store. Both start at Range.First-1.
	Replayed chain.Sequence
	Uploaded chain.Sequence
	// Activity grows whenever the lease fetches, closes, merges or uploads
	// anything. The coordinator detects stalls by it, never by elapsed time.
	Activity uint64
}

// Outcome is how a lease ended.
type Outcome string

// Lease outcomes. Before any failure is reported, the ledgers closed so far are
// uploaded, as a short segment if need be.
const (
	OutcomeDone        Outcome = "done"
	OutcomeNoGoodCopy  Outcome = "no_good_copy" // input that cannot be recomputed; File is set
	OutcomeBadSnapshot Outcome = "bad_snapshot" // the start snapshot or its header; File is set unless it is unsupported
	OutcomeUnsupported Outcome = "unsupported"  // engine.UnsupportedError; Ledger is set
	OutcomeDiverged    Outcome = "diverged"     // engine.DivergenceError with intact local files; Ledger is set
	OutcomeOtherDigest Outcome = "other_digest" // only the cause of a Halt: the ledgers do not have the configured content digest
	OutcomeLocalError  Outcome = "local_error"  // any fault that another attempt may not have; Party is set
)

// LeaseResult reports the end of a lease.
type LeaseResult struct {
	LeaseProgress
	Outcome Outcome
	Message string
	Party   Party          `json:",omitempty"` // who is responsible for OutcomeLocalError
	Ledger  chain.Sequence // the first ledger that could not be closed
	File    *FileFailure
	// Part is what File belongs to. It is nil if a probe cannot repeat the failure: the engine
	// has rejected the content, or a bucket has the wrong hash, which only its last byte shows.
	Part *Part
	// IsIntermittent is true for a LeaseProbe of which one read has passed and another has failed. Its Outcome is OutcomeDone.
	IsIntermittent bool        `json:",omitempty"`
	Walk           *WalkResult // for LeaseWalk, also after a failure
}

// BuildProblem returns the error that status lists for OutcomeLocalError at the worker with the name source.
func (r *LeaseResult) BuildProblem(source string) Problem {
	return Problem{Party: r.Party, Source: source, Message: r.Message}
}

// WalkResult is a chain of headers, linked from Range.Last of the lease down to
// First. It is proven only if its last hash is.
type WalkResult struct {
	// First is the lowest linked ledger: Range.First of the lease unless a file
	// had no good copy.
	First chain.Sequence
	// PreviousHash is the hash of ledger First-1.
	PreviousHash chain.Hash
	// Hashes holds each checkpoint ledger from First on and the lease's last
	// ledger, in ascending order.
	Hashes []chain.Anchor
	// Mirrors lists the URLs, without credentials, that served the files.
	Mirrors []string
}
