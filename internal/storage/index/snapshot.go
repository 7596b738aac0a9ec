package index

import (
	"iter"
	"slices"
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
	runs           []*run
	covered        Coverage
	referenceCount atomic.Int64
}

// Acquire returns a view that includes every Add and Remove that has returned.
// The caller calls Release exactly once.
func (x *Index) Acquire() *Snapshot {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.snapshot == nil {
		x.snapshot = &Snapshot{index: x, runs: slices.Clone(x.runs), covered: x.coverage.getCoverage()}
		x.snapshot.referenceCount.Store(1)
		for _, current := range x.runs {
			current.referenceCount.Add(1)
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

// GetCoverage returns exactly the ledgers that the searches of s cover.
func (s *Snapshot) GetCoverage() Coverage { return s.covered }

// isSearchable reports whether the run overlaps a range, and was written under the present rules for prefix.
func (r *run) isSearchable(prefix uint64, within chain.Range) bool {
	return r.span.Last >= within.First && within.Last >= r.span.First && (!r.isOutdated() || Key{Prefix: prefix}.HasStableRules())
}

// selectRuns returns the runs that may have an entry with prefix within a range.
func (s *Snapshot) selectRuns(prefix uint64, within chain.Range) ([]*run, error) {
	var selected []*run
	var buffer []byte
	for _, current := range s.runs {
		if !current.isSearchable(prefix, within) {
			continue
		}
		isCandidate, err := current.mayContain(&buffer, prefix)
		if err != nil {
			return nil, s.index.handleReadError(current, err)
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
	return func(yield func(chain.Sequence, error) bool) {
		if err := s.search(key, within, order, func(ledger chain.Sequence) bool { return yield(ledger, nil) }); err != nil {
			yield(0, err)
		}
	}
}

func (s *Snapshot) search(key Key, within chain.Range, order Order, visit func(chain.Sequence) bool) error {
	runs, err := s.selectRuns(key.Prefix, within)
	if err != nil {
		return err
	}
	start, seek, move := Entry{Key: key, Ledger: within.First}, (*cursor).seekAtOrAbove, (*cursor).moveNext
	if order == Descending {
		start.Ledger, seek, move = within.Last, (*cursor).seekAtOrBelow, (*cursor).movePrevious
	}
	// heads[i] is the next ledger of runs[i], or 0 when it has no more.
	cursors, heads := make([]*cursor, len(runs)), make([]chain.Sequence, len(runs))
	updateHead := func(i int, isValid bool) error {
		heads[i] = 0
		if cursors[i].err != nil {
			return s.index.handleReadError(runs[i], cursors[i].err)
		}
		if isValid && cursors[i].getEntry().Key == key && within.Contains(cursors[i].getEntry().Ledger) {
			heads[i] = cursors[i].getEntry().Ledger
		}
		return nil
	}
	for i, current := range runs {
		cursors[i] = newCursor(current.runReader, false)
		defer cursors[i].release()
		if err := updateHead(i, seek(cursors[i], &start)); err != nil {
			return err
		}
	}
	for {
		var next chain.Sequence
		for _, head := range heads {
			if head != 0 && (next == 0 || (head < next) == (order == Ascending)) {
				next = head
			}
		}
		if next == 0 || (s.covered.contains(next) && !visit(next)) {
			return nil
		}
		for i, head := range heads {
			if head == next {
				if err := updateHead(i, move(cursors[i])); err != nil {
					return err
				}
			}
		}
	}
}
