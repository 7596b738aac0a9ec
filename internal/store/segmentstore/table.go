package segmentstore

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// entryTable holds the members of a store, and queues each change of them for the subscriber. It does no I/O and is safe for
// concurrent use. A function that a method calls under the mutex must not call the table.
type entryTable struct {
	segmentSize       chain.SegmentSize
	maxBytesPerLedger atomic.Int64

	mutex        sync.RWMutex
	groups       map[int][]*entry // by aligned range, longest first
	segmentCount int
	storedBytes  int64
	subscriber   *changeQueue // may be nil
}

func newEntryTable(segmentSize chain.SegmentSize) *entryTable {
	return &entryTable{segmentSize: segmentSize, groups: map[int][]*entry{}}
}

// getGroup returns the members in the aligned range of sequence. It requires the mutex.
func (t *entryTable) getGroup(sequence chain.Sequence) []*entry {
	return t.groups[t.segmentSize.Index(sequence)]
}

// add inserts added. It calls describe under the mutex, so no other goroutine sees the entry without the effects of that call.
func (t *entryTable) add(added *entry, describe func() protocol.SegmentChange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.insert(added)
	t.subscriber.add(describe())
}

// insert requires the mutex, or exclusive access.
func (t *entryTable) insert(added *entry) {
	ledgers := added.id.Range
	key := t.segmentSize.Index(ledgers.First)
	insertionIndex, _ := slices.BinarySearchFunc(t.groups[key], added, func(a, b *entry) int {
		return cmp.Compare(b.id.Range.Count(), a.id.Range.Count())
	})
	t.groups[key] = slices.Insert(t.groups[key], insertionIndex, added)
	t.segmentCount++
	t.storedBytes += added.sizeBytes
	if t.segmentSize.IsFull(ledgers) { // One bucket can dominate a short segment.
		t.maxBytesPerLedger.Store(max(t.maxBytesPerLedger.Load(), added.sizeBytes/int64(ledgers.Count())))
	}
}

// remove requires that held is a member.
func (t *entryTable) remove(held *entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := t.segmentSize.Index(held.id.Range.First)
	t.groups[key] = slices.DeleteFunc(t.groups[key], func(e *entry) bool { return e == held })
	if len(t.groups[key]) == 0 {
		delete(t.groups, key)
	}
	t.segmentCount--
	t.storedBytes -= held.sizeBytes
	t.subscriber.add(protocol.SegmentChange{Removed: held.id.Range})
}

// replace exchanges the member held for added, which has its ID and gets its mark. It calls prepare under the mutex.
func (t *entryTable) replace(held, added *entry, prepare func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	prepare()
	added.isStitched.Store(held.isStitched.Load())
	group := t.getGroup(held.id.Range.First)
	group[slices.Index(group, held)] = added
	t.storedBytes += added.sizeBytes - held.sizeBytes
}

// setStitched reports whether the segment of id is a member and its mark has changed. It then calls propagate under the mutex.
func (t *entryTable) setStitched(id chain.SegmentID, isStitched bool, propagate func(chain.SegmentID, bool)) bool {
	t.mutex.RLock() // so that replace copies the mark
	defer t.mutex.RUnlock()
	for _, held := range t.getGroup(id.Range.First) {
		if held.id != id {
			continue
		}
		wasStitched := held.isStitched.Swap(isStitched)
		if wasStitched != isStitched {
			propagate(id, isStitched)
			return true
		}
	}
	return false
}

// find returns the longest segment of scope in the aligned range of sequence that matches, or nil.
func (t *entryTable) find(scope Scope, sequence chain.Sequence, matches func(chain.Range) bool) *entry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, held := range t.getGroup(sequence) {
		if matches(held.id.Range) && held.isInScope(scope) {
			return held
		}
	}
	return nil
}

func (t *entryTable) findContaining(scope Scope, sequence chain.Sequence) *entry {
	return t.find(scope, sequence, func(held chain.Range) bool { return held.Contains(sequence) })
}

func (t *entryTable) findExact(ledgers chain.Range) *entry {
	return t.find(ScopeAll, ledgers.First, func(held chain.Range) bool { return held == ledgers })
}

func (t *entryTable) findByID(id chain.SegmentID) *entry {
	held := t.findExact(id.Range)
	if held == nil || held.id != id {
		return nil
	}
	return held
}

func (t *entryTable) isMember(held *entry) bool { return t.findExact(held.id.Range) == held }

// listEntries returns the segments in ascending order of their first ledger.
func (t *entryTable) listEntries() []*entry {
	t.mutex.RLock()
	entries := t.collectEntries()
	t.mutex.RUnlock()
	sortEntries(entries)
	return entries
}

// listByMark returns, in any order, the segments whose mark is isStitched.
func (t *entryTable) listByMark(isStitched bool) []*entry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.DeleteFunc(t.collectEntries(), func(held *entry) bool { return held.isStitched.Load() != isStitched })
}

// listIntersecting returns the segments that intersect ledgers. Its cost is that of the aligned ranges of ledgers.
func (t *entryTable) listIntersecting(ledgers chain.Range) (entries []*entry) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for key := t.segmentSize.Index(ledgers.First); key <= t.segmentSize.Index(ledgers.Last); key++ {
		entries = append(entries, t.groups[key]...)
	}
	return slices.DeleteFunc(entries, func(held *entry) bool { return !held.intersects(ledgers) })
}

// collectEntries requires the mutex.
func (t *entryTable) collectEntries() []*entry {
	entries := make([]*entry, 0, t.segmentCount)
	for _, group := range t.groups {
		entries = append(entries, group...)
	}
	return entries
}

func (t *entryTable) getUsage() (segmentCount int, storedBytes int64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.segmentCount, t.storedBytes
}
