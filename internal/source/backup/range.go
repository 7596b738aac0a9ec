package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/nodeclient"
)

// continuationAttempts is how often a segment that continues a short one is requested before the range starts again.
const continuationAttempts = 3

// writeRange writes an aligned range. A retry starts at its first ledger,
// because the node replaces short segments with one that starts earlier.
func (w *writer) writeRange(ctx context.Context, index int) error {
	aligned := w.size.Range(index)
	last := min(aligned.Last, w.summary.End.Ledger)
	var segments []Upload
	var isKept bool
	if err := w.retry(ctx, func() (err error) {
		segments, isKept, err = w.keepOrWriteSegments(ctx, aligned, last)
		return err
	}); err != nil {
		return fmt.Errorf("back up ledgers %s: %w", chain.Range{First: aligned.First, Last: last}, err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, stored := range segments {
		if w.objects = append(w.objects, stored.Objects...); stored.Range == aligned {
			w.fullSizes[index] = stored.segmentBytes
		} else {
			w.short = append(w.short, stored.Range)
		}
		if w.summary.BytesWritten += stored.BytesWritten; isKept {
			w.summary.SegmentsKept++
		} else {
			w.summary.SegmentsWritten++
		}
	}
	w.isDone[index] = true
	if w.summary.LedgersDone += uint64(last - aligned.First + 1); w.Progress != nil {
		w.Progress(w.summary)
	}
	return nil
}

// collectSegments returns adjacent segments from the start of aligned that include last. getSegment returns one that starts remaining.
func collectSegments(aligned chain.Range, last chain.Sequence, getSegment func(remaining chain.Range) (Upload, error)) (segments []Upload, _ error) {
	for remaining := (chain.Range{First: aligned.First, Last: last}); remaining.Count() > 0; {
		stored, err := getSegment(remaining)
		if err != nil {
			return nil, err
		}
		segments, remaining.First = append(segments, stored), stored.Range.Last+1
	}
	return segments, nil
}

// keepOrWriteSegments keeps the segments of aligned up to last if all their files are present and intact, and otherwise writes them.
func (w *writer) keepOrWriteSegments(ctx context.Context, aligned chain.Range, last chain.Sequence) (segments []Upload, isKept bool, err error) {
	segments, err = collectSegments(aligned, last, func(remaining chain.Range) (Upload, error) { return w.findKept(ctx, remaining, aligned) })
	wasPresent := err == nil
	if wasPresent && !w.SkipsCheck {
		if err = w.checkWithRetries(ctx, segments); !needsReplacement(err) {
			w.recordCheckError(aligned, "the files of ledgers %s were kept, but their check failed: %w", err)
			return segments, true, ctx.Err()
		}
	}
	if !needsReplacement(err) {
		return segments, true, err
	}
	if segments, err = w.writeSegments(ctx, aligned, last); err != nil {
		return segments, false, err
	}
	// A new segment shows that the files beside it have arrived here. One that existed before shows nothing about a store's upload.
	isRepair := wasPresent || slices.ContainsFunc(segments, func(stored Upload) bool {
		return w.sizes[clonesource.GetSegmentKey(stored.Range)] > 0
	})
	if !isRepair && !w.hasUnprovenMerges(aligned) {
		return segments, false, nil
	}
	if err = w.checkWithRetries(ctx, segments); IsDamage(err) {
		w.recordCheckError(aligned, "its new copy of the node's ledgers %s fails verification; "+
			"check that the location is the same on every machine, and otherwise replace the node with a clone of it: %w", err)
	} else {
		w.recordCheckError(aligned, "its new files of ledgers %s could not be checked: %w", err)
	}
	return segments, false, ctx.Err()
}

// writeSegments writes adjacent segments from the start of aligned that include last.
func (w *writer) writeSegments(ctx context.Context, aligned chain.Range, last chain.Sequence) ([]Upload, error) {
	segments, err := collectSegments(aligned, last, func(remaining chain.Range) (Upload, error) {
		stored, err := w.writeSegment(ctx, remaining)
		for attempt := 1; err != nil && remaining.First > aligned.First && attempt < continuationAttempts; attempt++ {
			stored, err = w.writeSegment(ctx, remaining)
		}
		return stored, err
	})
	// A reader prefers the full segment of a complete range.
	if key := clonesource.GetSegmentKey(aligned); err == nil && segments[0].Range != aligned && last == aligned.Last && w.sizes[key] > 0 {
		return nil, fmt.Errorf("%s needs repair, but the node has only short segments of its ledgers; run backup again later", key)
	}
	return segments, err
}

// findKept returns a complete segment of the backup that starts remaining, or fs.ErrNotExist.
// Short ones count only if they end the backup: the node may have replaced those that would follow them.
func (w *writer) findKept(ctx context.Context, remaining, aligned chain.Range) (Upload, error) {
	if remaining.First == aligned.First && w.sizes[clonesource.GetSegmentKey(aligned)] > 0 {
		return w.checkComplete(ctx, aligned)
	}
	index := slices.IndexFunc(w.previous, func(short chain.Range) bool { return short.First == remaining.First })
	if index < 0 || remaining.Last == aligned.Last || w.previous[len(w.previous)-1].Last < remaining.Last {
		return Upload{}, fs.ErrNotExist
	}
	return w.checkComplete(ctx, w.previous[index])
}

// checkComplete returns fs.ErrNotExist unless the segment of ledgers and the files beside it were present at the start.
func (w *writer) checkComplete(ctx context.Context, ledgers chain.Range) (Upload, error) {
	if w.sizes[clonesource.GetSegmentKey(ledgers)] == 0 || slices.ContainsFunc(ListArchiveFiles(ledgers), func(file archive.File) bool { return w.sizes[file.Path()] == 0 }) {
		return Upload{}, fs.ErrNotExist
	}
	objects, err := w.listObjects(ctx, ledgers)
	kept := Upload{Range: ledgers, segmentBytes: w.sizes[clonesource.GetSegmentKey(ledgers)]}
	for _, id := range objects {
		if w.sizes[clonesource.GetObjectKey(id)] == 0 {
			return Upload{}, fs.ErrNotExist
		}
		kept.Objects = append(kept.Objects, id.String())
	}
	return kept, err
}

// listObjects returns the objects of a segment of the backup. Unless the manifest lists them, it opens the segment and
// compares it with the node. It always does so for the first checkpoint, whose state file gives a restore its passphrase.
func (w *writer) listObjects(ctx context.Context, ledgers chain.Range) ([]segment.ObjectID, error) {
	hasStateFile := ledgers.Contains(stateFile.Checkpoint)
	if ledgers.Last <= w.listedEnd && w.size.IsFull(ledgers) && !hasStateFile {
		return w.listedObjects[w.size.Index(ledgers.First)], nil
	}
	reader, err := w.openMatchingSegment(ctx, ledgers)
	if err == nil && hasStateFile {
		err = CheckStateFile(ctx, w.Output, reader)
	}
	if err != nil {
		return nil, err
	}
	return reader.ListObjects()
}

// writeSegment has a store upload the segment that starts ledgers, or relays it if the stores refuse the location.
func (w *writer) writeSegment(ctx context.Context, ledgers chain.Range) (upload Upload, err error) {
	if !w.isRelayed.Load() {
		upload, err = w.requestUpload(ctx, ledgers)
		failure, isAnswer := errors.AsType[*nodeclient.StatusError](err)
		if !isAnswer || failure.StatusCode != http.StatusForbidden {
			return upload, err
		}
		if !w.isRelayed.Swap(true) && w.Warn != nil {
			w.Warn(fmt.Sprintf("the data passes through this process; the stores upload it directly if their --backup-location includes %s", w.Output))
		}
	}
	return WriteSegment(ctx, w.node, ledgers, w.Output, os.TempDir())
}

func (w *writer) requestUpload(ctx context.Context, ledgers chain.Range) (upload Upload, err error) {
	send := func(ledgers chain.Range) (io.ReadCloser, error) {
		body, _, err := w.node.Client.Open(ctx, http.MethodPost, clonesource.FormatRangeQuery(clonesource.BackupPath, ledgers)+"&location="+url.QueryEscape(w.Output.String()))
		return body, err
	}
	body, err := send(ledgers)
	if failure, ok := errors.AsType[*nodeclient.StatusError](err); ok && failure.StatusCode == http.StatusNotFound {
		body, err = send(chain.Range{First: ledgers.First, Last: ledgers.First})
	}
	if err != nil {
		return upload, err
	}
	defer body.Close()
	switch err := json.NewDecoder(body).Decode(&upload); {
	case err != nil:
		return upload, err
	case upload.Error != "":
		return upload, fmt.Errorf("the store failed: %.500q", upload.Error)
	case upload.Range.First != ledgers.First || upload.Range.Count() == 0:
		return upload, fmt.Errorf("the store wrote ledgers %s", upload.Range)
	}
	if upload.segmentBytes, err = objectstore.GetNonzeroSize(ctx, w.Output, clonesource.GetSegmentKey(upload.Range)); err != nil {
		return upload, fmt.Errorf("the store's upload is not visible here; %s must be the same location on every machine: %w", w.Output, err)
	}
	return upload, nil
}
