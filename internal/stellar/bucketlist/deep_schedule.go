package bucketlist

import (
	"math/bits"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// MinDeepLevel is the smallest level from which a list may leave its buckets to a DeepSource.
// From the level above it on, a bucket changes only in the first ledger of a checkpoint.
const MinDeepLevel = FirstProvableLevel + 1

// Position names a bucket by a state file that lists it.
type Position struct {
	Checkpoint chain.Sequence
	BucketID
}

// GetCommitCheckpoint returns the checkpoint at which a merge without shadows gave the bucket, which is
// not empty and at a level from FirstProvableLevel. A bucket keeps it while it moves between positions.
func (p Position) GetCommitCheckpoint() chain.Sequence {
	interval := getSpillInterval(p.Level - 1)
	if !p.IsCurr {
		return (max(getLastSpill(p.Checkpoint, p.Level), interval) - interval).Checkpoint()
	}
	commit := getLastSpill(p.Checkpoint, p.Level-1)
	if commit > 0 && isSpillLedger(commit, p.Level) || commit == 2*interval { // It is the snap of the level above, unchanged.
		return Position{commit - 1, BucketID{Level: p.Level - 1}}.GetCommitCheckpoint()
	}
	return commit.Checkpoint()
}

// GetHomeIndex returns the number by which the stores take turns to load the bucket that is committed at commit. The snaps of a
// level have consecutive numbers. A snap of the level above firstLevel has that of the snap into which it is merged.
func GetHomeIndex(commit chain.Sequence, firstLevel int) uint64 {
	// These keep the few large buckets of the last levels apart, and the currs of a level from its snap.
	const levelOffset, mergeOffset = 5, 7
	ledger := uint64(getHomeCheckpoint(commit, firstLevel)) &^ (chain.CheckpointLedgers - 1)
	level := min((bits.TrailingZeros64(ledger)+1)/2, LevelCount-1)
	mergeIndex := ledger / uint64(getSpillInterval(level-1)) % 4
	return ledger/uint64(getSpillInterval(level)) + levelOffset*uint64(level) + mergeOffset*mergeIndex
}

// getHomeCheckpoint returns commit, but for a snap of the level above firstLevel the commit of the snap into which that is merged.
func getHomeCheckpoint(commit chain.Sequence, firstLevel int) chain.Sequence {
	if firstLevel < MinDeepLevel || firstLevel >= LevelCount-1 {
		return commit
	}
	interval := getSpillInterval(firstLevel - 1)
	spill := getLastSpill(commit, firstLevel-2) + getSpillInterval(firstLevel-2)
	if spill%interval != 0 {
		return commit
	}
	return (getLastSpill(spill+interval, firstLevel) + 3*interval).Checkpoint()
}

// getLastSpill returns the newest ledger up to ledger at which a level spilled, or 0.
func getLastSpill(ledger chain.Sequence, level int) chain.Sequence {
	return ledger &^ (getSpillInterval(level) - 1)
}

// GetNextDeepChange returns the first checkpoint after checkpoint whose levels from firstLevel on differ by a commit.
func GetNextDeepChange(checkpoint chain.Sequence, firstLevel int) chain.Sequence {
	return getCommitLedger(checkpoint, firstLevel).Checkpoint()
}

// ListDeepParts returns, newest first, buckets that together hold every change that
// precedes those in the curr of the level above firstLevel. Some may be empty.
//
// A curr is replaced by the snaps that were merged into it. A node stores those
// snaps anyway, and all four successive currs of a level share them.
func ListDeepParts(checkpoint chain.Sequence, firstLevel int) []Position {
	parts := []Position{{checkpoint, BucketID{Level: firstLevel - 1}}}
	for level := firstLevel; level < LevelCount-1; level++ {
		parts = append(parts, ListCurrInputs(checkpoint, level)...)
		parts = append(parts, Position{checkpoint, BucketID{Level: level}})
	}
	return append(parts, Position{checkpoint, BucketID{Level: LevelCount - 1, IsCurr: true}})
}

// ListCurrInputs returns, newest first, the snaps that have been merged into the curr of a level above the last. Some may be empty.
func ListCurrInputs(checkpoint chain.Sequence, level int) (inputs []Position) {
	for commit := getLastSpill(checkpoint, level-1); commit > 0; commit -= getSpillInterval(level - 1) {
		inputs = append(inputs, Position{commit - 1, BucketID{Level: level - 1}})
		if isSpillLedger(commit, level) {
			break
		}
	}
	return inputs
}

// HasLookupInputs reports whether p is a snap that is deeper than firstLevel, for which smaller buckets may answer.
func (p Position) HasLookupInputs(firstLevel int) bool { return !p.IsCurr && p.Level > firstLevel }

// ListLookupInputs returns, newest first, the snaps that hold every change in p, if it HasLookupInputs. Some may be empty.
func (p Position) ListLookupInputs(firstLevel int) []Position {
	if !p.HasLookupInputs(firstLevel) || getLastSpill(p.Checkpoint, p.Level) == 0 {
		return nil
	}
	return ListCurrInputs(p.GetCommitCheckpoint(), p.Level)
}

// GetMergeVersionLedger returns the ledger whose protocol decides whether the merge that is pending into a
// level after ledger has shadows: the newest one in the snap of the level above. It returns 0 if no merge is pending.
func GetMergeVersionLedger(ledger chain.Sequence, level int) chain.Sequence {
	if !hasPendingMerge(ledger, level) {
		return 0
	}
	// A spill reaches the snap of the next level two intervals later at the earliest.
	last := getLastSpill(ledger, level-1) - 1
	for upper := range level - 1 {
		last -= 2 * getSpillInterval(upper)
	}
	return last
}

// GetNewestLedger returns the newest ledger whose changes a bucket from FirstProvableLevel has, and
// whose protocol is therefore its version. It returns 0 for an empty bucket.
func (p Position) GetNewestLedger() chain.Sequence {
	if !p.IsCurr {
		return GetMergeVersionLedger(p.Checkpoint, p.Level+1)
	}
	return GetMergeVersionLedger(max(getLastSpill(p.Checkpoint, p.Level-1), 1)-1, p.Level)
}

// HasShadows reports whether the merges of a protocol version omit shadowed entries.
func HasShadows(protocolVersion uint32) bool { return protocolVersion < versionWithoutShadows }

// ListDeepCheckpoints returns, in ascending order, the checkpoints whose headers or state
// files a DeepSource may read while a list advances through ledgers, which follow a checkpoint.
func ListDeepCheckpoints(ledgers chain.Range, firstLevel int) (checkpoints []chain.Sequence) {
	start := ledgers.First - 1
	for parts := ListDeepParts(start, firstLevel); len(parts) > 0; parts = parts[1:] {
		checkpoints = append(checkpoints, parts[0].Checkpoint)
		parts = append(parts, parts[0].ListLookupInputs(firstLevel)...)
	}
	for level := firstLevel; level < LevelCount; level++ {
		checkpoints = append(checkpoints, Position{start, BucketID{Level: level, IsCurr: true}}.GetNewestLedger().Checkpoint())
		for ledger := start; ledger <= ledgers.Last && ledger >= start; ledger = getCommitLedger(ledger, level) {
			checkpoints = append(checkpoints, GetMergeVersionLedger(ledger, level).Checkpoint(), GetNextDeepChange(ledger, level))
		}
	}
	slices.Sort(checkpoints)
	return slices.Compact(checkpoints)
}
