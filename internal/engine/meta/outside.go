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

// recentLevelCount is the number of levels within which a batch still is at the end of its checkpoint.
const recentLevelCount = 4

// closeFromMeta closes the first ledger of input, whose previous state is in s.prover.
func (s *session) closeFromMeta(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (closed chain.Ledger, snapshot *chain.Snapshot, err error) {
	anchored := &input[0]
	switch {
	case anchored.Sequence == 1:
		closed, err = s.closeGenesis(anchored)
	case !s.hasMeta(anchored):
		err = newMissingSourceError(anchored, anchored.Sequence)
	case s.isTrusting:
		closed, err = s.takeTrustedMeta(ctx, anchored)
	default:
		closed, err = s.proveMeta(ctx, input, horizon)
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
func (s *session) proveMeta(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (closed chain.Ledger, err error) {
	previous, err := archive.ParseHeader(s.last.Header)
	if err != nil {
		return closed, err
	}
	s.prover.state.version = previous.Version
	s.prover.state.setHorizon(horizon)
	if s.prover.repairs, err = s.findArchiveRepairs(ctx, input); err != nil {
		return closed, err
	}
	var rejection *engine.InvalidMetaError
	accept := func(candidate *chain.Ledger) error {
		closed = *candidate
		err := s.prover.Prove(&closed)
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
	anchored := &input[0]
	if anchored.Meta != nil {
		if err = accept(anchored); err == nil || isEnvironmentError(ctx, err) {
			return closed, err
		}
	}
	hasSources, hasTrusted := s.options.Meta.HasSources()
	if !hasSources {
		return closed, &engine.DivergenceError{Ledger: anchored.Sequence, Detail: fmt.Sprintf("the network supplied it, but %v", err)}
	}
	// The first ledger commits the pending merges of an old snapshot, which no hash has proven.
	isUnproven := previous.Sequence == s.snapshotLedger && previous.Version <= versionWithoutShadows
	err = s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, IsUnproven: isUnproven, Rejection: rejection, Accept: accept})
	if err == nil || rejection == nil || isUnproven || isEnvironmentError(ctx, err) {
		return closed, err
	}
	if !hasTrusted {
		return closed, fmt.Errorf("%w. If you wrote one of these sources yourself, #trusted=true after its URL accepts it", err)
	}
	closed, trustErr := s.takeTrustedMeta(ctx, anchored)
	if trustErr != nil {
		return closed, err
	}
	s.isTrusting = true
	s.options.Warn(fmt.Errorf("ledgers %d..%d have the meta of a trusted source and the buckets of the archive, because %s",
		anchored.Sequence, anchored.Sequence.Checkpoint(), rejection.Error()))
	return closed, nil
}

// takeTrustedMeta returns a ledger whose meta is checked against everything but the state.
func (s *session) takeTrustedMeta(ctx context.Context, anchored *chain.Ledger) (closed chain.Ledger, err error) {
	err = s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, OnlyTrusted: true, Accept: func(candidate *chain.Ledger) error {
		closed = *candidate
		closed.Method = chain.MethodTrustedMeta
		return nil
	}})
	return closed, err
}

// reloadState ends the trusted ledgers of a checkpoint with the archive's snapshot.
func (s *session) reloadState(ctx context.Context, checkpoint *chain.Ledger) error {
	loaded, err := loadState(ctx, s.prover.directory, s.options.Source, checkpoint)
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

// findArchiveRepairs returns the hot archive entries that the first ledger of
// input rewrites, which no meta records. The public network's upgrade to protocol 24
// corrected the entries that protocol 23 had archived with an outdated value.
// They are the archived entries whose value differs in the small levels of the next checkpoint.
func (s *session) findArchiveRepairs(ctx context.Context, input []chain.Ledger) (repairs []bucketlist.Change, err error) {
	current, checkpoint := &s.prover.state, &input[len(input)-1]
	if current.version != versionWithHotArchive || !checkpoint.Sequence.IsCheckpoint() {
		return nil, nil
	}
	if header, err := archive.ParseHeader(input[0].Header); err != nil || header.Version < versionWithRepairedArchive {
		return nil, err
	}
	published, err := fetchStateFile(ctx, s.options.Source, checkpoint)
	if err != nil || published.HotArchive == nil {
		return nil, err
	}
	clear(published.HotArchive[recentLevelCount:])
	later, err := bucketlist.RestoreHotArchive(ctx, s.prover.directory, checkpoint.Sequence, *published.HotArchive, s.options.Source)
	if err != nil {
		return nil, err
	}
	defer later.Close()
	return listRewrittenEntries(current.hotArchive, later, recentLevelCount)
}

// listRewrittenEntries returns the entries in the first levels of later that earlier has with another value.
func listRewrittenEntries(earlier, later *bucketlist.List, levelCount int) (changes []bucketlist.Change, err error) {
	isListed := map[string]bool{}
	visit := func(entry []byte, _ int64) {
		key, _ := bucketlist.AppendKey(nil, entry) // The key of a bucket record parses.
		previous, found, getErr := earlier.Get(nil, key)
		if err = errors.Join(err, getErr); found && string(previous) != string(entry) && !isListed[string(key)] {
			isListed[string(key)] = true
			changes = append(changes, bucketlist.Change{Kind: bucketlist.Live, Data: append(previous[:0], entry...)})
		}
	}
	for index := 2*levelCount - 1; index >= 0; index-- { // oldest first
		id := bucketlist.BucketID{Level: index / 2, IsCurr: index%2 == 0}
		if version, sizeBytes := later.DescribeBucket(id); version >= versionWithRepairedArchive {
			if _, scanErr := later.ScanBucket(id, 0, sizeBytes, visit); scanErr != nil {
				return nil, scanErr
			}
		}
	}
	return changes, err
}
