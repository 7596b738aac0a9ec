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
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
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

// entry is one segment file. It is identified by its address.
type entry struct {
	id        index.SegmentID
	sizeBytes int64
	// isUpload is true if Put has created the entry.
	isUpload bool
	// isCurrentFormat is set once the file is known to need no conversion.
	isCurrentFormat atomic.Bool
	// isStitched marks a segment that clients may read.
	isStitched atomic.Bool
	// checksumMutex lets concurrent reads share one proof of the page checksums.
	checksumMutex wait.Mutex
}

func (e *entry) getName() string {
	return fmt.Sprintf("%010d-%010d-%016x-%d%s", e.id.Range.First, e.id.Range.Last, e.id.Digest, e.sizeBytes, segmentSuffix)
}

func parseName(name string) (*entry, bool) {
	fields := strings.Split(strings.TrimSuffix(name, segmentSuffix), "-")
	if len(fields) != 4 {
		return nil, false
	}
	first, firstError := strconv.ParseUint(fields[0], 10, 32)
	last, lastError := strconv.ParseUint(fields[1], 10, 32)
	digest, digestError := strconv.ParseUint(fields[2], 16, 64)
	sizeBytes, sizeError := strconv.ParseInt(fields[3], 10, 64)
	parsed := &entry{id: index.SegmentID{Range: chain.Range{First: chain.Sequence(first), Last: chain.Sequence(last)}, Digest: digest}, sizeBytes: sizeBytes}
	return parsed, cmp.Or(firstError, lastError, digestError, sizeError) == nil && first > 0 && first <= last && parsed.getName() == name
}

// Store is the segments of one directory. It is safe for concurrent use.
type Store struct {
	options          Options
	networkID        chain.Hash
	segmentDirectory string
	index            *index.Index
	directorySync    *groupSync
	checkSlots       *semaphore.Weighted
	proofSlots       *semaphore.Weighted // of loadChecksums, which a holder of checkSlots may call
	unsaved          unsavedChecksums
	// A segment cannot be removed from an index that is still opening, so until isOpen its error is kept.
	isOpen     atomic.Bool
	openErrors sync.Map
	// directoryMutex is held to create or rename a file. The kernel serializes
	// these too, but its waiters spin.
	directoryMutex wait.Mutex
	temporaryCount atomic.Uint64
	// rangeMutexes serializes the additions and removals within an aligned range.
	rangeMutexes  [1024]wait.Mutex
	handles       *handleCache
	space         spaceState
	suspects      suspects
	marks         *statefile.SegmentIDLog // persists entry.isStitched
	received      receivedSet
	objects       objectTable
	orphanTimeout time.Duration // the constant of that name, except in tests

	// hasNewFound and hasNewForeign are true if a file has moved to that directory since TakeHasNewFound or ReportForeign.
	hasNewFound, hasNewForeign atomic.Bool

	maxBytesPerLedger atomic.Int64

	mayHaveOldFormat atomic.Bool
	unconvertedCount atomic.Int64
	conversionBytes  atomic.Int64 // of the segments that are being converted
	conversions      sync.WaitGroup
	conversionMutex  sync.Mutex // held to start a conversion

	mutex        sync.RWMutex
	entries      map[int][]*entry // by aligned range, longest first
	segmentCount int
	storedBytes  int64
	subscription *Subscription
}

// Open opens or creates the segment and index directories. The caller holds the
// lock of options.Directory.
func Open(options Options) (*Store, error) {
	s := &Store{
		options:          options,
		networkID:        archive.ComputeNetworkID(options.Identity.Passphrase),
		segmentDirectory: filepath.Join(options.Directory, segmentDirectoryName),
		handles:          newHandleCache(cmp.Or(options.MaxOpenFiles, min(defaultMaxOpenFiles, max(machine.GetDescriptorLimit()/4, 1)))),
		entries:          map[int][]*entry{},
		orphanTimeout:    orphanTimeout,
		checkSlots:       semaphore.NewWeighted(max(options.CheckMemoryBytes/checkBytes, 1)),
		proofSlots:       semaphore.NewWeighted(max(options.CheckMemoryBytes/checkBytes, 1)),
		unsaved:          unsavedChecksums{byEntry: map[*entry]segment.PageChecksums{}},
	}
	s.mayHaveOldFormat.Store(true)
	s.directorySync = newGroupSync(func() error { return options.FS.SyncDirectory(s.segmentDirectory) })
	ids, err := s.loadEntries()
	if err == nil {
		s.loadQuarantine()
		err = s.loadObjects()
	}
	if err != nil {
		return nil, fmt.Errorf("open segments in %s: %w", s.segmentDirectory, err)
	}
	s.syncCopiedFiles()
	s.index, err = index.Open(index.Options{
		FS: options.FS, Directory: filepath.Join(options.Directory, indexDirectoryName), LoadRun: s.buildRun,
		ReportDamage: func(err error) { s.reportProblem(nil, fmt.Errorf("index file is damaged: %w", err)) },
		ReportStall:  func(err error) { s.reportProblem(nil, err) },
	}, ids)
	if err != nil {
		return nil, err
	}
	for _, held := range slices.Backward(s.listEntries()) {
		if !held.isStitched.Load() {
			s.index.SetStitched(held.id, false)
		}
	}
	s.isOpen.Store(true)
	for held, cause := range s.openErrors.Range {
		_ = s.handleReadError(held.(*entry), cause.(error)) // It reports the problem, and the index tries again.
	}
	s.ReportForeign()
	return s, nil
}

// buildRun implements index.Options.LoadRun.
func (s *Store) buildRun(id index.SegmentID) (run []byte, err error) {
	held := s.findExact(id.Range)
	if held == nil || held.id != id {
		return nil, ErrNotHeld
	}
	err = s.readUncached(held, func(opened *handle) (err error) {
		run, err = opened.reader.BuildIndexRun()
		return err
	})
	if s.isOpen.Load() {
		return run, s.handleReadError(held, err)
	}
	if err != nil {
		s.openErrors.Store(held, err)
	}
	return run, err
}

func (s *Store) loadEntries() ([]index.SegmentID, error) {
	if err := s.options.FS.MkdirAll(s.segmentDirectory); err != nil {
		return nil, err
	}
	// A process that was killed may have renamed files without syncing the directory.
	if err := s.directorySync.wait(); vfs.IgnoreReadOnly(err) != nil {
		return nil, err
	}
	names, err := s.options.FS.List(s.segmentDirectory)
	if err != nil {
		return nil, err
	}
	var files []*entry
	for _, name := range names {
		if parsed, isSegment := parseName(name); isSegment {
			files = append(files, parsed)
		} else if strings.HasSuffix(name, vfs.TemporarySuffix) { // an unfinished upload
			_ = s.options.FS.Remove(filepath.Join(s.segmentDirectory, name)) // otherwise the next Open tries again
		}
	}
	if files, err = s.removeForeignDuplicates(files); vfs.IgnoreReadOnly(err) != nil {
		return nil, err
	}
	s.loadReceived()
	s.loadMarks(files)
	ids := make([]index.SegmentID, 0, len(files))
	for _, isStitched := range []bool{true, false} {
		for _, file := range files {
			if file.isStitched.Load() != isStitched {
				continue
			}
			if held := s.findExact(file.id.Range); held == nil {
				s.insertEntry(file)
				ids = append(ids, file.id)
			} else if err := s.moveFile(s.getPath(file), s.getDuplicatePath(held, file)); vfs.IgnoreReadOnly(err) != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}

// getDuplicatePath returns where file goes, which has the range of held. An unsynced removal or an interrupted
// conversion leaves two files, and unless only one has the stitched ID, either may be the good one.
func (s *Store) getDuplicatePath(held, file *entry) string {
	switch {
	case held.id == file.id:
		return s.getQuarantinePath(file.getName())
	case held.isStitched.Load() && !file.isStitched.Load():
		return s.getForeignPath(file.getName())
	}
	return s.getFoundPath(file.getName())
}

func (s *Store) checkIdentity(info *segment.Info) error {
	size, ledgers := s.options.Identity.SegmentSize, info.Receipt.Range
	switch {
	case info.NetworkID != s.networkID:
		return fmt.Errorf("%w: network ID is %s, expected %s", storeclient.ErrOtherIdentity, info.NetworkID, s.networkID)
	case info.Engine != s.options.Identity.Engine:
		return fmt.Errorf("%w: engine is %q, expected %q", storeclient.ErrOtherIdentity, info.Engine, s.options.Identity.Engine)
	case size.Index(ledgers.First) != size.Index(ledgers.Last):
		return fmt.Errorf("%w: range %s crosses a boundary of %d-ledger segments", storeclient.ErrOtherIdentity, ledgers, size)
	}
	return nil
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

// AcquireIndex returns a snapshot of the index, which the caller releases.
func (s *Store) AcquireIndex() *index.Snapshot { return s.index.Acquire() }

// GetUsage returns the number and total size of the segments, with their objects.
func (s *Store) GetUsage() (segmentCount int, storedBytes int64) {
	objectBytes := s.objects.getStoredBytes()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.segmentCount, s.storedBytes + objectBytes
}

// Holds reports whether the store has the segment of exactly ledgers.
func (s *Store) Holds(ledgers chain.Range) bool { return s.findExact(ledgers) != nil }

// Delete removes the segment of exactly ledgers, if there is one. Reads in
// progress finish from the open file. The removal is not synced: a segment that
// reappears after a power loss is in the next inventory. A file of unknown origin may be another chain's, so it is set aside.
func (s *Store) Delete(ledgers chain.Range) {
	if held := s.findExact(ledgers); held != nil && s.hasUnknownOrigin(held) {
		s.SetAside(ledgers)
	} else if held != nil {
		s.received.remove(held.id)
		s.remove(held, func(path string) error {
			err := s.options.FS.Remove(path)
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s was already missing from the local disk", path)
			}
			return err
		})
	}
}

// remove calls dispose with the path of held, and reports whether held was still a member.
func (s *Store) remove(held *entry, dispose func(path string) error) bool {
	rangeMutex := s.getRangeMutex(held.id.Range)
	rangeMutex.Lock()
	defer rangeMutex.Unlock()
	if s.findExact(held.id.Range) != held {
		return false
	}
	s.index.Remove(held.id)
	key := s.options.Identity.SegmentSize.Index(held.id.Range.First)
	s.mutex.Lock()
	if s.entries[key] = slices.DeleteFunc(s.entries[key], func(e *entry) bool { return e == held }); len(s.entries[key]) == 0 {
		delete(s.entries, key)
	}
	s.segmentCount--
	s.storedBytes -= held.sizeBytes
	s.subscription.add(protocol.SegmentChange{Removed: held.id.Range})
	s.mutex.Unlock()
	s.handles.remove(held)
	if err := dispose(s.getPath(held)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportProblem(&held.id.Range, fmt.Errorf("remove segment: %w", err))
	}
	return true
}

// insertEntry requires the mutex, or exclusive access.
func (s *Store) insertEntry(added *entry) {
	key := s.options.Identity.SegmentSize.Index(added.id.Range.First)
	insertionIndex, _ := slices.BinarySearchFunc(s.entries[key], added, func(a, b *entry) int {
		return cmp.Compare(b.id.Range.Count(), a.id.Range.Count())
	})
	s.entries[key] = slices.Insert(s.entries[key], insertionIndex, added)
	s.segmentCount++
	s.storedBytes += added.sizeBytes
	if ledgers := added.id.Range; s.options.Identity.SegmentSize.IsFull(ledgers) { // One bucket can dominate a short segment.
		s.maxBytesPerLedger.Store(max(s.maxBytesPerLedger.Load(), added.sizeBytes/int64(ledgers.Count())))
	}
}

// GetMaxBytesPerLedger returns the highest file size for each ledger among the full segments since Open, or 0.
func (s *Store) GetMaxBytesPerLedger() int64 { return s.maxBytesPerLedger.Load() }

// find returns the longest segment in the aligned range of sequence that matches, or nil.
func (s *Store) find(sequence chain.Sequence, matches func(chain.Range) bool) *entry {
	return s.findInScope(ScopeAll, sequence, matches)
}

func (s *Store) findInScope(scope Scope, sequence chain.Sequence, matches func(chain.Range) bool) *entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, held := range s.entries[s.options.Identity.SegmentSize.Index(sequence)] {
		if matches(held.id.Range) && (scope == ScopeAll || held.isStitched.Load()) {
			return held
		}
	}
	return nil
}

func (s *Store) findExact(ledgers chain.Range) *entry {
	return s.find(ledgers.First, func(held chain.Range) bool { return held == ledgers })
}

// listEntries returns the segments in ascending order of their first ledger.
func (s *Store) listEntries() []*entry {
	s.mutex.RLock()
	entries := s.collectEntries()
	s.mutex.RUnlock()
	sortEntries(entries)
	return entries
}

// collectEntries requires the mutex.
func (s *Store) collectEntries() []*entry {
	entries := make([]*entry, 0, s.segmentCount)
	for _, group := range s.entries {
		entries = append(entries, group...)
	}
	return entries
}

func sortEntries(entries []*entry) {
	slices.SortFunc(entries, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.id.Range.First, b.id.Range.First), cmp.Compare(a.id.Range.Last, b.id.Range.Last))
	})
}

func (s *Store) getPath(held *entry) string { return filepath.Join(s.segmentDirectory, held.getName()) }

func (s *Store) getRangeMutex(ledgers chain.Range) *wait.Mutex {
	return &s.rangeMutexes[s.options.Identity.SegmentSize.Index(ledgers.First)%len(s.rangeMutexes)]
}

func (s *Store) reportProblem(ledgers *chain.Range, err error) {
	if errors.Is(err, vfs.ErrBlocked) {
		return // GetSpace reports it for as long as it lasts.
	}
	s.options.ReportProblem(protocol.Problem{Party: protocol.PartyLocalDisk, Message: err.Error(), Range: ledgers, Time: time.Now()})
}
