package worker

import (
	"bytes"
	"context"
	"fmt"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// preferStitchedMeta gives the ledgers of input that are stitched already the meta that they were
// stitched with. Sources may differ in what no hash covers, and another copy could never
// replace a short segment. The engine proves it like any other. A failure only leaves input as it is.
func (r *replayer) preferStitchedMeta(input []chain.Ledger) {
	l := r.lease.Load()
	prover, isProver := l.node.engine.(*meta.Engine)
	if r.isAboveWatermark || !isProver || !prover.MayUseMeta(&input[len(input)-1]) {
		return
	}
	stores, _, _ := l.worker.getStores()
	records, _ := l.worker.storeClient.FetchStitchedMeta(l.ctx, stores, chain.Range{First: input[0].Sequence, Last: input[len(input)-1].Sequence})
	r.isAboveWatermark = len(records) < len(input)
	for index, record := range records {
		stitched, err := ledgermeta.Canonicalize(record)
		if err != nil || stitched.Hash != input[index].Hash {
			return
		}
		if fetched, err := ledgermeta.Canonicalize(input[index].Meta); err == nil && !bytes.Equal(fetched.Meta, stitched.Meta) {
			l.worker.problems.addWarning(protocol.PartyMirror, fmt.Errorf("ledger %d has other meta in a source than in the stitched copy, which is kept; no hash covers the difference", stitched.Sequence))
		}
		input[index] = stitched
	}
}

// getCheckpointHeader implements meta.Options.GetCheckpointHeader.
func (s *source) getCheckpointHeader(ctx context.Context, ledger chain.Sequence) (*chain.Ledger, error) {
	ledgers, _, err := s.pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: ledger})
	if err != nil {
		return nil, err
	}
	return &ledgers[len(ledgers)-1], nil
}
