package segmentstore

import (
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// CheckClonedMerges quarantines the stitched segment of checkpoint if it was cloned with a false pending merge in that state file.
// unprovenCause is not empty if the file was cloned, and Options.ProveMerges has no proof of it.
func (s *Store) CheckClonedMerges(ctx context.Context, checkpoint chain.Sequence) (unprovenCause string, _ error) {
	err := s.ReadInScope(ScopeStitched, checkpoint, func(source *segment.Reader) (err error) {
		unprovenCause, err = s.checkClonedMerges(ctx, source, checkpoint)
		return err
	})
	return unprovenCause, err
}

// checkClonedMerges ignores what the provenance says about the merges, since the first release with clones recorded nothing there.
func (s *Store) checkClonedMerges(ctx context.Context, source *segment.Reader, checkpoint chain.Sequence) (unprovenCause string, _ error) {
	info := source.Info()
	isCloned := slices.ContainsFunc(info.Receipt.Provenance, func(run chain.Provenance) bool {
		return run.Range.Contains(checkpoint) && run.ClonedFrom != ""
	})
	if !isCloned || s.options.ProveMerges == nil || !info.Capabilities.Has(chain.CapabilityMeta) {
		return "", nil
	}
	switch err := s.options.ProveMerges(ctx, source, checkpoint); {
	case isDamage(err):
		return "", err
	case err != nil:
		unprovenCause = err.Error()
	}
	return unprovenCause, ctx.Err()
}
