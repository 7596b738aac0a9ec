package segmentstore

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// CheckClonedMerges quarantines the stitched segment of checkpoint if it was cloned with a false pending merge in that state file.
// unprovenCause is not empty if its provenance marks the merges as unproven, and the node's ledgers do not prove them.
func (s *Store) CheckClonedMerges(ctx context.Context, checkpoint chain.Sequence) (unprovenCause string, _ error) {
	err := s.ReadInScope(ScopeStitched, checkpoint, func(source *segment.Reader) (err error) {
		unprovenCause, err = s.checkClonedMerges(ctx, source, checkpoint)
		return err
	})
	return unprovenCause, err
}

// checkClonedMerges also checks a cloned segment without the mark, since the first release with clones wrote none.
func (s *Store) checkClonedMerges(ctx context.Context, source *segment.Reader, checkpoint chain.Sequence) (unprovenCause string, _ error) {
	info := source.Info()
	runIndex := slices.IndexFunc(info.Receipt.Provenance, func(run chain.Provenance) bool { return run.Range.Contains(checkpoint) && run.ClonedFrom != "" })
	if runIndex < 0 || s.options.ProveMerges == nil || !info.Capabilities.Has(chain.CapabilityMeta) {
		return "", nil
	}
	switch err := s.options.ProveMerges(ctx, source, checkpoint); {
	case isDamage(err):
		return "", err
	case err != nil && info.Receipt.Provenance[runIndex].PendingMergesProvenBy != "":
		unprovenCause = err.Error()
	}
	return unprovenCause, ctx.Err()
}
