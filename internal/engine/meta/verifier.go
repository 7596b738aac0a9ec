package meta

import (
	"bytes"
	"context"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// This file proves the values within the ledgers of the first protocols. Operations could then create and destroy lumens,
// so their changes do not follow from envelopes and results, and only execution determines them.

// verifiesLedgerAfter reports whether Options.Verifier executes the ledger after previous.
func (e *Engine) verifiesLedgerAfter(previous *chain.Ledger) bool {
	if e.options.Verifier == nil {
		return false
	}
	header, err := archive.ParseHeader(previous.Header)
	return err == nil && header.Version < effects.VersionWithExactBalances
}

// proveAndExecute is proveMeta, but a proven ledger gets the meta of its execution. If that fails, it keeps the source's meta,
// as it would with an Executor. A source cannot cause such a failure, since hashes cover the whole input of the execution.
func (s *session) proveAndExecute(ctx context.Context, anchored *chain.Ledger, horizon chain.Sequence) (closed chain.Ledger, err error) {
	if header, err := archive.ParseHeader(anchored.Header); err != nil || !replay.IsProtocolSupported(header.Version) {
		return s.proveMeta(ctx, anchored, horizon)
	}
	if s.verifier == nil {
		if s.verifier, err = s.options.Verifier.Resume(s.prover.state.live.Clone(), s.last); err != nil {
			return closed, err
		}
	}
	if closed, err = s.proveMeta(ctx, anchored, horizon); err != nil || s.isTrusting {
		s.closeVerifier()
		return closed, err
	}
	batches, err := advanceRecovering(ctx, s.verifier, [][]chain.Ledger{{closed}}, horizon)
	if err != nil {
		if s.closeVerifier(); isEnvironmentError(ctx, err) {
			return closed, err
		}
		s.options.Warn(fmt.Errorf("ledger %d keeps the meta of its source, because execution failed: %s",
			closed.Sequence, engine.DescribeFailure(err)))
		return closed, nil
	}
	batches[0].Snapshot.Release()
	if anchored.HasDigestedMeta { // A clone has the content of its source, whatever execution gives.
		return closed, nil
	}
	if executed := batches[0].Ledgers[0].Meta; closed.Method == chain.MethodProvenMeta && !bytes.Equal(executed, closed.Meta) {
		s.options.Warn(fmt.Errorf("ledger %d has the meta of its execution, from which that of a source differs", closed.Sequence))
		closed.Meta = executed
	}
	return closed, nil
}

func (s *session) closeVerifier() {
	if s.verifier != nil {
		s.verifier.Close()
		s.verifier = nil
	}
}
