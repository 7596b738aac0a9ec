package clonesource

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// ProveStoredMerges compares the pending merges of a state file of source with the ledgers up to end, which
// h supplies. The error matches segment.ErrCorrupt for a false merge, and wraps nothing if there is no proof.
func (h *History) ProveStoredMerges(ctx context.Context, source *segment.Reader, checkpoint, end chain.Sequence) error {
	prover := h.newStoredProver(source, end)
	state, err := prover.rangeHistory.GetState(ctx, checkpoint)
	if err == nil {
		err = prover.proveMerges(ctx, state)
	}
	switch _, isUnreadable := vfs.FindUnreadablePath(err); {
	case err == nil:
		return nil
	case isUnreadable || !errors.Is(err, ErrWrongData) || errors.Is(err, errShallowMismatch) && prover.mayHaveIncompleteMeta(ctx, checkpoint+1):
		return errors.New(err.Error())
	}
	return fmt.Errorf("%w: the cloned state file of checkpoint %d: %w", segment.ErrCorrupt, checkpoint, err)
}

// FindCommittedMerge returns what the state file of checkpoint in source must state about the merge into level, which is at
// least bucketlist.FirstProvableLevel. h supplies the ledgers up to end.
func (h *History) FindCommittedMerge(
	ctx context.Context, source *segment.Reader, checkpoint, end chain.Sequence, level int,
) (archive.Next, error) {
	prover := h.newStoredProver(source, end)
	if hasShadows, err := prover.HasShadows(ctx, bucketlist.GetPendingInputLedger(level, checkpoint)); err != nil || !hasShadows {
		return archive.Next{}, err
	}
	output, err := prover.findCommittedOutput(ctx, checkpoint, level)
	return archive.Next{State: archive.NextOutput, Output: output}, err
}

func (h *History) newStoredProver(source *segment.Reader, end chain.Sequence) *stateProver {
	return &stateProver{
		rangeHistory: rangeHistory{h, Segments{{Reader: source}}}, hasMerges: true, skipsUncommitted: true,
		request: &protocol.CloneRequest{Range: source.Info().Receipt.Range, ProofEnd: end},
	}
}

// mayHaveIncompleteMeta reports whether the meta of sequence, a ledger of the only segment or the one after it, need not give the bucket of its changes.
func (p *stateProver) mayHaveIncompleteMeta(ctx context.Context, sequence chain.Sequence) bool {
	ledger, err := p.readProvenLedger(ctx, sequence)
	if err != nil {
		return true
	}
	header, err := archive.ParseHeader(ledger.Header)
	return err != nil || !segment.CanComputeFreshBucket(header.Version) ||
		slices.ContainsFunc(p.segments[0].Info().Receipt.Provenance, func(run chain.Provenance) bool { return run.Method == chain.MethodTrustedMeta })
}
