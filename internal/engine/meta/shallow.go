package meta

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Announce implements engine.Announcer.
func (s *session) Announce(input []chain.Ledger) {
	if s.executor != nil {
		s.executor.Announce(input)
	}
}

// advanceShallow calls an executor whose list is shallow. Any failure of its own matches bucketlist.ErrDeepUnavailable:
// meta is proven against a whole list, and only execution on a whole list can show that the engine diverges.
func advanceShallow(ctx context.Context, executor replay.Session, inputs [][]chain.Ledger, horizon chain.Sequence) ([]chain.Batch, error) {
	batches, err := advanceRecovering(ctx, executor, inputs, horizon)
	if err != nil && !isEnvironmentError(ctx, err) && !errors.Is(err, bucketlist.ErrDeepUnavailable) {
		err = fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
	}
	return batches, err
}
