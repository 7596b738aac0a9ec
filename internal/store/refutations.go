package store

import "ledgersync/internal/store/segmentstore"

// reportRefutations asks every leader for a new content generation after each refuted segment. It returns when the store stops.
func (s *server) reportRefutations(segments *segmentstore.Store) {
	for refutations := segments.Refutations; s.ctx.Err() == nil; {
		count := refutations.CountPending()
		if count == 0 {
			select {
			case <-s.ctx.Done():
			case <-refutations.Added:
			}
		} else if s.awaitNewGeneration() == nil {
			refutations.Acknowledge(count)
		}
	}
}

// awaitNewGeneration returns nil once a content generation was committed during the call, or an error if the store stops.
func (s *server) awaitNewGeneration() error {
	// The store's own record may lag, and peers may have cached the false content under a generation that it has not seen.
	record, err := s.member.Read(s.ctx)
	if err != nil {
		return err
	}
	minGeneration := record.ContentGeneration + 1
	s.minContentGeneration.Store(minGeneration)
	defer s.minContentGeneration.Store(0)
	s.requestReport()
	for {
		status, changed := s.member.GetStatus()
		if status.Record != nil && status.Record.ContentGeneration >= minGeneration {
			return nil
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-changed:
		}
	}
}
