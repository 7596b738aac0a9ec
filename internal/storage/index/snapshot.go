package index

import (
	"iter"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
)

// Order is the direction of a search.
type Order uint8

// The orders, by ledger sequence.
const (
	Ascending Order = iota
	Descending
)

// Snapshot is an immutable view of an Index. It is safe for concurrent use.
//
// A search that cannot read a run returns an error and, if the run is damaged,
// starts its rebuild; the caller may retry with a new Snapshot.
type Snapshot struct {
	index          *Index
	runs           []runView
	covered        Coverage
	referenceCount atomic.Int64
}

// Acquire returns a view that includes every Add and Remove that has returned.
// The caller calls Release exactly once.
func (x *Index) Acquire() *Snapshot {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.snapshot == nil {
		x.snapshot = &Snapshot{index: x, runs: make([]runView, len(x.runs)), covered: x.coverage.getCoverage()}
		x.snapshot.referenceCount.Store(1)
		for i, current := range x.runs {
			current.referenceCount.Add(1)
			x.snapshot.runs[i] = newRunView(current)
		}
	}
	x.snapshot.referenceCount.Add(1)
	return x.snapshot
}

func (x *Index) invalidateSnapshot() {
	if x.snapshot != nil {
		x.snapshot.Release()
		x.snapshot = nil
	}
}

// Release drops the caller's reference.
func (s *Snapshot) Release() {
	if s.referenceCount.Add(-1) == 0 {
		for _, current := range s.runs {
			current.release()
		}
	}
}

// GetCoverage returns the ledgers of s. Its searches cover exactly the parts before PartUnstitched.
func (s *Snapshot) GetCoverage() Coverage { return s.covered }

// isSearchable reports whether the run overlaps a range, and was written under the present rules for key.
func (r *run) isSearchable(key Key, within chain.Range) bool {
	return r.span.Last >= within.First && within.Last >= r.span.First && r.rulesVersion >= key.GetMinRulesVersion()
}

// selectRuns returns the runs that may have an entry with the prefix of key within a range.
func (s *Snapshot) selectRuns(key Key, within chain.Range) ([]runView, error) {
	var selected []runView
	var buffer []byte
	for _, current := range s.runs {
		if !current.isSearchable(key, within) {
			continue
		}
		isCandidate, err := current.mayContain(&buffer, key.getStored(current.rulesVersion).Prefix)
		if err != nil {
			return nil, s.index.handleReadError(current.run, err)
		}
		if isCandidate {
			selected = append(selected, current)
		}
	}
	return selected, nil
}

// Search yields, once each, the covered ledgers within a range that have an
// entry for key. It reads lazily, and ends after yielding an error. Unrelated
// values can share a key, so the caller confirms each hit against the ledger.
func (s *Snapshot) Search(key Key, within chain.Range, order Order) iter.Seq2[chain.Sequence, error] {
	return s.SearchUnion([]Key{key}, within, order)
}

// SearchUnion is Search for the ledgers that have an entry for any of keys.
func (s *Snapshot) SearchUnion(keys []Key, within chain.Range, order Order) iter.Seq2[chain.Sequence, error] {
	return searchKeys(ledgerSearch{snapshot: s, within: within, order: order}, keys)
}

// SearchBucket is an ascending Search for a bucket. Its hash proves a bucket, so the caller may include the unstitched segments.
func (s *Snapshot) SearchBucket(hash chain.Hash, within chain.Range, includesUnstitched bool) iter.Seq2[chain.Sequence, error] {
	return searchKeys(ledgerSearch{snapshot: s, within: within, includesUnstitched: includesUnstitched}, []Key{NewBucketKey(hash)})
}

func searchKeys(template ledgerSearch, keys []Key) iter.Seq2[chain.Sequence, error] {
	return func(yield func(chain.Sequence, error) bool) {
		search := template
		defer search.release()
		var err error
		for i := 0; i < len(keys) && err == nil; i++ {
			err = search.addKey(keys[i])
		}
		if err == nil {
			err = search.visitLedgers(func(ledger chain.Sequence) bool { return yield(ledger, nil) })
		}
		if err != nil {
			yield(0, err)
		}
	}
}

// ledgerSearch merges the ledgers that several runs have for several keys.
type ledgerSearch struct {
	snapshot           *Snapshot
	within             chain.Range
	order              Order
	includesUnstitched bool
	scans              []keyScan
}

// keyScan reads the entries of one key in one run.
type keyScan struct {
	*cursor
	run   runView
	end   Entry          // the stored key, and the end of the range in the order of the search
	flags Flags          // 0 selects every entry
	head  chain.Sequence // the next ledger, or 0 if there is none
}

func (l *ledgerSearch) release() {
	for i := range l.scans {
		l.scans[i].release()
	}
}

func (l *ledgerSearch) addKey(key Key) error {
	runs, err := l.snapshot.selectRuns(key, l.within)
	for i := 0; i < len(runs) && err == nil; i++ {
		stored := key.getStored(runs[i].rulesVersion)
		first, last := Entry{Key: stored, Ledger: l.within.First}, Entry{Key: stored, Ledger: l.within.Last}
		l.scans = append(l.scans, keyScan{cursor: newCursor(runs[i].runReader, false), run: runs[i], end: last})
		scan := &l.scans[len(l.scans)-1]
		if runs[i].rulesVersion >= firstPackedVersion {
			scan.flags = key.getFlags()
		}
		if l.order == Ascending {
			err = l.updateHead(scan, scan.seekAtOrAbove(&first))
		} else {
			scan.end = first
			err = l.updateHead(scan, scan.seekAtOrBelow(&last))
		}
	}
	return err
}

// updateHead follows a move of scan, which returned isValid.
func (l *ledgerSearch) updateHead(scan *keyScan, isValid bool) error {
	if isValid && scan.flags != 0 {
		isValid = scan.skipUnflagged(scan.flags, l.order, &scan.end)
	}
	if scan.head = 0; scan.err != nil {
		return l.snapshot.index.handleReadError(scan.run.run, scan.err)
	}
	if isValid && scan.getEntry().Key == scan.end.Key && l.within.Contains(scan.getEntry().Ledger) {
		scan.head = scan.getEntry().Ledger
	}
	return nil
}

func (l *ledgerSearch) visitLedgers(visit func(chain.Sequence) bool) error {
	move := (*cursor).moveNext
	if l.order == Descending {
		move = (*cursor).movePrevious
	}
	for {
		var next chain.Sequence
		for i := range l.scans {
			if head := l.scans[i].head; head != 0 && (next == 0 || (head < next) == (l.order == Ascending)) {
				next = head
			}
		}
		if next == 0 || (l.hasValidHead(next) && !visit(next)) {
			return nil
		}
		for i := range l.scans {
			if scan := &l.scans[i]; scan.head == next {
				if err := l.updateHead(scan, move(scan.cursor)); err != nil {
					return err
				}
			}
		}
	}
}

// hasValidHead reports whether a scan is at ledger, with an entry that counts.
func (l *ledgerSearch) hasValidHead(ledger chain.Sequence) bool {
	for i := range l.scans {
		scan := &l.scans[i]
		if scan.head != ledger {
			continue
		}
		if scan.run.isValidLedger(ledger) || (l.includesUnstitched && scan.run.unstitchedLedgers.contains(ledger)) {
			return true
		}
	}
	return false
}
