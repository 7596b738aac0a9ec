package coordinator

import (
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
)

// advanceReplicatedLedger counts only the ledgers whose content is settled: the stitcher may be catching up with the floor.
func (p *prefix) advanceReplicatedLedger() {
	stitched := p.stitcher.GetWatermark().Ledger
	if stitched < p.floor.Ledger || p.digestCheck.holdsBack(stitched) {
		return
	}
	for p.replicatedLedger < stitched {
		covered, _ := p.table.GetCoverage(p.size.Index(p.replicatedLedger+1), inventory.Replicated)
		if covered <= p.replicatedLedger {
			return
		}
		p.replicatedLedger = min(covered, stitched)
	}
}

// isReplaceable reports whether the table has dropped a copy of ledgers in favor of others that are known to have
// the right content. That is not so after a contradiction, nor for reported ledgers that are yet to be stitched again.
func (p *prefix) isReplaceable(ledgers chain.Range) bool {
	return !p.clones.IsRejected(ledgers) && (ledgers.First > p.floor.Ledger || p.stitcher.GetWatermark().Ledger >= p.floor.Ledger)
}
