package coordinator

import (
	"testing"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestMissingFileIsDueOnlyIfALaterCheckpointPrecededTheAttempt(t *testing.T) {
	l, now := &leader{server: &server{}}, time.Now()
	l.options.PublishGrace, l.condition.verifiedCheckpoint = time.Minute, 1023
	for verifiedCheckpoint, expected := range map[chain.Sequence]bool{895: false, 1023: true} {
		block := &scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Boundary: 895, Since: now, File: &protocol.FileFailure{
			Range: chain.Range{First: 896, Last: 959}, Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerMissing}}, VerifiedCheckpoint: verifiedCheckpoint,
		}}
		if actual := l.isDue(now, block); actual != expected {
			t.Errorf("checkpoint %d verified before the attempt: expected due %t, actual %t", verifiedCheckpoint, expected, actual)
		}
	}
}
