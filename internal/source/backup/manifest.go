package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
)

const conflictMessage = "another backup is running or has run at this location, so this one stops"

// replaceFile is a conditional write. No run may overwrite the manifest or a digest file of a later one.
func (w *writer) replaceFile(ctx context.Context, key string, previous, content []byte) error {
	err := w.Output.Replace(ctx, key, previous, content)
	if errors.Is(err, objectstore.ErrConflict) {
		return fmt.Errorf("%s: %w", conflictMessage, err)
	}
	return err
}

// writeVersion stores the copy of the file key that a delayed write of another run cannot replace, and deletes the lower ones.
// check, if not nil, receives each other copy first. Of two runs that write at once, at least one lists the other's.
func (w *writer) writeVersion(ctx context.Context, key, version string, content []byte, check func(context.Context, string) error) error {
	if w.isLocked {
		return nil
	}
	ownKey := clonesource.GetVersionKey(key, version)
	if check == nil {
		if stored, err := objectstore.ReadIfPresent(ctx, w.Output, ownKey, maxManifestBytes); err != nil || bytes.Equal(stored, content) {
			return err
		}
	}
	if err := objectstore.WriteAll(ctx, w.Output, ownKey, content); err != nil {
		return err
	}
	// Another run may replace a listed copy before check reads it, so the last listing must have no new one.
	for checked := []string{ownKey}; ; {
		keys, err := clonesource.NewBackup(w.Output).ListVersions(ctx, key)
		if keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(checked, key) }); err != nil || len(keys) == 0 {
			return err
		}
		for _, otherKey := range keys {
			if check != nil {
				if err := check(ctx, otherKey); err != nil {
					return err
				}
			}
			if checked = append(checked, otherKey); otherKey < ownKey {
				_ = w.Output.Delete(ctx, otherKey) // No reader uses it, and the next version repeats the deletion.
			}
		}
	}
}

func (w *writer) writeManifest(ctx context.Context) error {
	content, err := jsonreply.MarshalIndented(&w.manifest)
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if w.isManifestUnreadable { // Only a directory has bad sectors, and it is locked.
		err = objectstore.WriteAll(ctx, w.Output, clonesource.ManifestKey, content)
	} else {
		err = w.replaceFile(ctx, clonesource.ManifestKey, w.storedManifest, content)
	}
	if err != nil {
		return err
	}
	w.storedManifest = content
	version := fmt.Sprintf("%s-%.8x", w.manifest.FormatVersion(), sha256.Sum256(content))
	return w.writeVersion(ctx, clonesource.ManifestKey, version, content, w.checkOtherRun)
}

// rebuildManifest replaces a lost manifest with one that names the longest sequence of adjacent
// segments from ledger 1 that was present at the start. WriteSegment writes a segment after its other files.
func (w *writer) rebuildManifest(ctx context.Context) (err error) {
	var end chain.Sequence
	byLastLedger := map[chain.Sequence]chain.Range{0: {}}
	for _, ledgers := range w.listSegments() { // Of those with one last ledger, the longest comes first.
		if _, isAdjacent := byLastLedger[ledgers.First-1]; isAdjacent && ledgers.Last > end && w.sizes[clonesource.GetSegmentKey(ledgers)] > 0 {
			byLastLedger[ledgers.Last], end = ledgers, ledgers.Last
		}
	}
	for last := end; last > 0; last = byLastLedger[last].First - 1 {
		if ledgers := byLastLedger[last]; !w.size.IsFull(ledgers) {
			w.manifest.ShortSegments = append(w.manifest.ShortSegments, ledgers)
		}
	}
	slices.Reverse(w.manifest.ShortSegments)
	if w.manifest.End, err = w.getPoint(ctx, end); err != nil {
		return err
	}
	return w.writeManifest(ctx)
}

// checkOtherRun applies the check of readExisting to a copy of the manifest that has appeared since.
func (w *writer) checkOtherRun(ctx context.Context, versionKey string) error {
	if slices.Contains(w.knownVersions, versionKey) {
		return nil
	}
	content, err := objectstore.ReadIfPresent(ctx, w.Output, versionKey, maxManifestBytes)
	if err != nil || content == nil {
		return err
	}
	manifest, err := clonesource.ParseManifest(versionKey, content)
	if err == nil && manifest.Target != w.manifest.Target {
		err = w.checkManifest(ctx, manifest)
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %w", conflictMessage, objectstore.ErrConflict, err)
	}
	return nil
}

// computeObjectsDigest returns the ObjectsDigest of manifest. fullSizes holds the size of each aligned range's full segment, or 0.
func (w *writer) computeObjectsDigest(manifest *clonesource.Manifest, fullSizes []int64) chain.Hash {
	rangeCount := min(w.size.Index(manifest.ObjectsEnd+1), len(fullSizes))
	return sha256.Sum256(fmt.Appendf(nil, "%d %q %d", manifest.ObjectsEnd, manifest.Objects, fullSizes[:rangeCount]))
}

// fetchDigests sets w.digests.
func (w *writer) fetchDigests(ctx context.Context) error {
	end := w.summary.End
	return w.retry(ctx, func() (err error) {
		if w.digests, err = w.node.ListRunningDigests(ctx, chain.Range{First: 1, Last: end.Ledger.LastCheckpoint()}); err != nil {
			return fmt.Errorf("list the node's digests: %w", err)
		}
		return nil
	})
}

// listDigestFiles yields the key and the content of each digest file.
func (w *writer) listDigestFiles() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for index, page := range slices.Collect(slices.Chunk(w.digests, int(clonesource.DigestPageSize/chain.CheckpointLedgers))) {
			var content []byte
			for _, digest := range page {
				content = append(content, digest[:]...)
			}
			if !yield(clonesource.GetDigestKey(index), content) {
				return
			}
		}
	}
}

// writeDigests writes the digest files that are absent, are damaged or have grown. A longer file starts with the shorter one.
func (w *writer) writeDigests(ctx context.Context) error {
	for key, content := range w.listDigestFiles() {
		stored, err := objectstore.ReadIfPresent(ctx, w.Output, key, maxManifestBytes)
		if objectstore.IsBadSector(err) { // Only a directory gives that error, and it is locked.
			stored, err = content, objectstore.WriteAll(ctx, w.Output, key, content)
		}
		if err == nil && !bytes.HasPrefix(stored, content) {
			err = w.replaceFile(ctx, key, stored, content)
			w.summary.BytesWritten += int64(len(content))
		}
		if err == nil {
			err = w.writeVersion(ctx, key, clonesource.FormatDigestVersion(content), content, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
