// Package backup writes a node's segments and bucket objects to a directory or
// to S3, in the layout that clonesource.Backup reads. Files are only added, each
// atomically, and the manifest names only ledgers whose files are durable.
package backup

import (
	"cmp"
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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/nodeclient"
)

const (
	// requestsPerStore gives the default of Options.Concurrency.
	requestsPerStore = 8
	// publishInterval is how often a running backup publishes the ledgers that are complete.
	publishInterval = 10 * time.Second
	retryInterval   = 500 * time.Millisecond
	stallTimeout    = 15 * time.Second
)

// Options configures Run.
type Options struct {
	Output objectstore.Store
	// Concurrency is the number of segments in flight. The default suits the number of stores.
	Concurrency int
	// Progress, if not nil, receives the totals after each aligned range. Calls do not overlap.
	Progress func(Summary)
	// Warn, if not nil, is called once if the stores refuse to upload, so that the data passes through this process.
	Warn func(message string)
}

// Summary counts the work of a backup.
type Summary struct {
	End                           clonesource.Point
	LedgersDone                   uint64
	SegmentsWritten, SegmentsKept int
	BytesWritten                  int64
}

type writer struct {
	Options
	client   *nodeclient.Client
	node     *clonesource.Node
	size     chain.SegmentSize
	present  map[string]bool // the keys at the start
	previous []chain.Range   // the short segments of the manifest at the start
	// lacksObject holds the aligned ranges of which an object of that manifest is absent.
	lacksObject map[int]bool
	manifest    clonesource.Manifest
	isRelayed   atomic.Bool

	mutex   sync.Mutex
	summary Summary
	isDone  []bool        // by aligned range
	short   []chain.Range // short segments of the finished ranges
	objects []string      // IDs, also from the manifest at the start
}

// Run extends the backup in options.Output to the node's watermark. After an
// interruption the backup is valid up to an earlier ledger, and running it again keeps every finished segment.
func Run(ctx context.Context, client *nodeclient.Client, options Options) (Summary, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	}
	if status.Watermark == 0 {
		return Summary{}, errors.New("the node has no stitched ledger")
	}
	if directory, isDirectory := options.Output.(*objectstore.Directory); isDirectory {
		lock, err := directory.Lock()
		if err != nil {
			return Summary{}, err
		}
		defer lock.Close()
	}
	transfers := *client
	transfers.StallTimeout = stallTimeout
	end := clonesource.Point{Ledger: status.Watermark, HeaderHash: status.HeaderHash, ContentDigest: status.ContentDigest}
	w := &writer{Options: options, client: client, node: &clonesource.Node{Client: &transfers}, size: status.Identity.SegmentSize, summary: Summary{End: end}}
	w.Concurrency, w.isDone = cmp.Or(w.Concurrency, requestsPerStore*len(status.Stores)), make([]bool, w.size.Index(end.Ledger)+1)
	w.manifest.Identity = status.Identity
	if err := w.readExisting(ctx); err != nil {
		return Summary{}, fmt.Errorf("%s: %w", w.Output, err)
	}
	w.manifest.Identity, w.manifest.Target = status.Identity, end
	// Target lets the next run check that the files which it finds are of its chain.
	if err := w.writeManifest(ctx); err != nil {
		return Summary{}, err
	}
	if err := w.writeDigests(ctx); err != nil {
		return Summary{}, err
	}
	if err := w.writeRanges(ctx); err != nil {
		return w.summary, err
	}
	return w.summary, w.deleteUnused(ctx)
}

// readExisting reads the manifest and lists the segments. It refuses a backup that is not a prefix of the node.
func (w *writer) readExisting(ctx context.Context) error {
	w.present, w.lacksObject = map[string]bool{}, map[int]bool{}
	var segmentCount int
	for _, directory := range []string{clonesource.SegmentDirectory, clonesource.ObjectDirectory, string(archive.CategoryLedger), string(archive.CategoryHistory)} {
		if err := w.Output.List(ctx, directory, func(key string, sizeBytes int64) {
			if w.present[key] = sizeBytes > 0; directory == clonesource.SegmentDirectory {
				segmentCount++
			}
		}); err != nil {
			return err
		}
	}
	existing, err := clonesource.NewBackup(w.Output).GetManifest(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		if segmentCount > 0 {
			return fmt.Errorf("it has %s/ but no %s; give a new location", clonesource.SegmentDirectory, clonesource.ManifestKey)
		}
		return nil
	} else if err != nil {
		return err
	}
	if err := existing.CheckIdentity(w.manifest.Identity); err != nil {
		return fmt.Errorf("it is the backup of another node: %w", err)
	}
	if existing.Target.Ledger > w.summary.End.Ledger {
		return fmt.Errorf("it has files up to ledger %d, beyond the node's watermark %d", existing.Target.Ledger, w.summary.End.Ledger)
	}
	if actual, err := w.getPoint(ctx, existing.Target.Ledger); err != nil {
		return err
	} else if actual != existing.Target {
		return fmt.Errorf("it is the backup of other content: at ledger %d it has the content digest %s, and the node has %s", actual.Ledger, existing.Target.ContentDigest, actual.ContentDigest)
	}
	w.manifest, w.previous, w.objects = *existing, existing.ShortSegments, existing.Objects
	for _, text := range existing.Objects {
		if id, err := segment.ParseObjectID(text); err == nil && !w.present[clonesource.GetObjectKey(id)] {
			w.lacksObject[w.size.Index(id.Checkpoint)] = true
		}
	}
	return nil
}

func (w *writer) getPoint(ctx context.Context, ledger chain.Sequence) (clonesource.Point, error) {
	if ledger == w.summary.End.Ledger {
		return w.summary.End, nil
	}
	header, err := w.client.GetHeader(ctx, ledger)
	return clonesource.Point{Ledger: ledger, HeaderHash: header.Hash, ContentDigest: header.ContentDigest}, err
}

func (w *writer) writeManifest(ctx context.Context) error {
	content, err := json.MarshalIndent(&w.manifest, "", "  ")
	if err != nil {
		return err
	}
	return objectstore.WriteAll(ctx, w.Output, clonesource.ManifestKey, append(content, '\n'))
}

// writeDigests writes the digest files that are absent or have grown. A longer file starts with the shorter one.
func (w *writer) writeDigests(ctx context.Context) error {
	last := w.summary.End.Ledger.LastCheckpoint()
	for index := 0; last > 0 && index <= clonesource.DigestPageSize.Index(last); index++ {
		page, key := clonesource.DigestPageSize.Range(index), clonesource.GetDigestKey(index)
		if page.Last = min(page.Last, last); page.Last <= w.manifest.End.Ledger && checkPresent(ctx, w.Output, key) == nil {
			continue
		}
		var content []byte
		if err := w.retry(ctx, func() error {
			digests, err := w.node.ListRunningDigests(ctx, page)
			for _, digest := range digests {
				content = append(content, digest[:]...)
			}
			return err
		}); err != nil {
			return err
		}
		if err := objectstore.WriteAll(ctx, w.Output, key, content); err != nil {
			return err
		}
		w.summary.BytesWritten += int64(len(content))
	}
	return nil
}

// retry repeats attempt for the client's RetryTimeout after its first failure.
func (w *writer) retry(ctx context.Context, attempt func() error) error {
	err := attempt()
	for deadline := time.Now().Add(w.client.RetryTimeout); err != nil && !vfs.IsDiskFull(err) && time.Now().Before(deadline) && wait.Sleep(ctx, retryInterval); {
		err = attempt()
	}
	return err
}

// writeRanges writes the aligned ranges in ascending order, and publishes them as they finish.
func (w *writer) writeRanges(parent context.Context) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(w.Concurrency)
	for index, publishTime := 0, time.Now(); index < len(w.isDone) && ctx.Err() == nil; index++ {
		group.Go(func() error { return w.writeRange(ctx, index) })
		if time.Since(publishTime) > publishInterval {
			publishTime = time.Now()
			_ = w.publish(ctx) // the last call reports a failure that lasts
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(parent.Err(), w.publish(parent))
}

// publish makes the manifest name the finished prefix.
func (w *writer) publish(ctx context.Context) (err error) {
	w.mutex.Lock()
	last, short, objects := w.summary.End.Ledger, slices.Clone(w.short), slices.Compact(slices.Sorted(slices.Values(w.objects)))
	if index := slices.Index(w.isDone, false); index >= 0 {
		last = w.size.Range(index).First - 1
	}
	w.mutex.Unlock()
	if last < w.manifest.End.Ledger {
		return nil
	}
	end, err := w.getPoint(ctx, last)
	if err != nil {
		return err
	}
	slices.SortFunc(short, func(a, b chain.Range) int { return cmp.Compare(a.First, b.First) })
	w.manifest.End, w.manifest.ShortSegments = end, slices.DeleteFunc(short, func(ledgers chain.Range) bool { return ledgers.First > last })
	w.manifest.Objects = objects
	return w.writeManifest(ctx)
}

// deleteUnused removes the short segments that the manifest no longer lists, and what killed runs have left.
func (w *writer) deleteUnused(ctx context.Context) error {
	for index := range w.isDone {
		delete(w.present, clonesource.GetSegmentKey(w.size.Range(index)))
	}
	for _, ledgers := range w.manifest.ShortSegments {
		delete(w.present, clonesource.GetSegmentKey(ledgers))
	}
	for key := range w.present {
		if clonesource.IsSegmentKey(key) {
			if err := w.Output.Delete(ctx, key); err != nil {
				return err
			}
		}
	}
	if directory, isDirectory := w.Output.(*objectstore.Directory); isDirectory {
		return directory.DeleteTemporaryFiles(ctx)
	}
	return nil
}

func (w *writer) writeRange(ctx context.Context, index int) error {
	aligned := w.size.Range(index)
	last := min(aligned.Last, w.summary.End.Ledger)
	var short []chain.Range
	var objects []string
	var added Summary
	for remaining := (chain.Range{First: aligned.First, Last: last}); remaining.Count() > 0; {
		stored, isKept := w.findKept(remaining, aligned)
		if isKept {
			added.SegmentsKept++
		} else {
			var upload Upload
			if err := w.retry(ctx, func() (err error) {
				upload, err = w.writeSegment(ctx, remaining)
				return err
			}); err != nil {
				return fmt.Errorf("back up ledgers %s: %w", remaining, err)
			}
			stored, added.BytesWritten = upload.Range, added.BytesWritten+upload.BytesWritten
			objects = append(objects, upload.Objects...)
			added.SegmentsWritten++
		}
		if remaining.First = stored.Last + 1; stored != aligned {
			short = append(short, stored)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDone[index], w.short, w.objects = true, append(w.short, short...), append(w.objects, objects...)
	w.summary.LedgersDone += uint64(last - aligned.First + 1)
	w.summary.SegmentsKept += added.SegmentsKept
	w.summary.SegmentsWritten += added.SegmentsWritten
	if w.summary.BytesWritten += added.BytesWritten; w.Progress != nil {
		w.Progress(w.summary)
	}
	return nil
}

// findKept returns a segment of the backup that starts remaining. Short ones count only if they end the backup:
// the node may have replaced those that would follow them.
func (w *writer) findKept(remaining, aligned chain.Range) (chain.Range, bool) {
	if remaining.First == aligned.First && w.isComplete(aligned) {
		return aligned, true
	}
	index := slices.IndexFunc(w.previous, func(short chain.Range) bool { return short.First == remaining.First })
	if index < 0 || remaining.Last == aligned.Last || w.previous[len(w.previous)-1].Last < remaining.Last {
		return chain.Range{}, false
	}
	return w.previous[index], w.isComplete(w.previous[index])
}

// isComplete reports whether the segment of ledgers and the files beside it were present at the start.
func (w *writer) isComplete(ledgers chain.Range) bool {
	return w.present[clonesource.GetSegmentKey(ledgers)] && !w.lacksObject[w.size.Index(ledgers.First)] &&
		!slices.ContainsFunc(ListArchiveFiles(ledgers), func(file archive.File) bool { return !w.present[file.Path()] })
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
	if err := checkPresent(ctx, w.Output, clonesource.GetSegmentKey(upload.Range)); err != nil {
		return upload, fmt.Errorf("the store's upload is not visible here; %s must be the same location on every machine: %w", w.Output, err)
	}
	return upload, nil
}
