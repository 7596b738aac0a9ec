package preflight

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// checkHistory compares the mirrors with the source of trust. Beside a sync, which
// checks everything itself, it looks only at the highest trusted hash: a mismatch
// there usually means a mistyped hash or one of another network.
func (o *Options) checkHistory(ctx context.Context, target chain.Sequence) {
	pool, err := mirror.NewPool(mirror.Config{Mirrors: o.Mirrors, TransientTimeout: startTimeout})
	if err != nil {
		return
	}
	defer pool.Close()
	if o.isThorough {
		o.checkAllTrustedHashes(ctx, pool)
		if !o.isCloning() { // a backup has no transactions files, and a clone executes nothing
			o.checkSamples(ctx, pool, target)
		} else if o.ContentDigest.Ledger > 0 {
			o.checkContentDigest(ctx)
		}
	} else if count := len(o.Anchors); count > 0 && o.Anchors[count-1].Ledger > o.Watermark {
		if problem := o.checkAnchor(ctx, pool, o.Anchors[count-1]); problem != "" {
			o.Warn(problem)
		}
	}
}

// checkAnchor returns why the mirrors do not confirm anchor, or "".
func (o *Options) checkAnchor(parent context.Context, pool *mirror.Pool, anchor chain.Anchor) (problem string) {
	ctx, cancel := context.WithTimeout(parent, probeTimeout)
	defer cancel()
	isHighest := anchor == o.Anchors[len(o.Anchors)-1]
	_, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor, IsOptional: !o.isThorough, IsUnproven: true})
	failure, isAnswered := errors.AsType[*mirror.NoGoodCopyError](err)
	if isAnswered && !failure.Failure.HasAnswer(protocol.AnswerInvalid) {
		if problem, isHeld := o.checkClonedAnchor(ctx, anchor); isHeld {
			return problem
		}
	}
	switch {
	case err == nil && isHighest:
		o.informf("the trusted hash of ledger %d matches the mirrors", anchor.Ledger)
	case err == nil || parent.Err() != nil:
	case !isAnswered || failure.Failure.HasAnswer(protocol.AnswerTransient):
		if o.isThorough {
			return fmt.Sprintf("the trusted hash of ledger %d could not be checked: %v", anchor.Ledger, err)
		}
	case failure.Failure.HasAnswer(protocol.AnswerInvalid):
		return fmt.Sprintf("no mirror matches the trusted hash %d:%s; check that it is a ledger hash of this network: %v", anchor.Ledger, anchor.Hash, err)
	case !isHighest:
		return fmt.Sprintf("no mirror has %s, with trusted ledger %d", failure.Failure.Path, anchor.Ledger)
	case len(o.NetworkURLs) == 0:
		return fmt.Sprintf("no mirror has published trusted ledger %d; the sync will wait for %s", anchor.Ledger, failure.Failure.Path)
	}
	return ""
}
