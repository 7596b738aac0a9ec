package survey

import (
	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// headerSample is the last header of a checkpoint.
type headerSample struct {
	archive.Header
	hash chain.Hash
	// density is the mean number of operations in the ledgers of the checkpoint.
	density float64
	// inputBytes is the unproven size of the checkpoint's transactions file, or 0 if it is unknown.
	inputBytes float64
}

// newHeaderSample returns the sample of a checkpoint's ledgers, or nil if a header cannot be decoded.
func newHeaderSample(ledgers []chain.Ledger) *headerSample {
	sample := &headerSample{hash: ledgers[len(ledgers)-1].Hash}
	var operations, ledgerCount float64
	for index := range ledgers {
		header, err := archive.ParseHeader(ledgers[index].Header)
		if err != nil {
			return nil
		}
		if count, isKnown := countOperations(&sample.Header, &header); isKnown && index > 0 {
			operations += count
			ledgerCount++
		}
		sample.Header = header
	}
	sample.density = operations / max(ledgerCount, 1)
	return sample
}

// countOperations returns the operations that the growth of the fee pool between two headers implies.
// Inflation pays out the pool and leaves new lumens in it, so the count is unknown across one.
func countOperations(from, to *archive.Header) (count float64, isKnown bool) {
	return float64(to.FeePool-from.FeePool) / float64(max(to.BaseFee, 1)), from.InflationSequence == to.InflationSequence
}

// listLoadSamples accumulates the operations of ascending samples.
func listLoadSamples(samples []*headerSample) (load []scheduler.LoadSample) {
	var total, previousDensity float64
	previous := &headerSample{}
	densities, areContractsSized := listDensities(samples)
	for index, sample := range samples {
		count, isKnown := countOperations(&previous.Header, &sample.Header)
		if !isKnown || areContractsSized && sample.hasContracts() {
			count = (previousDensity + densities[index]) / 2 * float64(sample.Sequence-previous.Sequence)
		}
		previousDensity = densities[index]
		total += count
		previous = sample
		load = append(load, scheduler.LoadSample{Ledger: sample.Sequence, Operations: total})
	}
	return load
}
