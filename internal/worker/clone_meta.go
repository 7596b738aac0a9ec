package worker

import (
	"cmp"
	"context"
	"fmt"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// checkUnprovenMeta checks the meta of the request that neither a content digest nor a stitched segment determines.
func (j *cloneJob) checkUnprovenMeta(ctx context.Context, segments clonesource.Segments) error {
	unproven := j.request.Range
	unproven.First = max(unproven.First, j.request.StitchedLedger+1, clonesource.GetLastDigestLedger(j.request)+1)
	checker := meta.PartialChecker{NetworkID: archive.ComputeNetworkID(j.node.identity.Passphrase)}
	for _, held := range segments {
		ledgers := chain.Range{First: max(held.GetRange().First, unproven.First), Last: min(held.GetRange().Last, unproven.Last)}
		if ledgers.First > ledgers.Last || !held.Info().Capabilities.Has(chain.CapabilityMeta) {
			continue
		}
		for ledger, err := range held.ReadLedgers(ledgers) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if err := checker.CheckStored(&ledger); err != nil {
				return fmt.Errorf("%w: %w. If you trust that meta, give the source's --content-digest", clonesource.ErrWrongData, err)
			}
			j.noteActivity()
		}
	}
	return nil
}
