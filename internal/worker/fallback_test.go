package worker

import (
	"fmt"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/wire/protocol"
)

// Such a result is sent if a split has left nothing for a fallback to do.
func TestFailureOfAShallowChunkNeverHaltsTheSync(t *testing.T) {
	for _, cause := range []error{&mirror.NoGoodCopyError{}, &engine.UnsupportedError{Ledger: 9}, &engine.DivergenceError{Ledger: 9}} {
		var result protocol.LeaseResult
		new(lease).classifyFailure(fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, cause), &result)
		if result.Outcome != protocol.OutcomeLocalError {
			t.Errorf("%T: expected the outcome %s, actual %s", cause, protocol.OutcomeLocalError, result.Outcome)
		}
	}
}
