// Package deeplevels reads the deep levels of the bucket list from anchored state
// files, for a replay that does not merge them. Nothing that it returns rests on a
// field that no hash covers.
package deeplevels

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"resenje.org/singleflight"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// ErrNotAnchored reports a checkpoint that is needed and has no anchor, as one that the chain has not reached.
var ErrNotAnchored = errors.New("is not anchored")

// Source supplies proven files. It is safe for concurrent use.
type Source interface {
	// GetHeaders returns the headers of a checkpoint. The error may match ErrNotAnchored.
	GetHeaders(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error)
	// GetState returns a state file with the state hash of checkpoint.
	GetState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error)
}

// Levels is the buckets of a checkpoint.
type Levels = [bucketlist.LevelCount]bucketlist.Level

// Part is a bucket of bucketlist.ListDeepParts.
type Part struct {
	bucketlist.Position
	Hash chain.Hash
}

// Resolver remembers what it has read, about 2 kB for each checkpoint. It is safe for concurrent use.
type Resolver struct {
	source     Source
	firstLevel int
	// isHotArchive selects the list of a state file that it reads.
	isHotArchive bool
	*resolvedFiles
}

// resolvedFiles is what the resolvers of both lists share.
type resolvedFiles struct {
	states   ledgerTable[*provenLists] // of checkpoints
	versions ledgerTable[uint32]       // the protocols of ledgers
}

// provenLists is a state file without its pending merges. An absent hot archive is empty.
type provenLists struct{ live, hotArchive Levels }

// NewResolver returns a resolver of the levels from firstLevel on.
func NewResolver(source Source, firstLevel int) *Resolver {
	return &Resolver{source: source, firstLevel: firstLevel, resolvedFiles: &resolvedFiles{}}
}

// ForHotArchive returns a resolver of the hot archive that shares the files of r.
func (r *Resolver) ForHotArchive() *Resolver {
	hotArchive := *r
	hotArchive.isHotArchive = true
	return &hotArchive
}

// ledgerTable remembers one value for each ledger.
type ledgerTable[T any] struct {
	values  sync.Map
	fetches singleflight.Group[chain.Sequence, T]
}

// fetchOnce returns the value of ledger. Concurrent callers share one call of fetch, and a failure is not kept.
func (t *ledgerTable[T]) fetchOnce(ledger chain.Sequence, fetch func() (T, error)) (T, error) {
	if value, isKnown := t.values.Load(ledger); isKnown {
		return value.(T), nil
	}
	value, _, err := t.fetches.Do(context.Background(), ledger, func(context.Context) (T, error) {
		defer t.fetches.Forget(ledger) // Otherwise the group repeats a failure until every waiter has run.
		if value, isKnown := t.values.Load(ledger); isKnown {
			return value.(T), nil
		}
		value, err := fetch()
		if err == nil {
			t.values.Store(ledger, value)
		}
		return value, err
	})
	return value, err
}

// AddState spares the fetch of a state file that the caller has verified.
func (r *Resolver) AddState(state *archive.State) {
	r.states.values.Store(state.CurrentLedger, getProvenLevels(state))
}

func getProvenLevels(state *archive.State) *provenLists {
	lists := new(provenLists)
	for index, level := range state.Levels {
		lists.live[index] = bucketlist.Level{Curr: level.Curr, Snap: level.Snap}
		if state.HotArchive != nil {
			lists.hotArchive[index] = bucketlist.Level{Curr: state.HotArchive[index].Curr, Snap: state.HotArchive[index].Snap}
		}
	}
	return lists
}

func (r *Resolver) getState(ctx context.Context, checkpoint chain.Sequence) (*Levels, error) {
	lists, err := r.getLists(ctx, checkpoint)
	switch {
	case err != nil:
		return nil, err
	case r.isHotArchive:
		return &lists.hotArchive, nil
	}
	return &lists.live, nil
}

func (r *Resolver) getLists(ctx context.Context, checkpoint chain.Sequence) (*provenLists, error) {
	return r.states.fetchOnce(checkpoint, func() (*provenLists, error) {
		headers, err := r.source.GetHeaders(ctx, checkpoint)
		if err != nil {
			return nil, err
		}
		last := &headers[len(headers)-1]
		data, err := r.source.GetState(ctx, last)
		if err != nil {
			return nil, err
		}
		state, err := archive.VerifyState(data, last)
		if err != nil {
			return nil, err
		}
		return getProvenLevels(state), nil
	})
}

// HasShadows reports whether a merge with shadows is pending into a level after ledger.
func (r *Resolver) HasShadows(ctx context.Context, ledger chain.Sequence, level int) (bool, error) {
	decisive := bucketlist.GetMergeVersionLedger(ledger, level)
	if decisive == 0 || r.isHotArchive {
		return false, nil
	}
	// The protocol never decreases, so the oldest bucket usually answers for all.
	if level+1 < bucketlist.LevelCount && bucketlist.GetMergeVersionLedger(ledger, level+1) > 0 {
		if hasShadows, err := r.HasShadows(ctx, ledger, level+1); err != nil || !hasShadows {
			return false, err
		}
	}
	version, err := r.GetProtocolVersion(ctx, decisive)
	return bucketlist.HasShadows(version), err
}

// GetProtocolVersion returns the protocol in the header of a ledger.
func (r *Resolver) GetProtocolVersion(ctx context.Context, ledger chain.Sequence) (uint32, error) {
	return r.versions.fetchOnce(ledger, func() (uint32, error) {
		headers, err := r.source.GetHeaders(ctx, ledger.Checkpoint())
		if err != nil {
			return 0, err
		}
		header, err := archive.ParseHeader(headers[max(ledger, headers[0].Sequence)-headers[0].Sequence].Header)
		return header.Version, err
	})
}

// GetLevels returns the levels of a checkpoint as an archive publishes them, apart from the merges that are
// pending into the levels above the first. The output of a merge with shadows is the curr after its commit.
func (r *Resolver) GetLevels(ctx context.Context, checkpoint chain.Sequence) (*Levels, error) {
	var pending, state *Levels = new(Levels), nil
	var group errgroup.Group
	group.Go(func() (err error) {
		state, err = r.getState(ctx, checkpoint)
		return err
	})
	for level := r.firstLevel; level < bucketlist.LevelCount; level++ {
		group.Go(func() error {
			hasShadows, err := r.HasShadows(ctx, checkpoint, level)
			if err != nil || !hasShadows {
				return err
			}
			committed, err := r.getState(ctx, bucketlist.GetNextDeepChange(checkpoint, level))
			if err == nil {
				pending[level].Next, pending[level].HasNext = committed[level].Curr, true
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read the deep levels of ledger %d: %w", checkpoint, err)
	}
	for level := range pending {
		pending[level].Curr, pending[level].Snap = state[level].Curr, state[level].Snap
	}
	return pending, nil
}

// ListParts returns the distinct buckets of bucketlist.ListDeepParts that are not empty, newest first.
func (r *Resolver) ListParts(ctx context.Context, checkpoint chain.Sequence) ([]Part, error) {
	parts, err := r.resolveParts(ctx, bucketlist.ListDeepParts(checkpoint, r.firstLevel))
	if err != nil {
		return nil, fmt.Errorf("list the deep buckets of ledger %d: %w", checkpoint, err)
	}
	return parts, nil
}

// ListLookupInputs is ListParts for bucketlist.Position.ListLookupInputs.
func (r *Resolver) ListLookupInputs(ctx context.Context, part Part) ([]Part, error) {
	return r.resolveParts(ctx, part.ListLookupInputs(r.firstLevel))
}

func (r *Resolver) resolveParts(ctx context.Context, positions []bucketlist.Position) (parts []Part, _ error) {
	states := make([]*Levels, len(positions))
	var group errgroup.Group
	for index, position := range positions {
		group.Go(func() (err error) {
			states[index], err = r.getState(ctx, position.Checkpoint)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, position := range positions {
		part := Part{Position: position, Hash: states[index][position.Level].Snap}
		if position.IsCurr {
			part.Hash = states[index][position.Level].Curr
		}
		if !part.Hash.IsZero() && !slices.ContainsFunc(parts, func(newer Part) bool { return newer.Hash == part.Hash }) {
			parts = append(parts, part)
		}
	}
	return parts, nil
}
