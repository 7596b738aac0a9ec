package model

import (
	"math"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

const (
	// referenceTransactions is the number of transactions for which Era.ChangedBytes is stated.
	referenceTransactions = 3000
	// firstObjectLevel is the first level whose snaps a node stores.
	firstObjectLevel = 5
	// storedSizeRatio is the size of a stored bucket over its size on a mirror.
	storedSizeRatio = 1.04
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

func getBucket(position bucketlist.Position) bucket {
	if position.IsCurr {
		return getCurr(position.Checkpoint, position.Level)
	}
	return getSnap(position.Checkpoint, position.Level)
}

func newPosition(checkpoint chain.Sequence, level int, isCurr bool) bucketlist.Position {
	return bucketlist.Position{Checkpoint: checkpoint, BucketID: bucketlist.BucketID{Level: level, IsCurr: isCurr}}
}

// listObjects returns the buckets from firstLevel on that are new in ledgers and
// that the node stores: each curr that becomes a snap, and each curr of the last level. The others are derived.
func listObjects(ledgers chain.Range, firstLevel int) (objects []bucketlist.Position) {
	for level := firstLevel; level < bucketlist.LevelCount; level++ {
		interval := chain.Sequence(getSpillInterval(level - 1))
		for commit := (ledgers.First + interval - 1) / interval * interval; commit <= ledgers.Last; commit += interval {
			if segment.IsStoredMerge(level, commit.Checkpoint()) {
				objects = append(objects, newPosition(commit.Checkpoint(), level, true))
			}
		}
	}
	return objects
}

// bucketSizes gives the compressed size of any bucket of a chain. Transactions change the same entries
// again, so a bucket grows with a power of their number that is below 1 (Heaps' law).
type bucketSizes struct {
	*history
	// exponent makes the buckets of the tip sum to Parameters.SnapshotGB. If no plausible one does, scale makes up the difference.
	exponent, scale float64
}

func newBucketSizes(p *Parameters, h *history) bucketSizes {
	const minExponent, maxExponent, bisectionCount = 0.5, 1.0, 30
	stateBytes := p.SnapshotGB * 1e9
	if p.Engine == engine.NameNone || h.countThrough(h.tip) == 0 {
		return bucketSizes{history: h}
	}
	sizes := bucketSizes{history: h, scale: 1}
	low, high := minExponent, maxExponent
	for range bisectionCount {
		sizes.exponent = (low + high) / 2
		if sizes.getSnapshotBytes(h.tip) < stateBytes {
			low = sizes.exponent
		} else {
			high = sizes.exponent
		}
	}
	sizes.scale = stateBytes / sizes.getSnapshotBytes(h.tip)
	return sizes
}

func (s bucketSizes) getBucketBytes(b bucket) float64 {
	repetitionFactor := math.Pow(max(s.countBetween(b.from, b.to)/referenceTransactions, 1), s.exponent-1)
	return s.scale * s.sumBetween(b.from, b.to, (*Era).getChangedBytes) * repetitionFactor
}

// sumStoredBytes returns the size of the buckets that one replica stores.
func (s bucketSizes) sumStoredBytes() (total float64) {
	for _, object := range listObjects(chain.Range{First: 1, Last: s.tip}, firstObjectLevel) {
		total += storedSizeRatio * s.getBucketBytes(getBucket(object))
	}
	return total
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
