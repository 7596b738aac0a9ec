// Package pendingmerge establishes the pending merges of a snapshot below protocol 12.
//
// Such a merge omits the keys of its shadows, which are buckets of an earlier
// ledger, and no hash covers what a state file says about it. A deep merge is
// proven by the anchored state file of another checkpoint. A shallow one is taken
// from a mirror's state file, and the header of the next ledger proves or refutes
// it. Nothing unproven is therefore part of any later snapshot.
package pendingmerge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// ErrUnproven reports a snapshot whose pending merges could not be established. An earlier chunk can replay through it.
var ErrUnproven = errors.New("the pending merges are not proven")

// claim is one copy of a state file.
type claim struct {
	mirrorURL string // empty for that of Resolver.GetStoredState
	levels    archive.Levels
}

// HeaderFunc returns the proven headers of a checkpoint. It is safe for concurrent use.
type HeaderFunc func(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error)

// Resolver implements bucketlist.MergeResolver for one start snapshot. It is not safe for concurrent use.
type Resolver struct {
	// GetStoredState, if not nil, is asked before the mirrors. It returns the node's own
	// state file of checkpoint, whose pending merges are unproven, or nil. It is safe for concurrent use.
	GetStoredState func(ctx context.Context, checkpoint *chain.Ledger) *archive.State

	pool       *mirror.Pool
	start      *chain.Ledger
	getHeaders HeaderFunc
	// shallow holds the levels that are taken from current.
	shallow []int
	current *claim
	refuted []*claim
}

// NewResolver returns a resolver for the snapshot of start. getHeaders should cover bucketlist.ListProofCheckpoints.
func NewResolver(pool *mirror.Pool, start *chain.Ledger, getHeaders HeaderFunc) *Resolver {
	return &Resolver{pool: pool, start: start, getHeaders: getHeaders}
}

// ResolveMerges implements bucketlist.MergeResolver.
func (r *Resolver) ResolveMerges(ctx context.Context, levels *archive.Levels, indexes []int) error {
	group, groupContext := errgroup.WithContext(ctx)
	r.shallow = nil
	for _, index := range indexes {
		if index < bucketlist.FirstProvableLevel {
			r.shallow = append(r.shallow, index)
			continue
		}
		group.Go(func() (err error) {
			levels[index].Next, err = r.proveMerge(groupContext, index)
			return err
		})
	}
	if len(r.shallow) > 0 && r.current == nil {
		group.Go(func() (err error) {
			r.current, err = r.fetchClaim(groupContext)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	for _, index := range r.shallow {
		levels[index].Next = r.current.levels[index].Next
	}
	return nil
}

// proveMerge prefers the shadows to the output, because they are fewer bytes.
func (r *Resolver) proveMerge(ctx context.Context, index int) (next archive.Next, err error) {
	before, after := bucketlist.GetProofCheckpoints(r.start.Sequence, index)
	state, beforeErr := r.fetchAnchoredState(ctx, before)
	if beforeErr == nil {
		next.State = archive.NextInputs
		for shadow := range index - 1 {
			next.Shadows[2*shadow], next.Shadows[2*shadow+1] = state.Levels[shadow].Curr, state.Levels[shadow].Snap
		}
		return next, nil
	}
	if state, err = r.fetchAnchoredState(ctx, after); err != nil {
		return next, fmt.Errorf("level %d: %w; %w", index, beforeErr, err)
	}
	return archive.Next{State: archive.NextOutput, Output: state.Levels[index].Curr}, nil
}

func (r *Resolver) fetchAnchoredState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	headers, err := r.getHeaders(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	if state := r.findStoredState(ctx, &headers[len(headers)-1]); state != nil {
		return state, nil
	}
	data, err := r.pool.GetState(ctx, &headers[len(headers)-1])
	if err != nil {
		return nil, err
	}
	return archive.ParseState(data)
}

func (r *Resolver) findStoredState(ctx context.Context, checkpoint *chain.Ledger) *archive.State {
	if r.GetStoredState == nil {
		return nil
	}
	return r.GetStoredState(ctx, checkpoint)
}

func (r *Resolver) getStateFile() archive.File {
	return archive.File{Category: archive.CategoryHistory, Checkpoint: r.start.Sequence}
}

// fetchClaim returns a state file that describes the shallow merges, in another way than the refuted ones.
func (r *Resolver) fetchClaim(ctx context.Context) (result *claim, err error) {
	if state := r.findStoredState(ctx, r.start); state != nil {
		if result = (&claim{levels: state.Levels}); r.checkClaim(result) == nil {
			return result, nil
		}
	}
	result = &claim{}
	// A mirror may omit pending merges, so a refusal is not held against it.
	request := mirror.Request{File: r.getStateFile(), IsUnproven: true, IsOptional: len(r.refuted) > 0}
	result.mirrorURL, err = r.pool.Fetch(ctx, request, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		if err != nil {
			return err
		}
		state, err := archive.VerifyState(data, r.start)
		if err != nil {
			return err
		}
		result.levels = state.Levels
		return r.checkClaim(result)
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (r *Resolver) checkClaim(candidate *claim) error {
	for _, index := range r.shallow {
		if !candidate.levels[index].Next.IsUsable() {
			return fmt.Errorf("the state file omits the pending merge of level %d", index)
		}
	}
	for _, refuted := range r.refuted {
		if !slices.ContainsFunc(r.shallow, func(index int) bool { return candidate.levels[index].Next != refuted.levels[index].Next }) {
			return fmt.Errorf("the pending merges of the state file did not give the header of ledger %d", r.start.Sequence+1)
		}
	}
	return nil
}

// IsProvisional reports whether the resolved merges rest on a mirror's state file.
func (r *Resolver) IsProvisional() bool { return r.current != nil }

// IsClaimed reports whether a mirror's state file names a bucket. It may be called concurrently with itself.
func (r *Resolver) IsClaimed(hash chain.Hash) bool {
	return slices.ContainsFunc(r.shallow, func(index int) bool {
		return r.current.mirrorURL != "" && slices.Contains(r.current.levels[index].Next.ListBuckets(), hash)
	})
}

// ReplaceClaim is called if the snapshot did not load or did not give the next header. After
// a nil error ResolveMerges gives other merges. Any other error matches ErrUnproven.
func (r *Resolver) ReplaceClaim(ctx context.Context) (err error) {
	r.refuted = append(r.refuted, r.current)
	if r.current, err = r.fetchClaim(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return nil
}

// BlameMirrors rejects the false state files, given nextState, the computed state file of the following checkpoint.
func (r *Resolver) BlameMirrors(nextState []byte) {
	for _, refuted := range r.refuted {
		r.pool.RejectFile(refuted.mirrorURL, r.getStateFile(), fmt.Sprintf("false pending merge: it does not give the header of ledger %d", r.start.Sequence+1))
	}
	state, err := archive.ParseState(nextState)
	if err != nil || r.current == nil {
		return
	}
	for index := bucketlist.FirstProvableLevel; index < bucketlist.LevelCount; index++ {
		claimed, expected := &r.current.levels[index].Next, state.Levels[index].Next
		if _, after := bucketlist.GetProofCheckpoints(r.start.Sequence, index); after == state.CurrentLedger {
			expected = archive.Next{State: archive.NextOutput, Output: state.Levels[index].Curr}
		}
		if claimed.State == archive.NextOutput && expected.State == archive.NextOutput && claimed.Output != expected.Output {
			r.pool.RejectFile(r.current.mirrorURL, r.getStateFile(),
				fmt.Sprintf("false pending merge of level %d: expected output %s, actual %s", index, expected.Output, claimed.Output))
		}
	}
}
