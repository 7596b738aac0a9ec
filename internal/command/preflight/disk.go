package preflight

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	// Beside a sync, one checkpoint in syncCheckpointsPerSample is read, so the samples add under 0.4% to the mirror bytes.
	syncCheckpointsPerSample = 256
	maxSamples               = 16
	// The bytes of one replica, for each ledger and for each uncompressed byte of the transactions files.
	storedBytesPerLedger = 500
	replayExpansion      = 6
	noneExpansion        = 3
)

// checkDiskSpace warns if the ledgers up to target are estimated not to fit.
func (o *Options) checkDiskSpace(ctx context.Context, target chain.Sequence) {
	if target <= o.Watermark || o.isCloning() { // a clone should leave the mirrors alone
		return
	}
	expansion := uint64(replayExpansion)
	if !engine.ComputesState(o.Engine) {
		expansion = noneExpansion
	}
	neededBytes := uint64(o.Replicas) * (uint64(target-o.Watermark)*storedBytesPerLedger + expansion*o.estimateTransactionBytes(ctx, target))
	neededBytes /= uint64(max(o.DiskCount, 1))
	estimate := fmt.Sprintf("ledgers %d to %d with --replicas %d need an estimated %s", o.Watermark+1, target, o.Replicas, humanize.Bytes(neededBytes))
	if o.DiskCount > 1 {
		estimate += fmt.Sprintf(" on each of %d stores", o.DiskCount)
	}
	switch freeBytes, err := (vfs.OS{}).GetFreeBytes(o.Directory); {
	case ctx.Err() != nil:
	case err != nil:
		o.informf("%s", estimate)
	case freeBytes < neededBytes:
		o.warnf("%s has %s free, but %s; the sync will wait when the disk is full", o.Directory, humanize.Bytes(freeBytes), estimate)
	default:
		o.informf("%s has %s free, and %s", o.Directory, humanize.Bytes(freeBytes), estimate)
	}
}

// estimateTransactionBytes extrapolates the uncompressed size of evenly spaced transactions files.
func (o *Options) estimateTransactionBytes(ctx context.Context, target chain.Sequence) uint64 {
	firstIndex := o.Watermark.CheckpointIndex()
	checkpointCount := target.CheckpointIndex() - firstIndex
	sampleCount := min(checkpointCount/o.checkpointsPerSample, maxSamples)
	pool, err := mirror.NewPool(mirror.Config{Mirrors: o.Mirrors})
	if err != nil {
		return 0
	}
	defer pool.Close()
	var sampledBytes, fetchedCount atomic.Uint64
	var group errgroup.Group
	for sample := range sampleCount {
		index := firstIndex + (2*sample+1)*checkpointCount/(2*sampleCount)
		file := archive.File{Category: archive.CategoryTransactions, Checkpoint: chain.SegmentSize(chain.CheckpointLedgers).Range(index).Last}
		group.Go(func() error {
			var sizeBytes int64
			_, err := pool.Fetch(ctx, mirror.Request{File: file, IsOptional: true}, func(content io.Reader) (err error) {
				sizeBytes, err = io.Copy(io.Discard, content)
				return err
			})
			if err == nil {
				sampledBytes.Add(uint64(sizeBytes))
				fetchedCount.Add(1)
			}
			return err
		})
	}
	_ = group.Wait() // a failed sample is left out of the mean
	return sampledBytes.Load() / max(fetchedCount.Load(), 1) * uint64(checkpointCount)
}
