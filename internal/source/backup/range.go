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

// rangeContent is what a backup holds of one aligned range.
type rangeContent struct {
	short                   []chain.Range
	objects                 []string
	writtenCount, keptCount int
	writtenBytes            int64
	fullSizeBytes           int64 // 0 if the range is in short segments
}

// writeRange writes an aligned range. A retry starts at its first ledger,
// because the node replaces short segments with one that starts earlier.
func (w *writer) writeRange(ctx context.Context, index int) error {
	aligned := w.size.Range(index)
	last := min(aligned.Last, w.summary.End.Ledger)
	var content rangeContent
	if err := w.retry(ctx, func() (err error) {
		content, err = w.writeSegments(ctx, aligned, last)
		return err
	}); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDone[index], w.short, w.objects = true, append(w.short, content.short...), append(w.objects, content.objects...)
	w.fullSizes[index] = content.fullSizeBytes
	w.summary.LedgersDone += uint64(last - aligned.First + 1)
	w.summary.SegmentsKept += content.keptCount
	w.summary.SegmentsWritten += content.writtenCount
	if w.summary.BytesWritten += content.writtenBytes; w.Progress != nil {
		w.Progress(w.summary)
	}
	return nil
}

// writeSegments keeps or writes adjacent segments from the start of aligned that include last.
func (w *writer) writeSegments(ctx context.Context, aligned chain.Range, last chain.Sequence) (content rangeContent, err error) {
	for remaining := (chain.Range{First: aligned.First, Last: last}); remaining.Count() > 0; {
		stored, err := w.findKept(ctx, remaining, aligned)
		if err == nil {
			content.keptCount++
		} else if IsDamage(err) {
			stored, err = w.writeSegment(ctx, remaining)
			for attempt := 1; err != nil && remaining.First > aligned.First && attempt < continuationAttempts; attempt++ {
				stored, err = w.writeSegment(ctx, remaining)
			}
			content.writtenCount++
		}
		if err != nil {
			return content, fmt.Errorf("back up ledgers %s: %w", remaining, err)
		}
		content.objects, content.writtenBytes = append(content.objects, stored.Objects...), content.writtenBytes+stored.BytesWritten
		if remaining.First = stored.Range.Last + 1; stored.Range != aligned {
			content.short = append(content.short, stored.Range)
		} else {
			content.fullSizeBytes = stored.segmentBytes
		}
	}
	// A reader prefers the full segment of a complete range.
	if key := clonesource.GetSegmentKey(aligned); len(content.short) > 0 && last == aligned.Last && w.sizes[key] > 0 {
		return content, fmt.Errorf("%s needs repair, but the node has only short segments of its ledgers; run backup again later", key)
	}
	return content, nil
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
