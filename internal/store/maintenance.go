package store

import (
	"io"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

const (
	// flushInterval is how far the reported ledger on disk may lag.
	flushInterval = protocol.HeartbeatInterval
	// recheckInterval separates the reads of a segment that could not be read.
	recheckInterval = 4 * protocol.HeartbeatInterval
	// diskTimeout is how long a write may block before the store refuses uploads. It is
	// below the time after which a worker times out on a paused store.
	diskTimeout = 2 * protocol.FailureTimeout
)

func (s *server) startMaintenance() {
	s.startPeriodic(flushInterval, s.releaseFoundFiles)
	s.startPeriodic(recheckInterval, func(segments *segmentstore.Store) { segments.Foreign.ReportNewFiles() })
	s.startPeriodic(flushInterval, func(*segmentstore.Store) { s.flushState() })
	s.startPeriodic(flushInterval, (*segmentstore.Store).FlushChecksums)
	s.startPeriodic(min(recheckInterval, s.options.ScrubInterval), func(segments *segmentstore.Store) { segments.RecheckSuspects(s.ctx, s.isReplaced) })
	s.startPeriodic(recheckInterval, func(*segmentstore.Store) { s.reader.FetchMarks(s.ctx) })
	s.startPeriodic(recheckInterval, func(*segmentstore.Store) { s.reader.FetchDigests(s.ctx) })
	s.startPeriodic(recheckInterval, (*segmentstore.Store).ProbeWrites)
	s.startPeriodic(flushInterval, func(*segmentstore.Store) { s.reader.ProbePeers(s.ctx) })
	s.startPeriodic(recheckInterval, func(segments *segmentstore.Store) {
		if count := s.converter.ConvertSegments(s.ctx); count > 0 {
			s.logger.Info("segments converted to the present format", "count", count, "remaining", s.converter.CountUnconverted())
		}
		if s.converter.CountUnconverted() > 0 { // They have failed.
			wait.Sleep(s.ctx, s.options.ScrubInterval)
		}
	})
	s.startMergeProofs()
	s.background.Go(func() { s.reader.MaintainShard(s.ctx, s.logger) })
	// A pass over the segments may take hours, so the cheap checks do not wait for it.
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		segments.ReconcileDirectory(s.ctx, s.getReplicatedLedger)
		s.bucketCache.EvictIdle(bucketIdleTimeout)
	})
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		sink := idleWriter{s, segmentstore.NewScrubSink(s.ctx, s.options.ScrubBytesPerSecond)}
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
	if segments := s.segments.Load(); segments != nil {
		s.reportDiskError(segments.FlushMarks())
		s.reportDiskError(s.digests.Flush())
		s.reportDiskError(s.directory.SaveCommitted(s.reader.GetReportedLedger()))
	}
}

// isReplaced reports whether other stores have just verified all replicas of the stitched content of ledgers.
func (s *server) isReplaced(ledgers chain.Range) bool {
	return s.hasAllReplicas(ledgers, s.reader.CheckSegments(s.ctx, ledgers).Segments)
}

// hasAllReplicas reports whether the intact, stitched copies among checks hold each of ledgers on enough stores.
func (s *server) hasAllReplicas(ledgers chain.Range, checks []reader.SegmentCheck) bool {
	replicaCount, holders := int(s.replicaCount.Load()), map[string]bool{}
	for offset := range ledgers.Count() {
		clear(holders)
		for _, check := range checks {
			if check.Receipt != nil && check.IsStitched && check.Range.Contains(ledgers.First+chain.Sequence(offset)) {
				holders[check.Store] = true
			}
		}
		if len(holders) < replicaCount {
			return false
		}
	}
	return replicaCount > 0
}

// bucketIdleTimeout evicts a cached bucket. By then segments usually have it.
const bucketIdleTimeout = 30 * time.Minute

// idleWriter delays each write while uploads wait for credit, so that the scrub takes nothing from a sync that the store limits.
type idleWriter struct {
	server *server
	output io.Writer
}

func (w idleWriter) Write(data []byte) (int, error) {
	for w.server.credits.hasWaitingUpload() {
		if !wait.Sleep(w.server.ctx, recheckInterval) {
			return 0, w.server.ctx.Err()
		}
	}
	return w.output.Write(data)
}
