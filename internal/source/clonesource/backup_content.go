package clonesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// ContentChecker checks adjacent segments of a backup, and compares their pending merges with the ledgers that commit them.
type ContentChecker struct {
	rangeHistory
	backup *Backup
	prover stateProver
}

// NewContentChecker returns the checker of segments of b. It uses the ledgers up to end.
func (b *Backup) NewContentChecker(segments Segments, identity protocol.Identity, end chain.Sequence, history *History) *ContentChecker {
	ledgers := chain.Range{First: segments[0].GetRange().First, Last: min(segments[len(segments)-1].GetRange().Last, end)}
	files := rangeHistory{history, segments}
	return &ContentChecker{files, b, stateProver{
		rangeHistory: files, identity: identity, request: &protocol.CloneRequest{Range: ledgers, ProofEnd: end},
		hasMerges: engine.ComputesState(identity.Engine), skipsUncommitted: true,
	}}
}

// CheckContent is Segments.CheckContent, except that a previous state file with a false pending merge is a bad copy.
func (c *ContentChecker) CheckContent(ctx context.Context) error {
	return c.segments.checkChain(ctx, c.prover.identity, segment.CheckOptions{History: c})
}

// GetState implements segment.History.
func (c *ContentChecker) GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	return c.readState(ctx, checkpoint, func(state *archive.State) error {
		if _, err := c.checkState(ctx, state); errors.Is(err, ErrWrongData) {
			return err
		}
		return nil // The check of that file's own segment reports any other failure.
	})
}

// CheckPendingMerges follows CheckContent. It returns the first checkpoint with a merge that the ledgers cannot prove, or 0.
func (c *ContentChecker) CheckPendingMerges(ctx context.Context) (firstUnproven chain.Sequence, _ error) {
	ledgers := c.prover.request.Range
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		state, err := c.GetState(ctx, checkpoint)
		if err != nil {
			return 0, err
		}
		if isProven, err := c.checkState(ctx, state); err != nil {
			return 0, fmt.Errorf("the state file of checkpoint %d: %w", checkpoint, err)
		} else if !isProven {
			firstUnproven = cmp.Or(firstUnproven, checkpoint)
		}
	}
	return firstUnproven, nil
}

func (c *ContentChecker) checkState(ctx context.Context, state *archive.State) (isProven bool, _ error) {
	err := c.prover.proveMerges(ctx, state)
	if errors.Is(err, ErrUncommittedMerge) {
		return false, nil
	}
	if errors.Is(err, errShallowMismatch) { // It is damage only if the meta is known to be complete.
		if isIncomplete, readError := c.backup.hasIncompleteMeta(ctx, state.CurrentLedger+1); isIncomplete || readError != nil {
			return false, readError
		}
	}
	return err == nil, err
}

// hasIncompleteMeta reports whether b has the ledger sequence with meta that need not give the bucket of its changes.
// The error is that of a failed read.
func (b *Backup) hasIncompleteMeta(ctx context.Context, sequence chain.Sequence) (isIncomplete bool, _ error) {
	err := b.readSegment(ctx, sequence, func(source *segment.Reader) error {
		ledger, err := source.ReadLedger(sequence)
		if err != nil {
			return err
		}
		header, err := archive.ParseHeader(ledger.Header)
		isIncomplete = !segment.CanComputeFreshBucket(header.Version) || slices.ContainsFunc(source.Info().Receipt.Provenance, func(run chain.Provenance) bool {
			return run.Range.Contains(sequence) && run.Method == chain.MethodTrustedMeta
		})
		return err
	})
	if isDefinite(classifyError(err)) {
		return false, nil
	}
	return isIncomplete && err == nil, err
}
