package index

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
)

// This file builds, in the background, the runs of the segments that no intact and current file has.

// needsRun reports whether a segment of owner, which may be nil, awaits LoadRun.
func needsRun(owner *run) bool { return owner == nil || owner.needsRebuild() }

// listSegments returns the segments whose run matches, in ascending order.
func (x *Index) listSegments(matches func(owner *run) bool) (segments []SegmentID) {
	for id, owner := range x.segments {
		if matches(owner) {
			segments = append(segments, id)
		}
	}
	slices.SortFunc(segments, compareSegments)
	return segments
}

// CountPendingSegments returns the number of segments whose run is not built yet.
func (x *Index) CountPendingSegments() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	count := len(x.segments)
	for _, current := range x.runs {
		if !current.needsRebuild() {
			count -= current.countOwned()
		}
	}
	return count
}

// MaxAwaitedSegments bounds the segments without a run that are worth waiting for. It exceeds those that a restart loses from memory.
const MaxAwaitedSegments = 256

// IsCatchingUp reports whether some segments have no run, and at most MaxAwaitedSegments.
func (x *Index) IsCatchingUp() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	count := len(x.coverage.parts[PartUnindexed].sorted)
	return count > 0 && count <= MaxAwaitedSegments
}

// startReload loads runs in the background until no segment needs one.
func (x *Index) startReload(isDelayed bool) {
	if x.isReloading || len(x.listSegments(needsRun)) == 0 {
		return
	}
	x.isReloading = true
	var delay time.Duration
	if isDelayed {
		delay = x.reloadRetry.increaseDelay()
	}
	x.background.Go(func() {
		if !wait.Sleep(x.ctx, delay) {
			return
		}
		x.loadRuns()
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.isReloading = false
		x.startReload(true)
	})
}

// listPendingSegments returns the segments that need a run. Those without any go first, since searches lack them, and among them the
// newest, since a balance needs only the ledgers from its last change on. The others go file by file, so that each is deleted early.
func (x *Index) listPendingSegments() []SegmentID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	ranks := map[*run]int{nil: 0}
	for _, current := range x.runs {
		ranks[current] = len(ranks)
	}
	byRank := make([][]SegmentID, len(ranks))
	for _, id := range slices.Backward(x.listSegments(needsRun)) {
		rank := ranks[x.segments[id]]
		byRank[rank] = append(byRank[rank], id)
	}
	return slices.Concat(byRank...)
}

// loadRuns calls LoadRun once for each segment that needs a run, or until further segments have lost theirs.
// It leaves half of the cores to queries.
func (x *Index) loadRuns() {
	x.hasLostRun.Store(false)
	var group errgroup.Group
	group.SetLimit(max(machine.GetCoreCount()/2, 1))
	for _, id := range x.listPendingSegments() {
		if x.ctx.Err() != nil || x.hasLostRun.Load() {
			break
		}
		if x.options.LoadRun == nil {
			x.Remove(id)
			continue
		}
		group.Go(func() error {
			runBytes, err := x.options.LoadRun(id)
			if err != nil {
				return fmt.Errorf("load index run of segment %s: %w", id.Range, err)
			}
			return x.addRun(id, runBytes, true)
		})
	}
	if err := group.Wait(); err != nil && x.ctx.Err() == nil {
		x.options.Logger.Warn("segments remain outside the index", "error", err)
	}
}
