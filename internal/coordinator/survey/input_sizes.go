package survey

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// BytesPerWork converts compressed transactions to the unit of scheduler.Estimate, so that an
	// empty ledger weighs about as much as its header.
	BytesPerWork = 175
	// A chain with fewer samples than minInputSamples is synced before they matter.
	minInputSamples         = 8
	maxParallelSizeRequests = 16
	inputSizesTimeout       = 3 * httpclient.StallTimeout
)

// MeasureInput estimates the work of the chain from the sizes of the transactions files at the survey's samples.
// Both mirrors and replay take time in proportion to these bytes, whereas an operation's cost varies
// severalfold along the chain. It returns nil unless the mirrors state most sizes.
func (s *Survey) MeasureInput(ctx context.Context) *scheduler.Estimate {
	if len(s.samples) < minInputSamples {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, inputSizesTimeout)
	defer cancel()
	sizes := make([]inputSize, len(s.samples))
	var requests errgroup.Group
	requests.SetLimit(maxParallelSizeRequests)
	for index, sample := range s.samples {
		requests.Go(func() error {
			if sizeBytes, err := s.pool.GetSize(ctx, archive.File{Category: archive.CategoryTransactions, Checkpoint: sample.Sequence}); err == nil {
				sizes[index] = inputSize{sample.Sequence, sizeBytes}
			}
			return nil
		})
	}
	_ = requests.Wait() // a failure only leaves out its sample
	sizes = slices.DeleteFunc(sizes, func(size inputSize) bool { return size.sizeBytes <= 0 })
	if 2*len(sizes) <= len(s.samples) {
		return nil
	}
	return new(newInputEstimate(sizes))
}

// inputSize is the size of a checkpoint's transactions file.
type inputSize struct {
	checkpoint chain.Sequence
	sizeBytes  int64
}

// newInputEstimate gives the files between two of sizes, which ascend, their mean size.
func newInputEstimate(sizes []inputSize) scheduler.Estimate {
	var load []scheduler.LoadSample
	var work float64
	previous := inputSize{sizeBytes: sizes[0].sizeBytes}
	for _, size := range sizes {
		fileCount := float64(size.checkpoint-previous.checkpoint) / chain.CheckpointLedgers
		work += fileCount * float64(previous.sizeBytes+size.sizeBytes) / 2 / BytesPerWork
		load = append(load, scheduler.LoadSample{Ledger: size.checkpoint, Operations: work})
		previous = size
	}
	return scheduler.NewEstimate(load)
}
