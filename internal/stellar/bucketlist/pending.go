package bucketlist

import (
	"context"
	"fmt"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// FirstProvableLevel is the first level whose merges start and end directly after a checkpoint ledger.
// A merge that is pending into a smaller level at a checkpoint is committed by the next ledger.
const FirstProvableLevel = 4

// GetProofCheckpoints returns the two checkpoints that can each prove the merge
// which is pending into a level, from FirstProvableLevel, after ledger. The
// levels of before are its shadows, and the level's curr at after is its output.
func GetProofCheckpoints(ledger chain.Sequence, index int) (before, after chain.Sequence) {
	commit := getCommitLedger(ledger, index)
	return commit - getSpillInterval(index-1) - 1, commit.Checkpoint()
}

// ListProofCheckpoints returns GetProofCheckpoints of each merge that is pending after ledger.
func ListProofCheckpoints(ledger chain.Sequence) (checkpoints []chain.Sequence) {
	for index := FirstProvableLevel; hasPendingMerge(ledger, index); index++ {
		before, after := GetProofCheckpoints(ledger, index)
		checkpoints = append(checkpoints, before, after)
	}
	return checkpoints
}

// GetPendingInputLedger returns the newest ledger in the inputs of the merge
// that is pending into level after ledger, or 0 if there is no such merge.
func GetPendingInputLedger(level int, ledger chain.Sequence) chain.Sequence {
	if level == 0 {
		return 0
	}
	interval := getSpillInterval(level - 1)
	if ledger < interval {
		return 0
	}
	// At each level above the snap that spilled, its newest changes have waited for two spills.
	return ledger - ledger%interval - 1 - 2*(interval-2)/3
}

// GetOldestPendingInputLedger returns the GetPendingInputLedger of the deepest merge that is pending after
// ledger, or 0. Protocols only rise, so its protocol decides whether any pending merge has shadows.
func GetOldestPendingInputLedger(ledger chain.Sequence) (oldestInput chain.Sequence) {
	for level := LevelCount - 1; oldestInput == 0 && level > 0; level-- {
		oldestInput = GetPendingInputLedger(level, ledger)
	}
	return oldestInput
}

// ListHistoryCheckpoints returns, in ascending order, the checkpoints with the ledgers before
// ledgers whose protocols decide whether a merge that is pending within ledgers has shadows.
func ListHistoryCheckpoints(ledgers chain.Range) (checkpoints []chain.Sequence) {
	for last := ledgers.First.CheckpointRange().First - 1; last <= ledgers.Last; last = (last + 1).Checkpoint() {
		for level := range LevelCount {
			if ledger := GetPendingInputLedger(level, last); ledger > 0 && ledger < ledgers.First {
				checkpoints = append(checkpoints, ledger.Checkpoint())
			}
		}
	}
	slices.Sort(checkpoints)
	return slices.Compact(checkpoints)
}

// hasPendingMerge reports whether the level above index has spilled by ledger.
func hasPendingMerge(ledger chain.Sequence, index int) bool {
	return index < LevelCount && ledger >= getSpillInterval(index-1)
}

// needsShadows reports whether the output of the merge pending into a level may depend on buckets of an earlier ledger.
func (l *List) needsShadows(index int) bool {
	description := l.describeMerge(index)
	// Even with empty inputs, a shadow of version 11 gives the output a METAENTRY.
	return index > 1 && description.newer.getVersion() < versionWithoutShadows &&
		(description.getInputSizeBytes() > 0 || l.levels[0].curr.getVersion() >= versionWithMetadata)
}

// restoreMerges restarts the pending merges of a list whose buckets are loaded. resolver may be nil.
func (l *List) restoreMerges(ctx context.Context, levels *archive.Levels, fetch FetchFunc, resolver MergeResolver) error {
	var unknown []int
	for index := 1; hasPendingMerge(l.ledger, index); index++ {
		if !l.needsShadows(index) {
			levels[index].Next = archive.Next{}
		} else if !levels[index].Next.IsUsable() {
			unknown = append(unknown, index)
		}
	}
	if len(unknown) > 0 {
		if resolver == nil {
			return fmt.Errorf("level %d: %w", unknown[0], ErrMergeNotRestartable)
		}
		if err := resolver.ResolveMerges(ctx, levels, unknown); err != nil {
			return err
		}
		fetch = resolver.GetMergeBucket
	}
	var hashes []chain.Hash
	for index := 1; hasPendingMerge(l.ledger, index); index++ {
		hashes = append(hashes, levels[index].Next.ListBuckets()...)
	}
	loaded := bucketSet{}
	defer loaded.release()
	if err := loaded.load(ctx, l.directory, hashes, fetch); err != nil {
		return err
	}
	for index := 1; hasPendingMerge(l.ledger, index); index++ {
		description, next := l.describeMerge(index), &levels[index].Next
		if next.State == archive.NextOutput {
			description = merge{newer: loaded[next.Output]}
		} else {
			for _, hash := range next.ListBuckets() {
				description.shadows = append(description.shadows, loaded[hash])
			}
		}
		l.levels[index].next = newPendingMerge(description)
	}
	return nil
}
