package clonesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// ErrUncommittedMerge reports a state file with a pending merge that no anchored ledger of the sources has committed. Only replay can prove it.
var ErrUncommittedMerge = errors.New("a pending merge is not committed")

// errShallowMismatch reports merges below bucketlist.FirstProvableLevel that the next ledger's header and meta contradict.
var errShallowMismatch = errors.New("false pending merge")

// CommitCache holds the latest proven merge of each level, which many segments share. The zero value is empty. It is safe for concurrent use.
type CommitCache [archive.LevelCount]atomic.Pointer[chain.Anchor]

// stateProver proves what no header covers in the state files of a request: the passphrase and the pending merges.
// The output of a merge is part of the bucket list from the ledger that commits it, so a later header proves it.
// It is the segment.History of the request.
type stateProver struct {
	rangeHistory
	identity protocol.Identity
	request  *protocol.CloneRequest
	// hasMerges is false for an engine whose state files name no pending merge.
	hasMerges bool
	// skipsUncommitted makes proveMerges check the other merges of a state file before it returns ErrUncommittedMerge.
	skipsUncommitted bool
}

// GetState implements segment.History. Each pending merge of the previous state file excuses the
// absence of a row, so it is the stitched file, or one that is proven like those that will be stitched.
func (p *stateProver) GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	if checkpoint < p.request.Range.First && checkpoint <= p.request.StitchedLedger && p.ReadOwnFile != nil {
		own := rangeHistory{&History{Readers: []FileReader{p.ReadOwnFile}}, p.segments}
		if state, err := own.GetState(ctx, checkpoint); err == nil {
			return state, nil
		}
	}
	var proofError error // which another copy would not avoid
	state, err := p.readState(ctx, checkpoint, func(state *archive.State) error {
		if proofError = p.proveMerges(ctx, state); errors.Is(proofError, ErrWrongData) {
			return proofError
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return state, proofError
}

// proveStates proves the state files of the request, whose segments have passed their checks.
func (p *stateProver) proveStates(ctx context.Context) error {
	for checkpoint := p.request.Range.First.Checkpoint(); checkpoint <= p.request.Range.Last; checkpoint += chain.CheckpointLedgers {
		state, err := p.rangeHistory.GetState(ctx, checkpoint)
		if err != nil {
			return err
		}
		if state.NetworkPassphrase != p.identity.Passphrase {
			return newWrongDataError("the state file of checkpoint %d has the passphrase %.200q, expected %q", checkpoint, state.NetworkPassphrase, p.identity.Passphrase)
		}
		if err := p.proveMerges(ctx, state); err != nil {
			return fmt.Errorf("the state file of checkpoint %d: %w", checkpoint, err)
		}
	}
	return nil
}

// proveMerges requires that state names the true output of each merge with shadows, and no other merge.
func (p *stateProver) proveMerges(ctx context.Context, state *archive.State) (err error) {
	hasShadows, hasShallowMerge := p.hasMerges, false
	var uncommittedError error
	for level := archive.LevelCount - 1; level >= 0; level-- {
		ledger := bucketlist.GetPendingInputLedger(level, state.CurrentLedger)
		if ledger > 0 && hasShadows { // A smaller level has newer inputs, and protocols only rise.
			if hasShadows, err = p.HasShadows(ctx, ledger); err != nil {
				return err
			}
		}
		var expected archive.Next
		actual := state.Levels[level].Next
		if ledger > 0 && hasShadows {
			if expected.State = archive.NextOutput; level < bucketlist.FirstProvableLevel {
				expected.Output, hasShallowMerge = actual.Output, true
			} else if expected.Output, err = p.findCommittedOutput(ctx, state.CurrentLedger, level); errors.Is(err, ErrUncommittedMerge) && p.skipsUncommitted {
				expected.Output, uncommittedError = actual.Output, err
			} else if err != nil {
				return err
			}
		}
		if actual != expected {
			return newWrongDataError("false pending merge of level %d: expected state %d with output %s, actual %d with %s", level, expected.State, expected.Output, actual.State, actual.Output)
		}
		if state.HotArchive != nil && state.HotArchive[level].Next != (archive.Next{}) {
			return newWrongDataError("false pending merge of level %d of the hot archive: expected none", level)
		}
	}
	if hasShallowMerge {
		return cmp.Or(p.proveShallowMerges(ctx, state), uncommittedError)
	}
	return uncommittedError
}

// findCommittedOutput returns the output of the merge that is pending into level after checkpoint, from the state file that follows its commit.
func (p *stateProver) findCommittedOutput(ctx context.Context, checkpoint chain.Sequence, level int) (chain.Hash, error) {
	_, after := bucketlist.GetProofCheckpoints(checkpoint, level)
	if p.request.Range.Contains(after) { // It is not cached, since the check of the segments may yet fail.
		state, err := p.rangeHistory.GetState(ctx, after)
		if err != nil {
			return chain.Hash{}, newWrongDataError("%w", err)
		}
		return state.Levels[level].Curr, nil
	}
	if cached := p.Commits[level].Load(); cached != nil && cached.Ledger == after {
		return cached.Hash, nil
	}
	var state *archive.State
	header, err := p.readProvenLedger(ctx, after)
	if err == nil {
		err = p.readFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: after}, func(content []byte) (err error) {
			state, err = archive.VerifyState(content, &header)
			return err
		})
	}
	if err != nil {
		return chain.Hash{}, err
	}
	p.Commits[level].Store(&chain.Anchor{Ledger: after, Hash: state.Levels[level].Curr})
	return state.Levels[level].Curr, nil
}

// proveShallowMerges checks the merges that the next ledger commits, and that are replaced before the next state
// file, against the header of that ledger. Its meta needs no proof: only the true changes give the header's hash.
func (p *stateProver) proveShallowMerges(ctx context.Context, state *archive.State) error {
	next, err := p.readProvenLedger(ctx, state.CurrentLedger+1)
	if err != nil {
		return err
	}
	checkMeta := func(meta []byte) error {
		fresh, err := segment.ComputeFreshBucketHash(&chain.Ledger{Sequence: next.Sequence, Header: next.Header, Meta: meta})
		if levels := bucketlist.CommitPendingMerges(state, fresh); err != nil || levels.ComputeHash() != next.StateHash {
			return newWrongDataError("%w: with the meta of ledger %d it does not give the header", errShallowMismatch, next.Sequence)
		}
		return nil
	}
	if p.request.Range.Contains(next.Sequence) {
		return checkMeta(next.Meta)
	}
	var mismatch error
	err = findGoodCopy(p.MetaReaders, fmt.Sprintf("the meta of ledger %d", next.Sequence), func(read MetaReader) error {
		return read(ctx, chain.Range{First: next.Sequence, Last: next.Sequence}, func(meta []byte) error {
			mismatch = checkMeta(meta)
			return mismatch
		})
	})
	if mismatch != nil {
		return mismatch
	}
	return err
}

// readProvenLedger returns a ledger from the start of the request on. Beyond the request it has only its header fields.
func (p *stateProver) readProvenLedger(ctx context.Context, sequence chain.Sequence) (chain.Ledger, error) {
	if p.request.Range.Contains(sequence) {
		ledger, err := p.segments.find(sequence).ReadLedger(sequence)
		return ledger, classifyError(err)
	}
	if sequence.Checkpoint() > p.request.ProofEnd {
		return chain.Ledger{}, ErrUncommittedMerge
	}
	ledgers, err := p.readHeaders(ctx, sequence.Checkpoint())
	if err != nil {
		return chain.Ledger{}, err
	}
	return ledgers[sequence-ledgers[0].Sequence], nil
}
