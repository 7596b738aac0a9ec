package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/sim/scenario"
)

// floor is the shortest time to synced that the rates allow.
type floor struct {
	Work  *minimumWork
	Rates *machineRates
	// Terms are the kinds of CPU work, in core-seconds.
	Terms []term
	// Limits are the CPU, the mirrors, the network and the disk, in seconds.
	Limits  []term
	Seconds float64
	// CPUSecondsWithoutDeflate is the CPU limit if the archive is derived on request and never compressed.
	CPUSecondsWithoutDeflate float64
	// CPUSecondsWithOwnVerifier also replaces the library's signature rate with ledgersync's.
	CPUSecondsWithOwnVerifier float64
}

// term is an amount of work at a rate.
type term struct {
	Name, Unit            string
	Amount, Rate, Seconds float64
}

// newTerm treats a zero rate as unlimited.
func newTerm(name, unit string, amount, rate float64) term {
	if rate == 0 {
		return term{name, unit, amount, 0, 0}
	}
	return term{name, unit, amount, rate, amount / rate}
}

func invertPositive(value float64) float64 {
	if value <= 0 {
		return 0
	}
	return 1 / value
}

func computeFloor(description *scenario.Scenario, work *minimumWork, rates *machineRates) *floor {
	f := &floor{Work: work, Rates: rates, Terms: []term{
		newTerm("signatures", "", work.Signatures, rates.Signatures),
		newTerm("applying transactions", "", work.Transactions, invertPositive(work.ApplySeconds)),
		newTerm("SHA-256", "B", work.HashedBytes, rates.SHA256),
		newTerm("inflate", "B", work.InflatedBytes, rates.Inflate),
		newTerm("deflate", "B", work.DeflatedBytes, rates.Deflate),
		newTerm("meta, MinLZ or zstd", "B", work.MetaBytes, max(rates.MinLZ, rates.Zstd)),
	}}
	var coreSeconds float64
	for _, current := range f.Terms {
		coreSeconds += current.Seconds
	}
	storedBytes := computeStoredBytes(description, work, rates)
	f.Limits = []term{
		newTerm("CPU", "core-s", coreSeconds, float64(rates.CoreCount)),
		newTerm("mirrors", "B", work.MirrorBytes, sumMirrorCapacity(description.Mirrors)),
		newTerm("network", "B", work.MirrorBytes+storedBytes, rates.LoopbackBytesPerSecond),
		newTerm("disk", "B", storedBytes, rates.DiskBytesPerSecond),
	}
	for _, limit := range f.Limits {
		f.Seconds = max(f.Seconds, limit.Seconds)
	}
	coreSeconds -= work.DeflatedBytes / rates.Deflate
	f.CPUSecondsWithoutDeflate = coreSeconds / float64(rates.CoreCount)
	coreSeconds += work.Signatures/rates.OwnSignatures - work.Signatures/rates.Signatures
	f.CPUSecondsWithOwnVerifier = coreSeconds / float64(rates.CoreCount)
	return f
}

// computeStoredBytes returns the size of the archive and the compressed meta, for each replica.
func computeStoredBytes(description *scenario.Scenario, work *minimumWork, rates *machineRates) float64 {
	return (work.ArchiveBytes + work.MetaBytes/rates.MetaCompressionRatio) * float64(min(2, description.Cluster.Stores))
}

// sumMirrorCapacity returns bytes a second, or 0 if a mirror is unlimited.
func sumMirrorCapacity(mirrors []scenario.Mirror) (bytesPerSecond float64) {
	for _, mirror := range mirrors {
		if mirror.MegabitsPerSecond == 0 {
			return 0
		}
		bytesPerSecond += mirror.MegabitsPerSecond * 1e6 / 8
	}
	return bytesPerSecond
}

func (f *floor) writeText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeTerms := func(heading string, terms []term) {
		fmt.Fprintln(table, heading)
		for _, current := range terms {
			rate := "unlimited"
			if current.Rate > 0 {
				rate = humanize.SIWithDigits(current.Rate, 2, current.Unit+"/s")
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%.1f\n", current.Name, humanize.SIWithDigits(current.Amount, 2, current.Unit), rate, current.Seconds)
		}
	}
	writeTerms("work\tminimum\trate of one core\tcore-seconds", f.Terms)
	writeTerms("limit\tminimum\trate of the machine\tseconds", f.Limits)
	fmt.Fprintf(table, "floor %.2f s. The CPU limit is %.2f s without deflate, and %.2f s with ledgersync's own verifier (%.0f signatures/s) too\n",
		f.Seconds, f.CPUSecondsWithoutDeflate, f.CPUSecondsWithOwnVerifier, f.Rates.OwnSignatures)
	return table.Flush()
}
