// Package index maps transaction hashes, bucket hashes, accounts and ledger keys
// to the ledgers in which they occur.
//
// A Builder writes the sorted run of one segment. An Index combines
// the runs of a store's segments: a new run is searchable from memory at once,
// and background merges keep the number of runs logarithmic in the data size.
// Index files are derived data. A bad page is restored from the file's parity.
// A file that no longer opens is rebuilt from the segments, and until then a
// Snapshot's coverage excludes them. One with other damage, or of older key
// rules, is rebuilt too, and is searched until it is replaced.
package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

// Add blocks while the runs in memory exceed either limit.
const (
	maxMemoryBytes    = 256 << 20
	maxMemoryRunCount = 1024
)

// ErrClosed is returned by operations on a closed Index.
var ErrClosed = errors.New("index is closed")

// SegmentID identifies the content of a segment.
type SegmentID = chain.SegmentID

// Options configures an Index.
type Options struct {
	FS vfs.FS
	// Directory holds only the files of this Index. Open creates it.
	Directory string
	// LoadRun returns the run of a segment. It is called concurrently, without
	// locks held, for segments that no intact index file covers. After an error
	// it is called again, at growing intervals, until the segment is added or removed.
	// If it is nil, such segments are removed.
	LoadRun func(SegmentID) ([]byte, error)
	// ReportDamage, if not nil, receives the cause whenever a file is repaired or a run is rebuilt.
	ReportDamage func(error)
	// ReportStall, if not nil, receives the cause every second while a merge cannot write its file.
	ReportStall func(error)
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// adoptsSegment, if not nil, selects further segments among those that the files list.
	adoptsSegment func(SegmentID) bool
}

// Index is the merged index of a set of segments. It is safe for concurrent use.
type Index struct {
	options    Options
	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	background sync.WaitGroup
	// requiredBytes is the result of GetRequiredBytes.
	requiredBytes atomic.Int64

	mutex   sync.Mutex
	changed *sync.Cond // signals the end of a merge
	// segments maps each segment to the run that covers it, or to nil while it awaits LoadRun.
	segments       map[SegmentID]*run
	unstitched     map[SegmentID]bool // see SetStitched
	coverage       coverageTable
	runs           []*run
	snapshot       *Snapshot          // nil after a change
	mergeCounts    map[int]int        // by tier, with the merges that wait for a retry
	mergeRetries   map[int]retryState // by tier, since its last successful merge
	flushError     error              // of the latest failed merge of memory runs, until one succeeds with no other running
	nextFileNumber uint64
	isReloading    bool
	// hasLostRun is true if segments have lost their run since loadRuns has listed the pending ones.
	hasLostRun  atomic.Bool
	reloadRetry retryState
}

// Open opens the index of segments. It reads only the directories of the files in options.Directory,
// and calls LoadRun in the background for the segments that these do not cover under the present key rules.
func Open(options Options, segments []SegmentID) (*Index, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	x := &Index{options: options, segments: make(map[SegmentID]*run, len(segments))}
	x.mergeCounts, x.mergeRetries = map[int]int{}, map[int]retryState{}
	x.changed, x.unstitched = sync.NewCond(&x.mutex), map[SegmentID]bool{}
	x.ctx, x.cancel = context.WithCancel(context.Background())
	for _, id := range segments {
		x.segments[id] = nil
	}
	unprotected, err := x.openFiles()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open index %s: %w", options.Directory, err), x.Close())
	}
	if len(unprotected) > 0 {
		snapshot := x.Acquire()
		x.background.Go(func() {
			defer snapshot.Release()
			for _, current := range unprotected {
				x.createParity(current)
			}
		})
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.startReload(false)
	x.startMerges()
	return x, nil
}

// Add makes a segment searchable. It retains runBytes, the segment's run, and
// does nothing if the segment is covered already. Segments may overlap. It
// blocks while merges are far behind, and fails if they also cannot write.
func (x *Index) Add(id SegmentID, runBytes []byte) error { return x.addRun(id, runBytes, false) }

func (x *Index) addRun(id SegmentID, runBytes []byte, isReload bool) error {
	reader, _, err := openRun(bytes.NewReader(runBytes), int64(len(runBytes)))
	if err != nil {
		return fmt.Errorf("index segment %s: %w", id.Range, err)
	}
	if reader.isOutdated() {
		return fmt.Errorf("index segment %s: key rules have version %d, expected %d", id.Range, reader.rulesVersion, KeyRulesVersion)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for x.ctx.Err() == nil && x.isMemoryFull() {
		if x.flushError != nil {
			return fmt.Errorf("index segment %s: %w", id.Range, x.flushError)
		}
		x.changed.Wait()
	}
	if x.ctx.Err() != nil {
		return ErrClosed
	}
	if owner, isMember := x.segments[id]; !needsRun(owner) || (isReload && !isMember) {
		return nil
	}
	x.attachRun(id, newRun(reader, []SegmentID{id}))
	return nil
}

// attachRun makes added, which lists only id, cover that segment.
func (x *Index) attachRun(id SegmentID, added *run) {
	x.detachSegment(id)
	x.segments[id] = added
	x.coverage.add(id.Range, added, x.unstitched[id])
	x.runs = append(x.runs, added)
	x.invalidateSnapshot()
	x.startMerges()
}

func (x *Index) isMemoryFull() bool {
	var count int
	var sizeBytes int64
	for _, current := range x.runs {
		if current.file == nil {
			count++
			sizeBytes += current.sizeBytes
		}
	}
	return count >= maxMemoryRunCount || sizeBytes >= maxMemoryBytes
}

// Remove excludes a segment and its entries from later snapshots, even if another segment has its ledgers. Merges drop the entries.
func (x *Index) Remove(id SegmentID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.detachSegment(id)
	delete(x.unstitched, id)
}

// detachSegment removes a segment from x.segments and from its run.
func (x *Index) detachSegment(id SegmentID) {
	owner, isMember := x.segments[id]
	delete(x.segments, id)
	if !isMember || x.ctx.Err() != nil {
		return
	}
	x.coverage.remove(id.Range, owner, x.unstitched[id])
	x.invalidateSnapshot()
	if owner != nil && owner.countOwned() == 0 {
		x.retireRun(owner)
	}
}

// retireRun removes a run that covers no segment and deletes its file.
// Snapshots and merges that hold it keep reading from the open file.
func (x *Index) retireRun(retired *run) {
	index := slices.Index(x.runs, retired)
	if index < 0 {
		return
	}
	x.runs = slices.Delete(x.runs, index, index+1)
	x.invalidateSnapshot()
	x.changed.Broadcast()
	if retired.file != nil {
		x.background.Go(func() {
			x.removeRunFiles(retired.path)
			retired.release()
		})
	}
}

// Close stops merges and closes the files that no snapshot holds. Runs that are
// only in memory are loaded again by the next Open.
func (x *Index) Close() error {
	x.mutex.Lock()
	x.cancel()
	x.changed.Broadcast()
	x.mutex.Unlock()
	x.background.Wait()

	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.invalidateSnapshot()
	for _, current := range x.runs {
		current.release()
	}
	x.runs, x.coverage = nil, coverageTable{}
	return nil
}
