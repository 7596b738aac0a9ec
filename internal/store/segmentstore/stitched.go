package segmentstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
)

// Clients read only the segments that are marked as stitched. A range or a file name proves nothing: a
// segment below the watermark may be a follower's rejected upload, or a file of another node.

// MarkStitched lets clients read those of ids that the store holds. FlushMarks persists that.
func (s *Store) MarkStitched(ids []chain.SegmentID) {
	var marked []chain.SegmentID
	for _, id := range ids {
		if s.setStitched(id, true) {
			marked = append(marked, id)
			s.received.remove(id)
		}
	}
	s.marks.Add(marked...)
}

func (s *Store) revokeMark(id chain.SegmentID) {
	if s.setStitched(id, false) {
		s.marks.Invalidate()
	}
}

// setStitched reports whether the store holds the segment of id and its mark has changed.
func (s *Store) setStitched(id chain.SegmentID, isStitched bool) bool {
	s.mutex.RLock() // so that replaceEntry copies the mark
	defer s.mutex.RUnlock()
	for _, held := range s.entries[s.options.Identity.SegmentSize.Index(id.Range.First)] {
		if held.id == id && held.isStitched.Swap(isStitched) != isStitched {
			s.index.SetStitched(id, isStitched)
			return true
		}
	}
	return false
}

func (s *Store) listStitched() (ids []chain.SegmentID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, held := range s.collectEntries() {
		if held.isStitched.Load() {
			ids = append(ids, held.id)
		}
	}
	return ids
}

// FlushMarks writes the changes of the stitched and the received IDs. It writes nothing if there are none.
func (s *Store) FlushMarks() error {
	segmentCount, _ := s.GetUsage()
	return errors.Join(s.marks.Flush(segmentCount, s.listStitched), s.received.flush())
}

// describeAddition returns the report of held, whose receipt is given.
func (s *Store) describeAddition(held *entry, receipt *chain.Receipt) protocol.SegmentChange {
	return protocol.SegmentChange{
		Receipt: receipt, SizeBytes: s.measureEntry(held), IsMarked: held.isStitched.Load(), HasUnknownOrigin: s.hasUnknownOrigin(held),
	}
}

// measureEntry returns the bytes of a segment's file and its objects.
func (s *Store) measureEntry(held *entry) int64 {
	s.objects.mutex.Lock()
	defer s.objects.mutex.Unlock()
	sizeBytes := held.sizeBytes
	for checkpoint := held.id.Range.First.Checkpoint(); checkpoint <= held.id.Range.Last; checkpoint += chain.CheckpointLedgers {
		sizeBytes += s.objects.checkpointBytes[checkpoint]
	}
	return sizeBytes
}

// loadMarks marks the stitched ones of files, the segments in the directory. Those that the log lacks, as after
// an upgrade or a power loss, are compared with the store's digests, so that they are served without a leader.
func (s *Store) loadMarks(files []*entry) {
	log, ids, err := statefile.OpenSegmentIDLog(s.options.FS, s.options.Directory, statefile.StitchedFileName, s.options.NodeID)
	if s.marks = log; err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportProblem(nil, err)
		log.Invalidate()
	}
	watermark := max(s.options.Watermark.Ledger, s.options.Committed)
	if revoked := slices.DeleteFunc(slices.Collect(maps.Keys(ids)), func(id chain.SegmentID) bool { return id.Range.Last <= watermark }); len(revoked) > 0 {
		s.received.add(revoked...)
		_ = s.received.logSync.wait() // before the marks are replaced; FlushMarks tries again and reports the error
		log.Invalidate()
	}
	var marked, unmarked []*entry
	for _, file := range slices.SortedFunc(slices.Values(files), func(a, b *entry) int { return cmp.Compare(b.id.Range.Last, a.id.Range.Last) }) {
		switch {
		case file.id.Range.Last > watermark:
		case ids[file.id]:
			file.isStitched.Store(true)
			marked = append(marked, file)
		default:
			unmarked = append(unmarked, file)
		}
	}
	if s.options.Digests != nil {
		s.checkDigests(marked)
		s.proveSegments(unmarked)
	}
}

// checkDigests discards the store's digests if they contradict marked, which descends by last ledger.
// Each digest covers all earlier ledgers, so the highest comparable segment decides.
func (s *Store) checkDigests(marked []*entry) {
	for _, file := range marked {
		if file.id.Range.First.CheckpointIndex() > s.options.Digests.GetCount() {
			continue
		}
		lastEqual, isDifferent := s.compareDigests(s.peekReceipt(file), s.options.Watermark)
		if isDifferent {
			s.options.Digests.Clear()
			s.reportProblem(nil, fmt.Errorf("the checkpoint digests in %s contradict the stitched segment %s and are fetched again", s.options.Directory, file.id.Range))
		}
		if isDifferent || lastEqual > 0 {
			return
		}
	}
}

// proveSegments marks those of files, which descend by last ledger, that proveReceipts accepts.
func (s *Store) proveSegments(files []*entry) {
	receipts := make([]*chain.Receipt, len(files))
	var group errgroup.Group
	group.SetLimit(inventoryConcurrency)
	for i, file := range files {
		group.Go(func() error {
			receipts[i] = s.peekReceipt(file)
			return nil
		})
	}
	_ = group.Wait() // no task fails
	for i, isProven := range s.proveReceipts(receipts, s.options.Watermark) {
		if isProven {
			files[i].isStitched.Store(true)
			s.marks.Add(files[i].id)
		}
	}
}

// proveReceipts reports for each of receipts, which descend and may be nil, whether its last running digest is known to be the stitched one.
func (s *Store) proveReceipts(receipts []*chain.Receipt, watermark chain.Watermark) []bool {
	isProven, runningDigests := make([]bool, len(receipts)), map[chain.Sequence]chain.Hash{}
	for i, receipt := range receipts {
		lastEqual, isDifferent := s.compareDigests(receipt, watermark)
		if receipt != nil && !isDifferent && (lastEqual == receipt.Range.Last || runningDigests[receipt.Range.Last] == receipt.GetRunningDigest()) {
			runningDigests[receipt.Range.First-1], isProven[i] = receipt.PreviousDigest, true
		}
	}
	return isProven
}

// peekReceipt returns nil if file cannot be read. The inventory or the scrub then handles the error.
func (s *Store) peekReceipt(file *entry) *chain.Receipt {
	opened, err := s.openHandle(file)
	if err != nil {
		return nil
	}
	defer opened.release()
	return new(opened.reader.Info().Receipt)
}

// compareDigests compares receipt, which may be nil, with the content digests that the store has for
// its checkpoints and its watermark. lastEqual is the last ledger at which they agree, or 0.
func (s *Store) compareDigests(receipt *chain.Receipt, watermark chain.Watermark) (lastEqual chain.Sequence, isDifferent bool) {
	if receipt == nil {
		return 0, false
	}
	for offset, running := range receipt.CheckpointDigests {
		ledger := receipt.GetDigestLedger(offset)
		previous, hasPrevious := s.options.Digests.GetDigest(ledger.CheckpointIndex() - 1)
		expected, isKnown := watermark.ContentDigest, ledger == watermark.Ledger
		if !isKnown && ledger.IsCheckpoint() {
			expected, isKnown = s.options.Digests.GetDigest(ledger.CheckpointIndex())
		}
		if !hasPrevious || !isKnown {
			continue
		}
		if chain.ComputeContentDigest(previous, running) != expected {
			return lastEqual, true
		}
		lastEqual = ledger
	}
	return lastEqual, false
}
