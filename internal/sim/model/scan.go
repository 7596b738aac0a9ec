package model

import (
	"cmp"
	"slices"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// The eviction scan reads scanBytesPerLedger of the uncompressed buckets from firstScannedLevel on, as in generated chains.
	scanBytesPerLedger = 100_000
	firstScannedLevel  = 6
)

// evictionScan has the bucket of the eviction iterator at each checkpoint at which it is in a new one, in ascending order.
type evictionScan []bucketlist.Position

// simulateEvictionScan moves the iterator by checkpoints. It restarts a replaced bucket, and skips those from before protocol 20.
func (c *costs) simulateEvictionScan() (scan evictionScan) {
	lastClassic := c.parameters.findLastLedgerBefore(scenario.MaxClassicProtocol + 1)
	position := newPosition(0, firstScannedLevel, true)
	var scanned bucket
	var remainingBytes float64
	for position.Checkpoint = (lastClassic + 1).Checkpoint(); position.Checkpoint <= c.tip; position.Checkpoint += chain.CheckpointLedgers {
		if remainingBytes <= 0 {
			position.BucketID = getNextScannedBucket(position.BucketID)
		}
		if b := getBucket(position); b != scanned || remainingBytes <= 0 {
			scanned, remainingBytes = b, 0
			if b.to > lastClassic {
				remainingBytes = c.getBucketBytes(b) / compressionRatio
				scan = append(scan, position)
			}
		}
		remainingBytes -= scanBytesPerLedger * chain.CheckpointLedgers
	}
	return scan
}

func getNextScannedBucket(id bucketlist.BucketID) bucketlist.BucketID {
	switch {
	case id.IsCurr:
		return bucketlist.BucketID{Level: id.Level}
	case id.Level == bucketlist.LevelCount-1:
		return bucketlist.BucketID{Level: firstScannedLevel, IsCurr: true}
	}
	return bucketlist.BucketID{Level: id.Level + 1, IsCurr: true}
}

// listDeepBuckets returns the scanned buckets of the ledgers from first through last that a shallow chunk leaves to the stores.
func (scan evictionScan) listDeepBuckets(first, last chain.Sequence, remoteLevel int) (positions []bucketlist.Position) {
	index, isFound := slices.BinarySearchFunc(scan, first, func(position bucketlist.Position, ledger chain.Sequence) int {
		return cmp.Compare(position.Checkpoint, ledger)
	})
	if !isFound {
		index = max(index-1, 0)
	}
	for _, position := range scan[index:] {
		if position.Checkpoint > last {
			break
		}
		if position.Level >= remoteLevel {
			positions = append(positions, position)
		}
	}
	return positions
}
