// Package clonesource reads stored history from another node, from a backup or
// from a directory of segment files, and proves it. Nothing that a source
// states is trusted. docs/backup.md describes the checks, and docs/format.md the layouts.
package clonesource

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// ErrWrongData reports content that fails a check. Like fs.ErrNotExist it is a
// definite answer; a source may recover from any other error.
var ErrWrongData = errors.New("wrong data")

func newWrongDataError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrWrongData, fmt.Errorf(format, arguments...))
}

// Files supplies segment files and bucket objects. It is safe for concurrent
// use. An error matches fs.ErrNotExist if the file is absent.
type Files interface {
	// OpenSegment returns the longest segment that starts at ledgers.First, if it includes ledgers.Last.
	OpenSegment(ctx context.Context, ledgers chain.Range) (content io.ReadCloser, sizeBytes int64, err error)
	// OpenObject returns a bucket object from offset, and its whole size.
	OpenObject(ctx context.Context, id segment.ObjectID, offset int64) (content io.ReadCloser, sizeBytes int64, err error)
}

// Origin is Files with the parts of other segments that their checks need, which are also the input of replay.
type Origin interface {
	Files
	// ReadFile is a FileReader. It also returns a small bucket of the state of file.Checkpoint, uncompressed.
	ReadFile(ctx context.Context, file archive.File) ([]byte, error)
	// ReadMeta is a MetaReader.
	ReadMeta(ctx context.Context, ledgers chain.Range, visit func(meta []byte) error) error
}

// Source is a node or a backup.
type Source interface {
	Origin
	// String returns the URL without credentials or keys. Only that of a backup can be opened again.
	String() string
	// GetArchiveURL returns the URL, with credentials, of a mirror that has at least the source's header files.
	GetArchiveURL() string
	GetManifest(ctx context.Context) (*Manifest, error)
	// ListRunningDigests returns the running digest of the last ledger that ledgers has of each checkpoint.
	ListRunningDigests(ctx context.Context, ledgers chain.Range) ([]chain.Hash, error)
}

// IsNodeURL reports whether location, a source or its archive, is a node and not a backup.
func IsNodeURL(location string) bool {
	scheme := objectstore.GetScheme(location)
	return scheme == "http" || scheme == "https"
}

// AreAllBackups reports whether each of mirrors is the archive of a backup.
func AreAllBackups(mirrors []protocol.MirrorConfig) bool {
	return !slices.ContainsFunc(mirrors, func(config protocol.MirrorConfig) bool { return !config.IsCloneSource || IsNodeURL(config.URL) })
}

// Open returns the source at an http or https URL of a node, whose password is
// its token, or at a location of a backup. It does no I/O.
func Open(location string) (Source, error) {
	if IsNodeURL(location) {
		return openNode(location)
	}
	switch scheme := objectstore.GetScheme(location); scheme {
	case "", "file", "s3", "gs":
		store, err := objectstore.Open(location)
		if err != nil {
			return nil, err
		}
		if bucket, isBucket := store.(*objectstore.S3); isBucket {
			bucket.RetryTimeout = time.Second // A clone retries by itself, and may have another source.
			bucket.StallTimeout = stallTimeout
		}
		return NewBackup(store), nil
	default:
		return nil, fmt.Errorf("the URL scheme %s is not supported; give the http or https URL of a node, "+
			"or the directory, s3 or gs URL of a backup", scheme)
	}
}

// Point is the state of a chain after one ledger.
type Point struct {
	Ledger        chain.Sequence `json:"ledger"`
	HeaderHash    chain.Hash     `json:"header_hash"`
	ContentDigest chain.Hash     `json:"content_digest"`
}

// Manifest is what a source states about itself.
type Manifest struct {
	Identity protocol.Identity `json:"identity"`
	// End is the last ledger that it holds. It holds every earlier one too.
	End Point `json:"end"`

	// NodeID is equal among the stores of one node. Stores lists the HOST:PORT of their query endpoints, as far as they are not on loopback.
	NodeID string   `json:"node_id,omitempty"`
	Stores []string `json:"stores,omitempty"`
	// StoreName is the name of the store that answers, from which follows what it is likely to hold.
	StoreName string `json:"store_name,omitempty"`

	// Target is the ledger that the latest run of a backup was writing up to. Files up to it may be present.
	Target Point `json:"target,omitzero"`
	// ShortSegments lists the segments of a backup that do not fill their aligned range.
	ShortSegments []chain.Range `json:"short_segments,omitempty"`
	// Objects lists the IDs of the bucket objects that a backup is known to need, so that a later run notices a deleted one.
	Objects []string `json:"objects,omitempty"`
	// ObjectsEnd is the ledger up to which Objects is complete.
	ObjectsEnd chain.Sequence `json:"objects_end,omitempty"`
	// ObjectsDigest covers both, and the sizes of the full segments from which Objects was taken. Without a match, a run reads the segments instead.
	ObjectsDigest chain.Hash `json:"objects_digest,omitzero"`
}

func (m *Manifest) validate() error {
	size := m.Identity.SegmentSize
	switch {
	case m.Identity.FormatVersion > protocol.FormatVersion:
		return newWrongDataError("it has format version %d, and this build reads up to %d; upgrade ledgersync", m.Identity.FormatVersion, protocol.FormatVersion)
	case size <= 0 || size > segment.MaxLedgerCount || size%chain.CheckpointLedgers != 0 || m.End.Ledger > trust.MaxLedger:
		return newWrongDataError("its manifest states segments of %d ledgers up to ledger %d", size, m.End.Ledger)
	}
	return nil
}

// CheckIdentity returns an error unless a node of identity can store the source's segments.
func (m *Manifest) CheckIdentity(identity protocol.Identity) error {
	switch other := m.Identity; {
	case other.Passphrase != identity.Passphrase:
		return newWrongDataError("it holds another chain: its passphrase is %.200q, expected %q", other.Passphrase, identity.Passphrase)
	case other.SegmentSize != identity.SegmentSize:
		return newWrongDataError("its segments have %d ledgers and this node's have %d; create the node with --segment-ledgers %[1]d", other.SegmentSize, identity.SegmentSize)
	case engine.GetCapabilities(other.Engine) != engine.GetCapabilities(identity.Engine):
		return newWrongDataError("it was synced with --engine %.20q and this node with %q; create the node with the same engine", other.Engine, identity.Engine)
	}
	return nil
}

// ListDigestLedgers returns the last ledger that ledgers has of each checkpoint.
func ListDigestLedgers(ledgers chain.Range) (sequences []chain.Sequence) {
	for first := ledgers.First; first <= ledgers.Last; first = first.Checkpoint() + 1 {
		sequences = append(sequences, min(first.Checkpoint(), ledgers.Last))
	}
	return sequences
}

// maxDigestRequests is the number of pages of running digests that are read at once.
const maxDigestRequests = 16

// readDigestPages implements Source.ListRunningDigests with one call of readPage for the part of ledgers in each page.
func readDigestPages(ctx context.Context, ledgers chain.Range, pageSize chain.SegmentSize, readPage func(context.Context, chain.Range) ([]chain.Hash, error)) ([]chain.Hash, error) {
	digests := make([]chain.Hash, len(ListDigestLedgers(ledgers)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDigestRequests)
	for first := ledgers.First; first <= ledgers.Last; {
		page := chain.Range{First: first, Last: min(pageSize.Range(pageSize.Index(first)).Last, ledgers.Last)}
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			listed, err := readPage(ctx, page)
			copy(digests[page.First.CheckpointIndex()-ledgers.First.CheckpointIndex():], listed)
			return err
		})
		first = page.Last + 1
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return digests, nil
}

// CheckRunningDigests returns nil if digests, as ListRunningDigests gives them from ledger 1,
// yield the content digest expected. Each of them then proves the meta of its checkpoint.
func CheckRunningDigests(digests []chain.Hash, expected chain.Anchor) error {
	var actual chain.Hash
	for _, running := range digests {
		actual = chain.ComputeContentDigest(actual, running)
	}
	if actual != expected.Hash || len(digests) != expected.Ledger.CheckpointIndex()+1 {
		return newWrongDataError("its content digest at ledger %d is %s, expected %s", expected.Ledger, actual, expected.Hash)
	}
	return nil
}
