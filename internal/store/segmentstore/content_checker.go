package segmentstore

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/objectfiles"
)

// checkBytes is the memory of the deep check of a segment with 1,000 transactions a ledger.
const checkBytes = 64 << 20

func newCheckSlots(memoryBytes int64) *semaphore.Weighted {
	return semaphore.NewWeighted(max(memoryBytes/checkBytes, 1))
}

// contentChecker recomputes the hashes of open segments, which need not be members.
type contentChecker struct {
	segmentSize chain.SegmentSize
	objects     *objectfiles.Directory
	history     segment.History
	proveMerges func(ctx context.Context, source *segment.Reader, checkpoint chain.Sequence) error
	slots       *semaphore.Weighted // of Store.CheckSegments
}

// checkContent recomputes every hash of a segment and of its objects.
func (c *contentChecker) checkContent(ctx context.Context, source *segment.Reader) error {
	objectResult := make(chan error, 1)
	go func() { objectResult <- c.objects.ReadObjects(source, segment.CheckObject) }()
	options := segment.CheckOptions{History: c.history, IsFull: c.segmentSize.IsFull(source.Info().Receipt.Range)}
	_, err := source.Check(ctx, options)
	if errors.Is(err, ErrNoHistory) {
		options.History = nil
		_, err = source.Check(ctx, options)
	}
	return cmp.Or(err, <-objectResult)
}

// proveContent is checkContent for a file that will become a member, and returns the checksums of the checked pages.
func (c *contentChecker) proveContent(ctx context.Context, source *segment.Reader) (segment.PageChecksums, error) {
	return source.ProvePageChecksums(func(source *segment.Reader) error { return c.checkContent(ctx, source) })
}

// checkMerges ignores what the provenance says about the merges, since the first release with clones recorded nothing there.
func (c *contentChecker) checkMerges(
	ctx context.Context, source *segment.Reader, checkpoint chain.Sequence,
) (unprovenCause string, _ error) {
	if c.proveMerges == nil || !source.Info().Capabilities.Has(chain.CapabilityMeta) {
		return "", nil
	}
	switch err := c.proveMerges(ctx, source, checkpoint); {
	case isDamage(err):
		return "", err
	case err != nil:
		unprovenCause = err.Error()
	}
	return unprovenCause, ctx.Err()
}
