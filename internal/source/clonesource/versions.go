package clonesource

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// An S3 server without conditional writes applies a delayed write of an earlier run to the manifest or a digest
// file. A backup in S3 therefore has a copy of each under a key that sorts by its extent, and the highest one counts.
const (
	versionDirectory = "versions"
	// maxVersionAttempts bounds the listings of a reader whose highest version a running backup has replaced.
	maxVersionAttempts = 5
)

// ErrDamagedManifest reports a manifest that no run of backup has written in that form.
var ErrDamagedManifest = errors.New("the file is damaged")

// GetVersionKey returns the key of a copy of the file key.
func GetVersionKey(key, version string) string { return versionDirectory + "/" + key + "/" + version }

// FormatVersion returns the start of the version of a backup's manifest.
func (m *Manifest) FormatVersion() string {
	return fmt.Sprintf("%010d-%010d", m.End.Ledger, m.Target.Ledger)
}

// FormatDigestVersion returns the version of a digest file with content.
func FormatDigestVersion(content []byte) string { return fmt.Sprintf("%04d", len(content)/hashBytes) }

// ListVersions returns the keys of the copies of the file key, in ascending order.
func (b *Backup) ListVersions(ctx context.Context, key string) (keys []string, err error) {
	err = b.List(ctx, versionDirectory+"/"+key, func(key string, _ int64) { keys = append(keys, key) })
	slices.Sort(keys)
	return keys, err
}

// readLaterVersion returns the highest copy of the file key if it sorts after every version that starts with version, or else nil.
func (b *Backup) readLaterVersion(ctx context.Context, key, version string) (versionKey string, content []byte, err error) {
	for range maxVersionAttempts {
		keys, err := b.ListVersions(ctx, key)
		if err != nil && !objectstore.IsListingRefused(err) { // A restore needs only the permission to read.
			return "", nil, err
		}
		if len(keys) == 0 || keys[len(keys)-1] <= GetVersionKey(key, version)+"~" {
			return "", nil, nil
		}
		versionKey = keys[len(keys)-1]
		if content, err = objectstore.ReadIfPresent(ctx, b.Store, versionKey, maxJSONBytes); content != nil || err != nil {
			return versionKey, content, err
		}
	}
	return "", nil, fmt.Errorf("%s is listed, but absent", versionKey)
}

// ParseManifest returns the manifest with content, which the file key of a backup has.
func ParseManifest(key string, content []byte) (*Manifest, error) {
	manifest := new(Manifest)
	err := json.Unmarshal(content, manifest)
	if manifest.Identity.FormatVersion > protocol.FormatVersion {
		return nil, fmt.Errorf("%s: %w", key, manifest.validate())
	}
	if err = cmp.Or(err, manifest.validate(), manifest.checkTarget()); err != nil {
		return nil, newWrongDataError("%s: %w: %w", key, ErrDamagedManifest, err)
	}
	return manifest, nil
}

// checkTarget returns an error if End and Target give one hash to two ledgers.
func (m *Manifest) checkTarget() error {
	if m.End.HeaderHash == m.Target.HeaderHash && !m.End.HeaderHash.IsZero() && m.End.Ledger != m.Target.Ledger {
		return fmt.Errorf("end.ledger %d and target.ledger %d have the same hash", m.End.Ledger, m.Target.Ledger)
	}
	return nil
}

// ReadLaterManifest returns the highest copy of the manifest if it is later than manifest, which may be nil, or else manifest.
func (b *Backup) ReadLaterManifest(ctx context.Context, manifest *Manifest) (*Manifest, error) {
	key, content, err := b.readLaterVersion(ctx, ManifestKey, cmp.Or(manifest, new(Manifest)).FormatVersion())
	if err != nil || content == nil {
		return manifest, err
	}
	return ParseManifest(key, content)
}

// readManifest returns the manifest that reaches furthest.
func (b *Backup) readManifest(ctx context.Context) (manifest *Manifest, err error) {
	content, readError := objectstore.ReadAll(ctx, b.Store, ManifestKey, maxJSONBytes)
	if readError == nil {
		manifest, err = ParseManifest(ManifestKey, content)
	} else if !errors.Is(readError, fs.ErrNotExist) {
		err = readError
	}
	if err == nil {
		manifest, err = b.ReadLaterManifest(ctx, manifest)
	}
	if err != nil {
		return nil, err
	}
	if manifest == nil {
		return nil, newWrongDataError("it is not a backup: %w", readError)
	}
	return manifest, b.removeReplacedSegments(ctx, manifest)
}

// removeReplacedSegments removes from manifest the short segments of each complete aligned range whose
// full segment is present. A run deletes no others, so the manifest of every overlapping run stays valid.
func (b *Backup) removeReplacedSegments(ctx context.Context, manifest *Manifest) error {
	size := manifest.Identity.SegmentSize
	for _, short := range slices.Clone(manifest.ShortSegments) {
		if aligned := size.Range(size.Index(short.First)); short.First == aligned.First && aligned.Last <= manifest.End.Ledger {
			if _, err := objectstore.GetNonzeroSize(ctx, b.Store, GetSegmentKey(aligned)); err == nil {
				manifest.ShortSegments = slices.DeleteFunc(manifest.ShortSegments, aligned.Covers)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// readDigestFile returns the digest file of a page, or its longest copy if the file ends before the checkpoint last.
func (b *Backup) readDigestFile(ctx context.Context, pageIndex int, last chain.Sequence) ([]byte, error) {
	key, page := GetDigestKey(pageIndex), DigestPageSize.Range(pageIndex)
	page.Last = min(page.Last, last)
	content, err := objectstore.ReadAll(ctx, b.Store, key, maxJSONBytes)
	if err != nil || len(content) >= len(ListDigestLedgers(page))*hashBytes {
		return content, err
	}
	if _, longer, err := b.readLaterVersion(ctx, key, FormatDigestVersion(content)); longer != nil || err != nil {
		return longer, err
	}
	return content, nil
}
