package prefix

import (
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/stellar/chain"
)

// advanceReplicatedLedger counts only the ledgers whose content is settled: the stitcher may be catching up with the floor.
func (p *Prefix) advanceReplicatedLedger() {
	stitched := p.Stitcher.GetWatermark().Ledger
	if stitched < p.Floor.Ledger || p.IsUnproven(stitched) {
		return
	}
	for p.ReplicatedLedger < stitched {
		covered, _ := p.Table.GetCoverage(p.Size.Index(p.ReplicatedLedger+1), inventory.Replicated)
		if covered <= p.ReplicatedLedger {
			return
		}
		p.ReplicatedLedger = min(covered, stitched)
	}
}

// IsReplaceable reports whether the table has dropped a copy of ledgers in favor of others that are known to have
// the right content. That is not so after a contradiction, nor for reported ledgers that are yet to be stitched again.
func (p *Prefix) IsReplaceable(ledgers chain.Range) bool {
	if p.Clones.IsRejected(ledgers) {
		return false
	}
	return ledgers.First > p.Floor.Ledger || p.Stitcher.GetWatermark().Ledger >= p.Floor.Ledger
}

// IsFullyReplicated reports whether connected stores have all replicas of every stitched ledger.
func (p *Prefix) IsFullyReplicated() bool { return p.ReplicatedLedger >= p.GetStitchedLedger() }
