package verify

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"ledgersync/internal/query/verifyapi"
	"ledgersync/internal/stellar/chain"
)

func intersectRanges(a, b chain.Range) chain.Range {
	return chain.Range{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}

// checkCopies reports the damaged copies, and the ledgers that fewer than
// replicaCount stores hold at all.
func checkCopies(report *Report, copies []verifyapi.Copy, replicaCount int) {
	type event struct {
		ledger int64 // from which the change applies
		store  string
		change int
	}
	events := []event{{ledger: int64(report.Range.Last) + 1}}
	for _, current := range copies {
		if current.Receipt == nil {
			report.DamagedRanges = append(report.DamagedRanges, Damage{Range: current.Range, Store: current.Store, Reason: current.Damage})
		}
		if ledgers := intersectRanges(current.Range, report.Range); ledgers.Count() > 0 {
			events = append(events, event{int64(ledgers.First), current.Store, 1}, event{int64(ledgers.Last) + 1, current.Store, -1})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.ledger, b.ledger), cmp.Compare(b.change, a.change)) })

	segmentCounts := map[string]int{} // by store, at the ledger next; short segments may overlap
	next, previousCount := int64(report.Range.First), -1
	var absences []Damage
	for _, current := range events {
		if current.ledger > next {
			last, storeCount := chain.Sequence(current.ledger-1), len(segmentCounts)
			switch {
			case storeCount >= replicaCount:
			case storeCount == previousCount:
				absences[len(absences)-1].Range.Last = last
			default:
				reason := fmt.Sprintf("%d of %d copies are present", storeCount, replicaCount)
				absences = append(absences, Damage{Range: chain.Range{First: chain.Sequence(next), Last: last}, Reason: reason})
			}
			next, previousCount = current.ledger, storeCount
		}
		if segmentCounts[current.store] += current.change; segmentCounts[current.store] == 0 {
			delete(segmentCounts, current.store)
		}
	}
	for _, absence := range absences {
		report.addAbsence(absence.Range, absence.Reason)
	}
}

// listRunningDigests yields the ledger of each digest of receipt.
func listRunningDigests(receipt *chain.Receipt) iter.Seq2[chain.Sequence, chain.Hash] {
	return func(yield func(chain.Sequence, chain.Hash) bool) {
		checkpoint := receipt.Range.First.Checkpoint()
		for _, digest := range receipt.CheckpointDigests {
			if !yield(min(checkpoint, receipt.Range.Last), digest) {
				return
			}
			checkpoint += chain.CheckpointLedgers
		}
	}
}

// linkReceipts reports intact copies that disagree about a ledger. It returns
// adjacent segments that cover the report's range, or nil if there are none.
func linkReceipts(report *Report, copies []verifyapi.Copy) []*chain.Receipt {
	intact := slices.DeleteFunc(slices.Clone(copies), func(current verifyapi.Copy) bool { return current.Receipt == nil })
	slices.SortFunc(intact, func(a, b verifyapi.Copy) int {
		return cmp.Or(cmp.Compare(a.Range.First, b.Range.First), cmp.Compare(a.Range.Last, b.Range.Last), cmp.Compare(a.Store, b.Store))
	})
	boundaries, digests := map[chain.Sequence]chain.Boundary{0: {}}, map[chain.Sequence]chain.Hash{}
	endingAt := map[chain.Sequence]*chain.Receipt{} // segments that a chain from the range's start reaches
	var final *chain.Receipt
	reached, isConsistent := report.Range.First-1, true
	for _, current := range intact {
		receipt := current.Receipt
		isEqual := recordValue(boundaries, receipt.Range.First-1, receipt.Start)
		isEqual = recordValue(boundaries, receipt.Range.Last, receipt.End) && isEqual
		for sequence, digest := range listRunningDigests(receipt) {
			isEqual = recordValue(digests, sequence, digest) && isEqual
		}
		if !isEqual {
			isConsistent = false
			report.DamagedRanges = append(report.DamagedRanges, Damage{Range: current.Range, Store: current.Store,
				Reason: "its boundary hashes or digests differ from those of the preceding segment or of another copy"})
		}
		if receipt.Range.First > report.Range.First && endingAt[receipt.Range.First-1] == nil {
			continue
		}
		endingAt[receipt.Range.Last], reached = receipt, max(reached, receipt.Range.Last)
		if receipt.Range.Last >= report.Range.Last && (final == nil || receipt.Range.Last < final.Range.Last) {
			final = receipt
		}
	}
	if final == nil && len(report.DamagedRanges) == 0 {
		report.addAbsence(chain.Range{First: reached + 1, Last: report.Range.Last}, "no segment starts where the preceding one ends")
	}
	if final == nil || !isConsistent {
		return nil
	}
	linked := []*chain.Receipt{final}
	for first := final.Range.First; first > report.Range.First; first = linked[len(linked)-1].Range.First {
		linked = append(linked, endingAt[first-1])
	}
	slices.Reverse(linked)
	return linked
}

// recordValue returns false if values has another value for sequence already.
func recordValue[Value comparable](values map[chain.Sequence]Value, sequence chain.Sequence, value Value) bool {
	known, isKnown := values[sequence]
	if !isKnown {
		values[sequence] = value
	}
	return !isKnown || known == value
}

// computeContentDigest returns the highest ledger up to limit for which receipts
// have a running digest, or 0, and the content digest as of it. base is the
// content digest at the last checkpoint before receipts.
func computeContentDigest(base chain.Hash, receipts []*chain.Receipt, limit chain.Sequence) (last chain.Sequence, digest chain.Hash) {
	for _, receipt := range receipts {
		for sequence, running := range listRunningDigests(receipt) {
			if sequence > limit {
				return last, digest
			}
			last, digest = sequence, chain.ComputeContentDigest(base, running)
			if sequence.IsCheckpoint() {
				base = digest
			}
		}
	}
	return last, digest
}
