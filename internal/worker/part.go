package worker

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// partError is the failure of every source to supply a part. Any worker can repeat that read.
type partError struct {
	error
	part protocol.Part
}

func (e partError) Unwrap() error { return e.error }

// wrapPartError returns err with the part whose read has caused it, if it reports a file without a good copy.
func wrapPartError(err error, part protocol.Part) error {
	if getFileFailure(err) == nil {
		return err
	}
	return partError{err, part}
}

func getAnchor(ledger *chain.Ledger) chain.Anchor {
	return chain.Anchor{Ledger: ledger.Sequence, Hash: ledger.Hash}
}

// findFailedPart returns protocol.LeaseResult.Part for err.
func findFailedPart(err error) *protocol.Part {
	failure, isFailure := errors.AsType[partError](err)
	if !isFailure {
		return nil
	}
	if failure.part.Kind != protocol.PartBucket {
		return &failure.part
	}
	if getFileFailure(err).HasAnswer(protocol.AnswerInvalid) {
		return nil // A probe requests only the first byte of a bucket.
	}
	if snapshot, isSnapshot := errors.AsType[snapshotError](err); isSnapshot {
		failure.part.Anchor = snapshot.start
	}
	return &failure.part
}

// runProbe runs a LeaseProbe. It fails only if every read does.
func (l *lease) runProbe() (isIntermittent bool, _ error) {
	err := l.probePart(l.ctx, *l.Probe)
	for range l.ProbeRepeats {
		if hasFailed := l.probePart(l.ctx, *l.Probe) != nil; hasFailed != (err != nil) {
			return true, nil
		}
	}
	return false, err
}

// probePart reads the part as the other leases do, and so from the same sources.
func (l *lease) probePart(ctx context.Context, part protocol.Part) (err error) {
	ctx = mirror.WithProbe(ctx)
	l.node.oldestNetworkLedger.Store(0) // The URL may lead to a server with a longer window by now.
	if part.Kind == protocol.PartContent {
		_, err = l.fetchInput(ctx, part.Anchor, func(int64) {})
		return err
	}
	source := l.node.source
	var ledgers []chain.Ledger
	if part.Anchor.Ledger > 0 {
		ledgers, err = source.getHeaders(ctx, part.Anchor)
	}
	switch {
	case err != nil, part.Kind == protocol.PartHeaders:
	case part.Kind == protocol.PartBucket:
		_, err = source.pool.GetSize(ctx, archive.File{Category: archive.CategoryBucket, Bucket: part.Bucket})
		err = wrapPartError(err, part)
	case part.Kind == protocol.PartResults && len(ledgers) > 0:
		err = source.GetResults(ctx, ledgers)
	case part.Kind == protocol.PartState && len(ledgers) > 0:
		_, err = source.GetState(ctx, &ledgers[len(ledgers)-1])
	default:
		err = fmt.Errorf("cannot probe a part of kind %q at ledger %d", part.Kind, part.Anchor.Ledger)
	}
	return err
}
