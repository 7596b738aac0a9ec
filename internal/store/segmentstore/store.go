// Package segmentstore keeps the segments of one store on its disk, with their
// merged index. It publishes a segment only when it is validated, durable and
// searchable, and quarantines a segment as soon as a read finds it damaged.
//
// A file name holds the segment's range, ID and size, so Open reads one
// directory and almost no segment.
package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/localdisk"
	"ledgersync/internal/store/objectfiles"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
)

const (
	segmentDirectoryName = "segments"
	indexDirectoryName   = "index"
	segmentSuffix        = ".segment"
	defaultMaxOpenFiles  = 512
)

// ErrNotHeld reports that this store has no intact segment for a request.
var ErrNotHeld = errors.New("this store holds no such segment")

// ErrNoHistory reports that no store supplies an earlier file. A check then omits the rows that depend on it.
var ErrNoHistory = errors.New("no store has the earlier segment")

// Options configures a Store.
type Options struct {
	FS        vfs.FS
	Directory string // the store's directory
	Identity  protocol.Identity
	// NodeID selects the valid entries of the logs of stitched and of received IDs.
	NodeID string
	// Watermark is that of the store's record. With Digests, which may be nil, it tells Open which segments are stitched.
	Watermark chain.Watermark
	Digests   *statefile.DigestLog
	// SavedDigests is what the store's record says of Digests, or zero.
	SavedDigests chain.DigestListEnd
	// Committed is a watermark that the store has seen committed. Stored marks are valid up to it or Watermark, whichever is higher.
	Committed chain.Sequence
	// MaxOpenFiles bounds the segment files that stay open between reads. Zero means 512,
	// or a quarter of the descriptor limit if that is lower.
	MaxOpenFiles int
	// CheckMemoryBytes bounds the checks of all calls of CheckSegments, and separately the proofs of page checksums. One check always runs.
	CheckMemoryBytes int64
	// History, if not nil, lets a deep check cover the rows that depend on earlier segments. It may fail with ErrNoHistory.
	History segment.History
	// ProveMerges, if not nil, proves the pending merges of a state file of source. Its error matches segment.ErrCorrupt if one is false.
	ProveMerges func(ctx context.Context, source *segment.Reader, checkpoint chain.Sequence) error
	// ReportProblem receives each fault of the local disk. It must not block.
	ReportProblem func(protocol.Problem)
}

// Store is the segments of one directory. It is safe for concurrent use.
//
// Lock order: a range mutex, the table's mutex, and then that of one other part.
type Store struct {
	Disk        *localdisk.Disk
	Objects     *objectfiles.Directory
	Foreign     *ForeignDirectory
	Refutations *Refutations

	options   Options
	problems  problemReporter
	files     *segmentFiles
	table     *entryTable
	index     *index.Index
	handles   *handleCache
	checksums *checksumFiles
	checker   *contentChecker
	suspects  *suspectSet
	marks     *statefile.SegmentIDLog // persists entry.isStitched
	received  *receivedSet
	// objectless persists objectState.isEmpty.
	objectless *statefile.SegmentIDLog
	proven     *statefile.SegmentIDLog // persists entry.isProven
	// lastFullAddition is when the latest full segment was published, or nil.
	lastFullAddition atomic.Pointer[time.Time]

	// decodeSlots has one for each core, for decoding all ledgers of a segment that arrives. With a goroutine for each
	// transfer, they would occupy every thread, and each step of a query or of the consensus would queue behind them.
	decodeSlots *semaphore.Weighted
	// rangeMutexes serializes the additions and removals within an aligned range.
	rangeMutexes [1024]wait.Mutex
	// opened is closed once index is set. Until then, buildRun could not remove a damaged segment from it.
	opened chan struct{}
	// hasNewFound is true if a file has moved to FoundDirectoryName since TakeHasNewFound.
	hasNewFound atomic.Bool
	// hasUncheckedFormat is true if a member may lack entry.isCurrentFormat.
	hasUncheckedFormat atomic.Bool
	orphanTimeout      time.Duration // the constant of that name, except in tests
}

// problemReporter is Options.ReportProblem.
type problemReporter func(protocol.Problem)

// report blames the local disk for err. ledgers may be nil.
func (r problemReporter) report(ledgers *chain.Range, err error) {
	if errors.Is(err, vfs.ErrBlocked) {
		return // localdisk.Disk.GetSpace reports it for as long as it lasts.
	}
	r(protocol.Problem{Party: protocol.PartyLocalDisk, Message: err.Error(), Range: ledgers, Time: time.Now()})
}

// Open opens or creates the segment and index directories. The caller holds the
// lock of options.Directory. The segments that the index files lack are indexed in the background.
func Open(options Options) (*Store, error) {
	s := &Store{
		options: options, problems: options.ReportProblem, files: newSegmentFiles(options.FS, options.Directory, options.Identity),
		handles:  newHandleCache(cmp.Or(options.MaxOpenFiles, min(defaultMaxOpenFiles, max(machine.GetDescriptorLimit()/4, 1)))),
		suspects: newSuspectSet(), opened: make(chan struct{}), orphanTimeout: orphanTimeout,
	}
	s.decodeSlots = semaphore.NewWeighted(int64(machine.GetCoreCount()))
	s.hasUncheckedFormat.Store(true)
	s.Foreign = &ForeignDirectory{files: s.files, problems: s.problems}
	s.Disk = localdisk.New(localdisk.Options{
		FS: options.FS, Directory: options.Directory,
		GetIndexBytes: func() int64 { return s.index.GetRequiredBytes() },
		ReportFailure: func(err error) { s.problems.report(nil, err) },
	})
	ids, err := s.loadDirectories()
	if err != nil {
		return nil, fmt.Errorf("open segments in %s: %w", s.files.directory, err)
	}
	s.checksums = newChecksumFiles(options, s.table)
	s.checker = &contentChecker{
		segmentSize: options.Identity.SegmentSize, objects: s.Objects, history: options.History, proveMerges: options.ProveMerges,
		slots: newCheckSlots(options.CheckMemoryBytes),
	}
	s.syncCopiedFiles()
	s.index, err = index.Open(index.Options{
		FS: options.FS, Directory: filepath.Join(options.Directory, indexDirectoryName), LoadRun: s.buildRun,
		ReportDamage: func(err error) { s.problems.report(nil, fmt.Errorf("index file is damaged: %w", err)) },
		ReportStall:  func(err error) { s.problems.report(nil, err) },
	}, ids)
	if err != nil {
		return nil, err
	}
	for _, held := range slices.Backward(s.table.listEntries()) {
		if !held.isStitched.Load() {
			s.index.SetStitched(held.id, false)
		}
	}
	close(s.opened)
	s.Foreign.ReportFiles()
	return s, nil
}

// loadDirectories returns the IDs of the members.
func (s *Store) loadDirectories() ([]chain.SegmentID, error) {
	l := &loader{options: s.options, files: s.files, foreign: s.Foreign, problems: s.problems}
	ids, err := l.load()
	if err != nil {
		return nil, err
	}
	if s.Refutations, err = openRefutations(s.options); err != nil {
		return nil, err
	}
	s.table, s.received, s.marks = l.table, l.received, l.marks
	s.loadObjectlessLog()
	s.loadProvenLog()
	s.loadQuarantine() // after the loader, which may have added to it
	s.Objects, err = objectfiles.Open(objectfiles.Options{
		FS: s.options.FS, Directory: s.options.Directory, Disk: s.Disk, IsQuarantined: s.suspects.isQuarantined,
	})
	return ids, err
}

// buildRun implements index.Options.LoadRun.
func (s *Store) buildRun(id index.SegmentID) (run []byte, err error) {
	<-s.opened
	held := s.table.findByID(id)
	if held == nil {
		return nil, ErrNotHeld
	}
	err = s.readUncached(held, func(opened *handle) (err error) {
		run, err = opened.reader.BuildIndexRun()
		return err
	})
	return run, s.handleReadError(held, err)
}

// Close closes the index and the idle files. Reads in progress may finish.
func (s *Store) Close() error {
	s.FlushChecksums()
	err := s.index.Close()
	s.handles.close()
	return err
}

// GetIdentity returns the identity of the segments.
func (s *Store) GetIdentity() protocol.Identity { return s.options.Identity }

// PreloadIndex is index.Index.Preload.
func (s *Store) PreloadIndex(ctx context.Context, limitBytes int64) { s.index.Preload(ctx, limitBytes) }

// CountUnindexed returns the number of segments whose index run is still to be built.
func (s *Store) CountUnindexed() int { return s.index.CountPendingSegments() }

// IsIndexCatchingUp is index.Index.IsCatchingUp.
func (s *Store) IsIndexCatchingUp() bool { return s.index.IsCatchingUp() }

// AcquireIndex returns a snapshot of the index, which the caller releases.
func (s *Store) AcquireIndex() *index.Snapshot { return s.index.Acquire() }

// GetUsage returns the number and total size of the segments, with their objects.
func (s *Store) GetUsage() (segmentCount int, storedBytes int64) {
	segmentCount, storedBytes = s.table.getUsage()
	return segmentCount, storedBytes + s.Objects.GetStoredBytes()
}

// ProbeWrites is localdisk.Disk.ProbeWrites in the segment directory.
func (s *Store) ProbeWrites() { s.Disk.ProbeWrites(s.files.directory) }

// Holds reports whether the store has the segment of exactly ledgers.
func (s *Store) Holds(ledgers chain.Range) bool { return s.table.findExact(ledgers) != nil }

// GetMaxBytesPerLedger returns the highest file size for each ledger among the full segments since Open, or 0.
func (s *Store) GetMaxBytesPerLedger() int64 { return s.table.maxBytesPerLedger.Load() }

func (s *Store) getRangeMutex(ledgers chain.Range) *wait.Mutex {
	return &s.rangeMutexes[s.options.Identity.SegmentSize.Index(ledgers.First)%len(s.rangeMutexes)]
}
