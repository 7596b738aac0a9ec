package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// No hash covers the pending merges of a state file, and stellar-core takes them as they are. A merge into a level below
// bucketlist.FirstProvableLevel is checked with its checkpoint, whose buckets are its inputs. The others, and the form of
// every merge, depend on other checkpoints and on the versions of buckets, and are checked at the end.

// stateRecord is what remains of a state file that agrees with its header file.
type stateRecord struct {
	checkpoint chain.Sequence
	isRoot     bool
	// inexactShallowCount is the number of merges that are left to proveByExecution.
	inexactShallowCount uint8
	levels              [archive.LevelCount]levelRecord
}

type levelRecord struct {
	curr, snap, output bucketIndex
	nextState          uint8
}

func (r *stateRecord) getPath() string {
	if r.isRoot {
		return archive.RootStatePath
	}
	return archive.GetCheckpointPath(archive.CategoryHistory, r.checkpoint)
}

// checkMerges checks what it can of state, and records it for checkRemainingMerges. Its buckets are still to be queued.
func (s *scanner) checkMerges(ctx context.Context, state *archive.State, isRoot bool) {
	record := &stateRecord{checkpoint: state.CurrentLedger, isRoot: isRoot}
	if err := cmp.Or(checkMergeStates(state), s.checkShallowMerges(ctx, state, record)); err != nil {
		record.inexactShallowCount = 0
		s.recordMergeError(record, record.checkpoint, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range state.Levels {
		level := &state.Levels[index]
		record.levels[index] = levelRecord{curr: s.buckets.add(level.Curr), snap: s.buckets.add(level.Snap), nextState: uint8(level.Next.State)}
		if level.Next.State == archive.NextOutput {
			record.levels[index].output = s.buckets.add(level.Next.Output)
		}
	}
	s.states = append(s.states, record)
	s.addPassphrase(state.NetworkPassphrase)
}

// addPassphrase requires the mutex.
func (s *scanner) addPassphrase(passphrase string) {
	const maxPassphrases = 64
	if len(s.statedPassphrases) < maxPassphrases && !slices.Contains(s.statedPassphrases, passphrase) {
		s.statedPassphrases = append(s.statedPassphrases, passphrase)
	}
}

// errRefusedMerge reports a form that stellar-core's HistoryArchiveState::containsValidBuckets refuses.
var errRefusedMerge = errors.New("stellar-core refuses the pending merge")

// checkMergeStates checks what needs no bucket.
func checkMergeStates(state *archive.State) error {
	for index := range state.Levels {
		actual := state.Levels[index].Next.State
		if actual < archive.NextClear || actual > archive.NextInputs || index == 0 && actual != archive.NextClear {
			return fmt.Errorf("%w of level %d: its state is %d", errRefusedMerge, index, actual)
		}
		if state.HotArchive == nil {
			continue
		}
		// The hot archive is newer than shadows, but stellar-core leaves a merge of empty buckets in place.
		next, isEmpty := &state.HotArchive[index].Next, index > 0 && state.HotArchive[index-1].Snap.IsZero()
		if next.State != archive.NextClear && (!isEmpty || *next != archive.Next{State: archive.NextOutput}) {
			return fmt.Errorf("%w of level %d of the hot archive: its state is %d, expected 0", errRefusedMerge, index, next.State)
		}
	}
	return nil
}

func (s *scanner) checkShallowMerges(ctx context.Context, state *archive.State, record *stateRecord) error {
	var indexes []int
	for index := bucketlist.FirstProvableLevel - 1; index > 0; index-- { // The first loads the inputs of all.
		if state.Levels[index].Next.State == archive.NextOutput {
			indexes = append(indexes, index)
		}
	}
	checker := bucketlist.NewMergeChecker(nil, state, s.newBucketFetcher(state.CurrentLedger))
	defer checker.Close()
	for _, index := range indexes {
		isExact, err := checker.CheckOutput(ctx, index)
		if err != nil {
			return err
		}
		if !isExact {
			record.inexactShallowCount++
		}
	}
	return nil
}

// newBucketFetcher returns a function whose first read of a bucket is the scan's check of that file.
func (s *scanner) newBucketFetcher(checkpoint chain.Sequence) bucketlist.FetchFunc {
	return func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		if s.claimBucket(hash) {
			return s.checkBucket(hash, checkpoint, consume)
		}
		return s.pool.GetBucket(ctx, hash, consume)
	}
}

// recordMergeError lists the file of record if err is a fault of it. The evidence rests on the header file of evidenceCheckpoint.
func (s *scanner) recordMergeError(record *stateRecord, evidenceCheckpoint chain.Sequence, err error) {
	problem := foundProblem{Problem: Problem{record.getPath(), ProblemBad, record.checkpoint, err.Error()}, isHeaderMismatch: true}
	problem.evidenceCheckpoint = evidenceCheckpoint
	failure, isBucketFailure := errors.AsType[*mirror.NoGoodCopyError](err)
	switch {
	case errors.Is(err, bucketlist.ErrFalseMerge), errors.Is(err, errRefusedMerge):
		s.addProblem(problem)
	case isBucketFailure: // The report has each path once.
		s.addProblem(foundProblem{Problem: newFileProblem(failure.Failure.Path, record.checkpoint, failure)})
	default:
		s.stop(fmt.Errorf("check the pending merges of %s: %w", record.getPath(), err))
	}
}

// deepMerge identifies a claim that consecutive state files repeat.
type deepMerge struct {
	index  int
	after  chain.Sequence // the first checkpoint after its commit
	output bucketIndex
}

// mergeProver checks the recorded states, once every file is read.
type mergeProver struct {
	*scanner
	// uncommitted holds the result for each merge whose commit is in no recorded state.
	uncommitted map[deepMerge]error
	// directory is created on first use.
	directory     *bucketlist.Directory
	directoryPath string
}

func (s *scanner) checkRemainingMerges(ctx context.Context) {
	p := &mergeProver{scanner: s, uncommitted: map[deepMerge]error{}}
	defer func() { _ = os.RemoveAll(p.directoryPath) }() // It is temporary, and an empty path names nothing.
	slices.SortFunc(s.states, func(left, right *stateRecord) int { return cmp.Compare(left.checkpoint, right.checkpoint) })
	for _, record := range s.states {
		if ctx.Err() != nil {
			return
		}
		p.checkRecord(ctx, record)
	}
	p.proveByExecution(ctx)
}

func (p *mergeProver) openDirectory() (err error) {
	if p.directory != nil {
		return nil
	}
	if p.directoryPath, err = os.MkdirTemp("", "ledgersync-scan-"); err != nil {
		return err
	}
	p.directory, err = bucketlist.OpenDirectory(p.directoryPath, bucketlist.DirectoryOptions{})
	return err
}

func (p *mergeProver) checkRecord(ctx context.Context, record *stateRecord) {
	hasEntries := false // in this level, a deeper one or the snap above it
	for index := archive.LevelCount - 1; index > 0; index-- {
		level, input := record.levels[index], record.levels[index-1].snap
		hasEntries = hasEntries || level.curr != emptyBucket || level.snap != emptyBucket || input != emptyBucket
		err, evidenceCheckpoint := checkForm(index, level, p.buckets.kinds[input], hasEntries), record.checkpoint
		if err == nil && level.nextState == archive.NextOutput && index >= bucketlist.FirstProvableLevel {
			evidenceCheckpoint, err = p.checkDeepMerge(ctx, record, index)
		}
		if err != nil {
			p.recordMergeError(record, evidenceCheckpoint, err)
		}
	}
}

// checkForm applies the rule of stellar-core, in which the version of the snap above a level decides.
func checkForm(index int, level levelRecord, input bucketKind, hasEntries bool) error {
	switch {
	case !hasEntries:
	case input == bucketWithoutShadows && level.nextState != archive.NextClear:
		return fmt.Errorf("%w of level %d: its state is %d, expected 0 from protocol 12", errRefusedMerge, index, level.nextState)
	case input == bucketWithShadows && level.nextState != archive.NextOutput:
		return fmt.Errorf("%w of level %d: its state is %d, expected 1 before protocol 12", errRefusedMerge, index, level.nextState)
	}
	return nil
}

// checkDeepMerge also returns the checkpoint whose header file its error rests on.
func (p *mergeProver) checkDeepMerge(ctx context.Context, record *stateRecord, index int) (chain.Sequence, error) {
	output := record.levels[index].output
	if bucketlist.GetPendingInputLedger(index, record.checkpoint) == 0 { // No merge has started.
		return record.checkpoint, bucketlist.CompareOutputs(index, chain.Hash{}, p.buckets.hashes[output])
	}
	before, after := bucketlist.GetProofCheckpoints(record.checkpoint, index)
	if committed := p.findRecord(after); committed != nil {
		return after, bucketlist.CompareOutputs(index, p.buckets.hashes[committed.levels[index].curr], p.buckets.hashes[output])
	}
	merge := deepMerge{index, after, output}
	err, isKnown := p.uncommitted[merge]
	if !isKnown {
		err = p.checkUncommittedMerge(ctx, record, index, p.findRecord(before))
		p.uncommitted[merge] = err
	}
	return before, err
}

// checkUncommittedMerge runs the merge again. before has its shadows, and may be nil.
func (p *mergeProver) checkUncommittedMerge(ctx context.Context, record *stateRecord, index int, before *stateRecord) error {
	if err := p.openDirectory(); err != nil {
		return err
	}
	checker := bucketlist.NewMergeChecker(p.directory, p.restoreState(record), p.pool.GetBucket)
	defer checker.Close()
	if before != nil {
		return checker.RecomputeOutput(ctx, index, &p.restoreState(before).Levels)
	}
	isExact, err := checker.CheckOutput(ctx, index)
	if err == nil && !isExact {
		p.inexactMergeCount.Add(1)
	}
	return err
}

func (p *mergeProver) findRecord(checkpoint chain.Sequence) *stateRecord {
	index, isFound := slices.BinarySearchFunc(p.states, checkpoint, func(record *stateRecord, target chain.Sequence) int {
		return cmp.Compare(record.checkpoint, target)
	})
	if !isFound {
		return nil
	}
	return p.states[index]
}

func (p *mergeProver) restoreState(record *stateRecord) *archive.State {
	state, hashes := &archive.State{CurrentLedger: record.checkpoint}, p.buckets.hashes
	for index, level := range record.levels {
		next := archive.Next{State: int(level.nextState), Output: hashes[level.output]}
		state.Levels[index] = archive.Level{Curr: hashes[level.curr], Snap: hashes[level.snap], Next: next}
	}
	return state
}
