package worker

import (
	"errors"
	"fmt"
	"log/slog"

	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// replaceWithFallback returns the lease that continues l, which has ended with err, from a whole snapshot,
// or nil if that cannot help. The coordinator sees one lease. It requires w.mutex.
//
// The first fallback starts after the last uploaded segment. If that snapshot has no good copy, the second starts
// where the lease did, so that a failure is that of the lease's own snapshot, through which an earlier chunk can replay.
func (w *worker) replaceWithFallback(l *lease, err error) *lease {
	assignment, size := l.Lease, l.node.identity.SegmentSize
	_, isSnapshotError := errors.AsType[snapshotError](err)
	switch {
	case l.remoteLevel > 0 && needsWholeSnapshot(err):
		assignment.Range.First = max(size.Range(size.Index(l.getUploaded()+1)).First, l.Range.First)
		if l.Kind.IsOpenEnded() && errors.Is(err, deeplevels.ErrNotAnchored) {
			// This is the expected end of a shallow follower, so it is not counted as a fallback.
			slog.Info("the follower has reached a change of the deep levels and loads them", "first", assignment.Range.First, "cause", err)
			break
		}
		if getFileFailure(err) != nil || errors.Is(err, storeclient.ErrNotFound) || errors.Is(err, storeclient.ErrMirrorsUnavailable) {
			w.problems.addWarning(protocol.PartyMirror, fmt.Errorf("ledgers %s are replayed from a whole snapshot: %w", assignment.Range, err))
		} else {
			slog.Info("replaying from a whole snapshot", "range", assignment.Range, "cause", err)
		}
		w.metrics.fallbacks.Inc()
	case isSnapshotError && l.Range.First > l.assignedFirst:
		assignment.Range.First = l.assignedFirst
	default:
		return nil
	}
	if !l.Kind.IsOpenEnded() && uint32(assignment.Range.First) > l.last.Load() {
		return nil
	}
	fallback := newLease(w.leaseContext, w, assignment)
	fallback.remoteLevel, fallback.assignedFirst = 0, l.assignedFirst
	fallback.last.Store(l.last.Load())
	fallback.activity.Store(l.activity.Load() + 1)
	fallback.hasUnusualStart.Store(true)
	w.leases[l.ID] = fallback
	return fallback
}
