package datalake

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// minSwitchDelay is how long the batches of a checkpoint may take before a much faster source is asked for all of them.
// A source with little bandwidth answers a single request nearly as soon as the others.
const minSwitchDelay = httpclient.StallTimeout / 20

// fillLedgers fetches the first batch of ledgers, and then the others in parallel, from one source unless that fails or is late.
// A repair finds the stitched meta of a checkpoint only if its source changed a few times. batchSize and only are as in request.
func (s *Source) fillLedgers(ctx context.Context, ledgers []chain.Ledger, batchSize uint32, only string, preferred *member) error {
	if len(ledgers) == 0 {
		return nil
	}
	var filledCount int
	first := request{ledgers: getFirstBatch(ledgers, batchSize), batchSize: batchSize, only: only, preferred: preferred}
	first.accept = func(extracted []chain.Ledger) error {
		filledCount = copy(ledgers, extracted)
		return nil
	}
	served, err := s.fetch(ctx, first)
	remaining := ledgers[filledCount:]
	switch {
	case err != nil || len(remaining) == 0:
		return err
	case served.isNetwork:
		return s.fillBatches(ctx, remaining, served.getBatchSize(), only, nil)
	case only != "":
		return s.fillBatches(ctx, remaining, served.getBatchSize(), only, served)
	case preferred == nil:
		served = s.findFasterMember(served, false)
	}
	for delay := minSwitchDelay; served != nil; delay *= 2 { // Each switch doubles the delay, so that some attempt finishes.
		served, err = s.fillUnlessSlow(ctx, remaining, served, preferred != nil, delay)
	}
	return err
}

// fillBatches fetches each batch of ledgers in parallel.
func (s *Source) fillBatches(ctx context.Context, ledgers []chain.Ledger, batchSize uint32, only string, preferred *member) error {
	group, ctx := errgroup.WithContext(ctx)
	if fetchCount, isLimited := ctx.Value(fetchLimitKey{}).(int); isLimited {
		group.SetLimit(fetchCount)
	}
	for len(ledgers) > 0 {
		part := getFirstBatch(ledgers, batchSize)
		ledgers = ledgers[len(part):]
		group.Go(func() error { return s.fillLedgers(ctx, part, batchSize, only, preferred) })
	}
	return group.Wait()
}

// fillUnlessSlow is fillBatches from preferred. If another source proves much faster after delay, it stops and returns that one.
// avoidsGaps is that of findFasterMember.
func (s *Source) fillUnlessSlow(
	ctx context.Context, ledgers []chain.Ledger, preferred *member, avoidsGaps bool, delay time.Duration,
) (faster *member, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for faster == nil && wait.Sleep(ctx, delay) {
			if other := s.findFasterMember(preferred, avoidsGaps); other != preferred {
				faster = other
				cancel()
			}
		}
	})
	err := s.fillBatches(ctx, ledgers, preferred.getBatchSize(), "", preferred)
	cancel()
	if monitor.Wait(); err == nil {
		return nil, nil
	}
	return faster, err
}

// findFasterMember returns a much faster source with the batches of served, or else served. One request may go to a slow source by chance
// or after a failure, but that must not send the rest of its checkpoint there.
// avoidsGaps is for a fetch that must have no further change of source.
func (s *Source) findFasterMember(served *member, avoidsGaps bool) *member {
	members := *s.members.Load()
	name := s.pool.FindFasterObjectMirror(served.name, func(name string) bool {
		other := members[name]
		isSimilar := other != nil && !other.isNetwork && other.getBatchSize() == served.getBatchSize()
		return isSimilar && (!avoidsGaps || !other.hasRecentGap())
	})
	return cmp.Or(members[name], served)
}

// getFirstBatch returns the leading ledgers that share a batch of batchSize, or all if that is 0.
func getFirstBatch(ledgers []chain.Ledger, batchSize uint32) []chain.Ledger {
	if batchSize == 0 {
		return ledgers
	}
	return ledgers[:min(len(ledgers), int(sep54.AlignRange(ledgers[0].Sequence, batchSize).Last-ledgers[0].Sequence)+1)]
}
