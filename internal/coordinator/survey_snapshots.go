package coordinator

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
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
func (s *surveyor) sampleSnapshots(ctx context.Context, estimate scheduler.Estimate, last chain.Sequence) []scheduler.SnapshotSample {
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
			results <- scheduler.SnapshotSample{Ledger: boundaries[i], SizeBytes: s.measureSnapshot(ctx, boundaries[i])}
		}()
	}
	var samples []scheduler.SnapshotSample
	for range pendingCount {
		if sample := <-results; sample.SizeBytes > 0 {
			if samples = append(samples, sample); len(samples) == snapshotSampleCount/2 {
				time.AfterFunc(time.Since(startTime)/2, cancel)
			}
		}
	}
	return samples
}

// measureSnapshot returns the unproven size of the snapshot of checkpoint, or 0 after an error.
func (s *surveyor) measureSnapshot(ctx context.Context, checkpoint chain.Sequence) float64 {
	var state *archive.State
	request := mirror.Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, IsOptional: true}
	_, err := s.pool.Fetch(ctx, request, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		if err == nil {
			state, err = archive.ParseState(data)
		}
		return err
	})
	if err != nil {
		return 0
	}
	var totalBytes atomic.Int64
	var group errgroup.Group
	for _, level := range state.Levels[firstSizedLevel:] {
		for _, hash := range []chain.Hash{level.Curr, level.Snap} {
			if !hash.IsZero() {
				group.Go(func() error {
					sizeBytes, err := s.pool.GetSize(ctx, archive.File{Category: archive.CategoryBucket, Bucket: hash})
					totalBytes.Add(max(sizeBytes, 0))
					return err
				})
			}
		}
	}
	if group.Wait() != nil {
		return 0
	}
	return float64(totalBytes.Load())
}
