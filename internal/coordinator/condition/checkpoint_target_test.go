package condition

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
)

func TestOnlyACheckpointThatHasJustClosedIsNotDue(t *testing.T) {
	var checkpoints checkpointTarget
	for _, step := range []struct {
		seconds          int64
		target, expected chain.Sequence
	}{{0, 127, 127}, {1, 191, 127}, {5, 191, 127}, {6, 191, 191}, {7, 319, 319}} {
		if actual := checkpoints.getDueTarget(time.Unix(step.seconds, 0), step.target); actual != step.expected {
			t.Errorf("after %d s: expected ledger %d, actual %d", step.seconds, step.expected, actual)
		}
	}
}
