package bucketlist_test

import (
	"testing"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

func TestInputsOfASnapOfTheFirstDeepLevelHaveItsHome(t *testing.T) {
	for firstLevel := bucketlist.MinDeepLevel; firstLevel < bucketlist.LevelCount-1; firstLevel++ {
		for checkpoint := chain.Sequence(2<<20 - 1); checkpoint < 4<<20; checkpoint += 37 * chain.CheckpointLedgers {
			commit := bucketlist.Position{Checkpoint: checkpoint, BucketID: bucketlist.BucketID{Level: firstLevel}}.GetCommitCheckpoint()
			inputs := bucketlist.ListCurrInputs(commit, firstLevel)
			expected := bucketlist.GetHomeIndex(commit, firstLevel)
			if len(inputs) != 4 {
				t.Fatalf("snap of level %d: expected 4 inputs, actual %d", firstLevel, len(inputs))
			}
			for _, input := range inputs {
				if actual := bucketlist.GetHomeIndex(input.GetCommitCheckpoint(), firstLevel); actual != expected {
					t.Fatalf("input %+v at firstLevel %d: expected home %d, actual %d", input, firstLevel, expected, actual)
				}
			}
		}
	}
}

func TestSnapsOfALevelHaveConsecutiveHomes(t *testing.T) {
	const firstLevel = 7
	for level := firstLevel; level < bucketlist.LevelCount-1; level++ {
		interval := chain.Sequence(2) << (2 * level)
		getHome := func(spill chain.Sequence) uint64 {
			snap := bucketlist.Position{Checkpoint: spill.Checkpoint(), BucketID: bucketlist.BucketID{Level: level}}
			return bucketlist.GetHomeIndex(snap.GetCommitCheckpoint(), firstLevel)
		}
		for spill := interval; spill < 50*interval; spill += interval {
			if expected, actual := getHome(spill)+1, getHome(spill+interval); actual != expected {
				t.Fatalf("snap of level %d after ledger %d: expected home %d, actual %d", level, spill, expected, actual)
			}
		}
	}
}
