package store

import (
	"fmt"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// checkRows answers protocol.ReadRequests.CheckRows. For a segment that cannot be checked now, the coordinator asks again.
func (s *session) checkRows(segments *segmentstore.Store, ranges []chain.Range) {
	history := nodeHistory{server: s.server}
	for _, ledgers := range ranges {
		checkpoint := ledgers.First.Checkpoint()
		previous, err := history.GetState(s.ctx, checkpoint-chain.CheckpointLedgers)
		if err != nil {
			continue
		}
		_ = segments.Read(checkpoint, func(source *segment.Reader) error {
			missing, err := source.FindBucketWithoutRow(previous)
			if err != nil {
				return err
			}
			result := protocol.RowCheck{Segment: ledgers}
			if !missing.IsZero() {
				result.Failure = fmt.Sprintf("the new buckets of checkpoint %d include %s, which has no row", checkpoint, missing)
			}
			s.addReadResult(func(results *protocol.ReadResults) { results.CheckedRows = append(results.CheckedRows, result) })
			return nil
		})
	}
}
