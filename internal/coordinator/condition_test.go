package coordinator

import (
	"testing"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestMissingFileIsDueOnlyIfALaterCheckpointPrecededTheAttempt(t *testing.T) {
	input, now := &conditionInput{settings: &protocol.NodeSettings{PublishGrace: time.Minute}, verifiedCheckpoint: 1023}, time.Now()
	for verifiedCheckpoint, expected := range map[chain.Sequence]bool{895: false, 1023: true} {
		block := &scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: now, File: &protocol.FileFailure{
			Range: chain.Range{First: 896, Last: 959}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}}, VerifiedCheckpoint: verifiedCheckpoint,
		}}
		if actual := input.isDue(now, block); actual != expected {
			t.Errorf("checkpoint %d verified before the attempt: expected due %t, actual %t", verifiedCheckpoint, expected, actual)
		}
	}
}
