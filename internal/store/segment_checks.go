package store

import (
	"context"
	"sync"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// segmentChecks holds the answers to protocol.StoreCommand.ReadLedgers and Verify that are not yet reported.
type segmentChecks struct {
	mutex    sync.Mutex
	ledgers  []protocol.LedgerHashes
	verified []protocol.Verification
}

func (c *segmentChecks) takeResults() (ledgers []protocol.LedgerHashes, verified []protocol.Verification) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ledgers, verified, c.ledgers, c.verified = c.ledgers, c.verified, nil, nil
	return ledgers, verified
}

// startSegmentChecks answers command.ReadLedgers and command.Verify in the background. The leader bounds their number.
func (s *session) startSegmentChecks(ctx context.Context, segments *segmentstore.Store, command *protocol.StoreCommand) {
	for _, query := range command.ReadLedgers {
		s.background.Go(func() {
			if hashes, err := readLedgerHashes(segments, query); err == nil { // otherwise the leader asks again
				s.checks.mutex.Lock()
				defer s.checks.mutex.Unlock()
				s.checks.ledgers = append(s.checks.ledgers, hashes)
				s.requestReport()
			}
		})
	}
	for _, ledgers := range command.Verify {
		s.background.Go(func() {
			err := segments.VerifySegment(ctx, ledgers)
			s.checks.mutex.Lock()
			defer s.checks.mutex.Unlock()
			s.checks.verified = append(s.checks.verified, protocol.Verification{Range: ledgers, IsIntact: err == nil})
			s.requestReport()
		})
	}
}

func readLedgerHashes(segments *segmentstore.Store, query protocol.LedgerQuery) (hashes protocol.LedgerHashes, err error) {
	err = segments.ReadSegment(query.Segment, func(source *segment.Reader) error {
		ledger, err := source.ReadLedger(query.Ledger)
		if err != nil {
			return err
		}
		summary, err := source.ReadSummary(query.Ledger)
		hashes = protocol.LedgerHashes{Query: query, HeaderHash: ledger.Hash, RunningDigest: summary.RunningDigest}
		return err
	})
	return hashes, err
}
