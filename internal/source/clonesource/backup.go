package clonesource

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// The layout of a backup, beside the header files of an archive.
const (
	ManifestKey      = "backup.json"
	SegmentDirectory = "segments"
	ObjectDirectory  = "objects"
	// DigestPageSize is the ledgers of one file of running digests.
	DigestPageSize chain.SegmentSize = 1024 * chain.CheckpointLedgers

	hashBytes = len(chain.Hash{})
)

// ErrUnlistedSegment reports ledgers for which a backup's manifest has no segment. It matches fs.ErrNotExist.
var ErrUnlistedSegment = fmt.Errorf("the manifest does not list it: %w", fs.ErrNotExist)

// GetSegmentKey returns the key of a segment in a backup.
func GetSegmentKey(ledgers chain.Range) string {
	return fmt.Sprintf("%s/%04d/%010d-%010d.segment", SegmentDirectory, ledgers.First/1_000_000, ledgers.First, ledgers.Last)
}

// ParseSegmentKey is the inverse of GetSegmentKey.
func ParseSegmentKey(key string) (ledgers chain.Range, isSegment bool) {
	_, err := fmt.Sscanf(path.Base(key), "%d-%d.segment", &ledgers.First, &ledgers.Last)
	return ledgers, err == nil && ledgers.First > 0 && ledgers.Count() > 0 && GetSegmentKey(ledgers) == key
}

// GetObjectKey returns the key of a bucket object in a backup.
func GetObjectKey(id segment.ObjectID) string { return ObjectDirectory + "/" + id.String() + ".bucket" }

// GetDigestKey returns the key of the file with the running digests of the checkpoints of a page.
func GetDigestKey(pageIndex int) string { return fmt.Sprintf("digests/%06d.digests", pageIndex) }

// Backup is the files that package backup writes.
type Backup struct {
	objectstore.Store
	manifest atomic.Pointer[Manifest] // the latest that was read
}

// NewBackup returns the backup in store.
func NewBackup(store objectstore.Store) *Backup { return &Backup{Store: store} }

// GetArchiveURL implements Source.
func (b *Backup) GetArchiveURL() string { return b.String() }

// GetManifest implements Source. The error matches fs.ErrNotExist if there is no backup.
func (b *Backup) GetManifest(ctx context.Context) (*Manifest, error) {
	manifest, err := b.readManifest(ctx)
	if err != nil {
		return nil, err
	}
	b.manifest.Store(manifest)
	return manifest, nil
}

// useManifest passes the manifest to use. A later run of the backup replaces short
// segments, so it reads the manifest again before it reports one as absent.
func (b *Backup) useManifest(ctx context.Context, use func(*Manifest) error) error {
	if manifest := b.manifest.Load(); manifest != nil {
		if err := use(manifest); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	manifest, err := b.GetManifest(ctx)
	if err != nil {
		return err
	}
	return use(manifest)
}

// OpenSegment implements Files.
func (b *Backup) OpenSegment(ctx context.Context, ledgers chain.Range) (body io.ReadCloser, sizeBytes int64, err error) {
	err = b.useManifest(ctx, func(manifest *Manifest) (err error) {
		body, sizeBytes, err = b.openListedSegment(ctx, manifest, ledgers)
		return err
	})
	return body, sizeBytes, err
}

func (b *Backup) openListedSegment(ctx context.Context, manifest *Manifest, ledgers chain.Range) (io.ReadCloser, int64, error) {
	size := manifest.Identity.SegmentSize
	stored := size.Range(size.Index(ledgers.First))
	if index := slices.IndexFunc(manifest.ShortSegments, func(short chain.Range) bool { return short.First == ledgers.First }); index >= 0 {
		stored = manifest.ShortSegments[index]
	}
	if stored.First != ledgers.First || stored.Last < ledgers.Last {
		return nil, 0, fmt.Errorf("segment %s: %w", ledgers, ErrUnlistedSegment)
	}
	return b.Get(ctx, GetSegmentKey(stored), 0)
}

// OpenObject implements Files.
func (b *Backup) OpenObject(ctx context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	return b.Get(ctx, GetObjectKey(id), offset)
}

// ListRunningDigests implements Source.
func (b *Backup) ListRunningDigests(ctx context.Context, ledgers chain.Range) ([]chain.Hash, error) {
	return readDigestPages(ctx, ledgers, DigestPageSize, b.readDigestPage)
}

func (b *Backup) readDigestPage(ctx context.Context, ledgers chain.Range) (digests []chain.Hash, err error) {
	var page []byte
	pageIndex := DigestPageSize.Index(ledgers.First)
	for _, ledger := range ListDigestLedgers(ledgers) {
		if !ledger.IsCheckpoint() {
			digest, err := b.readRunningDigest(ctx, ledger)
			return append(digests, digest), err
		}
		if page == nil {
			if page, err = b.readDigestFile(ctx, pageIndex, ledgers.Last.LastCheckpoint()); err != nil {
				return nil, err
			}
		}
		offset := (ledger.CheckpointIndex() - DigestPageSize.Range(pageIndex).First.CheckpointIndex()) * hashBytes
		if offset+hashBytes > len(page) {
			return nil, newWrongDataError("%s ends before checkpoint %d", GetDigestKey(pageIndex), ledger)
		}
		digests = append(digests, chain.Hash(page[offset:]))
	}
	return digests, nil
}

// readRunningDigest takes the digest of a ledger within a checkpoint from its segment.
func (b *Backup) readRunningDigest(ctx context.Context, ledger chain.Sequence) (digest chain.Hash, err error) {
	err = b.readSegment(ctx, ledger, func(source *segment.Reader) error {
		summary, err := source.ReadSummary(ledger)
		digest = summary.RunningDigest
		return classifyError(err)
	})
	return digest, err
}

// ReadFile implements Origin.
func (b *Backup) ReadFile(ctx context.Context, file archive.File) (content []byte, err error) {
	if file.Category == archive.CategoryLedger {
		if content, err = objectstore.ReadAll(ctx, b.Store, file.Path(), archive.MaxStateBytes); err == nil {
			return content, nil
		}
	}
	return readStoredFile(ctx, b.readSegment, b, file)
}

// readSegment is a segmentFinder.
func (b *Backup) readSegment(ctx context.Context, ledger chain.Sequence, read func(*segment.Reader) error) error {
	return b.useManifest(ctx, func(manifest *Manifest) error {
		stored := manifest.findSegment(ledger)
		open := func(offset int64) (io.ReadCloser, int64, error) { return b.Get(ctx, GetSegmentKey(stored), offset) }
		return NameSegment(b, ledger, readSegmentObject(open, func(source *segment.Reader) error {
			if held := source.Info().Receipt.Range; !held.Contains(ledger) {
				return newWrongDataError("it holds ledgers %s", held)
			}
			return read(source)
		}))
	})
}

// findSegment returns the range of the segment in which a backup keeps ledger.
func (m *Manifest) findSegment(ledger chain.Sequence) chain.Range {
	if index := slices.IndexFunc(m.ShortSegments, func(short chain.Range) bool { return short.Contains(ledger) }); index >= 0 {
		return m.ShortSegments[index]
	}
	return m.Identity.SegmentSize.Range(m.Identity.SegmentSize.Index(ledger))
}
