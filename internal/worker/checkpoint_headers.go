package worker

import (
	"context"
	"iter"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
)

// getCheckpointHeaders implements meta.Options.GetCheckpointHeaders. Unless the lease
// anchors the end of the checkpoint, which a follower's does not, it yields each mirror's copy.
func (s *source) getCheckpointHeaders(ctx context.Context, ledger chain.Sequence) iter.Seq2[[]chain.Ledger, error] {
	return func(yield func([]chain.Ledger, error) bool) {
		anchors := getLease(ctx).Anchors
		if index := slices.IndexFunc(anchors, func(anchor chain.Anchor) bool { return anchor.Ledger == ledger.Checkpoint() }); index >= 0 {
			yield(s.getHeaders(ctx, anchors[index]))
			return
		}
		for request := (mirror.HeaderRequest{Checkpoint: ledger}); ; {
			ledgers, mirrorURL, err := s.pool.GetHeaders(ctx, request)
			if err == nil && slices.Contains(request.AvoidMirrors, mirrorURL) || !yield(ledgers, err) || err != nil {
				return
			}
			request.AvoidMirrors = append(request.AvoidMirrors, mirrorURL)
		}
	}
}
