package meta

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/lookahead"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Options configures an Engine.
type Options struct {
	Passphrase string
	// Buckets holds the large buckets. If it is nil, all buckets stay in memory.
	Buckets *bucketlist.Directory
	Source  engine.Source
	Meta    engine.MetaSource
	// GetCheckpointHeaders yields copies of the ledgers of the checkpoint of ledger, which need not be
	// anchored, until an error. Only the upgrade to protocol 24 needs them. It may be nil.
	GetCheckpointHeaders func(ctx context.Context, ledger chain.Sequence) iter.Seq2[[]chain.Ledger, error]
	// RepairSource defaults to Source and Meta.
	RepairSource RepairSource
	// ReadClonedMeta, unless it is nil, returns ledgers, which are within one checkpoint, with the unproven Header and Meta
	// of a clone source. The upgrade to protocol 24 needs them if no source has the end of its checkpoint.
	ReadClonedMeta func(ctx context.Context, ledgers chain.Range) ([]chain.Ledger, error)
	// Executor, unless it is nil, closes every ledger that it can execute and reproduce.
	Executor *replay.Engine
	// Verifier, unless it is nil, executes each ledger below effects.VersionWithExactBalances after its meta has given the state.
	// It is for an engine without an Executor.
	Verifier *replay.Engine
	// Warn, unless it is nil, is called for each ledger that Executor supports but
	// that was closed from meta, for each whose meta is taken on trust first, and for each that Verifier does not confirm.
	// Calls may be concurrent.
	Warn func(warning error)
}

// Engine implements engine.Engine. An input ledger may have well-formed Meta of
// any version, which is then tried before that of Options.Meta.
type Engine struct{ options Options }

// New returns an engine.
func New(options Options) *Engine {
	if options.RepairSource == nil {
		options.RepairSource = defaultRepairSource{options.Source, options.Meta}
	}
	if options.Warn == nil {
		options.Warn = func(error) {}
	}
	return &Engine{options}
}

// NeedsMeta reports whether every one of ledgers, which are consecutive and
// anchored, will be closed from meta, so that the caller should fetch that and no transactions.
func (e *Engine) NeedsMeta(ledgers []chain.Ledger) bool {
	hasSources, _ := e.options.Meta.HasSources()
	return (hasSources || e.options.Meta.HasNetwork()) && !e.canExecute(&ledgers[0])
}

// MayUseMeta reports whether ledger, or one before it, may be closed from meta.
func (e *Engine) MayUseMeta(ledger *chain.Ledger) bool {
	hasSources, _ := e.options.Meta.HasSources()
	return hasSources || !e.canExecute(ledger)
}

func (e *Engine) canExecute(ledger *chain.Ledger) bool {
	header, err := archive.ParseHeader(ledger.Header)
	return e.options.Executor != nil && err == nil && replay.IsProtocolSupported(header.Version)
}

// PrepareInput implements engine.Preparer.
func (e *Engine) PrepareInput(ledgers []chain.Ledger) bool {
	return e.canExecute(&ledgers[len(ledgers)-1]) && e.options.Executor.PrepareInput(ledgers)
}

// Open implements engine.Engine.
func (e *Engine) Open(ctx context.Context, start *chain.Ledger) (engine.Session, error) {
	s := &session{Engine: e, prover: Prover{networkID: archive.ComputeNetworkID(e.options.Passphrase), directory: e.options.Buckets.WithObserver(ctx)}}
	if s.setLast(start); start != nil {
		s.snapshotLedger = start.Sequence
	}
	var err error
	switch {
	case e.options.Executor != nil && (start == nil || e.canExecute(start)):
		var opened engine.Session
		if opened, err = e.options.Executor.Open(ctx, start); err == nil {
			s.executor = opened.(replay.Session)
		}
	case start == nil:
		s.prover.state.live = bucketlist.New(s.prover.directory)
	case !s.hasMeta(start):
		err = newMissingSourceError(start, start.Sequence+1)
	default:
		provider, _ := e.options.Source.(engine.DeepProvider)
		if e.verifiesLedgerAfter(start) {
			provider = nil // A prover's shallow state lacks the offers.
		}
		if s.prover.state, err = loadState(ctx, s.prover.directory, e.options.Source, provider, start); err != nil {
			err = fmt.Errorf("load the snapshot of ledger %d: %w", start.Sequence, err)
		}
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// session implements engine.Session. The state after last is in executor if that is not nil, and otherwise in prover.
type session struct {
	*Engine
	last           *chain.Ledger  // only the header fields; nil before genesis
	snapshotLedger chain.Sequence // 0 for a session from genesis
	executor       replay.Session
	prover         Prover
	// verifier is nil, or a session of Options.Verifier with the same state as prover.
	verifier replay.Session
	// isTrusting means that the state of prover is that before a ledger of this checkpoint that was not proven.
	isTrusting bool
	// The remaining fields are for a prover with a shallow state.
	lookahead lookahead.Window
	// prefetchedLedger is the last ledger for whose input lookahead has fetched the entries.
	prefetchedLedger chain.Sequence
	forecast         scanForecaster
}

func (s *session) setLast(ledger *chain.Ledger) {
	if ledger != nil {
		s.last = &chain.Ledger{Sequence: ledger.Sequence, Hash: ledger.Hash, PreviousHash: ledger.PreviousHash, StateHash: ledger.StateHash, Header: ledger.Header}
	}
}

// hasMeta reports whether there is any source for the meta of ledger. One that has meta is from the network, which has later ledgers too.
func (s *session) hasMeta(ledger *chain.Ledger) bool {
	hasSources, _ := s.options.Meta.HasSources()
	return hasSources || ledger.Meta != nil || s.options.Meta.HasNetwork() && !s.canExecute(ledger)
}

// newMissingSourceError reports that the ledger with the given sequence, which has the protocol of known, needs meta.
func newMissingSourceError(known *chain.Ledger, sequence chain.Sequence) error {
	header, err := archive.ParseHeader(known.Header)
	if err != nil {
		return err
	}
	return &engine.UnsupportedError{Ledger: sequence, Feature: fmt.Sprintf("protocol %d", header.Version)}
}

func (s *session) Close() {
	if s.executor != nil {
		s.executor.Close()
	}
	s.closeVerifier()
	s.prover.Close()
}

func (s *session) Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error) {
	if len(input) == 0 {
		return chain.Batch{}, nil
	}
	batches, err := s.AdvanceGroup(ctx, [][]chain.Ledger{input}, horizon)
	if len(batches) == 0 {
		return chain.Batch{}, err
	}
	return batches[0], err
}

// AdvanceGroup implements engine.GroupAdvancer. If the group reaches a protocol that the executor lacks, or
// the executor fails on it, the session closes one ledger at a time from the state before the group.
func (s *session) AdvanceGroup(ctx context.Context, inputs [][]chain.Ledger, horizon chain.Sequence) (batches []chain.Batch, err error) {
	lastInput := inputs[len(inputs)-1]
	if s.executor == nil {
		if err := s.fetchEntries(inputs, horizon); err != nil {
			return nil, err
		}
	} else if s.canExecute(&lastInput[len(lastInput)-1]) {
		if batches, err = s.execute(ctx, inputs, horizon); err == nil || s.executor != nil {
			return batches, err
		}
	}
	for _, input := range inputs {
		var batch chain.Batch
		if batch, err = s.closeLedgers(ctx, input, horizon); len(batch.Ledgers) > 0 {
			batches = append(batches, batch)
		}
		if err != nil {
			break
		}
	}
	return batches, err
}

// execute calls the executor. After a failure that meta may overcome, it returns
// no batch, closes the executor and leaves the state before inputs in the prover.
func (s *session) execute(ctx context.Context, inputs [][]chain.Ledger, horizon chain.Sequence) (batches []chain.Batch, err error) {
	saved := state{live: s.executor.CloneList()}
	defer saved.close()
	lastInput := inputs[len(inputs)-1]
	last := &lastInput[len(lastInput)-1]
	if saved.live.IsShallow() {
		batches, err = advanceShallow(ctx, s.executor, inputs, horizon)
	} else if !s.hasMeta(last) {
		batches, err = s.executor.AdvanceGroup(ctx, inputs, horizon)
	} else if batches, err = advanceRecovering(ctx, s.executor, inputs, horizon); err != nil && !isEnvironmentError(ctx, err) {
		for _, batch := range batches {
			batch.Snapshot.Release()
		}
		s.executor.Close()
		s.executor, s.prover.state, saved = nil, saved, state{}
		return nil, err
	}
	for _, batch := range batches {
		for index := range batch.Ledgers {
			batch.Ledgers[index].Method = chain.MethodExecuted
		}
	}
	s.setLast(last)
	return batches, err
}

// advanceRecovering turns a panic of the executor into an error, since it is a defect like a divergence.
func advanceRecovering(ctx context.Context, executor replay.Session, inputs [][]chain.Ledger, horizon chain.Sequence) (_ []chain.Batch, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the replay engine panicked: %v", cause)
		}
	}()
	return executor.AdvanceGroup(ctx, inputs, horizon)
}

// isEnvironmentError reports whether err has a cause that neither an engine nor a meta source can remedy.
func isEnvironmentError(ctx context.Context, err error) bool {
	return isStateError(err) || ctx.Err() != nil
}

// isStateError reports whether err is a failure to read the state, from the local disk or from the stores.
func isStateError(err error) bool {
	_, isDiskError := errors.AsType[*bucketlist.DiskError](err)
	return isDiskError || errors.Is(err, bucketlist.ErrDeepUnavailable)
}

// closeLedgers closes each ledger of input by execution if it can, and otherwise from meta.
func (s *session) closeLedgers(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (batch chain.Batch, err error) {
	batch.Ledgers = make([]chain.Ledger, 0, len(input))
	for index := range input {
		if err := ctx.Err(); err != nil {
			return batch, err
		}
		anchored := &input[index]
		if s.last != nil && anchored.PreviousHash != s.last.Hash || anchored.Sequence > input[0].Sequence.Checkpoint() {
			return batch, fmt.Errorf("ledger %d does not follow the last closed ledger within its checkpoint", anchored.Sequence)
		}
		closed, snapshot, err := s.closeLedger(ctx, anchored, horizon)
		if err != nil {
			return batch, err
		}
		s.setLast(anchored)
		batch.Ledgers, batch.Snapshot = append(batch.Ledgers, closed), snapshot
		// Batch.GetTrace ignores the trace unless closed has the meta that the prover has returned.
		batch.Traces, s.prover.trace = append(batch.Traces, s.prover.trace), chain.Trace{}
	}
	return batch, nil
}

func (s *session) closeLedger(ctx context.Context, anchored *chain.Ledger, horizon chain.Sequence) (chain.Ledger, *chain.Snapshot, error) {
	var failure error
	if s.canExecute(anchored) && !s.isTrusting {
		if s.executor == nil {
			var err error
			s.executor, err = s.options.Executor.Resume(s.prover.state.live, s.last)
			if s.prover.state = (state{}); err != nil {
				return chain.Ledger{}, nil, err
			}
		}
		var batches []chain.Batch
		if batches, failure = s.execute(ctx, [][]chain.Ledger{{*anchored}}, horizon); failure == nil {
			return batches[0].Ledgers[0], batches[0].Snapshot, nil
		} else if s.executor != nil {
			return chain.Ledger{}, nil, failure
		}
	} else if s.executor != nil {
		s.prover.state = state{live: s.executor.CloneList()}
		s.executor.Close()
		s.executor = nil
	}
	closed, snapshot, err := s.closeFromMeta(ctx, anchored, horizon)
	switch {
	case failure == nil:
	case err == nil:
		s.options.Warn(fmt.Errorf("ledger %d was closed from meta, because execution failed: %s", anchored.Sequence, engine.DescribeFailure(failure)))
	case anchored.Sequence == 1:
		err = failure
	default:
		err = fmt.Errorf("%w; the meta is needed because execution failed: %s", err, engine.DescribeFailure(failure))
	}
	return closed, snapshot, err
}
