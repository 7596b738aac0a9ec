// Package inventory tracks which store holds which segment, and plans the
// copies and deletions that keep each ledger in one segment with the required
// replicas. It does no I/O and is not safe for concurrent use.
package inventory

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/coordinator/placement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Condition is how far the copies on a store can be relied on.
type Condition int

// Store conditions.
const (
	// Unknown is a member that has not reported its inventory to this leader.
	Unknown Condition = iota
	// Connected is a store whose copies can be read.
	Connected
	// Absent is a disconnected store that is expected back. Its copies count as durable.
	Absent
	// Lost is a store that has been absent for too long. Its copies do not count.
	Lost
)

// Store is one member. Change its fields only through Table.
type Store struct {
	protocol.Member
	Zone         string
	Condition    Condition
	Draining     bool
	DiskFull     bool
	SegmentCount int
	// These are as in the last protocol.StoreReport. The caller sets them.
	StoredBytes, FreeBytes, RequiredBytes, CacheBytes uint64
	// HasFailingDisk is true while its writes fail or block. The caller sets it.
	HasFailingDisk bool
	// HasSlowDisk is that of protocol.StoreInfo. The caller sets it.
	HasSlowDisk bool

	// key is a hash of the name. The XOR of such keys identifies a set of stores.
	key uint64
	// indexes holds the aligned ranges in which the store has a segment.
	indexes roaring.Bitmap
	// copies holds the zero time for a copy in flight, and for a failed one when its slot is free again.
	copies map[chain.Range]time.Time
	// verifications is the same for the rereading of the store's own segments.
	verifications map[chain.Range]time.Time
	unsentMarks   []chain.SegmentID
	// fullCount is SegmentCount without the short segments, which are small and soon replaced.
	fullCount int
	// failures counts the failed copies of any segment since one has succeeded.
	failures copyFailures
	// isOverdue is true for an Absent store whose unstitched segments are no longer awaited.
	isOverdue bool
	// isInaccessible is that of SetInaccessible.
	isInaccessible bool
	// isLeaving is that of SetLeaving.
	isLeaving bool
	// hasConnected is true once the store has been Connected, so that its zone and capacity are known.
	hasConnected bool
	// level is the logarithm of its weight. See levelsPerDoubling.
	level  float64
	groups []*group
	// isReceiver is true if segments may move to the store, as of the last Plan.
	isReceiver bool
	// availableBytes is what further copies may take, as of the last Plan.
	availableBytes int64
	// lastSourceTurn is the Table.sourceTurn at which it was last the first source of a copy.
	lastSourceTurn uint64
}

// Segment is one range that at least one store holds.
type Segment struct {
	Range   chain.Range
	Receipt *chain.Receipt
	// IsStitched is true if this leader knows the content to be the stitched one, and IsMarked if a holder reported it so.
	IsStitched, IsMarked bool
	// HasKnownOrigin is true if a holder has received it from the node's own processes.
	HasKnownOrigin bool

	// group is the replica group that holds the segment or is copying it, or nil.
	group *group
	// hasLostGroup is true from the dissolution of group until the segment is given another.
	hasLostGroup bool
	// load is the bytes of SetSize, or 1 until then. It is 0 for a short segment.
	load      int64
	holders   []*Store
	unmarked  []*Store // the holders that wait for MarkStitched
	addedTime time.Time
	// failures holds, by target, the failed copies since a store last added the segment.
	failures map[*Store]copyFailures
	// verifiers holds the holders that have found their copy intact.
	verifiers        []*Store
	verificationTime time.Time
}

// Table holds the segments of all stores.
type Table struct {
	size         chain.SegmentSize
	replicas     int
	keepsSurplus bool
	reported     chain.Sequence
	stores       []*Store
	ranges       [][]*Segment // by index of the aligned range; ascending by first, then last ledger
	// fullCount is the number of full segments, and load the sum of their loads.
	fullCount int
	load      int64
	isSyncing bool
	// holdings holds the load of each set of holders, by the XOR of their keys.
	holdings map[uint64]*holding
	// expectsLedgers is that of SetExpectsLedgers.
	expectsLedgers bool
	// waitingBytes holds, by aligned range, the bytes of the missing copies that fit on no store.
	waitingBytes map[int]int64

	// home is planned for the stores that are expected to stay, and upload from it for those that are writable now.
	home, upload groupPlan
	// baseGroups is an earlier value of home.groups, from which the present one is derived. See planHomeGroups.
	baseGroups []placement.Group
	// groups holds those of both plans, and groupsByKey the same by their stores' names.
	groups              []*group
	groupsByKey         map[string]*group
	hasStoreListChanged bool
	counts              placementCounts

	changed   *roaring.Bitmap // indexes for TakeChanged
	unsettled *roaring.Bitmap // indexes that Plan must examine
	uploading *roaring.Bitmap // see SetUploading
	completed *roaring.Bitmap // indexes with a finished copy or verification that Plan has not seen
	// partlyHeld holds the indexes with a segment that has lost its group, and has a copy on a writable store.
	partlyHeld roaring.Bitmap
	// drainsToVerify holds the indexes in which a draining store may have the only intact copy.
	drainsToVerify *roaring.Bitmap
	// underReplicated is up to date but for the indexes in uncounted.
	underReplicated, uncounted *roaring.Bitmap
	sourceTurn                 uint64
	planCursor                 uint32
	deletions                  []Action
	balancer                   balancer
}

// NewTable returns an empty table in which each segment needs replicas copies.
func NewTable(size chain.SegmentSize, replicas int) *Table {
	return &Table{
		size: size, replicas: replicas, changed: roaring.New(), unsettled: roaring.New(), uploading: roaring.New(),
		underReplicated: roaring.New(), uncounted: roaring.New(), completed: roaring.New(), drainsToVerify: roaring.New(),
		counts: placementCounts{confined: map[string]*roaring.Bitmap{}}, waitingBytes: map[int]int64{},
		holdings: map[uint64]*holding{},
	}
}

// SetReplicas changes the number of copies that each segment needs.
func (t *Table) SetReplicas(replicas int) {
	if t.replicas != replicas {
		t.replicas = replicas
		t.markAll()
	}
}

// KeepSurplus sets whether Plan keeps the copies beyond the replicas, as it must while their number is in doubt.
func (t *Table) KeepSurplus(keepsSurplus bool) {
	if t.keepsSurplus != keepsSurplus {
		t.keepsSurplus = keepsSurplus
		t.markAll()
	}
}

// SetUploading replaces the set of ranges that workers are still uploading. Plan
// copies none of them: a copy would only compete with the slow upload.
func (t *Table) SetUploading(uploads []chain.Range) {
	t.uploading.Clear()
	for _, ledgers := range uploads {
		t.uploading.AddRange(uint64(t.size.Index(ledgers.First)), uint64(t.size.Index(ledgers.Last))+1)
	}
}

// AddStore adds a member in the Unknown condition.
func (t *Table) AddStore(member protocol.Member) *Store {
	store := &Store{Member: member, copies: map[chain.Range]time.Time{}, verifications: map[chain.Range]time.Time{}}
	store.key = xxhash.Sum64String(member.Name)
	t.stores = append(t.stores, store)
	t.hasStoreListChanged = true
	return store
}

// RemoveStore removes a member and its copies.
func (t *Table) RemoveStore(store *Store) {
	t.ClearStore(store)
	t.stores = slices.DeleteFunc(t.stores, func(other *Store) bool { return other == store })
	t.hasStoreListChanged = true
	t.markStore(store)
}

// SetCondition sets the condition of store.
func (t *Table) SetCondition(store *Store, condition Condition) {
	if store.Condition != condition {
		store.Condition = condition
		store.isOverdue = false
		store.failures = copyFailures{}
		store.hasConnected = store.hasConnected || condition == Connected
		clear(store.copies)
		clear(store.verifications)
		t.markStore(store)
	}
}

// MarkOverdue records that an Absent store has been away for longer than a restart takes. See GetAwaitedCoverage.
func (t *Table) MarkOverdue(store *Store) {
	if !store.isOverdue {
		store.isOverdue = true
		t.markStore(store)
	}
}

// SetUsage sets whether store is being drained and whether its disk is full.
func (t *Table) SetUsage(store *Store, draining, diskFull bool) {
	if draining && !store.Draining {
		t.drainsToVerify.Or(&store.indexes)
	}
	if store.Draining != draining || store.DiskFull != diskFull {
		store.Draining = draining
		store.DiskFull = diskFull
		t.markStore(store)
	}
}

// SetLeaving sets whether the removal of store has started. Its copies then no longer count as replicas for Durable.
func (t *Table) SetLeaving(store *Store, isLeaving bool) {
	if store.isLeaving != isLeaving {
		store.isLeaving = isLeaving
		t.markStore(store)
	}
}

// SetInaccessible sets whether clients of the other stores cannot read the segments of a connected store.
// No segment then moves to it, and no surplus or drained copy is given up in favor of one of its copies.
func (t *Table) SetInaccessible(store *Store, isInaccessible bool) {
	store.isInaccessible = isInaccessible
}

// HasUnknownStore reports whether a member may hold copies that the table lacks.
func (t *Table) HasUnknownStore() bool {
	return slices.ContainsFunc(t.stores, func(store *Store) bool { return store.Condition == Unknown })
}

// ListCopies returns the ranges of the segments that store holds, in ascending order.
func (t *Table) ListCopies(store *Store) []chain.Range {
	copies := make([]chain.Range, 0, store.SegmentCount)
	for index := range roaring.Values(&store.indexes) {
		for _, segment := range t.ranges[index] {
			if slices.Contains(segment.holders, store) {
				copies = append(copies, segment.Range)
			}
		}
	}
	return copies
}

// HasCopy reports whether store holds the segment of ledgers.
func (t *Table) HasCopy(store *Store, ledgers chain.Range) bool {
	segment := t.GetSegment(ledgers)
	return segment != nil && slices.Contains(segment.holders, store)
}

// ClearStore removes every copy on store, before its new inventory is added.
func (t *Table) ClearStore(store *Store) {
	store.unsentMarks = nil
	for _, index := range store.indexes.ToArray() {
		for _, segment := range slices.Backward(t.ranges[index]) {
			t.RemoveCopy(store, segment.Range)
		}
	}
}

// AddCopy records that store holds the segment of ledgers.
// It returns false, and records nothing, if the table has another receipt for
// the same range.
func (t *Table) AddCopy(now time.Time, store *Store, ledgers chain.Range, receipt *chain.Receipt) bool {
	index := t.size.Index(ledgers.First)
	if missing := index + 1 - len(t.ranges); missing > 0 {
		t.ranges = append(t.ranges, make([][]*Segment, missing)...)
	}
	offset, found := t.findSegment(ledgers)
	if !found {
		added := &Segment{Range: ledgers, Receipt: receipt, addedTime: now}
		t.ranges[index] = slices.Insert(t.ranges[index], offset, added)
		if t.size.IsFull(ledgers) {
			added.load = 1
			t.load += added.load
			t.fullCount++
		}
	}
	segment := t.ranges[index][offset]
	if !segment.Receipt.Equal(receipt) {
		return false
	}
	_, isCopied := store.copies[ledgers]
	if isCopied {
		store.failures = copyFailures{}
		t.completed.AddInt(index)
	}
	if store.Draining {
		t.drainsToVerify.AddInt(index)
	} else if isCopied && t.size.IsFull(ledgers) { // It was verified while it was written.
		t.drainsToVerify.Remove(uint32(index))
	}
	delete(store.copies, ledgers)
	if !slices.Contains(segment.holders, store) {
		t.changeHolding(segment, func() { segment.holders = append(segment.holders, store) })
		segment.failures = nil
		store.SegmentCount++
		store.indexes.AddInt(index)
		if t.size.IsFull(ledgers) {
			store.fullCount++
		}
		t.markChanged(index)
		// An upload, a returning store or the substitute for a failing one may make the planned copies needless.
		if !isCopied || !segment.group.hasStore(store) {
			t.preferHeldGroup(segment)
		}
	}
	return true
}

// RemoveCopy records that store does not hold the segment of ledgers.
func (t *Table) RemoveCopy(store *Store, ledgers chain.Range) {
	offset, found := t.findSegment(ledgers)
	if !found {
		return
	}
	index := t.size.Index(ledgers.First)
	segment := t.ranges[index][offset]
	holder := slices.Index(segment.holders, store)
	if holder < 0 {
		return
	}
	t.changeHolding(segment, func() { segment.holders = slices.Delete(segment.holders, holder, holder+1) })
	segment.verifiers = slices.DeleteFunc(segment.verifiers, func(verifier *Store) bool { return verifier == store })
	delete(store.verifications, ledgers)
	store.SegmentCount--
	if t.size.IsFull(ledgers) {
		store.fullCount--
	}
	if len(segment.holders) == 0 {
		t.setGroup(segment, nil)
		if t.size.IsFull(ledgers) {
			t.load -= segment.load
			t.fullCount--
		}
		t.ranges[index] = slices.Delete(t.ranges[index], offset, offset+1)
	}
	if !slices.ContainsFunc(t.ranges[index], func(other *Segment) bool { return slices.Contains(other.holders, store) }) {
		store.indexes.Remove(uint32(index))
	}
	t.markChanged(index)
}

// DeleteCopy removes the copy that store has of the range of id, and queues the deletion of that content for the next Plan.
func (t *Table) DeleteCopy(store *Store, id chain.SegmentID) {
	t.RemoveCopy(store, id.Range)
	t.deletions = append(t.deletions, newContentAction(Delete, store, id))
}

// DeleteSegment removes every copy of a segment and queues their deletion. A
// disconnected store reports its copy again when it returns.
func (t *Table) DeleteSegment(ledgers chain.Range) {
	if segment := t.GetSegment(ledgers); segment != nil {
		for _, store := range slices.Clone(segment.holders) {
			t.DeleteCopy(store, segment.Receipt.GetSegmentID())
		}
	}
}

// TakeChanged returns the indexes of the aligned ranges whose coverage may have
// changed since the last call.
func (t *Table) TakeChanged() []uint32 {
	changed := t.changed.ToArray()
	t.changed.Clear()
	return changed
}

func (t *Table) getSegments(index int) []*Segment {
	if index >= len(t.ranges) {
		return nil
	}
	return t.ranges[index]
}

// GetSegment returns the segment of exactly ledgers, or nil.
func (t *Table) GetSegment(ledgers chain.Range) *Segment {
	if offset, found := t.findSegment(ledgers); found {
		return t.ranges[t.size.Index(ledgers.First)][offset]
	}
	return nil
}

func (t *Table) findSegment(ledgers chain.Range) (int, bool) {
	return slices.BinarySearchFunc(t.getSegments(t.size.Index(ledgers.First)), ledgers, func(segment *Segment, ledgers chain.Range) int {
		return cmp.Or(cmp.Compare(segment.Range.First, ledgers.First), cmp.Compare(segment.Range.Last, ledgers.Last))
	})
}

func (t *Table) markChanged(index int) {
	t.changed.AddInt(index)
	t.unsettled.AddInt(index)
	t.uncounted.AddInt(index)
}

// markStore follows a change of store. That alters the coverage only of its own ranges, but it may be the target of any copy.
func (t *Table) markStore(store *Store) {
	t.changed.Or(&store.indexes)
	t.uncounted.Or(&store.indexes)
	t.unsettled.AddRange(0, uint64(len(t.ranges)))
}

func (t *Table) markAll() {
	for _, indexes := range []*roaring.Bitmap{t.changed, t.unsettled, t.uncounted} {
		indexes.AddRange(0, uint64(len(t.ranges)))
	}
}
