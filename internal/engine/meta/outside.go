package meta

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// closeFromMeta closes a ledger whose previous state is in s.prover.
func (s *session) closeFromMeta(ctx context.Context, anchored *chain.Ledger, horizon chain.Sequence) (closed chain.Ledger, snapshot *chain.Snapshot, err error) {
	switch {
	case anchored.Sequence == 1:
		closed, err = s.closeGenesis(anchored)
	case !s.hasMeta(anchored):
		err = newMissingSourceError(anchored, anchored.Sequence)
	case s.isTrusting:
		closed, err = s.takeTrustedMeta(ctx, anchored)
	case s.verifiesLedgerAfter(s.last):
		closed, err = s.proveAndExecute(ctx, anchored, horizon)
	default:
		s.closeVerifier()
		if closed, err = s.proveMeta(ctx, anchored, horizon); isRepairSearchError(err) {
			closed, err = s.proveWithoutRepairs(ctx, anchored, err)
		}
	}
	if err == nil && s.isTrusting && anchored.Sequence.IsCheckpoint() {
		err = s.reloadState(ctx, anchored)
	}
	if err == nil && !s.isTrusting {
		snapshot, err = s.prover.GetSnapshot(s.options.Passphrase)
	}
	return closed, snapshot, err
}

// closeGenesis closes ledger 1, which follows from the passphrase and has no recorded meta.
func (s *session) closeGenesis(anchored *chain.Ledger) (chain.Ledger, error) {
	if actual := replay.ComputeGenesisHash(s.options.Passphrase); actual != anchored.Hash {
		return chain.Ledger{}, &engine.DivergenceError{Ledger: 1, Detail: fmt.Sprintf("hash: expected %s, actual %s; check the network passphrase %q", anchored.Hash, actual, s.options.Passphrase)}
	}
	root, err := replay.ComputeGenesisEntry(s.options.Passphrase)
	if err != nil {
		return chain.Ledger{}, err
	}
	genesis := ledgermeta.Ledger{Header: anchored.Header}
	closed, err := genesis.Verify()
	if err != nil {
		return chain.Ledger{}, err
	}
	closed.Meta, closed.Method = genesis.Encode(), chain.MethodProvenMeta
	return closed, s.prover.closeGenesis(0, [][]byte{root})
}

// proveMeta tries the meta of the input, and then that of each source. If none is proven, it takes that of a trusted source.
func (s *session) proveMeta(ctx context.Context, anchored *chain.Ledger, horizon chain.Sequence) (closed chain.Ledger, err error) {
	previous, err := archive.ParseHeader(s.last.Header)
	if err != nil {
		return closed, err
	}
	s.prover.state.version = previous.Version
	s.prover.state.setHorizon(horizon)
	var rejection *engine.InvalidMetaError
	isTrusted := anchored.IsStitched
	accept := func(candidate *chain.Ledger) error {
		closed = *candidate
		err := s.proveWithRepairs(ctx, &closed, isTrusted)
		invalid, isInvalid := errors.AsType[*engine.InvalidMetaError](err)
		if isInvalid && rejection == nil {
			rejection = invalid
			// A damaged bucket file can cause any mismatch, and is a fault of the local disk.
			if diskErr := s.prover.state.verifyFiles(); diskErr != nil {
				return diskErr
			}
		}
		return err
	}
	defer func() {
		if rejection != nil {
			err = s.prover.state.deferToWholeSnapshot(ctx, err)
		}
	}()
	if anchored.Meta != nil {
		s.prover.isPrefetched = anchored.Sequence <= s.prefetchedLedger
		err = accept(anchored)
		s.prover.isPrefetched = false
		if rejection == nil || isInconclusive(ctx, err) {
			return closed, err
		}
	}
	hasSources, hasTrusted := s.options.Meta.HasSources()
	if !hasSources && anchored.StitchedMeta != nil {
		return s.startTrusting(ctx, anchored, rejection)
	} else if !hasSources {
		if s.options.Meta.HasNetwork() { // Another endpoint may have a good copy.
			findErr := s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, IsUnproven: true, Accept: accept})
			if findErr == nil || isInconclusive(ctx, findErr) || archive.FindUnreadableLedger(findErr) != nil {
				return closed, findErr
			}
			if err = rejection; rejection == nil {
				return closed, newMissingSourceError(anchored, anchored.Sequence)
			}
		}
		return closed, &engine.DivergenceError{Ledger: anchored.Sequence, Detail: err.Error()}
	}
	// The first ledger commits the pending merges of an old snapshot, which no hash has proven.
	isUnproven := previous.Sequence == s.snapshotLedger && previous.Version <= versionWithoutShadows
	err = s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, IsUnproven: isUnproven, Rejection: rejection, Accept: accept})
	if err == nil || rejection == nil || isUnproven || isInconclusive(ctx, err) {
		return closed, err
	}
	if anchored.StitchedMeta != nil {
		return s.startTrusting(ctx, anchored, rejection)
	}
	if !hasTrusted {
		return closed, fmt.Errorf("%w. If you wrote one of these sources yourself, #trusted=true after its URL accepts it", err)
	}
	// A trusted copy that gives the state needs no snapshot, and leaves the next ledgers to be proven.
	if !isTrusted {
		isTrusted = true
		trustErr := s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, OnlyTrusted: true, IsUnproven: true, Accept: accept})
		if trustErr == nil {
			s.options.Warn(fmt.Errorf("ledger %d has the meta of a trusted source, because %s", anchored.Sequence, rejection.Error()))
		}
		if trustErr == nil || isInconclusive(ctx, trustErr) {
			return closed, trustErr
		}
	}
	closed, trustErr := s.startTrusting(ctx, anchored, rejection)
	if trustErr != nil {
		return closed, err
	}
	return closed, nil
}

// isInconclusive reports whether err says nothing about the meta, so that it must reach the caller with its type and its party.
func isInconclusive(ctx context.Context, err error) bool {
	return isEnvironmentError(ctx, err) || isRepairSearchError(err)
}

// startTrusting closes a ledger whose state no meta gives, because of rejection. The rest of its checkpoint is trusted too.
func (s *session) startTrusting(ctx context.Context, anchored *chain.Ledger, rejection error) (chain.Ledger, error) {
	if s.prover.state.live.IsShallow() {
		return chain.Ledger{}, rejection // A whole snapshot may prove the ledger.
	}
	closed, err := s.takeTrustedMeta(ctx, anchored)
	if s.isTrusting = err == nil; s.isTrusting {
		s.options.Warn(fmt.Errorf("ledgers %d..%d have the meta of a trusted source and the buckets of the archive, because %s",
			anchored.Sequence, anchored.Sequence.Checkpoint(), rejection.Error()))
	}
	return closed, err
}

// takeTrustedMeta returns a ledger whose meta, that of the stores or else of a trusted source, is checked against everything but the state.
func (s *session) takeTrustedMeta(ctx context.Context, anchored *chain.Ledger) (closed chain.Ledger, err error) {
	accept := func(candidate *chain.Ledger) error {
		closed, err = s.prover.parseMeta(candidate)
		if err != nil {
			return &engine.InvalidMetaError{Ledger: anchored.Sequence, Detail: err.Error()}
		}
		closed.Meta, closed.Method = s.prover.parsed.Encode(), chain.MethodTrustedMeta
		return nil
	}
	if anchored.StitchedMeta == nil || accept(anchored) != nil {
		err = s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, OnlyTrusted: true, Accept: accept})
	}
	return closed, err
}

// reloadState ends the trusted ledgers of a checkpoint with the archive's snapshot.
func (s *session) reloadState(ctx context.Context, checkpoint *chain.Ledger) error {
	loaded, err := loadState(ctx, s.prover.directory, s.options.Source, nil, checkpoint)
	if errors.Is(err, bucketlist.ErrMergeNotRestartable) {
		return &engine.DivergenceError{Ledger: checkpoint.Sequence, Detail: "no meta gives its state, and trusted meta cannot be used while merges of protocol 11 or older are pending"}
	}
	if err != nil {
		return fmt.Errorf("load the snapshot of ledger %d, whose meta is trusted: %w", checkpoint.Sequence, err)
	}
	err = loaded.live.ContinueFrom(s.prover.state.live)
	if err == nil && s.prover.state.hotArchive != nil {
		err = loaded.hotArchive.ContinueFrom(s.prover.state.hotArchive)
	}
	s.prover.state.close()
	s.prover.state, s.isTrusting = loaded, false
	return err
}
