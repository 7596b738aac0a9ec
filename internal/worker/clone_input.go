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
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

// cloneRead reads a part from one origin of source. Its error matches clonesource.ErrWrongData for a failed check.
type cloneRead[T any] func(ctx context.Context, origin clonesource.Origin, source *inputSource) (T, error)

// inputSource is a clone source of a lease.
type inputSource struct {
	protocol.CloneSource
	state *sourceState
}

// listPartSources returns the mirrors, which readMirrors asks, and the clone sources of l, for a part of ledgers.
// With prefersClones, those that are known to have the ledgers and have not failed precede the mirrors.
// So do those that have only been absent, in a retry below the content digest, since the other meta may have caused it.
func listPartSources[T any](
	l *lease, ledgers chain.Range, prefersClones bool, read cloneRead[T], readMirrors func(context.Context) (T, error),
) []partSource[T] {
	var preferred, others []partSource[T]
	for _, source := range l.listInputSources() {
		added := partSource[T]{name: source.Name, role: roleRequired, read: func(ctx context.Context) (T, error) {
			return readInputSource(ctx, &source, ledgers, read)
		}}
		if source.End > 0 && source.End < ledgers.Last {
			added.role = roleOptional
		}
		isRetry := l.RetryCheckpoint == ledgers.Last.Checkpoint() && ledgers.First <= l.CloneDigests.Last
		hasFailed := source.state.inputFailureTime.Load() != 0 && (!isRetry || source.state.rejectionTime.Load() != 0)
		if prefersClones && ledgers.Last <= source.End && !hasFailed {
			preferred = append(preferred, added)
		} else {
			others = append(others, added)
		}
	}
	return slices.Concat(preferred, []partSource[T]{{role: roleMirrors, read: readMirrors}}, others)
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

// readInputSource has a store read the source, if this worker has never been able to. A source that another has outrun counts as failed.
func readInputSource[T any](ctx context.Context, source *inputSource, ledgers chain.Range, read cloneRead[T]) (value T, err error) {
	state, store := source.state, ""
	defer context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), errSourceNotNeeded) {
			state.inputFailureTime.Store(time.Now().UnixNano())
		}
	})()
	if source.URL == clonesource.FoundLocation {
		store, err = source.Store, errNoConnectedStore
	} else {
		value, err = read(ctx, state.Source, source)
		if err == nil || clonesource.ClassifyAnswer(err) == protocol.AnswerInvalid || errors.Is(err, httpclient.ErrRetryAfter) {
			state.hasAnswered.Store(true)
		}
	}
	relays := getLease(ctx).worker.cloner.sources.listRelays(source.URL, store, ledgers.First.CheckpointIndex())
	if len(relays) > 0 && !state.hasAnswered.Load() {
		value, err = read(ctx, relays[0], source)
	}
	if err == nil {
		state.inputFailureTime.Store(state.rejectionTime.Load())
	} else if ctx.Err() == nil && clonesource.ClassifyAnswer(err) == protocol.AnswerTransient {
		state.inputFailureTime.Store(time.Now().UnixNano())
	}
	return value, err
}

// metaOrigin is a clone source or a meta source.
type metaOrigin interface {
	ReadMeta(ctx context.Context, ledgers chain.Range, visit func(meta []byte) error) error
}

// newOriginReader returns the ledgerReader of origin, whose ledgers have their meta. An error of visit counts as wrong data.
func newOriginReader(origin metaOrigin) ledgerReader {
	return func(ctx context.Context, ledgers chain.Range, visit func(*chain.Ledger) error) error {
		expected := ledgers.First
		return origin.ReadMeta(ctx, ledgers, func(record []byte) error {
			ledger, err := ledgermeta.Canonicalize(slices.Clone(record))
			if unreadable := archive.ExplainStatedMetaError(expected, record, err); unreadable != nil {
				return unreadable
			}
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
}

// fetchHeaderFile is mirror.Pool.GetHeaders with every other source. The result includes last, a ledger of the checkpoint of request.
func (l *lease) fetchHeaderFile(ctx context.Context, request mirror.HeaderRequest, last chain.Sequence) headerFile {
	ledgers := chain.Range{First: last.CheckpointRange().First, Last: last}
	readHeaders := func(ctx context.Context, read ledgerReader) (file headerFile, err error) {
		err = read(ctx, ledgers, func(ledger *chain.Ledger) error {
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
		return file, err
	}
	readClone := func(ctx context.Context, origin clonesource.Origin, source *inputSource) (headerFile, error) {
		file, err := readHeaders(ctx, newOriginReader(origin))
		file.mirror = source.Name
		return file, err
	}
	readMirrors := func(ctx context.Context) (file headerFile, err error) {
		file.ledgers, file.mirror, err = l.node.source.pool.GetHeaders(ctx, request)
		return file, err
	}
	// A clone source has no header file for the ledgers after its last checkpoint.
	sources := listPartSources(l, ledgers, !last.IsCheckpoint(), readClone, readMirrors)
	file, err := readSources(ctx, append(sources, listOptionalSources(l, ledgers, readHeaders)...)...)
	file.err = err
	return file
}

// ledgerContent is anchored ledgers with their transactions or their meta.
type ledgerContent struct {
	ledgers []chain.Ledger
	// origin is the clone source that has supplied the meta, or nil.
	origin *inputSource
}

// completeLedgers returns headers, anchored ledgers of one checkpoint, with the transactions that read gives,
// and with its meta if keepsMeta.
func completeLedgers(ctx context.Context, headers []chain.Ledger, read ledgerReader, keepsMeta bool) (ledgerContent, error) {
	completed, first := slices.Clone(headers), headers[0].Sequence
	err := read(ctx, chain.Range{First: first, Last: headers[len(headers)-1].Sequence}, func(ledger *chain.Ledger) error {
		anchored := &completed[ledger.Sequence-first]
		if ledger.Hash != anchored.Hash {
			return fmt.Errorf("hash: expected %s, actual %s", anchored.Hash, ledger.Hash)
		}
		anchored.Transactions = ledger.Transactions
		if keepsMeta {
			anchored.Meta = ledger.Meta
		}
		return nil
	})
	return ledgerContent{ledgers: completed}, err
}

// readClonedContent is the cloneRead of the content of headers.
// The engine proves its meta like any other, if it cannot execute the transactions.
func (l *lease) readClonedContent(
	ctx context.Context, headers []chain.Ledger, origin clonesource.Origin, source *inputSource,
) (ledgerContent, error) {
	content, err := completeLedgers(ctx, headers, newOriginReader(origin), true)
	first, ledgers := headers[0].Sequence, content.ledgers
	switch {
	case err != nil:
	case matchesDigests(ledgers, &l.CloneDigests):
		content.origin = source
		for index := range ledgers { // A digest settles their content, as it does for a clone.
			ledgers[index].IsStitched = ledgers[index].Sequence <= l.CloneDigests.Last && first == first.CheckpointRange().First
			ledgers[index].HasDigestedMeta = ledgers[index].IsStitched
		}
	case l.mayUseMeta(&headers[len(headers)-1]):
		err = fmt.Errorf("%w: neither --content-digest nor the stitched digest proves its meta", clonesource.ErrWrongData)
	default:
		for index := range ledgers {
			ledgers[index].Meta = nil
		}
	}
	return content, err
}

// fetchLedgerContent returns headers, anchored ledgers of one checkpoint, with their transactions or their meta. fillFromMirrors
// sets those in its argument. Unless needsMeta, the optional sources are asked too; their meta is read by fetchMeta.
func (l *lease) fetchLedgerContent(
	ctx context.Context, headers []chain.Ledger, needsMeta bool, fillFromMirrors func(context.Context, []chain.Ledger) error,
) ([]chain.Ledger, error) {
	last := &headers[len(headers)-1]
	needed, needsClone := chain.Range{First: headers[0].Sequence, Last: last.Sequence}, l.needsClonedMeta(last)
	hasClone := len(l.CloneSources) > 0
	var refusal mirrorRefusal
	readMirrors := func(ctx context.Context) (ledgerContent, error) {
		content := ledgerContent{ledgers: slices.Clone(headers)}
		err := fillFromMirrors(ctx, content.ledgers)
		return content, l.checkMirrorContent(content.ledgers, err, needsClone, &refusal)
	}
	readClone := func(ctx context.Context, origin clonesource.Origin, source *inputSource) (ledgerContent, error) {
		return l.readClonedContent(ctx, headers, origin, source)
	}
	sources := listPartSources(l, needed, true, readClone, readMirrors)
	for index := range findMirrors(sources) {
		sources[index].isExclusive = l.mayUseMeta(last) && needed.First <= l.CloneDigests.Last // Other meta may have another digest.
	}
	if !needsMeta && (!needsClone || !hasClone) {
		sources = append(sources, listOptionalSources(l, needed, func(ctx context.Context, read ledgerReader) (ledgerContent, error) {
			return completeLedgers(ctx, headers, read, false)
		})...)
	}
	content, err := readSources(ctx, sources...)
	if failure := getFileFailure(err); failure != nil && len(failure.Answers) == 0 { // No clone source reaches these ledgers.
		if refusal.withoutMeta != nil {
			return refusal.withoutMeta, refusal.unsupportedError // The engine asks for a meta source.
		}
		if refusal.isPending {
			return nil, newClonedMetaError(needed.First, pendingDigestsAnswer)
		}
	}
	if err == nil && content.origin != nil {
		l.inputOrigins.Store(needed.First.Checkpoint(), *content.origin)
	}
	return content.ledgers, err
}

// mirrorRefusal is why the ledgers from the mirrors need the meta of a clone source.
type mirrorRefusal struct {
	// withoutMeta holds them if the engine has no other meta, and unsupportedError is then the error of their read.
	withoutMeta      []chain.Ledger
	unsupportedError error
	// isPending is true if their meta cannot be used until a clone source has supplied its digests.
	isPending bool
}

// checkMirrorContent returns readError, that of reading ledgers from the mirrors, unless they need cloned meta. It updates refusal.
func (l *lease) checkMirrorContent(ledgers []chain.Ledger, readError error, needsClone bool, refusal *mirrorRefusal) error {
	last := &ledgers[len(ledgers)-1]
	_, isUnsupported := errors.AsType[*engine.UnsupportedError](readError)
	lacksMeta := readError == nil && needsClone && last.Meta == nil
	if len(l.CloneSources) > 0 && (isUnsupported || lacksMeta) {
		refusal.withoutMeta, refusal.unsupportedError = ledgers, readError
		return newClonedMetaError(ledgers[0].Sequence)
	}
	usesMeta := needsClone || last.Meta != nil
	refusal.isPending = readError == nil && usesMeta && l.awaitsDigests(last.Sequence)
	if refusal.isPending || readError == nil && l.contradictsDigests(ledgers) {
		return newClonedMetaError(ledgers[0].Sequence)
	}
	return readError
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

// addClonedMeta returns start, which may be nil, with its meta if the engine needs that to load a snapshot.
func (l *lease) addClonedMeta(start *chain.Ledger) (*chain.Ledger, error) {
	if start == nil || start.Meta != nil || !l.needsClonedMeta(start) || l.node.meta.HasNetwork() {
		return start, nil
	}
	ledgers, err := l.fetchLedgerContent(l.ctx, []chain.Ledger{*start}, true, func(context.Context, []chain.Ledger) error { return nil })
	if err != nil {
		return nil, err
	}
	return &ledgers[0], nil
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
