package store

import (
	"context"
	"fmt"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// readResults holds the answers to protocol.ReadRequests that are not yet reported. It is safe for concurrent use.
type readResults struct {
	mutex   sync.Mutex
	results protocol.ReadResults
}

func (r *readResults) take() protocol.ReadResults {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	results := r.results
	r.results = protocol.ReadResults{}
	return results
}

// addReadResult lets add change the results of the next report, and requests that report.
func (s *session) addReadResult(add func(*protocol.ReadResults)) {
	s.reads.mutex.Lock()
	defer s.reads.mutex.Unlock()
	add(&s.reads.results)
	s.requestReport()
}

// startReads answers requests in the background. The leader bounds their number.
func (s *session) startReads(ctx context.Context, segments *segmentstore.Store, requests protocol.ReadRequests) {
	for _, query := range requests.Ledgers {
		s.background.Go(func() {
			if hashes, err := readLedgerHashes(segments, query); err == nil { // otherwise the leader asks again
				s.addReadResult(func(results *protocol.ReadResults) { results.Ledgers = append(results.Ledgers, hashes) })
			}
		})
	}
	for _, id := range requests.Verify {
		s.background.Go(func() {
			verification := protocol.Verification{Segment: id, IsIntact: segments.VerifySegment(ctx, id) == nil}
			s.addReadResult(func(results *protocol.ReadResults) { results.Verified = append(results.Verified, verification) })
		})
	}
	if requests.RunningDigest != 0 {
		s.background.Go(func() { s.readRunningDigest(segments, requests.RunningDigest) })
	}
	if len(requests.CheckRows) > 0 {
		s.background.Go(func() { s.checkRows(segments, requests.CheckRows) })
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

// readRunningDigest answers protocol.ReadRequests.RunningDigest. After a failure the coordinator asks again.
func (s *session) readRunningDigest(segments *segmentstore.Store, ledger chain.Sequence) {
	answer := new(protocol.RunningDigest)
	read := func(source *segment.Reader) error {
		summary, err := source.ReadSummary(ledger)
		answer.Segment, answer.Digest = source.Info().Receipt.Range, summary.RunningDigest
		return err
	}
	if err := segments.Read(ledger, read); err != nil {
		if err := s.found.getDirectory().ReadSegment(s.ctx, ledger, read); err != nil {
			return
		}
		answer.IsFound = true
	}
	s.addReadResult(func(results *protocol.ReadResults) { results.RunningDigest = answer })
}

// checkRows answers protocol.ReadRequests.CheckRows. For a segment that cannot be checked now, the coordinator asks again.
func (s *session) checkRows(segments *segmentstore.Store, ranges []chain.Range) {
	history := nodeHistory{reader: s.reader}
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
