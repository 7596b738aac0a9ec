package survey

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// firstContractVersion is the first protocol with resource fees. They make the fee pool suggest about a hundred times the work.
	firstContractVersion = 20
	// calibrationSampleCount samples before that protocol relate the size of a transactions file to its operations.
	calibrationSampleCount = 4
)

func (s *headerSample) hasContracts() bool { return s.Version >= firstContractVersion }

// sizeContractSamples sets inputBytes in most of the samples with contracts, and in the last ones before them.
func (s *Survey) sizeContractSamples(ctx context.Context) {
	first := slices.IndexFunc(s.samples, (*headerSample).hasContracts)
	if first < 0 || len(s.samples) < minInputSamples {
		return
	}
	samples := s.samples[max(first-calibrationSampleCount, 0):]
	type result struct {
		sample    *headerSample
		sizeBytes int64
	}
	results := make(chan result, len(samples))
	for _, sample := range samples {
		go func() {
			// A failure leaves the size unknown.
			sizeBytes, _ := s.pool.GetSize(ctx, archive.File{Category: archive.CategoryTransactions, Checkpoint: sample.Sequence})
			results <- result{sample, sizeBytes}
		}()
	}
	for range len(samples) - int(stragglerShare*float64(len(samples))) {
		sized := <-results
		sized.sample.inputBytes = float64(max(sized.sizeBytes, 0))
	}
}

// listDensities returns the operations in a ledger at each of samples, and whether those with contracts follow from the sizes of their
// files. A sample without a size then has the density of the one before it.
func listDensities(samples []*headerSample) (densities []float64, areContractsSized bool) {
	var classicOperations, classicBytes float64
	for _, sample := range samples {
		if sample.inputBytes > 0 && sample.hasContracts() {
			areContractsSized = true
		} else if sample.inputBytes > 0 {
			classicOperations += sample.density * chain.CheckpointLedgers
			classicBytes += sample.inputBytes
		}
	}
	operationsPerByte := 1.0 / BytesPerWork
	if classicOperations > 0 {
		operationsPerByte = classicOperations / classicBytes
	}
	var density float64
	for _, sample := range samples {
		if !areContractsSized || !sample.hasContracts() {
			density = sample.density
		} else if sample.inputBytes > 0 {
			density = sample.inputBytes * operationsPerByte / chain.CheckpointLedgers
		}
		densities = append(densities, density)
	}
	return densities, areContractsSized
}
