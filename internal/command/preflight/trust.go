package preflight

import (
	"context"
	"errors"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// checkTrustedHash warns if no mirror has the header of the highest trusted
// hash, which usually means a mistyped hash or one of another network.
func (o *Options) checkTrustedHash(ctx context.Context) {
	if len(o.Anchors) == 0 || o.Anchors[len(o.Anchors)-1].Ledger <= o.Watermark {
		return
	}
	anchor := o.Anchors[len(o.Anchors)-1]
	pool, err := mirror.NewPool(mirror.Config{Mirrors: o.Mirrors})
	if err != nil {
		return
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, _, err = pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor, IsOptional: true})
	if err == nil {
		o.informf("the trusted hash of ledger %d matches the mirrors", anchor.Ledger)
	}
	failure, isAnswered := errors.AsType[*mirror.NoGoodCopyError](err)
	hasAnswer := func(kind protocol.AnswerKind) bool {
		return slices.ContainsFunc(failure.Failure.Answers, func(answer protocol.MirrorAnswer) bool { return answer.Kind == kind })
	}
	switch {
	case !isAnswered || hasAnswer(protocol.AnswerTransient):
	case hasAnswer(protocol.AnswerInvalid):
		o.warnf("no mirror matches the trusted hash %d:%s; check that it is a ledger hash of this network: %v", anchor.Ledger, anchor.Hash, err)
	case len(o.NetworkURLs) == 0:
		o.warnf("no mirror has published trusted ledger %d; the sync will wait for %s", anchor.Ledger, failure.Failure.Path)
	}
}
