package store

import (
	"context"
	"io"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/bucketserver"
	"ledgersync/internal/store/credit"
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
	s.startPeriodic(flushInterval, func(segments *segmentstore.Store) { s.found.releaseFiles(s.ctx, segments, s.replicas) })
	s.startPeriodic(recheckInterval, func(segments *segmentstore.Store) { segments.Foreign.ReportNewFiles() })
	s.startPeriodic(flushInterval, func(*segmentstore.Store) { s.flushState() })
	s.startPeriodic(flushInterval, (*segmentstore.Store).FlushChecksums)
	s.startPeriodic(min(recheckInterval, s.options.ScrubInterval), func(segments *segmentstore.Store) {
		segments.RecheckSuspects(s.ctx, func(ledgers chain.Range) bool { return s.replicas.isReplaced(s.ctx, ledgers) })
	})
	s.startPeriodic(recheckInterval, func(*segmentstore.Store) { s.reader.FetchMarks(s.ctx) })
	s.startPeriodic(recheckInterval, func(*segmentstore.Store) { s.reader.FetchDigests(s.ctx) })
	s.startPeriodic(recheckInterval, func(*segmentstore.Store) { s.reader.FetchFinalCondition(s.ctx) })
	s.startPeriodic(recheckInterval, (*segmentstore.Store).ProbeWrites)
	s.startPeriodic(flushInterval, func(*segmentstore.Store) { s.reader.ProbePeers(s.ctx) })
	s.startPeriodic(flushInterval, s.reportRefutations)
	s.startMigrations()
	s.background.Go(func() { s.reader.MaintainShard(s.ctx, s.logger) })
	// A pass over the segments may take hours, so the cheap checks do not wait for it.
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		segments.ReconcileDirectory(s.ctx, s.isSegmentAwaited)
		s.buckets.Cache.EvictIdle(bucketserver.IdleTimeout)
	})
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		sink := idleWriter{s.ctx, s.credits, segmentstore.NewScrubSink(s.ctx, s.options.ScrubBytesPerSecond)}
		// Both report the damage that they find through their callbacks.
		_ = segments.ScrubIndex(s.ctx, sink)
		_ = s.buckets.Cache.Scrub(s.ctx, sink)
		segments.ScrubSegments(s.ctx, sink)
		s.metrics.scrubPasses.Inc()
	})
	s.startPeriodic(s.options.ScrubInterval, func(segments *segmentstore.Store) {
		segments.ProveSegments(s.ctx, s.options.ScrubBytesPerSecond, func(ledgers chain.Range) { s.reader.CheckSegments(s.ctx, ledgers) })
	})
}

// isSegmentAwaited reports whether a segment with ledger may still arrive: from a copy, however long that takes, or
// because the node lacks a replica, so that the segment may return or be proven again.
func (s *server) isSegmentAwaited(ledger chain.Sequence) bool {
	return ledger > s.replicas.getReplicatedLedger() || s.copies.containsLedger(ledger)
}

// startMigrations upgrades, in the background, what earlier releases have stored.
func (s *server) startMigrations() {
	s.startPeriodic(recheckInterval, func(*segmentstore.Store) {
		if count := s.converter.ConvertSegments(s.ctx); count > 0 {
			s.logger.Info("segments converted to the present format", "count", count, "remaining", s.converter.CountUnconverted())
		}
		if s.converter.CountUnconverted() > 0 { // They have failed.
			wait.Sleep(s.ctx, s.options.ScrubInterval)
		}
	})
	s.startPeriodic(recheckInterval, func(segments *segmentstore.Store) { s.mergeProver.ProveSegments(s.ctx, segments) })
	s.startPeriodic(flushInterval, func(*segmentstore.Store) { s.problems.reportDiskError(s.mergeProver.FlushMarks()) })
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
			if segments := s.segments.GetStore(); segments != nil {
				task(segments)
			}
		}
	})
}

// flushState writes what is persisted lazily. It writes nothing if nothing changed.
func (s *server) flushState() {
	if segments := s.segments.GetStore(); segments != nil {
		s.problems.reportDiskError(segments.FlushMarks())
		reportedLedger := s.reader.GetReportedLedger()
		s.problems.reportDiskError(s.digests.Flush())
		// After a power loss of all stores, only the digests prove which segments up to that ledger are stitched.
		digests, err := s.digests.Sync()
		s.problems.reportDiskError(vfs.IgnoreReadOnly(err))
		s.problems.reportDiskError(s.directory.SaveProgress(reportedLedger, digests))
	}
}

// idleWriter delays each write while uploads wait for credit, so that the scrub takes nothing from a sync that the store limits.
type idleWriter struct {
	ctx     context.Context
	credits *credit.Pool
	output  io.Writer
}

func (w idleWriter) Write(data []byte) (int, error) {
	for w.credits.HasWaitingUpload() {
		if !wait.Sleep(w.ctx, recheckInterval) {
			return 0, w.ctx.Err()
		}
	}
	return w.output.Write(data)
}
