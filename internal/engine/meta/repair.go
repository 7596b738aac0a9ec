package meta

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// recentLevelCount is the number of levels within which a batch still is at the end of its checkpoint.
const recentLevelCount = 4

// RepairSource supplies the end of the checkpoint of the upgrade to protocol 24.
type RepairSource interface {
	GetState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error)
	// GetCheckpointBucket is engine.Source.GetBucket for a small bucket of the state of checkpoint.
	GetCheckpointBucket(ctx context.Context, checkpoint chain.Sequence, hash chain.Hash, consume func(io.Reader) error) error
	// ListLaterMeta is engine.MetaSource.ListCopies for ledgers other than that of the upgrade.
	ListLaterMeta(ctx context.Context, ledgers []chain.Ledger) ([]engine.MetaCopy, error)
}

type defaultRepairSource struct {
	engine.Source
	meta engine.MetaSource
}

func (s defaultRepairSource) GetCheckpointBucket(ctx context.Context, _ chain.Sequence, hash chain.Hash, consume func(io.Reader) error) error {
	return s.GetBucket(ctx, hash, consume)
}

func (s defaultRepairSource) ListLaterMeta(ctx context.Context, ledgers []chain.Ledger) ([]engine.MetaCopy, error) {
	return s.meta.ListCopies(ctx, ledgers), nil
}

// checkpointBuckets is the bucketlist.BucketSource of one checkpoint.
type checkpointBuckets struct {
	source     RepairSource
	checkpoint chain.Sequence
}

func (b checkpointBuckets) GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return b.source.GetCheckpointBucket(ctx, b.checkpoint, hash, consume)
}

// proveWithRepairs is Prover.proveLedger. The public network's upgrade to protocol 24 also corrected the
// entries that protocol 23 had archived with an outdated value, which no meta records.
// If that upgrade does not match, it takes them from the rest of the checkpoint, or else from the earlier meta. The ledger's own hash proves them.
func (s *session) proveWithRepairs(ctx context.Context, ledger *chain.Ledger, isTrusted bool) error {
	s.prover.repairs = nil
	err := s.prover.proveLedger(ledger, isTrusted)
	if !isStateMismatch(err) || s.prover.state.version != versionWithHotArchive || s.options.GetCheckpointHeaders == nil {
		return err
	}
	header, _ := archive.ParseHeader(ledger.Header) // proveLedger has parsed it.
	if header.Version < versionWithRepairedArchive {
		return err
	}
	// A mirror may hold a fork, whose repairs the ledger's hash refutes.
	err = fmt.Errorf("find the hot archive repairs of ledger %d: no mirror has that ledger's checkpoint", ledger.Sequence)
	for headers, fetchErr := range s.options.GetCheckpointHeaders(ctx, ledger.Sequence) {
		if fetchErr != nil {
			err = fmt.Errorf("find the hot archive repairs of ledger %d: %w", ledger.Sequence, fetchErr)
			break
		}
		if headers[ledger.Sequence-headers[0].Sequence].Hash != ledger.Hash {
			continue
		}
		if err = s.proveWithCheckpoint(ctx, ledger, &header, headers, isTrusted); err == nil || isEnvironmentError(ctx, err) {
			break
		}
	}
	if lacksRepairs(ctx, err) && s.options.ReadClonedMeta != nil {
		err = s.proveWithEarlierMeta(ctx, ledger, isTrusted, err)
	}
	if lacksRepairs(ctx, err) {
		return repairSearchError{err}
	}
	return err
}

// lacksRepairs reports whether err, the result of a proof with repairs, means that they were not found.
func lacksRepairs(ctx context.Context, err error) bool {
	_, isRefuted := errors.AsType[*engine.InvalidMetaError](err)
	return err != nil && !isRefuted && !isEnvironmentError(ctx, err)
}

// repairSearchError leaves a copy of the upgrade to protocol 24 neither proven nor refuted: it is false, or it needs the repairs.
type repairSearchError struct{ error }

func (e repairSearchError) Unwrap() error { return e.error }

func isRepairSearchError(err error) bool {
	_, isSearchError := errors.AsType[repairSearchError](err)
	return isSearchError
}

// proveWithoutRepairs closes the upgrade to protocol 24 from any source whose copy needs no repairs, or else returns searchErr.
// It blames no source, since the true copy may need them.
func (s *session) proveWithoutRepairs(ctx context.Context, anchored *chain.Ledger, searchErr error) (closed chain.Ledger, err error) {
	s.prover.repairs = nil
	err = s.options.Meta.FindMeta(ctx, engine.MetaRequest{Ledger: anchored, IsUnproven: true, Accept: func(candidate *chain.Ledger) error {
		closed = *candidate
		return s.prover.proveLedger(&closed, anchored.IsStitched)
	}})
	if err == nil || isEnvironmentError(ctx, err) {
		return closed, err
	}
	return closed, searchErr
}

// proveWithCheckpoint proves ledger with the repairs that follow from headers, one copy of its checkpoint.
func (s *session) proveWithCheckpoint(ctx context.Context, ledger *chain.Ledger, header *archive.Header, headers []chain.Ledger, isTrusted bool) (err error) {
	s.prover.repairs, err = s.findArchiveRepairs(ctx, &headers[len(headers)-1])
	if err != nil {
		return fmt.Errorf("find the hot archive repairs of ledger %d: %w", ledger.Sequence, err)
	}
	if err = s.prover.proveLedger(ledger, isTrusted); !isStateMismatch(err) || ledger.Sequence.IsCheckpoint() {
		return err
	}
	restored, findErr := s.findRestoredRepairs(ctx, header, headers[ledger.Sequence+1-headers[0].Sequence:])
	if findErr != nil {
		return fmt.Errorf("find the restored hot archive repairs of ledger %d: %w", ledger.Sequence, findErr)
	} else if restored == nil {
		return err
	}
	s.prover.repairs = append(s.prover.repairs, restored...)
	return s.prover.proveLedger(ledger, isTrusted)
}

func isStateMismatch(err error) bool {
	invalid, isInvalid := errors.AsType[*engine.InvalidMetaError](err)
	return isInvalid && !invalid.StateHash.IsZero()
}

// findRestoredRepairs returns the repairs that the checkpoint's hot archive lacks because later, the
// rest of the checkpoint, restores them. The prover has just failed to give the state of header without them.
func (s *session) findRestoredRepairs(ctx context.Context, header *archive.Header, later []chain.Ledger) ([]bucketlist.Change, error) {
	p := &s.prover
	isExpected := func(hotArchive chain.Hash) bool {
		return slices.ContainsFunc(p.refutedLiveHashes, func(live chain.Hash) bool { return combineHashes(live, hotArchive) == header.StateHash })
	}
	var tried [][]restoredEntry
	copies, err := s.options.RepairSource.ListLaterMeta(ctx, later)
	if err != nil {
		return nil, err
	}
	for _, current := range copies {
		restored, err := listRestoredEntries(p.state.hotArchive, p.repairs, current.Ledgers)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(tried, func(other []restoredEntry) bool { return reflect.DeepEqual(other, restored) }) {
			continue
		}
		tried = append(tried, restored)
	}
	solveHypotheses := func(hypotheses ...[]restoredEntry) (repairs []bucketlist.Change, err error) {
		for index := 0; index < len(hypotheses) && repairs == nil && err == nil; index++ {
			repairs, err = solveRepairs(ctx, p.state.hotArchive, header.Version, p.changes.hotChanges, hypotheses[index], isExpected)
		}
		return repairs, err
	}
	var listed, searched [][]restoredEntry
	for _, restored := range tried {
		listed, searched = append(listed, findListedRepairs(restored)), append(searched, listRepairHypotheses(restored)...)
	}
	// The table is complete for the public network, where a false copy must not start a long scan.
	if repairs, err := solveHypotheses(append(listed, searched...)...); repairs != nil || err != nil || s.options.Passphrase == network.PublicNetworkPassphrase {
		return repairs, err
	}
	for _, restored := range tried {
		written, err := s.findLastWrites(ctx, restored)
		if err != nil {
			return nil, err
		}
		if repairs, err := solveHypotheses(written); repairs != nil || err != nil {
			return repairs, err
		}
	}
	return nil, context.Cause(ctx)
}

// findArchiveRepairs returns the archived entries whose value differs in the small levels of checkpoint.
func (s *session) findArchiveRepairs(ctx context.Context, checkpoint *chain.Ledger) ([]bucketlist.Change, error) {
	content, err := s.options.RepairSource.GetState(ctx, checkpoint)
	if err != nil {
		return nil, fmt.Errorf("fetch the state of ledger %d: %w", checkpoint.Sequence, err)
	}
	published, err := archive.VerifyState(content, checkpoint)
	if err != nil || published.HotArchive == nil {
		return nil, err
	}
	clear(published.HotArchive[recentLevelCount:])
	later, err := bucketlist.RestoreHotArchive(ctx, s.prover.directory, checkpoint.Sequence, *published.HotArchive, checkpointBuckets{s.options.RepairSource, checkpoint.Sequence})
	if err != nil {
		return nil, err
	}
	defer later.Close()
	return listRewrittenEntries(s.prover.state.hotArchive, later, recentLevelCount)
}

// listRewrittenEntries returns the entries in the first levels of later that earlier has with another value.
func listRewrittenEntries(earlier, later *bucketlist.List, levelCount int) (changes []bucketlist.Change, err error) {
	isListed := map[string]bool{}
	visit := func(entry []byte) {
		key, _ := bucketlist.AppendKey(nil, entry) // The key of a bucket record parses.
		previous, found, getErr := earlier.Get(nil, key)
		if err = errors.Join(err, getErr); found && string(previous) != string(entry) && !isListed[string(key)] {
			isListed[string(key)] = true
			changes = append(changes, bucketlist.Change{Kind: bucketlist.Live, Data: append(previous[:0], entry...)})
		}
	}
	for index := 2*levelCount - 1; index >= 0; index-- { // oldest first
		id := bucketlist.BucketID{Level: index / 2, IsCurr: index%2 == 0}
		if visitErr := later.VisitEntries(id, versionWithRepairedArchive, visit); visitErr != nil {
			return nil, visitErr
		}
	}
	return changes, err
}
