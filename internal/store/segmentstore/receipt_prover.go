package segmentstore

import (
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/statefile"
)

// receiptProver decides from a store's checkpoint digests and a watermark which receipts are stitched.
type receiptProver struct {
	digests   *statefile.DigestLog
	watermark chain.Watermark
}

// proveReceipts reports for each of receipts, which descend and may be nil,
// whether its last running digest is known to be the stitched one.
func (p receiptProver) proveReceipts(receipts []*chain.Receipt) []bool {
	isProven, runningDigests := make([]bool, len(receipts)), map[chain.Sequence]chain.Hash{}
	for i, receipt := range receipts {
		if receipt == nil {
			continue
		}
		lastEqual, isDifferent := p.compareDigests(receipt)
		if isDifferent {
			continue
		}
		precedesProven := runningDigests[receipt.Range.Last] == receipt.GetRunningDigest()
		if lastEqual == receipt.Range.Last || precedesProven {
			runningDigests[receipt.Range.First-1] = receipt.PreviousDigest
			isProven[i] = true
		}
	}
	return isProven
}

// compareDigests compares receipt with the content digests of its checkpoints and of the
// watermark. lastEqual is the last ledger at which they agree, or 0.
func (p receiptProver) compareDigests(receipt *chain.Receipt) (lastEqual chain.Sequence, isDifferent bool) {
	for offset, running := range receipt.CheckpointDigests {
		ledger := receipt.GetDigestLedger(offset)
		previous, hasPrevious := p.digests.GetDigest(ledger.CheckpointIndex() - 1)
		if !hasPrevious {
			continue
		}
		expected, isKnown := p.findContentDigest(ledger)
		if !isKnown {
			continue
		}
		if chain.ComputeContentDigest(previous, running) != expected {
			return lastEqual, true
		}
		lastEqual = ledger
	}
	return lastEqual, false
}

func (p receiptProver) findContentDigest(ledger chain.Sequence) (digest chain.Hash, isKnown bool) {
	switch {
	case ledger == p.watermark.Ledger:
		return p.watermark.ContentDigest, true
	case ledger.IsCheckpoint():
		return p.digests.GetDigest(ledger.CheckpointIndex())
	}
	return digest, false
}
