// Package backup writes a node's segments and bucket objects to a directory or
// to S3, in the layout that clonesource.Backup reads. Files are added or repaired, each
// atomically, and the manifest names only ledgers whose files are durable.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/source/ownership"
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
	stallTimeout    = httpclient.StallTimeout * 3 / 2
	// maxManifestBytes exceeds the manifest of the whole public network.
	maxManifestBytes = 64 << 20
)

// Options configures Run.
type Options struct {
	Output objectstore.Store
	// Concurrency is the number of segments in flight. The default suits the number of stores.
	Concurrency int
	// SkipsCheck keeps the files of earlier runs without rereading them, so that a run costs only its new ledgers. It is off because
	// damage then stays unnoticed. Set it if other runs do the check; see journal/bugs/backup-keeps-damaged-segment.md.
	SkipsCheck bool
	// Progress, if not nil, receives the totals after each aligned range. Calls do not overlap.
	Progress func(Summary)
	// Warn, if not nil, is called once if the stores refuse to upload, so that the data passes through this process,
	// and if unused files cannot be deleted.
	Warn func(message string)
}

// Summary counts the work of a backup.
type Summary struct {
	Engine                        string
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
	// isManifestUnreadable is true if the manifest had a bad sector at the start.
	isManifestUnreadable bool
	// unlistedEnd is the last ledger of the segments found without a valid manifest, or 0. An earlier run may have reported it.
	unlistedEnd chain.Sequence
	// knownVersions holds the keys of the manifest's copies at the start.
	knownVersions []string
	digests       []chain.Hash // the node's running digest of each checkpoint up to summary.End
	isLocked      bool         // no other run can write to Output
	isRelayed     atomic.Bool
	checks        *Checker
	checkSlots    *semaphore.Weighted // A check holds the ledgers of a segment in memory, unlike an upload by a store.
	provenance    []chain.Provenance  // of the node

	mutex     sync.Mutex
	summary   Summary
	isDone    []bool        // by aligned range
	fullSizes []int64       // of the full segment of each finished range, or 0
	short     []chain.Range // short segments of the finished ranges
	objects   []string      // IDs of the objects of the finished ranges
	// checkErrors holds, by aligned range, the failure of a check that the run could not repair.
	checkErrors []error
}

// Run extends the backup in options.Output to the node's watermark. After an
// interruption the backup is valid up to an earlier ledger, and running it again keeps every intact segment.
// Of two runs that overlap, the one that finds the manifest changed fails with objectstore.ErrConflict.
func Run(ctx context.Context, client *nodeclient.Client, options Options) (Summary, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	}
	if status.Watermark == 0 {
		return Summary{}, errors.New("the node has no stitched ledger")
	}
	directory, isDirectory := options.Output.(*objectstore.Directory)
	if isDirectory {
		lock, err := directory.Lock()
		if err != nil {
			return Summary{}, err
		}
		defer lock.Close()
	}
	transfers := *client
	transfers.StallTimeout = stallTimeout
	end := clonesource.Point{Ledger: status.Watermark, HeaderHash: status.HeaderHash, ContentDigest: status.ContentDigest}
	transfers.AcceptsUnprovenMerges = true // The checks of a backup prove them.
	w := &writer{Options: options, client: client, node: &clonesource.Node{Client: &transfers}, size: status.Identity.SegmentSize}
	w.summary = Summary{Engine: status.Identity.Engine, End: end, IncompleteReason: getIncompleteReason(status), IsNodeHalted: status.Halt != nil}
	w.Concurrency, w.isDone = cmp.Or(w.Concurrency, requestsPerStore*len(status.Stores)), make([]bool, w.size.Index(end.Ledger)+1)
	w.manifest.Identity, w.fullSizes, w.isLocked = status.Identity, make([]int64, len(w.isDone)), isDirectory
	w.checks, w.provenance = NewChecker(clonesource.NewBackup(w.Output), status.Identity, end.Ledger, w.node), status.Provenance
	w.checkErrors, w.checkSlots = make([]error, len(w.isDone)), semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	if err := w.fetchDigests(ctx); err != nil {
		return Summary{}, err
	}
	if err := w.readExisting(ctx); err != nil {
		return Summary{}, fmt.Errorf("%s: %w", w.Output, err)
	}
	release := func() {}
	if w.isLocked || w.storedManifest != nil { // Other writers check the manifest.
		err = ownership.CheckOutput(ctx, client, status, w.Output)
	} else {
		release, err = ownership.ClaimOutput(ctx, client, status, w.Output)
	}
	if err != nil {
		return Summary{}, err
	}
	w.manifest.Identity, w.manifest.Target = status.Identity, end
	// Target lets the next run check that the files which it finds are of its chain.
	// Existing segments show that too, so publish replaces their lost manifest, unless this write must fence other runs in S3.
	if w.unlistedEnd == 0 {
		err = w.writeManifest(ctx)
	} else if !w.isLocked && !w.isManifestUnreadable {
		err = w.rebuildManifest(ctx)
	}
	if release(); err != nil {
		return Summary{}, err
	}
	if err := w.writeDigests(ctx); err != nil {
		return Summary{}, err
	}
	if err := w.writeRanges(ctx); err != nil {
		return w.summary, err
	}
	if err := w.deleteUnused(ctx); err != nil && w.Warn != nil {
		w.Warn(fmt.Sprintf("the backup is complete, but unused files remain: %v", err))
	}
	if w.isManifestUnreadable {
		if _, err := objectstore.ReadAll(ctx, w.Output, clonesource.ManifestKey, maxManifestBytes); err != nil {
			return w.summary, fmt.Errorf("the backup is written, but the replaced %s cannot be read either: %w", clonesource.ManifestKey, err)
		}
	}
	return w.summary, cmp.Or(w.checkErrors...)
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

func (w *writer) getPoint(ctx context.Context, ledger chain.Sequence) (clonesource.Point, error) {
	if ledger == w.summary.End.Ledger {
		return w.summary.End, nil
	}
	header, err := w.client.GetHeader(ctx, ledger)
	return clonesource.Point{Ledger: ledger, HeaderHash: header.Hash, ContentDigest: header.ContentDigest}, err
}

// retry repeats attempt for the client's RetryTimeout after its first failure.
func (w *writer) retry(ctx context.Context, attempt func() error) error {
	return httpclient.Retry(ctx, w.client.RetryTimeout, func() httpclient.Attempt {
		err := attempt()
		return httpclient.Attempt{Err: err, IsTransient: !vfs.IsDiskFull(err) && !errors.Is(err, errOtherContent)}
	})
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
	fullSizes := slices.Clone(w.fullSizes)
	w.mutex.Unlock()
	if last < max(w.manifest.End.Ledger, w.unlistedEnd) {
		return nil
	}
	end, err := w.getPoint(ctx, last)
	if err != nil {
		return err
	}
	slices.SortFunc(short, func(a, b chain.Range) int { return cmp.Compare(a.First, b.First) })
	w.manifest.End, w.manifest.ShortSegments = end, slices.DeleteFunc(short, func(ledgers chain.Range) bool { return ledgers.First > last })
	w.manifest.Objects, w.manifest.ObjectsEnd = objects, last
	w.manifest.ObjectsDigest = w.computeObjectsDigest(&w.manifest, fullSizes)
	return w.writeManifest(ctx)
}

// deleteUnused removes temporary files, and the short segments of the complete ranges that have a full segment. No reader
// and no later run uses those, however late a deletion arrives. Another node's run may need any other short segment.
func (w *writer) deleteUnused(ctx context.Context) error {
	for _, ledgers := range w.listSegments() {
		index := w.size.Index(ledgers.First)
		if aligned := w.size.Range(index); ledgers != aligned && aligned.Covers(ledgers) && aligned.Last <= w.summary.End.Ledger && w.fullSizes[index] > 0 {
			if err := w.Output.Delete(ctx, clonesource.GetSegmentKey(ledgers)); err != nil {
				return err
			}
		}
	}
	if directory, isDirectory := w.Output.(*objectstore.Directory); isDirectory {
		return directory.DeleteTemporaryFiles(ctx)
	}
	return nil
}
