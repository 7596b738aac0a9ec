package index

// blockScan is a position in the blocks of one input of a mergedScan.
type blockScan struct {
	cursor *cursor
	// owned, if not nil, has the ledgers whose entries the scan yields.
	owned                *CoveragePart
	block                *blockColumns // that of cursor
	keyIndex, entryIndex int
}

// startBlock follows a move of the cursor, which returned isLoaded. It skips the blocks without an owned entry.
func (s *blockScan) startBlock(isLoaded bool) bool {
	s.keyIndex, s.entryIndex = 0, 0
	for ; isLoaded; isLoaded = s.cursor.moveToNextBlock() {
		if s.owned != nil {
			s.block.retainLedgers(s.owned)
		}
		if s.block.entryCount > 0 {
			return true
		}
	}
	return false
}

// skipEntries moves beyond count entries of the current key. It reports false at the end of the run, and after an error.
func (s *blockScan) skipEntries(count int) bool {
	if s.entryIndex += count; s.entryIndex == int(s.block.starts[s.keyIndex+1]) {
		s.keyIndex++
	}
	return s.keyIndex < s.block.keyCount || s.startBlock(s.cursor.moveToNextBlock())
}

// seekAtOrAbove moves to the first entry that is at least target.
func (s *blockScan) seekAtOrAbove(target *Entry) bool {
	isValid := s.startBlock(s.cursor.seekBlock(target) || s.cursor.seekFirst())
	for ; isValid; isValid = s.skipEntries(1) {
		if entry := s.block.getEntry(s.keyIndex, s.entryIndex); !entry.isLess(target) {
			break
		}
	}
	return isValid
}

// mergedScan yields the entries of several runs in order, in groups: consecutive entries of one key and one run.
type mergedScan struct {
	scans []blockScan
	tree  *loserTree
	// err is the error of the input with failedIndex, which ends the scan.
	err         error
	failedIndex int
}

// newMergedScan returns a scan of at least one reader from start on. owned is nil, or has blockScan.owned for each reader.
// The caller must call release.
func newMergedScan(readers []*runReader, owned []*CoveragePart, start *Entry) *mergedScan {
	m, heads := &mergedScan{scans: make([]blockScan, len(readers))}, make([]Entry, len(readers))
	for i, reader := range readers {
		scan := &m.scans[i]
		scan.cursor = newColumnCursor(reader)
		if scan.block = scan.cursor.columns; owned != nil {
			scan.owned = owned[i]
		}
		if heads[i] = endEntry; scan.seekAtOrAbove(start) {
			heads[i] = scan.block.getEntry(scan.keyIndex, scan.entryIndex)
		} else if scan.cursor.err != nil {
			m.err, m.failedIndex = scan.cursor.err, i
		}
	}
	m.tree = newLoserTree(heads)
	return m
}

func (m *mergedScan) release() {
	for i := range m.scans {
		m.scans[i].cursor.release()
	}
}

// findGroup returns the input that is at the next group, and the length of that. It returns nil at the end, and after an error.
func (m *mergedScan) findGroup() (scan *blockScan, count int) {
	if m.tree.heads[m.tree.winner].Key.Prefix == endEntry.Key.Prefix || m.err != nil {
		return nil, 0
	}
	scan = &m.scans[m.tree.winner]
	ledgers := scan.block.ledgers[scan.entryIndex:scan.block.starts[scan.keyIndex+1]]
	if len(ledgers) == 1 {
		return scan, 1
	}
	limit := m.tree.findNextLedger()
	if ledgers[len(ledgers)-1] <= limit {
		return scan, len(ledgers)
	}
	for count = 1; ledgers[count] <= limit; {
		count++
	}
	return scan, count
}

// skipGroup moves beyond the result of findGroup.
func (m *mergedScan) skipGroup(scan *blockScan, count int) {
	head := &m.tree.heads[m.tree.winner]
	if scan.skipEntries(count) {
		head.Key, head.Ledger = scan.block.keys[scan.keyIndex], scan.block.ledgers[scan.entryIndex]
	} else {
		*head, m.err, m.failedIndex = endEntry, scan.cursor.err, m.tree.winner
	}
	m.tree.updateWinner()
}

// visitEntries visits, in order, the entries of readers from start up to and without end, until visit returns false.
// After an error it also returns the index of the reader that failed.
func visitEntries(readers []*runReader, start, end *Entry, visit func(entry *Entry, source int) bool) (failed int, _ error) {
	if len(readers) == 0 {
		return 0, nil
	}
	merged := newMergedScan(readers, nil, start)
	defer merged.release()
	var entry Entry
	for scan, count := merged.findGroup(); scan != nil; scan, count = merged.findGroup() {
		entry.Key = scan.block.keys[scan.keyIndex]
		for i := scan.entryIndex; i < scan.entryIndex+count; i++ {
			entry.Ledger, entry.Flags = scan.block.ledgers[i], scan.block.flags[i]
			if !entry.isLess(end) {
				return 0, nil
			}
			if !visit(&entry, merged.tree.winner) {
				return 0, nil
			}
		}
		merged.skipGroup(scan, count)
	}
	return merged.failedIndex, merged.err
}
