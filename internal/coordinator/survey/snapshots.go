package survey

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// snapshotSampleCount snapshots are sized, in the middle of as many parts of equal work.
	snapshotSampleCount = 6
	// minSizedWork is the work, in operations, below which every snapshot of a chain is small.
	minSizedWork = 1e6
	// firstSizedLevel skips the levels of the last 256 ledgers, which hold little of a large state.
	firstSizedLevel = 4
)

// sampleSnapshots returns the sizes of some snapshots of ledgers 1 to last. It
// waits for the others half as long as half of them took.
func (s *Survey) sampleSnapshots(ctx context.Context, estimate scheduler.Estimate, last chain.Sequence) []scheduler.SnapshotSample {
	if !engine.ComputesState(s.options.Engine) || estimate.GetWorkThrough(last) < minSizedWork {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	boundaries := estimate.DivideWork(last, 2*snapshotSampleCount)
	startTime, pendingCount := time.Now(), 0
	results := make(chan scheduler.SnapshotSample, len(boundaries))
	for i := 0; i < len(boundaries); i += 2 {
		pendingCount++
		go func() {
			results <- s.measureSnapshot(ctx, boundaries[i])
		}()
	}
	var samples []scheduler.SnapshotSample
	for range pendingCount {
		if sample := <-results; sample.SizeBytes > 0 {
			samples = append(samples, sample)
			if len(samples) == snapshotSampleCount/2 {
				time.AfterFunc(time.Since(startTime)/2, cancel)
			}
		}
	}
	return samples
}

// measureSnapshot returns the unproven size of the snapshot of checkpoint, or the zero value after an error.
func (s *Survey) measureSnapshot(ctx context.Context, checkpoint chain.Sequence) scheduler.SnapshotSample {
	state, err := s.pool.GetUnprovenState(ctx, checkpoint)
	if err != nil {
		return scheduler.SnapshotSample{}
	}
	var totalBytes, shallowBytes atomic.Int64
	var group errgroup.Group
	for level := firstSizedLevel; level < len(state.Levels); level++ {
		for offset, hash := range []chain.Hash{state.Levels[level].Curr, state.Levels[level].Snap} {
			if !hash.IsZero() {
				group.Go(func() error {
					sizeBytes, err := s.pool.GetSize(ctx, archive.File{Category: archive.CategoryBucket, Bucket: hash})
					totalBytes.Add(max(sizeBytes, 0))
					if level+offset < s.options.RemoteLevel {
						shallowBytes.Add(max(sizeBytes, 0))
					}
					return err
				})
			}
		}
	}
	if group.Wait() != nil {
		return scheduler.SnapshotSample{}
	}
	return scheduler.SnapshotSample{Ledger: checkpoint, SizeBytes: float64(totalBytes.Load()), ShallowBytes: float64(shallowBytes.Load())}
}

// findShallowRange returns about the ledgers after which a chunk can leave the deep levels to the stores.
func (s *Survey) findShallowRange() (shallow chain.Range) {
	level := s.options.RemoteLevel
	for index, sample := range s.samples {
		if level == 0 || bucketlist.HasShadows(sample.Version) {
			continue
		}
		shallow.Last = sample.Sequence
		if index == len(s.samples)-1 {
			shallow.Last = math.MaxUint32
		}
		if shallow.First == 0 { // The local levels lose their shadows with the second spill into the first deep one.
			shallow.First = bucketlist.GetNextDeepChange(bucketlist.GetNextDeepChange(sample.Sequence, level), level)
		}
	}
	return shallow
}
