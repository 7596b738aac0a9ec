package scan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// The buckets of a state file do not always show which superseded entries a merge into level 2 or 3 omits. The next ledger commits
// both merges, so its header proves them once that ledger is executed. The ledgers of the checkpoint itself compute them, at 64 times
// the cost, for a state file without a next ledger or whose next ledger diverges.

// keyCacheBytes is enough for the signatures of one checkpoint.
const keyCacheBytes = 256 << 10

// errNotExecutable reports ledgers that the scan lacks, or whose passphrase it does not know.
var errNotExecutable = errors.New("the ledgers cannot be executed")

// executionProver is safe for concurrent use.
type executionProver struct {
	*mergeProver
	linksByCheckpoint map[chain.Sequence]link
	// hasProblems is true if the scan had listed a file before, which may then fail again.
	hasProblems bool
	passphrase  atomic.Pointer[string]
}

// proveByExecution settles the inexact merges of levels 2 and 3, and counts those that stay so.
func (p *mergeProver) proveByExecution(ctx context.Context) {
	records := slices.DeleteFunc(slices.Clone(p.states), func(record *stateRecord) bool { return record.inexactShallowCount == 0 })
	if len(records) == 0 {
		return
	}
	if err := p.openDirectory(); err != nil {
		p.stop(fmt.Errorf("check the pending merges: %w", err))
		return
	}
	prover := &executionProver{mergeProver: p, linksByCheckpoint: map[chain.Sequence]link{}, hasProblems: len(p.problems) > 0}
	for _, current := range p.links {
		prover.linksByCheckpoint[current.checkpoint] = current
	}
	var takenCount atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			e := &executor{executionProver: prover}
			defer e.keepSession(nil)
			for index := takenCount.Add(1) - 1; index < int64(len(records)) && ctx.Err() == nil; index = takenCount.Add(1) - 1 {
				if !e.settleMerges(ctx, records[index]) {
					p.inexactMergeCount.Add(uint64(records[index].inexactShallowCount))
				}
			}
		})
	}
	group.Wait()
}

// executor is the state of one goroutine of proveByExecution.
type executor struct {
	*executionProver
	// session is the latest one. It keeps the deep buckets in use, so that the next one neither fetches nor rereads them.
	session engine.Session
}

func (e *executor) keepSession(session engine.Session) {
	if e.session != nil {
		e.session.Close()
	}
	e.session = session
}

// settleMerges reports whether the merges of record are proven, or listed as false.
func (e *executor) settleMerges(ctx context.Context, record *stateRecord) bool {
	if !e.hasGoodBuckets(record) {
		return false
	}
	nextError := e.executeNextLedger(ctx, record)
	if nextError == nil {
		return true
	}
	e.recordFailure(record, nextError, true)
	err := e.recomputeMerges(ctx, record)
	if err == nil {
		return true
	}
	if errors.Is(err, bucketlist.ErrFalseMerge) {
		e.recordMergeError(record, record.checkpoint, err)
		return true
	}
	e.recordFailure(record, err, record.checkpoint.CheckpointRange().First != e.ledgers.First || e.ledgers.First == 1)
	// With other results, the engine is at fault.
	if divergence, isDivergence := errors.AsType[*engine.DivergenceError](nextError); isDivergence && divergence.HasAnchoredResults {
		err = fmt.Errorf("%w: ledger %d, which commits it, then differs in %s", bucketlist.ErrFalseMerge, divergence.Ledger, divergence.Detail)
		e.recordMergeError(record, divergence.Ledger.Checkpoint(), err)
		return true
	}
	return false
}

func (e *executor) hasGoodBuckets(record *stateRecord) bool {
	isUnverified := func(index bucketIndex) bool { return e.buckets.kinds[index] == bucketUnverified }
	return !slices.ContainsFunc(record.levels[:], func(level levelRecord) bool {
		return slices.ContainsFunc([]bucketIndex{level.curr, level.snap, level.output}, isUnverified)
	})
}

// recordFailure keeps a failed disk, or a scanned file that fails only now, from ending in a clean report.
func (e *executor) recordFailure(record *stateRecord, err error, hasOnlyScannedFiles bool) {
	_, isDiskError := errors.AsType[*bucketlist.DiskError](err)
	failure, isFileFailure := errors.AsType[*mirror.NoGoodCopyError](err)
	switch {
	case isDiskError:
		e.recordMergeError(record, record.checkpoint, err)
	case !isFileFailure, e.hasProblems:
	case hasOnlyScannedFiles, mirror.IsTransientFailure(failure):
		e.recordMergeError(record, record.checkpoint, err)
	}
}

// executeNextLedger returns nil if the ledger after the state file of record closes with its hash.
func (e *executor) executeNextLedger(ctx context.Context, record *stateRecord) error {
	own := e.linksByCheckpoint[record.checkpoint]
	next := e.linksByCheckpoint[record.checkpoint+chain.CheckpointLedgers]
	if next.previousHash != own.lastHash || next.checkpoint > e.ledgers.Last {
		return errNotExecutable
	}
	start, err := e.fetchHeaders(ctx, own.checkpoint, own.lastHash)
	if err != nil {
		return err
	}
	input, err := e.fetchHeaders(ctx, next.checkpoint, next.lastHash)
	if err != nil {
		return err
	}
	_, err = e.executeLedgers(ctx, &start[len(start)-1], e.restoreState(record), input[:1])
	return err
}

// recomputeMerges executes the ledgers of the checkpoint of record, and compares the outputs of their merges with its own.
func (e *executor) recomputeMerges(ctx context.Context, record *stateRecord) error {
	own := e.linksByCheckpoint[record.checkpoint]
	input, err := e.fetchHeaders(ctx, own.checkpoint, own.lastHash)
	if err != nil {
		return err
	}
	var start *chain.Ledger
	var startState *archive.State
	if input[0].Sequence > 1 {
		previous, err := e.fetchHeaders(ctx, input[0].Sequence-1, own.previousHash)
		if err != nil {
			return err
		}
		start = &previous[len(previous)-1]
		if startState, err = e.fetchState(ctx, start); err != nil {
			return err
		}
	}
	stateFile, err := e.executeLedgers(ctx, start, startState, input)
	if err != nil {
		return err
	}
	expected, err := archive.ParseState(stateFile)
	for index := 1; err == nil && index < bucketlist.FirstProvableLevel; index++ {
		if next := expected.Levels[index].Next; next.State == archive.NextOutput {
			err = bucketlist.CompareOutputs(index, next.Output, e.buckets.hashes[record.levels[index].output])
		}
	}
	return err
}

func (e *executor) fetchHeaders(ctx context.Context, checkpoint chain.Sequence, hash chain.Hash) ([]chain.Ledger, error) {
	request := mirror.HeaderRequest{Checkpoint: checkpoint, Anchor: &chain.Anchor{Ledger: checkpoint, Hash: hash}}
	ledgers, _, err := e.pool.GetHeaders(ctx, request)
	return ledgers, err
}

// fetchState returns the state file of checkpoint with its pending merges.
func (e *executor) fetchState(ctx context.Context, checkpoint *chain.Ledger) (state *archive.State, err error) {
	request := mirror.Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint.Sequence}}
	_, err = e.pool.Fetch(ctx, request, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		if err == nil {
			state, err = archive.VerifyState(data, checkpoint)
		}
		return err
	})
	return state, err
}

// executeLedgers closes input, the first headers of a checkpoint, after start and its state, which are nil before genesis.
// It returns their state file if they end that checkpoint.
func (e *executor) executeLedgers(ctx context.Context, start *chain.Ledger, state *archive.State, input []chain.Ledger) ([]byte, error) {
	if err := e.pool.GetTransactions(ctx, input); err != nil {
		return nil, err
	}
	passphrase, err := e.findPassphrase(ctx, input)
	if err != nil {
		return nil, err
	}
	options := replay.Options{Passphrase: passphrase, Buckets: e.directory, KeyCacheBytes: keyCacheBytes, SkipMeta: true}
	session, err := replay.NewEngine(options, stateSource{e.pool, state}).Open(ctx, start)
	if err != nil {
		return nil, err
	}
	e.keepSession(session)
	batch, err := session.Advance(ctx, input, input[len(input)-1].Sequence)
	if batch.Snapshot == nil {
		return nil, err
	}
	defer batch.Snapshot.Release()
	return batch.Snapshot.State, err
}

// findPassphrase returns the candidate that a hash of input proves, or "" if none depends on the passphrase. No hash covers a state file's.
func (e *executor) findPassphrase(ctx context.Context, input []chain.Ledger) (string, error) {
	if proven := e.passphrase.Load(); proven != nil {
		return *proven, nil
	}
	ledgers := slices.Clone(input)
	if err := e.pool.GetResults(ctx, ledgers); err != nil {
		return "", err
	}
	for index := range ledgers {
		matches := replay.NewPassphraseMatcher(&ledgers[index])
		if matches == nil {
			continue
		}
		candidates := slices.Concat(e.statedPassphrases, replay.ListPublicPassphrases())
		matchIndex := slices.IndexFunc(candidates, matches)
		if matchIndex < 0 {
			return "", errNotExecutable
		}
		e.passphrase.Store(&candidates[matchIndex])
		return candidates[matchIndex], nil
	}
	return "", nil
}

// stateSource supplies one state with its pending merges, which the pool would clear. The engine compares it with the header.
type stateSource struct {
	*mirror.Pool
	state *archive.State
}

func (s stateSource) GetState(context.Context, *chain.Ledger) ([]byte, error) {
	return s.state.Encode(), nil
}
