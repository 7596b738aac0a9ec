// Package backup writes a node's segments and bucket objects to a directory or
// to S3, in the layout that clonesource.Backup reads. Files are only added, each
// atomically, and the manifest names only ledgers whose files are durable.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

const (
	// requestsPerStore gives the default of Options.Concurrency.
	requestsPerStore = 8
	// publishInterval is how often a running backup publishes the ledgers that are complete.
	publishInterval = 10 * time.Second
	retryInterval   = 500 * time.Millisecond
	stallTimeout    = 15 * time.Second
	// maxManifestBytes exceeds the manifest of the whole public network.
	maxManifestBytes = 64 << 20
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
	// IncompleteReason, if not empty, is why End is below the ledger that the node syncs to.
	IncompleteReason string
	IsNodeHalted     bool
}

type writer struct {
	Options
	client   *nodeclient.Client
	node     *clonesource.Node
	size     chain.SegmentSize
	sizes    map[string]int64 // of the files at the start, by key
	previous []chain.Range    // the short segments of the manifest at the start
	// listedObjects holds the objects of that manifest by aligned range. It is complete up to ledger listedEnd.
	listedObjects map[int][]segment.ObjectID
	listedEnd     chain.Sequence
	manifest      clonesource.Manifest
	// storedManifest is the content of the manifest that this run last read or wrote, or nil.
	storedManifest []byte
	isRelayed      atomic.Bool

	mutex   sync.Mutex
	summary Summary
	isDone  []bool        // by aligned range
	short   []chain.Range // short segments of the finished ranges
	objects []string      // IDs of the objects of the finished ranges
}

// Run extends the backup in options.Output to the node's watermark. After an
// interruption the backup is valid up to an earlier ledger, and running it again keeps every finished segment.
// Of two runs that overlap, the one that finds the manifest changed fails with objectstore.ErrConflict.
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
	w := &writer{Options: options, client: client, node: &clonesource.Node{Client: &transfers}, size: status.Identity.SegmentSize}
	w.summary = Summary{End: end, IncompleteReason: getIncompleteReason(status), IsNodeHalted: status.Halt != nil}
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

func getIncompleteReason(status *protocol.Status) string {
	switch {
	case status.Halt != nil:
		return fmt.Sprintf("the node halts at ledger %d, before its target %d: %s", status.Halt.Boundary, status.Target, status.Halt.Message)
	case status.State != protocol.StateSynced && status.Watermark < status.Target:
		return fmt.Sprintf("the node is %s, and its target is ledger %d", status.State, status.Target)
	}
	return ""
}

// readExisting reads the manifest and lists the segments. It refuses a backup that is not a prefix of the node.
func (w *writer) readExisting(ctx context.Context) (err error) {
	// If another run changes the manifest after this read, the first write fails.
	if w.storedManifest, err = readIfPresent(ctx, w.Output, clonesource.ManifestKey); err != nil {
		return err
	}
	w.sizes, w.listedObjects = map[string]int64{}, map[int][]segment.ObjectID{}
	var segmentCount int
	for _, directory := range []string{clonesource.SegmentDirectory, clonesource.ObjectDirectory, string(archive.CategoryLedger), string(archive.CategoryHistory)} {
		if err := w.Output.List(ctx, directory, func(key string, sizeBytes int64) {
			if w.sizes[key] = sizeBytes; directory == clonesource.SegmentDirectory {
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
	w.manifest, w.previous, w.listedEnd = *existing, existing.ShortSegments, existing.ObjectsEnd
	for _, text := range existing.Objects {
		if id, err := segment.ParseObjectID(text); err == nil {
			index := w.size.Index(id.Checkpoint)
			w.listedObjects[index] = append(w.listedObjects[index], id)
		}
	}
	return nil
}

// readIfPresent returns the content of a manifest or digest file, or nil if it is absent.
func readIfPresent(ctx context.Context, store objectstore.Store, key string) ([]byte, error) {
	content, err := objectstore.ReadAll(ctx, store, key, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// replaceFile is a conditional write. No run may overwrite the manifest or a digest file of a later one.
func (w *writer) replaceFile(ctx context.Context, key string, previous, content []byte) error {
	err := w.Output.Replace(ctx, key, previous, content)
	if errors.Is(err, objectstore.ErrConflict) {
		return fmt.Errorf("another backup is running or has run at this location, so this one stops: %w", err)
	}
	return err
}

func (w *writer) getPoint(ctx context.Context, ledger chain.Sequence) (clonesource.Point, error) {
	if ledger == w.summary.End.Ledger {
		return w.summary.End, nil
	}
	header, err := w.client.GetHeader(ctx, ledger)
	return clonesource.Point{Ledger: ledger, HeaderHash: header.Hash, ContentDigest: header.ContentDigest}, err
}

func (w *writer) writeManifest(ctx context.Context) error {
	content, err := jsonreply.MarshalIndented(&w.manifest)
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if err := w.replaceFile(ctx, clonesource.ManifestKey, w.storedManifest, content); err != nil {
		return err
	}
	w.storedManifest = content
	return nil
}

// writeDigests writes the digest files that are absent or have grown. A longer file starts with the shorter one.
func (w *writer) writeDigests(ctx context.Context) error {
	last := w.summary.End.Ledger.LastCheckpoint()
	for index := 0; last > 0 && index <= clonesource.DigestPageSize.Index(last); index++ {
		page, key := clonesource.DigestPageSize.Range(index), clonesource.GetDigestKey(index)
		page.Last = min(page.Last, last)
		stored, err := readIfPresent(ctx, w.Output, key)
		if err != nil {
			return err
		}
		if page.Last <= w.manifest.End.Ledger && len(stored) >= len(clonesource.ListDigestLedgers(page))*len(chain.Hash{}) {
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
		if bytes.HasPrefix(stored, content) {
			continue
		}
		if err := w.replaceFile(ctx, key, stored, content); err != nil {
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
			// The last call reports any other failure that lasts.
			if err := w.publish(ctx); errors.Is(err, objectstore.ErrConflict) {
				group.Go(func() error { return err })
			}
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
	w.manifest.Objects, w.manifest.ObjectsEnd = objects, last
	return w.writeManifest(ctx)
}

// deleteUnused removes the short segments that the manifest no longer lists, and what killed runs have left.
func (w *writer) deleteUnused(ctx context.Context) error {
	for index := range w.isDone {
		delete(w.sizes, clonesource.GetSegmentKey(w.size.Range(index)))
	}
	for _, ledgers := range w.manifest.ShortSegments {
		delete(w.sizes, clonesource.GetSegmentKey(ledgers))
	}
	for key := range w.sizes {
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
