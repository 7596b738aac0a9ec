package model

import (
	"math"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

const (
	// changedBytesPerTransaction is what a transaction adds to a bucket that is small against the state.
	changedBytesPerTransaction = 35
	// compressionRatio is the size of a compressed bucket over its size in a cache.
	compressionRatio = 0.44
)

// bucket identifies a bucket by its content: the changes of the ledgers after from, through to.
type bucket struct{ from, to chain.Sequence }

func newBucket(from, to int) bucket {
	return bucket{chain.Sequence(max(from, 0)), chain.Sequence(max(to, 0))}
}

// getSpillInterval returns the number of ledgers between two spills of level.
func getSpillInterval(level int) int { return 2 << (2 * level) }

// getSnapEnd returns the newest ledger in the snap of level at ledger. It is
// older than the spill, because each level above delays a change by two of its intervals.
func getSnapEnd(ledger chain.Sequence, level int) int {
	interval := getSpillInterval(level)
	return int(ledger)/interval*interval - 2*(interval-getSpillInterval(0))/3
}

// getSnap returns the snap of level at ledger. The last level has none.
func getSnap(ledger chain.Sequence, level int) bucket {
	if level == bucketlist.LevelCount-1 {
		return bucket{}
	}
	end := getSnapEnd(ledger, level)
	return newBucket(end-getSpillInterval(level), end)
}

// getCurr returns the curr of level at ledger, which lies between two snaps.
func getCurr(ledger chain.Sequence, level int) bucket {
	if level == 0 {
		return bucket{getSnap(ledger, 0).to, ledger}
	}
	return bucket{getSnap(ledger, level).to, getSnap(ledger, level-1).from}
}

// listLookupBuckets returns the buckets that the stores load to answer a chunk that starts after checkpoint.
func listLookupBuckets(checkpoint chain.Sequence, remoteLevel int) (buckets []bucket) {
	for _, part := range bucketlist.ListDeepParts(checkpoint, remoteLevel) {
		if part.IsCurr {
			buckets = append(buckets, getCurr(part.Checkpoint, part.Level))
		} else {
			buckets = append(buckets, getSnap(part.Checkpoint, part.Level))
		}
	}
	return buckets
}

// listObjects returns the buckets from firstLevel on that are new in ledgers and
// that the node stores: each curr that becomes a snap, and each curr of the last level. The others are derived.
func listObjects(ledgers chain.Range, firstLevel int) (objects []bucket) {
	for level := firstLevel; level < bucketlist.LevelCount; level++ {
		interval := chain.Sequence(getSpillInterval(level - 1))
		for commit := (ledgers.First + interval - 1) / interval * interval; commit <= ledgers.Last; commit += interval {
			if segment.IsStoredMerge(level, commit.Checkpoint()) {
				objects = append(objects, getCurr(commit, level))
			}
		}
	}
	return objects
}

// bucketSizes gives the compressed size of any bucket of a chain.
type bucketSizes struct {
	curve loadCurve
	// stateBytesPerTransaction is the growth of the state, and scale makes the tip's buckets sum to Parameters.SnapshotGB.
	stateBytesPerTransaction, scale float64
}

func newBucketSizes(p *Parameters, curve loadCurve) bucketSizes {
	tip := chain.Sequence(p.Ledgers)
	transactionCount, stateBytes := curve.countThrough(tip), p.SnapshotGB*1e9
	if p.Engine == engine.NameNone || transactionCount == 0 || stateBytes == 0 {
		return bucketSizes{curve: curve}
	}
	sizes := bucketSizes{curve: curve, stateBytesPerTransaction: stateBytes / transactionCount, scale: 1}
	sizes.scale = stateBytes / sizes.getSnapshotBytes(tip)
	return sizes
}

// getBucketBytes returns the size of b, which holds the share of the state that the transactions of its ledgers change.
func (s bucketSizes) getBucketBytes(b bucket) float64 {
	stateBytes := s.stateBytesPerTransaction * s.curve.countThrough(b.to)
	if stateBytes == 0 {
		return 0
	}
	changedBytes := changedBytesPerTransaction * (s.curve.countThrough(b.to) - s.curve.countThrough(b.from))
	return s.scale * stateBytes * -math.Expm1(-changedBytes/stateBytes)
}

func (s bucketSizes) getLevelBytes(ledger chain.Sequence, level int) float64 {
	return s.getBucketBytes(getCurr(ledger, level)) + s.getBucketBytes(getSnap(ledger, level))
}

func (s bucketSizes) getSnapshotBytes(ledger chain.Sequence) (total float64) {
	for level := range bucketlist.LevelCount {
		total += s.getLevelBytes(ledger, level)
	}
	return total
}

// getShallowBytes returns the part of the snapshot at ledger that a worker loads if the stores answer from remoteLevel on.
func (s bucketSizes) getShallowBytes(ledger chain.Sequence, remoteLevel int) float64 {
	total := s.getBucketBytes(getCurr(ledger, remoteLevel-1))
	for level := range remoteLevel - 1 {
		total += s.getLevelBytes(ledger, level)
	}
	return total
}
