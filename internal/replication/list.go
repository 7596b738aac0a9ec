package replication

import (
	"encoding/binary"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// Limits of the items in one message.
const (
	maxBatchReceipts = 4096
	maxAnchorBatches = 256
	// maxBatchAnchors limits the anchors in one AnchorBatch.
	maxBatchAnchors = 1024
)

// list is a sequence of items with the checksum of each prefix.
type list[Item any] struct {
	hashItem     func(Item) uint64
	maxBatchSize int
	// keepsItems is false on a store, which reads its items from the disk.
	keepsItems bool

	// items is appended to or replaced, so a slice of it stays valid.
	items     []Item
	checksums []uint64
}

func newReceiptList(keepsItems bool) list[*chain.Receipt] {
	hashReceipt := func(receipt *chain.Receipt) uint64 {
		if receipt.LacksFingerprints() { // A list in which it is completed must replace this one.
			return ^receipt.GetSegmentID().Digest
		}
		return receipt.GetSegmentID().Digest
	}
	return list[*chain.Receipt]{hashItem: hashReceipt, maxBatchSize: maxBatchReceipts, keepsItems: keepsItems}
}

func newAnchorList() list[AnchorBatch] {
	hashBatch := func(batch AnchorBatch) uint64 {
		sum := batch.Revision
		for index := range batch.Anchors {
			sum += binary.BigEndian.Uint64(batch.Anchors[index].Hash[:])
		}
		return sum
	}
	return list[AnchorBatch]{hashItem: hashBatch, maxBatchSize: maxAnchorBatches, keepsItems: true}
}

func (l *list[Item]) getEnd() Position { return l.getPosition(len(l.checksums)) }

func (l *list[Item]) getPosition(count int) Position {
	if count == 0 {
		return Position{}
	}
	return Position{Count: count, Checksum: l.checksums[count-1]}
}

// hasPrefix reports whether the list starts with the items of position.
func (l *list[Item]) hasPrefix(position Position) bool {
	return position.Count >= 0 && position.Count <= len(l.checksums) && l.getPosition(position.Count) == position
}

func (l *list[Item]) appendItems(items []Item) {
	const multiplier = 0x9e3779b97f4a7c15 // odd, so that the checksum depends on every item and on their order
	for _, item := range items {
		l.checksums = append(l.checksums, (l.getEnd().Checksum+l.hashItem(item))*multiplier)
	}
	if l.keepsItems {
		l.items = append(l.items, items...)
	}
}

func (l *list[Item]) truncate(count int) {
	if count >= len(l.checksums) {
		return
	}
	l.checksums = l.checksums[:count]
	if l.keepsItems {
		l.items = slices.Clip(l.items[:count])
	}
}
