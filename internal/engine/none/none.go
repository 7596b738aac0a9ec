// Package none is the engine that executes nothing. It fetches the results,
// state file and buckets of each checkpoint and proves them by hash, for any
// protocol version. It produces no meta.
package none

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	defaultMemoryBytes = 64 << 20
	// maxPrefetchedInputs bounds the results in memory and the buckets on disk ahead of the caller.
	maxPrefetchedInputs = 64
	maxBucketFetches    = 64
)

// Options configures an engine.
type Options struct {
	Source engine.Source
	// Passphrase, unless empty, is written to state files. No hash covers the mirrors' value.
	Passphrase string
	// SpoolDirectory holds the buckets that do not fit in memory, as unlinked
	// files. It is created when needed.
	SpoolDirectory string
	// MemoryBytes bounds the bucket content in memory. The default is 64 MiB.
	MemoryBytes int64
}

// Engine implements [engine.Engine]. Its sessions implement [engine.Prefetcher].
type Engine struct {
	options       Options
	memory        *semaphore.Weighted
	bucketFetches *semaphore.Weighted
}

// New returns an engine.
func New(options Options) *Engine {
	if options.MemoryBytes <= 0 {
		options.MemoryBytes = defaultMemoryBytes
	}
	return &Engine{options, semaphore.NewWeighted(options.MemoryBytes), semaphore.NewWeighted(maxBucketFetches)}
}

// Open implements [engine.Engine]. It fetches only the state file of start.
func (e *Engine) Open(ctx context.Context, start *chain.Ledger) (engine.Session, error) {
	s := &session{engine: e, closed: position{state: &futureState{ready: make(chan struct{})}}}
	close(s.closed.state.ready)
	if start != nil {
		var err error
		if s.closed.state.value, err = e.fetchState(ctx, start); err != nil {
			return nil, err
		}
		s.closed.ledger, s.closed.hash = start.Sequence, start.Hash
	}
	return s, nil
}

// fetchState returns the canonical state of checkpoint, which has only proven
// fields. Pending merges are cleared, because no hash covers their outputs.
func (e *Engine) fetchState(ctx context.Context, checkpoint *chain.Ledger) (*archive.State, error) {
	data, err := e.options.Source.GetState(ctx, checkpoint)
	if err != nil {
		return nil, fmt.Errorf("fetch state of ledger %d: %w", checkpoint.Sequence, err)
	}
	state, err := archive.VerifyState(data, checkpoint)
	if err != nil {
		return nil, err
	}
	state.NetworkPassphrase = e.options.Passphrase
	state.ClearPendingMerges()
	return state, nil
}

// futureState is the state of a checkpoint. value is set before ready is closed, and is nil before genesis.
type futureState struct {
	ready chan struct{}
	value *archive.State
}

// position is a ledger and the state of the last checkpoint at or below it.
type position struct {
	ledger chain.Sequence
	hash   chain.Hash
	state  *futureState
}

func (p position) isFollowedBy(input []chain.Ledger) bool {
	return input[0].Sequence == p.ledger+1 && input[0].PreviousHash == p.hash
}

// job fetches the batch of one input. batch and err are set when done is closed.
type job struct {
	end    position
	cancel context.CancelFunc
	done   chan struct{}
	batch  chain.Batch
	err    error
}

type session struct {
	engine *Engine
	closed position
	jobs   []*job // consecutive, after closed
}

// Prefetch implements [engine.Prefetcher].
func (s *session) Prefetch(ctx context.Context, input []chain.Ledger) {
	start := s.closed
	if len(s.jobs) > 0 {
		start = s.jobs[len(s.jobs)-1].end
	}
	if len(input) == 0 || len(s.jobs) >= maxPrefetchedInputs || !start.isFollowedBy(input) {
		return
	}
	last := &input[len(input)-1]
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	j := &job{end: position{last.Sequence, last.Hash, start.state}, cancel: cancel, done: make(chan struct{})}
	if last.Sequence.IsCheckpoint() {
		j.end.state = &futureState{ready: make(chan struct{})}
	}
	s.jobs = append(s.jobs, j)
	ledgers := slices.Clone(input)
	go func() {
		defer close(j.done)
		defer cancel()
		j.batch, j.err = s.engine.fetchBatch(ctx, ledgers, start.state, j.end.state)
	}()
}

// Advance implements [engine.Session]. With an error it closes no ledger.
func (s *session) Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error) {
	if len(input) == 0 {
		return chain.Batch{}, nil
	}
	last := &input[len(input)-1]
	if !s.closed.isFollowedBy(input) {
		return chain.Batch{}, fmt.Errorf("ledger %d with previous hash %s does not follow ledger %d with hash %s",
			input[0].Sequence, input[0].PreviousHash, s.closed.ledger, s.closed.hash)
	}
	if len(s.jobs) > 0 && s.jobs[0].end.hash != last.Hash { // The input differs from the announced one.
		s.cancelJobsAbove(0)
	}
	s.cancelJobsAbove(max(horizon, last.Sequence))
	s.Prefetch(ctx, input)
	j := s.jobs[0]
	select {
	case <-j.done:
	case <-ctx.Done():
		return chain.Batch{}, context.Cause(ctx)
	}
	s.jobs = slices.Delete(s.jobs, 0, 1)
	if j.err == nil {
		s.closed = j.end
	}
	return j.batch, j.err
}

// Close implements [engine.Session].
func (s *session) Close() { s.cancelJobsAbove(0) }

func (s *session) cancelJobsAbove(ledger chain.Sequence) {
	index := slices.IndexFunc(s.jobs, func(j *job) bool { return j.end.ledger > ledger })
	if index < 0 {
		return
	}
	for _, j := range s.jobs[index:] {
		j.cancel()
	}
	for _, j := range s.jobs[index:] {
		<-j.done
		j.batch.Snapshot.Release()
	}
	s.jobs = slices.Delete(s.jobs, index, len(s.jobs))
}

// fetchBatch completes ledgers. If they end a checkpoint, it resolves current,
// whose new buckets are those that previous lacks.
func (e *Engine) fetchBatch(ctx context.Context, ledgers []chain.Ledger, previous, current *futureState) (chain.Batch, error) {
	batch := chain.Batch{Ledgers: ledgers}
	last := ledgers[len(ledgers)-1]
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := e.options.Source.GetResults(ctx, ledgers); err != nil {
			return fmt.Errorf("fetch results of ledgers %d..%d: %w", ledgers[0].Sequence, last.Sequence, err)
		}
		return nil
	})
	if last.Sequence.IsCheckpoint() {
		group.Go(func() (err error) {
			if current.value, err = e.fetchState(ctx, &last); err != nil {
				return err
			}
			close(current.ready)
			select {
			case <-previous.ready:
			case <-ctx.Done(): // After a failure of the previous job, Close cancels this one.
				return context.Cause(ctx)
			}
			batch.Snapshot = &chain.Snapshot{State: current.value.Encode()}
			for _, hash := range current.value.ListNewBuckets(previous.value) {
				bucket := &spooledBucket{engine: e, hash: hash}
				batch.Snapshot.NewBuckets = append(batch.Snapshot.NewBuckets, bucket)
				group.Go(func() error { return bucket.fetch(ctx) })
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		batch.Snapshot.Release()
		return chain.Batch{}, err
	}
	return batch, nil
}
