package store

import (
	"fmt"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// rowCheckResults holds the answers to protocol.StoreCommand.CheckRows that are not yet reported. It is safe for concurrent use.
type rowCheckResults struct {
	mutex   sync.Mutex
	results []protocol.RowCheck
}

func (r *rowCheckResults) add(result protocol.RowCheck) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results = append(r.results, result)
}

func (r *rowCheckResults) take() (results []protocol.RowCheck) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	results, r.results = r.results, nil
	return results
}

// checkRows answers protocol.StoreCommand.CheckRows. For a segment that cannot be checked now, the coordinator asks again.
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
			s.rowChecks.add(result)
			s.requestReport()
			return nil
		})
	}
}
