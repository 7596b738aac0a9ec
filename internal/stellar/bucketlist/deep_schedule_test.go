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
			if actual := bucketlist.GetHomeCheckpoint(commit, firstLevel); actual != commit || len(inputs) != 4 {
				t.Fatalf("snap of level %d: expected home %d and 4 inputs, actual %d and %d", firstLevel, commit, actual, len(inputs))
			}
			for _, input := range inputs {
				if actual := bucketlist.GetHomeCheckpoint(input.GetCommitCheckpoint(), firstLevel); actual != commit {
					t.Fatalf("input %+v at firstLevel %d: expected home %d, actual %d", input, firstLevel, commit, actual)
				}
			}
		}
	}
}
