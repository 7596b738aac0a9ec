// Package engine defines how a worker turns anchored input into closed ledgers.
// The subpackages implement it; nothing outside them knows transaction semantics.
package engine

import (
	"context"
	"fmt"
	"io"
	"strings"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Engine names, as given to --engine.
const (
	NameReplay = "replay"
	NameMeta   = "meta"
	NameNone   = "none"
)

// ListNames returns the names of the engines, the default first.
func ListNames() []string { return []string{NameReplay, NameMeta, NameNone} }

// ComputesState reports whether the named engine keeps the bucket list. It then loads
// snapshots, closes single ledgers and can follow the tip. Otherwise it copies whole checkpoints.
func ComputesState(name string) bool { return name != NameNone }

// RequiresMetaSource reports whether the named engine closes every ledger from outside meta.
func RequiresMetaSource(name string) bool { return name == NameMeta }

// GetCapabilities returns what the segments of the named engine can answer.
func GetCapabilities(name string) chain.Capabilities {
	if name == NameNone {
		return 0
	}
	return chain.CapabilityMeta
}

// Source supplies archive data that is proven against anchored headers. It
// retries and fails over by itself and is safe for concurrent use. Engines
// return its errors wrapped with %w.
type Source interface {
	// GetState returns a state file of the checkpoint ledger whose bucket list
	// hash equals checkpoint.StateHash. Its pending merges are clear unless this
	// node's replay computed them. Its other fields are not proven.
	GetState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error)
	// GetResults sets Results in ledgers, consecutive anchored ledgers of one checkpoint.
	GetResults(ctx context.Context, ledgers []chain.Ledger) error
	// GetBucket calls consume with the uncompressed content of a bucket. The
	// reader returns io.EOF only after the content matched hash; after any
	// other read error consume discards its output and may be called again.
	GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error
}

// DeepProvider is implemented by a Source that can stand in for the deep levels of a snapshot,
// for an engine that can tell which entries a ledger will read. A session that uses it
// fails with bucketlist.ErrDeepUnavailable where only one with a whole snapshot can go on.
type DeepProvider interface {
	// GetDeepOptions returns nil if the session from start, a verified state file, should hold every level.
	GetDeepOptions(ctx context.Context, start *archive.State) (*bucketlist.DeepOptions, error)
}

// MetaSource supplies LedgerCloseMeta from outside. It retries and fails over by
// itself and is safe for concurrent use.
type MetaSource interface {
	// HasSources reports whether any source is configured, and whether any is trusted.
	HasSources() (hasAny, hasTrusted bool)
	// HasNetwork reports whether network endpoints are asked too. They retain only recent ledgers, and are no source for HasSources.
	HasNetwork() bool
	// FindMeta calls request.Accept with the copy of one source after another, until it returns nil.
	FindMeta(ctx context.Context, request MetaRequest) error
	// ListCopies returns each source's copy of ledgers, which are consecutive and of one checkpoint.
	ListCopies(ctx context.Context, ledgers []chain.Ledger) []MetaCopy
}

// MetaCopy is the meta that one source has for some ledgers.
type MetaCopy struct {
	Source string
	// Ledgers have well-formed Meta of any version. After Err, any of them may have none.
	Ledgers []chain.Ledger
	Err     error
}

// MetaRequest asks for the meta of one ledger.
type MetaRequest struct {
	// Ledger is anchored. Only its header fields are read.
	Ledger *chain.Ledger
	// OnlyTrusted restricts the request to the sources that the operator trusts.
	OnlyTrusted bool
	// IsUnproven means that the state before Ledger may itself be wrong, so no source is blamed for a copy that Accept refuses.
	IsUnproven bool
	// Rejection, if not nil, is what was wrong with the copy that the source supplied before.
	Rejection *InvalidMetaError
	// Accept receives Ledger with well-formed Meta of any version. An error other than an
	// *InvalidMetaError ends the request and is returned as it is.
	Accept func(candidate *chain.Ledger) error
}

// InvalidMetaError reports meta whose changes do not lead from the previous state to the anchored header, or contradict its results.
type InvalidMetaError struct {
	Ledger chain.Sequence
	Detail string
	// StateHash is the bucket list hash that the changes give. It is zero unless that hash is what is wrong.
	StateHash chain.Hash
}

func (e *InvalidMetaError) Error() string {
	return fmt.Sprintf("the meta of ledger %d is not proven: %s", e.Ledger, e.Detail)
}

// Engine opens sessions. It is safe for concurrent use.
type Engine interface {
	// Open loads the snapshot of start, an anchored checkpoint ledger of which
	// only the header fields are set. With a nil start, the session's first
	// input ledger is genesis. ctx bounds only the call.
	Open(ctx context.Context, start *chain.Ledger) (Session, error)
}

// Preparer is implemented by an Engine that can do a part of its work without the state.
type Preparer interface {
	// PrepareInput records the result in ledgers, which are anchored input. They close as without it, at a lower cost.
	// It reports false if the engine has no such work for their protocol.
	PrepareInput(ledgers []chain.Ledger) bool
}

// Session closes consecutive ledgers. It is not safe for concurrent use.
type Session interface {
	// Advance closes input: consecutive anchored ledgers of one checkpoint that
	// follow the last closed ledger. Every returned ledger has the anchored
	// hash, and all its signatures are checked. horizon is the last ledger that
	// the caller expects to close; it only limits background work.
	//
	// The caller owns the batch and may use it during later calls and after
	// Close. With an error the batch holds the ledgers closed before it, and
	// only Close may follow.
	Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error)
	Close()
}

// GroupAdvancer is implemented by a Session that closes several checkpoints at a lower cost together.
type GroupAdvancer interface {
	// AdvanceGroup has the effect of Advance on each of inputs, none of which is
	// empty, up to the first error. It returns no empty batch.
	AdvanceGroup(ctx context.Context, inputs [][]chain.Ledger, horizon chain.Sequence) ([]chain.Batch, error)
}

// Prefetcher is implemented by a Session that fetches data for each input.
type Prefetcher interface {
	// Prefetch announces the input of a later call of Advance and does not
	// block. It ignores input that does not follow the last ledger announced
	// or closed, so the caller may repeat announcements.
	// The fetches carry the values of ctx, but only the session ends them.
	Prefetch(ctx context.Context, input []chain.Ledger)
}

// Announcer is implemented by a Session that works ahead on its input, in any division.
type Announcer interface {
	// Announce is like Prefetcher.Prefetch, but the caller may close fewer ledgers at a time.
	Announce(input []chain.Ledger)
}

const metaSourceAdvice = "; give --meta-source URL to prove its meta instead"

// DescribeFailure returns the message of a failure of execution, without the advice to give a meta source.
func DescribeFailure(err error) string {
	message, _, _ := strings.Cut(err.Error(), metaSourceAdvice)
	return message
}

// UnsupportedError reports a protocol version or feature that an engine does not implement.
type UnsupportedError struct {
	Ledger  chain.Sequence
	Feature string // such as "protocol 22" or "operation ManageSellOffer"
}

func (e *UnsupportedError) Error() string {
	return fmt.Sprintf("ledger %d uses %s, which the replay engine does not implement", e.Ledger, e.Feature) + metaSourceAdvice + ", or use --engine none"
}

// DivergenceError reports that replay of anchored input did not produce the anchored header.
type DivergenceError struct {
	Ledger chain.Sequence
	Detail string // the header fields that differ, with expected and actual values
	// HasAnchoredResults is true if the transactions had the results that the header states.
	HasAnchoredResults bool
}

func (e *DivergenceError) Error() string {
	return fmt.Sprintf("replay of ledger %d diverged from the anchored header: %s", e.Ledger, e.Detail) + metaSourceAdvice
}
