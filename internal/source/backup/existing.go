package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// readExisting reads the manifest and lists the files. It refuses a backup that is not a prefix of the node.
func (w *writer) readExisting(ctx context.Context) (err error) {
	source := clonesource.NewBackup(w.Output)
	if w.knownVersions, err = source.ListVersions(ctx, clonesource.ManifestKey); err != nil {
		return err
	}
	// If another run changes the manifest after this read, the first write fails.
	w.storedManifest, err = objectstore.ReadIfPresent(ctx, w.Output, clonesource.ManifestKey, maxManifestBytes)
	if w.isManifestUnreadable = objectstore.IsBadSector(err); err != nil && !w.isManifestUnreadable {
		return err
	}
	w.sizes = map[string]int64{}
	for _, directory := range []string{clonesource.SegmentDirectory, clonesource.ObjectDirectory, string(archive.CategoryLedger), string(archive.CategoryHistory)} {
		if err := w.Output.List(ctx, directory, func(key string, sizeBytes int64) { w.sizes[key] = sizeBytes }); err != nil {
			return err
		}
	}
	existing, err := source.GetManifest(ctx)
	if errors.Is(err, clonesource.ErrDamagedManifest) || w.isManifestUnreadable && objectstore.IsBadSector(err) {
		existing, err = source.ReadLaterManifest(ctx, nil)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if existing == nil {
		return w.checkFilesWithoutManifest(ctx)
	}
	if err := w.checkManifest(ctx, existing); err != nil {
		return err
	}
	w.manifest, w.previous = *existing, existing.ShortSegments
	w.adoptObjectList(existing)
	return nil
}

// checkManifest returns an error unless manifest is that of a prefix of the node.
func (w *writer) checkManifest(ctx context.Context, manifest *clonesource.Manifest) error {
	if err := manifest.CheckIdentity(w.manifest.Identity); err != nil {
		return fmt.Errorf("it is the backup of another node: %w", err)
	}
	for _, stated := range []clonesource.Point{manifest.Target, manifest.End} {
		if stated.Ledger > w.summary.End.Ledger {
			return fmt.Errorf("another backup has written files up to ledger %d, beyond the node's watermark %d, according to %s", stated.Ledger, w.summary.End.Ledger, clonesource.ManifestKey)
		}
		if actual, err := w.getPoint(ctx, stated.Ledger); err != nil {
			return err
		} else if actual != stated {
			return fmt.Errorf("it is the backup of other content: at ledger %d, %s has the hash %s and the content digest %s, and the node has %s and %s",
				actual.Ledger, clonesource.ManifestKey, stated.HeaderHash, stated.ContentDigest, actual.HeaderHash, actual.ContentDigest)
		}
	}
	return nil
}

// adoptObjectList uses the objects that manifest lists, if the full segments are still those from which the list was taken.
func (w *writer) adoptObjectList(manifest *clonesource.Manifest) {
	fullSizes := make([]int64, len(w.isDone))
	for index := range fullSizes {
		fullSizes[index] = w.sizes[clonesource.GetSegmentKey(w.size.Range(index))]
	}
	if manifest.ObjectsDigest != w.computeObjectsDigest(manifest, fullSizes) {
		return
	}
	w.listedObjects, w.listedEnd = map[int][]segment.ObjectID{}, manifest.ObjectsEnd
	for _, text := range manifest.Objects {
		if id, err := segment.ParseObjectID(text); err == nil {
			index := w.size.Index(id.Checkpoint)
			w.listedObjects[index] = append(w.listedObjects[index], id)
		}
	}
}

// listSegments returns the segments that were present at the start, by ascending last ledger.
func (w *writer) listSegments() (segments []chain.Range) {
	for key := range w.sizes {
		if ledgers, isSegment := clonesource.ParseSegmentKey(key); isSegment {
			segments = append(segments, ledgers)
		}
	}
	slices.SortFunc(segments, func(a, b chain.Range) int { return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(a.First, b.First)) })
	return segments
}

// checkFilesWithoutManifest returns an error unless the digest files and the last readable segment are those of a prefix of the node.
func (w *writer) checkFilesWithoutManifest(ctx context.Context) error {
	for key, content := range w.listDigestFiles() {
		stored, err := objectstore.ReadIfPresent(ctx, w.Output, key, maxManifestBytes)
		if err != nil && !objectstore.IsBadSector(err) {
			return err
		}
		if length := min(len(stored), len(content)); !slices.Equal(stored[:length], content[:length]) {
			return fmt.Errorf("it has no valid %s, and %s is damaged or of other content than the node's", clonesource.ManifestKey, key)
		}
	}
	segments := w.listSegments()
	if len(segments) > 0 {
		w.unlistedEnd = segments[len(segments)-1].Last
	}
	hasFullSegment := slices.ContainsFunc(segments, w.size.IsFull)
	for _, ledgers := range segments {
		aligned := w.size.Range(w.size.Index(ledgers.First))
		hasSmallerSize := !hasFullSegment && aligned.Last < w.unlistedEnd
		if ledgers.Last > w.summary.End.Ledger || !aligned.Covers(ledgers) || hasSmallerSize {
			return fmt.Errorf("it has %s, but the node has segments of %d ledgers up to its watermark %d", clonesource.GetSegmentKey(ledgers), w.size, w.summary.End.Ledger)
		}
	}
	for _, ledgers := range slices.Backward(segments) {
		if _, err := w.openMatchingSegment(ctx, ledgers); !errors.Is(err, segment.ErrCorrupt) {
			return err
		}
	}
	if len(segments) == 0 && w.isManifestUnreadable {
		return fmt.Errorf("its %s cannot be read, and no segment shows that it is a backup of the node; delete it or give a new location", clonesource.ManifestKey)
	}
	if len(segments) == 0 && len(w.storedManifest) > 0 {
		return fmt.Errorf("its %s is not the manifest of a backup; delete it or give a new location", clonesource.ManifestKey)
	}
	return nil
}

// errOtherContent marks an intact segment that contradicts the node. It is not replaced, since the node may be the wrong one.
var errOtherContent = errors.New("it is the backup of other content")

// openMatchingSegment opens a segment that was present at the start, and applies compareSegment.
func (w *writer) openMatchingSegment(ctx context.Context, ledgers chain.Range) (*segment.Reader, error) {
	key := clonesource.GetSegmentKey(ledgers)
	content, sizeBytes, err := objectstore.OpenReaderAt(ctx, w.Output, key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	reader, err := segment.Open(content, sizeBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return reader, w.compareSegment(ctx, reader, ledgers)
}

// compareSegment compares the running digests in the receipt of the segment file of ledgers with the node's.
func (w *writer) compareSegment(ctx context.Context, reader *segment.Reader, ledgers chain.Range) error {
	key, receipt := clonesource.GetSegmentKey(ledgers), &reader.Info().Receipt
	if receipt.Range != ledgers || len(receipt.CheckpointDigests) != len(clonesource.ListDigestLedgers(ledgers)) {
		return fmt.Errorf("%w: %s holds ledgers %s", segment.ErrCorrupt, key, receipt.Range)
	}
	for index, ledger := range clonesource.ListDigestLedgers(chain.Range{First: ledgers.First, Last: min(ledgers.Last, w.summary.End.Ledger)}) {
		actual := receipt.CheckpointDigests[index]
		if !ledger.IsCheckpoint() && ledger < ledgers.Last {
			summary, err := reader.ReadSummary(ledger)
			if err != nil {
				return err
			}
			actual = summary.RunningDigest
		}
		if isEqual, err := w.matchRunningDigest(ctx, ledger, actual); err != nil {
			return err
		} else if !isEqual {
			return fmt.Errorf("%w: %s differs from the node at ledger %d", errOtherContent, key, ledger)
		}
	}
	return nil
}

// matchRunningDigest reports whether digest is the node's running digest of ledger.
func (w *writer) matchRunningDigest(ctx context.Context, ledger chain.Sequence, digest chain.Hash) (bool, error) {
	if ledger.IsCheckpoint() {
		return digest == w.digests[ledger.CheckpointIndex()], nil
	}
	base, baseError := w.getPoint(ctx, ledger.LastCheckpoint())
	expected, err := w.getPoint(ctx, ledger)
	return chain.ComputeContentDigest(base.ContentDigest, digest) == expected.ContentDigest, cmp.Or(baseError, err)
}
