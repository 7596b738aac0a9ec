package segmentstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/statefile"
)

// loader reads a store's segment directory and its logs of IDs when the store opens.
type loader struct {
	options  Options
	files    *segmentFiles
	foreign  *ForeignDirectory
	problems problemReporter

	// load sets these.
	table    *entryTable
	received *receivedSet
	marks    *statefile.SegmentIDLog
}

// load returns the IDs of the members.
func (l *loader) load() ([]chain.SegmentID, error) {
	files, err := l.listFiles()
	if err != nil {
		return nil, err
	}
	files, err = l.removeForeignDuplicates(files)
	if vfs.IgnoreReadOnly(err) != nil {
		return nil, err
	}
	l.received = openReceivedSet(l.options, l.problems)
	l.loadMarks(files)
	l.table = newEntryTable(l.options.Identity.SegmentSize)
	ids := make([]chain.SegmentID, 0, len(files))
	for _, isStitched := range []bool{true, false} { // Of two files of a range, the stitched one becomes the member.
		for _, file := range files {
			if file.isStitched.Load() != isStitched {
				continue
			}
			if held := l.table.findExact(file.id.Range); held == nil {
				l.table.insert(file)
				ids = append(ids, file.id)
			} else if err := l.files.moveFile(l.files.getPath(file), l.getDuplicatePath(held, file)); vfs.IgnoreReadOnly(err) != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}

// listFiles creates the segment directory if it is absent, and removes the unfinished uploads.
func (l *loader) listFiles() ([]*entry, error) {
	if err := l.options.FS.MkdirAll(l.files.directory); err != nil {
		return nil, err
	}
	// A process that was killed may have renamed files without syncing the directory.
	if err := l.files.directorySync.wait(); vfs.IgnoreReadOnly(err) != nil {
		return nil, err
	}
	names, err := l.options.FS.List(l.files.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, vfs.TemporarySuffix) {
			_ = l.options.FS.Remove(filepath.Join(l.files.directory, name)) // otherwise the next Open tries again
		}
	}
	return parseNames(names), nil
}

// removeForeignDuplicates returns files without those that have errForeignFile and the ID of another file.
func (l *loader) removeForeignDuplicates(files []*entry) (_ []*entry, err error) {
	counts := make(map[chain.SegmentID]int, len(files))
	for _, file := range files {
		counts[file.id]++
	}
	files = slices.DeleteFunc(files, func(file *entry) bool {
		if counts[file.id] == 1 {
			return false
		}
		_, readError := l.files.readReceipt(file)
		isForeign := errors.Is(readError, errForeignFile)
		if isForeign {
			err = cmp.Or(err, l.foreign.MoveFile(l.files.getPath(file)))
		}
		return isForeign
	})
	return files, err
}

// getDuplicatePath returns where file goes, which has the range of held. An unsynced removal or an interrupted
// conversion leaves two files, and unless only one has the stitched ID, either may be the good one.
func (l *loader) getDuplicatePath(held, file *entry) string {
	switch {
	case held.id == file.id:
		return l.files.getQuarantinePath(file.getName())
	case held.isStitched.Load() && !file.isStitched.Load():
		return l.foreign.getPath(file.getName())
	}
	return l.files.getFoundPath(file.getName())
}

// loadMarks marks the stitched ones of files, the segments in the directory. Those that the log lacks, as after
// an upgrade or a power loss, are compared with the store's digests, so that they are served without a leader.
func (l *loader) loadMarks(files []*entry) {
	log, ids, err := statefile.OpenSegmentIDLog(l.options.FS, l.options.Directory, statefile.StitchedFileName, l.options.NodeID)
	l.marks = log
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.problems.report(nil, err)
		log.Invalidate()
	}
	watermark := max(l.options.Watermark.Ledger, l.options.Committed)
	revoked := slices.DeleteFunc(slices.Collect(maps.Keys(ids)), func(id chain.SegmentID) bool { return id.Range.Last <= watermark })
	if len(revoked) > 0 {
		l.received.add(revoked...)
		_ = l.received.logSync.wait() // before the marks are replaced; FlushMarks tries again and reports the error
		log.Invalidate()
	}
	var marked, unmarked []*entry
	compareDescending := func(a, b *entry) int { return cmp.Compare(b.id.Range.Last, a.id.Range.Last) }
	for _, file := range slices.SortedFunc(slices.Values(files), compareDescending) {
		switch {
		case file.id.Range.Last > watermark:
		case ids[file.id]:
			file.isStitched.Store(true)
			marked = append(marked, file)
		default:
			unmarked = append(unmarked, file)
		}
	}
	if l.options.Digests == nil {
		return
	}
	prover := receiptProver{l.options.Digests, l.options.Watermark}
	if areMarksValid := l.checkOrigin(prover, marked); !areMarksValid {
		for _, file := range marked {
			file.isStitched.Store(false)
		}
		log.Invalidate()
		unmarked = slices.SortedFunc(slices.Values(slices.Concat(marked, unmarked)), compareDescending)
	}
	l.proveSegments(prover, unmarked)
}

// checkOrigin discards the store's digests if they are not its own, and reports whether the marks are. Either file may have come
// with the segments of another node, so the record decides where it can, and otherwise the marks, whose checksums have the node's ID.
func (l *loader) checkOrigin(prover receiptProver, marked []*entry) (areMarksValid bool) {
	saved, digests := l.options.SavedDigests, prover.digests
	last, hasSavedCount := digests.GetDigest(saved.Count - 1)
	isConfirmed := saved.Count > 0 && hasSavedCount && last == saved.Last
	isRefuted := hasSavedCount && last != saved.Last
	if isRefuted { // Only marks that contradict those digests are known not to have come with them.
		prover.watermark = chain.Watermark{}
	}
	lastEqual, doMarksDiffer := l.compareMarks(prover, marked)
	switch {
	case isConfirmed:
		return !doMarksDiffer
	case isRefuted, doMarksDiffer:
		digests.Clear()
		l.problems.report(nil, fmt.Errorf("the checkpoint digests in %s contradict the record or a stitched segment, and are fetched again",
			l.options.Directory))
		return doMarksDiffer
	case !hasSavedCount: // Of a file that is too short, only what the marks confirm is known to be the store's.
		digests.Truncate((lastEqual + 1).CheckpointIndex())
	}
	return true
}

// compareMarks is receiptProver.compareDigests for marked, which descends by last ledger.
// Each digest covers all earlier ledgers, so the highest comparable segment decides.
func (l *loader) compareMarks(prover receiptProver, marked []*entry) (lastEqual chain.Sequence, isDifferent bool) {
	for _, file := range marked {
		if file.id.Range.First.CheckpointIndex() > prover.digests.GetCount() {
			continue
		}
		receipt, err := l.files.readReceipt(file)
		if err != nil {
			continue // The inventory or the scrub handles the error.
		}
		if lastEqual, isDifferent = prover.compareDigests(receipt); isDifferent || lastEqual > 0 {
			break
		}
	}
	return lastEqual, isDifferent
}

// proveSegments marks those of files, which descend by last ledger, that prover accepts.
func (l *loader) proveSegments(prover receiptProver, files []*entry) {
	receipts := make([]*chain.Receipt, len(files))
	var group errgroup.Group
	group.SetLimit(inventoryConcurrency)
	for i, file := range files {
		group.Go(func() error {
			receipts[i], _ = l.files.readReceipt(file) // The inventory or the scrub handles the error.
			return nil
		})
	}
	_ = group.Wait() // no task fails
	for i, isProven := range prover.proveReceipts(receipts) {
		if isProven {
			files[i].isStitched.Store(true)
			l.marks.Add(files[i].id)
		}
	}
}
