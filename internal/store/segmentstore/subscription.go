package segmentstore

import (
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	inventoryBatchSize   = 4096
	inventoryConcurrency = 32
)

// Subscription is the segments at one instant and every change after it.
type Subscription struct {
	store     *Store
	inventory []*entry
	queue     *changeQueue
}

// Subscribe starts a subscription and ends the previous one. notify is called
// after each change and must not block.
func (s *Store) Subscribe(notify func()) *Subscription {
	inventory, queue := s.table.subscribe(notify)
	return &Subscription{store: s, inventory: inventory, queue: queue}
}

// Close stops collecting changes.
func (u *Subscription) Close() { u.queue.close() }

// TakeChanges returns the oldest changes that were not taken yet, at most
// protocol.MaxBatchItems, and notifies again if more remain.
func (u *Subscription) TakeChanges() []protocol.SegmentChange { return u.queue.take() }

// InventoryBatch is the inventory fields of one protocol.StoreReport.
type InventoryBatch struct {
	Held    []protocol.HeldRun
	Changes []protocol.SegmentChange
}

// ReadInventory yields the segments at the start of the subscription, as
// protocol.InventoryRequest specifies. It quarantines those that lack an object, and omits
// those that cannot be read; one that is readable later appears as a change. It may be called once.
func (u *Subscription) ReadInventory(receiptsFrom chain.Sequence) iter.Seq2[InventoryBatch, error] {
	return func(yield func(InventoryBatch, error) bool) {
		entries := u.inventory
		u.inventory = nil
		sortEntries(entries)
		var named, described []*entry
		for _, held := range entries {
			needsReceipt := held.id.Range.Last >= receiptsFrom || !u.store.table.segmentSize.IsFull(held.id.Range)
			isUsable := held.isStitched.Load() && held.objects.isComplete.Load()
			if isUsable && !needsReceipt {
				named = append(named, held)
			} else {
				described = append(described, held)
			}
		}
		for batch := range slices.Chunk(named, protocol.MaxBatchItems) {
			if !yield(InventoryBatch{Held: u.groupRuns(batch)}, nil) {
				return
			}
		}
		for batch := range slices.Chunk(described, inventoryBatchSize) {
			changes, err := u.readReceipts(batch)
			if !yield(InventoryBatch{Changes: changes}, err) {
				return
			}
			if err != nil {
				return
			}
		}
	}
}

// groupRuns describes entries, which are full segments in ascending order.
func (u *Subscription) groupRuns(entries []*entry) (runs []protocol.HeldRun) {
	for i, held := range entries {
		if i == 0 || entries[i-1].id.Range.Last+1 != held.id.Range.First {
			runs = append(runs, protocol.HeldRun{First: held.id.Range.First})
		}
		run := &runs[len(runs)-1]
		run.Digests = append(run.Digests, held.id.Digest)
		run.Sizes = append(run.Sizes, u.store.measureEntry(held))
	}
	return runs
}

// announceOmitted adds a change for each member that the subscription's inventory omitted and that is readable now.
func (s *Store) announceOmitted() {
	queue, omitted := s.table.takeOmitted()
	u := &Subscription{store: s, queue: queue}
	for _, previous := range omitted {
		held := s.table.findExact(previous.id.Range) // A conversion may have replaced the file.
		if held == nil {
			continue
		}
		if changes, err := u.readReceipts([]*entry{held}); err != nil {
			queue.omit(held)
		} else {
			queue.announce(held, changes)
		}
	}
}

func (u *Subscription) readReceipts(entries []*entry) ([]protocol.SegmentChange, error) {
	s := u.store
	changes := make([]protocol.SegmentChange, len(entries))
	var group errgroup.Group
	group.SetLimit(inventoryConcurrency)
	for i, held := range entries {
		group.Go(func() error {
			err := s.handleReadError(held, s.readUncached(held, func(opened *handle) error {
				if err := s.checkObjects(held, opened.reader); err != nil {
					return err
				}
				changes[i] = s.describeAddition(held, &opened.reader.Info().Receipt)
				return nil
			}))
			if s.files.isUnreadable(held, err) {
				u.queue.omit(held)
			} else if !errors.Is(err, ErrNotHeld) {
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(changes, func(change protocol.SegmentChange) bool { return change.Receipt == nil }), nil
}
