package store

import (
	"time"

	"ledgersync/internal/store/segmentstore"
)

// flushInterval is how far the reported ledger on disk may lag.
const flushInterval = 250 * time.Millisecond

func (s *server) startMaintenance() {
	s.startPeriodic(flushInterval, func(*segmentstore.Store) { s.flushState() })
	// A pass over the segments may take hours, so the cheap checks do not wait for it.
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		segments.DiscardMissing()
		s.bucketCache.EvictIdle()
	})
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		sink := segmentstore.NewScrubSink(s.ctx, s.options.ScrubBytesPerSecond)
		// Both report the damage that they find through their callbacks.
		_ = segments.ScrubIndex(s.ctx, sink)
		_ = s.bucketCache.Scrub(s.ctx, sink)
		segments.ScrubSegments(s.ctx, sink)
		s.metrics.scrubPasses.Inc()
	})
}

// startPeriodic runs task with interval between the runs, once the store has an identity.
func (s *server) startPeriodic(interval time.Duration, task func(*segmentstore.Store)) {
	s.background.Go(func() {
		for {
			select {
			case <-s.ctx.Done():
				return
			case <-time.After(interval):
			}
			if segments := s.segments.Load(); segments != nil {
				task(segments)
			}
		}
	})
}

// flushState writes what is persisted lazily. It writes nothing if nothing changed.
func (s *server) flushState() {
	if s.segments.Load() != nil {
		s.reportDiskError(s.digests.Flush())
		s.reportDiskError(s.record.Update(nil, s.reader.GetReportedLedger()))
	}
}
