package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// The bounds of the delay before a clone source without a definite answer is asked for the input of replay again.
const (
	minInputRetryDelay = 250 * time.Millisecond
	maxInputRetryDelay = 4 * time.Second
)

// cloneRead is one read of the input of replay from the clone sources of a lease. Their meta contains the headers and the transactions.
type cloneRead struct {
	ledgers chain.Range
	// isPreferred asks the sources that are known to have ledgers before the mirrors.
	isPreferred bool
	// read takes ledgers from one origin of source. Its error matches clonesource.ErrWrongData for a failed check.
	read func(origin clonesource.Origin, source *inputSource) error
}

// inputSource is a clone source of a lease.
type inputSource struct {
	protocol.CloneSource
	state *sourceState
}

// fetchWithCloneSources returns nil once request or fetchFromMirrors has succeeded. While a clone source gives no
// definite answer, it repeats both up to the transient timeout, since a backup lacks the archive files of a mirror.
func (l *lease) fetchWithCloneSources(ctx context.Context, request cloneRead, fetchFromMirrors func() error) error {
	deadline := time.Now().Add(l.node.source.pool.GetTransientTimeout())
	for _, source := range l.listInputSources() {
		if request.isPreferred && request.ledgers.Last <= source.End && source.state.inputFailureTime.Load() == 0 && l.readInputSource(ctx, &source, &request) == nil {
			return nil
		}
	}
	for failureCount := 1; ; failureCount++ {
		err := fetchFromMirrors()
		failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](err)
		if !isFailure || len(l.CloneSources) == 0 {
			return err
		}
		combined, isTransient := *failure, false
		for _, source := range l.listInputSources() {
			if err = l.readInputSource(ctx, &source, &request); err == nil {
				return nil
			}
			if source.End == 0 || request.ledgers.Last <= source.End {
				isTransient = isTransient || clonesource.ClassifyAnswer(err) == protocol.AnswerTransient
				clonesource.AddAnswer(&combined.Failure, source.Name, err)
			}
		}
		if ctx.Err() == nil && (!isTransient || mirror.IsProbe(ctx) || time.Now().After(deadline)) {
			return &combined
		}
		if !wait.Sleep(ctx, wait.ComputeBackoff(minInputRetryDelay, maxInputRetryDelay, failureCount)) {
			return context.Cause(ctx)
		}
	}
}

// listInputSources returns l.CloneSources, the one that failed most recently last.
func (l *lease) listInputSources() (sources []inputSource) {
	for _, source := range l.CloneSources {
		if state, err := l.worker.cloner.sources.getState(source.URL); err == nil { // The coordinator has opened the same URL.
			sources = append(sources, inputSource{source, state})
		}
	}
	if len(sources) > 1 { // Leases are spread over the endpoints.
		offset := int(uint64(l.ID) % uint64(len(sources)))
		sources = slices.Concat(sources[offset:], sources[:offset])
	}
	slices.SortStableFunc(sources, func(a, b inputSource) int {
		return cmp.Compare(a.state.inputFailureTime.Load(), b.state.inputFailureTime.Load())
	})
	return sources
}

// readInputSource has a store read the source, if this worker has never been able to.
func (l *lease) readInputSource(ctx context.Context, source *inputSource, request *cloneRead) error {
	state, store, err := source.state, "", errNoConnectedStore
	if source.URL == clonesource.FoundLocation {
		store = source.Store
	} else if err = request.read(state.Source, source); err == nil || clonesource.ClassifyAnswer(err) == protocol.AnswerInvalid || errors.Is(err, httpclient.ErrRetryAfter) {
		state.hasAnswered.Store(true)
	}
	if relays := l.worker.cloner.sources.listRelays(source.URL, store, request.ledgers.First.CheckpointIndex()); len(relays) > 0 && !state.hasAnswered.Load() {
		err = request.read(relays[0], source)
	}
	if err == nil {
		state.inputFailureTime.Store(state.rejectionTime.Load())
	} else if ctx.Err() == nil && clonesource.ClassifyAnswer(err) == protocol.AnswerTransient {
		state.inputFailureTime.Store(time.Now().UnixNano())
	}
	return err
}

// readVerifiedMeta passes each of ledgers to visit as ledgermeta.Canonicalize returns it. An error of visit counts as wrong data.
func readVerifiedMeta(ctx context.Context, origin clonesource.Origin, ledgers chain.Range, visit func(*chain.Ledger) error) error {
	expected := ledgers.First
	return origin.ReadMeta(ctx, ledgers, func(record []byte) error {
		ledger, err := ledgermeta.Canonicalize(slices.Clone(record))
		if err == nil && ledger.Sequence != expected {
			err = fmt.Errorf("it is that of ledger %d", ledger.Sequence)
		}
		if err == nil {
			err = visit(&ledger)
		}
		if err != nil {
			return fmt.Errorf("%w: the meta of ledger %d: %w", clonesource.ErrWrongData, expected, err)
		}
		expected++
		activity.Note(ctx)
		return nil
	})
}

// fetchHeaderFile is mirror.Pool.GetHeaders with the clone sources, which also have the ledgers after their last header file.
// The result includes last, a ledger of the checkpoint of request.
func (l *lease) fetchHeaderFile(ctx context.Context, request mirror.HeaderRequest, last chain.Sequence) (file headerFile) {
	ledgers := chain.Range{First: last.CheckpointRange().First, Last: last}
	read := func(origin clonesource.Origin, source *inputSource) error {
		file.ledgers, file.mirror = nil, source.Name
		return readVerifiedMeta(ctx, origin, ledgers, func(ledger *chain.Ledger) error {
			if count := len(file.ledgers); count > 0 && ledger.PreviousHash != file.ledgers[count-1].Hash {
				return fmt.Errorf("previous hash: expected %s, actual %s", file.ledgers[count-1].Hash, ledger.PreviousHash)
			}
			if anchor := request.Anchor; anchor != nil && ledger.Sequence == anchor.Ledger && ledger.Hash != anchor.Hash {
				return fmt.Errorf("hash: expected %s, actual %s", anchor.Hash, ledger.Hash)
			}
			ledger.Transactions, ledger.Results, ledger.Meta = nil, nil, nil
			file.ledgers = append(file.ledgers, *ledger)
			return nil
		})
	}
	file.err = l.fetchWithCloneSources(ctx, cloneRead{ledgers, !last.IsCheckpoint(), read}, func() (err error) {
		file.ledgers, file.mirror, err = l.node.source.pool.GetHeaders(ctx, request)
		return err
	})
	return file
}

// fetchLedgerContent completes ledgers, anchored headers of one checkpoint, with the transactions and the meta of a clone
// source, or by fetchFromMirrors. The engine proves that meta like any other, if it cannot execute the transactions.
func (l *lease) fetchLedgerContent(ctx context.Context, ledgers []chain.Ledger, fetchFromMirrors func() error) error {
	needed := chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence}
	read := func(origin clonesource.Origin, source *inputSource) error {
		completed := slices.Clone(ledgers)
		err := readVerifiedMeta(ctx, origin, needed, func(ledger *chain.Ledger) error {
			anchored := &completed[ledger.Sequence-needed.First]
			if anchored.Transactions, anchored.Meta = ledger.Transactions, ledger.Meta; ledger.Hash != anchored.Hash {
				return fmt.Errorf("hash: expected %s, actual %s", anchored.Hash, ledger.Hash)
			}
			return nil
		})
		switch {
		case err != nil:
			return err
		case matchesDigests(completed, &l.CloneDigests):
			l.inputOrigins.Store(needed.First.Checkpoint(), *source)
			for index := range completed { // A digest settles their content, as it does for a clone.
				completed[index].IsStitched = completed[index].Sequence <= l.CloneDigests.Last && needed.First == needed.First.CheckpointRange().First
			}
		case l.mayUseMeta(&ledgers[len(ledgers)-1]):
			return fmt.Errorf("%w: neither --content-digest nor the stitched digest proves its meta", clonesource.ErrWrongData)
		default:
			for index := range completed {
				completed[index].Meta = nil
			}
		}
		copy(ledgers, completed)
		return nil
	}
	var mirrorError error
	err := l.fetchWithCloneSources(ctx, cloneRead{needed, true, read}, func() error {
		mirrorError = fetchFromMirrors()
		_, isUnsupported := errors.AsType[*engine.UnsupportedError](mirrorError)
		if last := &ledgers[len(ledgers)-1]; isUnsupported || mirrorError == nil && last.Meta == nil && l.needsClonedMeta(last) {
			return newClonedMetaError(needed.First)
		}
		return mirrorError
	})
	if failure := getFileFailure(err); failure != nil && len(failure.Answers) == 0 {
		return mirrorError // No clone source reaches these ledgers, so the engine asks for a meta source.
	}
	return err
}

// needsClonedMeta reports whether the engine closes ledger from meta, of which it has no other source.
func (l *lease) needsClonedMeta(ledger *chain.Ledger) bool {
	hasSources, _ := l.node.meta.HasSources()
	return !hasSources && l.mayUseMeta(ledger)
}

func (l *lease) mayUseMeta(ledger *chain.Ledger) bool {
	prover, isProver := l.node.engine.(*meta.Engine)
	return isProver && prover.MayUseMeta(ledger)
}

// matchesDigests reports whether digests proves the meta of ledgers up to digests.Last. A ledger
// without the start of its checkpoint is that of a snapshot, whose meta the engine does not read.
func matchesDigests(ledgers []chain.Ledger, digests *protocol.CloneDigests) bool {
	first, last := ledgers[0].Sequence, min(ledgers[len(ledgers)-1].Sequence, digests.Last)
	if last < first || first != first.CheckpointRange().First {
		return true
	}
	var running chain.Hash
	for index := range ledgers[:last-first+1] {
		running = chain.ComputeRunningDigest(running, &ledgers[index])
		expected, isKnown := digests.ByLedger[ledgers[index].Sequence]
		if (isKnown || ledgers[index].Sequence == last) && expected != chain.ComputeContentDigest(digests.ByLedger[first-1], running) {
			return false
		}
	}
	return true
}

// addClonedMeta returns start, which may be nil, with its meta if the engine needs that to load a snapshot.
func (l *lease) addClonedMeta(start *chain.Ledger) (*chain.Ledger, error) {
	if start == nil || start.Meta != nil || !l.needsClonedMeta(start) {
		return start, nil
	}
	ledgers := []chain.Ledger{*start}
	return &ledgers[0], l.fetchLedgerContent(l.ctx, ledgers, func() error { return nil })
}

func newClonedMetaError(ledger chain.Sequence, answers ...protocol.MirrorAnswer) error {
	return &mirror.NoGoodCopyError{Failure: protocol.FileFailure{Path: fmt.Sprintf("the meta of ledger %d", ledger), Range: ledger.CheckpointRange(), Answers: answers}}
}

// blameCloneSource returns err, unless that is the engine's rejection of the meta of a clone source. The next attempt then asks that source last.
func (l *lease) blameCloneSource(err error) error {
	divergence, isDivergence := errors.AsType[*engine.DivergenceError](err)
	if _, isDiskError := errors.AsType[*bucketlist.DiskError](err); !isDivergence || isDiskError || divergence.Ledger == 1 { // Genesis is never closed from meta.
		return err
	}
	origin, isCloned := l.inputOrigins.Load(divergence.Ledger.Checkpoint())
	if !isCloned {
		return err
	}
	source, now := origin.(inputSource), time.Now().UnixNano()
	source.state.rejectionTime.Store(now)
	source.state.inputFailureTime.Store(now)
	return newClonedMetaError(divergence.Ledger, protocol.MirrorAnswer{
		URL: source.Name, Kind: protocol.AnswerInvalid, Reason: divergence.Detail + ". If you trust that meta, give the source's --content-digest",
	})
}
