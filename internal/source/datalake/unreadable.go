package datalake

import (
	"context"
	"errors"
	"fmt"
	"io"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// readBatch reads the batch with the first of ledgers, which are anchored. It ends before a later ledger that this build cannot read.
func (s *Source) readBatch(ctx context.Context, content io.Reader, batchSize uint32, ledgers []chain.Ledger) (sep54.Batch, error) {
	first, last := ledgers[0].Sequence, ledgers[len(ledgers)-1].Sequence
	decoded, err := sep54.ReadBatch(ctx, content, sep54.ReadOptions{
		LedgerCount: int(batchSize), First: first, Compact: func(record []byte) []byte { return compactRecord(ctx, record) },
		Decoders: s.decoders,
	})
	if ctx.Err() != nil && err != nil {
		return decoded, mirror.NewLocalError(context.Cause(ctx))
	}
	element, isElementError := errors.AsType[*sep54.ElementError](err)
	if !isElementError {
		return decoded, err
	}
	if element.Ledger > last && decoded.Ledgers.Contains(first) { // Its own request has the header by which to judge it.
		return decoded, nil
	}
	unreadable := archive.ExplainMetaError(&ledgers[min(max(element.Ledger, first), last)-first], element.Cause)
	switch {
	case unreadable == nil && archive.IsTruncation(err):
		return decoded, err
	case unreadable == nil:
		return decoded, fmt.Errorf("%w; if it has a newer XDR version than its protocol needs, upgrade ledgersync", err)
	case decoded.Ledgers.Contains(first):
		return decoded, nil
	}
	return decoded, unreadable
}
