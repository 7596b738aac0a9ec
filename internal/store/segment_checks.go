package store

import (
	"context"
	"sync"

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
	for _, ledgers := range requests.Verify {
		s.background.Go(func() {
			verification := protocol.Verification{Range: ledgers, IsIntact: segments.VerifySegment(ctx, ledgers) == nil}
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
