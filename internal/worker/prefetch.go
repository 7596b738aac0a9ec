package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// The window is the number of checkpoints that are fetched ahead of the engine.
// It is what the engine took during the last prefetchHorizon, so it doubles
// with each round trip while latency limits replay, and a split wastes at most
// that much time's worth of bytes. See journal/worker-pipeline.md.
const (
	prefetchHorizon   = time.Second
	minWindow         = 2
	maxWindow         = 256
	initialWindow     = 4
	smallWindowBytes  = 512 << 10 // a window of this size is always allowed
	bytesPerOperation = 320       // in a transactions file, roughly
	metaSizeFactor    = 6         // the size of a ledger with meta over that of its transactions, roughly
)

// No checkpoint is fetched ahead of one that exceeds the heap over largeCheckpointDivisor. The segment writer still holds the one before it.
// Above the heap over oversizedCheckpointDivisor, the next fetch also waits until the writer has released it.
const (
	largeCheckpointDivisor     = 12
	oversizedCheckpointDivisor = 8
)

// prefetchedCheckpoint is the input of one checkpoint. Its results are set when done is closed.
type prefetchedCheckpoint struct {
	anchor chain.Anchor
	cancel context.CancelFunc
	// admit lets the fetch proceed without a reservation, because the engine needs it next.
	admit context.CancelFunc
	// reserved is closed once the fetch has its reservation, is admitted without one, or has failed.
	reserved chan struct{}
	done     chan struct{}

	ledgers       []chain.Ledger
	err           error
	budget        *byteBudget // of reservedBytes
	reservedBytes int64
	// estimatedBytes is the size that its headers suggest.
	estimatedBytes int64
}

// releaseBytes ends the reservation of c, which is done. A nil c is allowed.
func (c *prefetchedCheckpoint) releaseBytes() {
	if c != nil {
		c.budget.releaseBytes(c.reservedBytes)
	}
}

// sizeSample is the estimated and the actual size of one checkpoint.
type sizeSample struct{ estimatedBytes, actualBytes int64 }

// correctEstimate scales estimatedBytes by the error of s, which may be nil. The fees of contract
// calls and of surge pricing suggest hundreds of times the actual size, which would leave one fetch in flight.
func (s *sizeSample) correctEstimate(estimatedBytes int64) int64 {
	if s == nil || s.estimatedBytes < smallWindowBytes {
		return estimatedBytes
	}
	scaledBytes := int64(float64(estimatedBytes) * float64(s.actualBytes) / float64(s.estimatedBytes))
	return min(max(scaledBytes, s.actualBytes), estimatedBytes)
}

// prefetcher fetches anchored checkpoints concurrently and returns them in order. It belongs to one goroutine.
type prefetcher struct {
	lease     *lease
	budget    *byteBudget
	anchors   []chain.Anchor // of the checkpoints not started yet
	window    []*prefetchedCheckpoint
	takeTimes []time.Time // within prefetchHorizon
	// windowSize is the number of checkpoints that the engine's rate calls for. After prepareAhead, window has more.
	windowSize int
	// taken is the reservation that the last taken checkpoint keeps, because the next one does not fit beside it, or nil.
	taken    *prefetchedCheckpoint
	releases sync.WaitGroup
	// lastTaken is nil before the first checkpoint is taken. The fetches read it.
	lastTaken atomic.Pointer[sizeSample]
}

// startPrefetcher starts to fetch the checkpoint of each anchor, up to that anchor.
func startPrefetcher(l *lease, anchors []chain.Anchor, budget *byteBudget) *prefetcher {
	p := &prefetcher{lease: l, budget: budget, anchors: anchors, windowSize: initialWindow}
	p.fillWindow(initialWindow)
	return p
}

func (p *prefetcher) fillWindow(size int) {
	for len(p.window) < size && len(p.anchors) > 0 {
		ctx, cancel := context.WithCancel(p.lease.ctx)
		admissionContext, admit := context.WithCancel(ctx)
		checkpoint := &prefetchedCheckpoint{anchor: p.anchors[0], budget: p.budget, cancel: cancel, admit: admit}
		checkpoint.reserved, checkpoint.done = make(chan struct{}), make(chan struct{})
		var previousReserved <-chan struct{}
		if len(p.window) > 0 {
			previousReserved = p.window[len(p.window)-1].reserved
		}
		p.anchors, p.window = p.anchors[1:], append(p.window, checkpoint)
		go func() {
			defer close(checkpoint.done)
			markReserved := sync.OnceFunc(func() { close(checkpoint.reserved) })
			defer markReserved()
			checkpoint.ledgers, checkpoint.err = p.lease.fetchInput(ctx, checkpoint.anchor, func(sizeBytes int64) {
				checkpoint.estimatedBytes = sizeBytes
				checkpoint.reservedBytes = p.reserveInOrder(admissionContext, previousReserved, p.lastTaken.Load().correctEstimate(sizeBytes))
				markReserved()
			})
		}()
	}
}

// reserveInOrder returns the amount to release. If two checkpoints of sizeBytes exceed the budget, it first waits for
// previousReserved, which may be nil. A later one would otherwise take the budget of the one that is admitted without it.
func (p *prefetcher) reserveInOrder(admissionContext context.Context, previousReserved <-chan struct{}, sizeBytes int64) int64 {
	if previousReserved != nil && 2*sizeBytes > p.budget.capacityBytes {
		select {
		case <-previousReserved:
		case <-admissionContext.Done():
		}
	}
	reservedBytes := p.budget.reserveBytes(admissionContext, sizeBytes)
	if cappedBytes := min(sizeBytes, p.budget.capacityBytes); reservedBytes == 0 && p.budget.tryReserveBytes(cappedBytes) {
		return cappedBytes
	}
	return reservedBytes
}

// takeCheckpoint returns the next checkpoint, which must start at or below
// end. It abandons the checkpoints above end. With an error it may return a prefix, as fetchInput does.
func (p *prefetcher) takeCheckpoint(end chain.Sequence) ([]chain.Ledger, error) {
	p.dropAbove(end)
	p.releaseTakenBytes()
	p.fillWindow(1)
	next := p.window[0]
	next.admit()
	<-next.done
	p.window[0], p.window = nil, p.window[1:]
	next.cancel()
	p.lastTaken.Store(&sizeSample{next.estimatedBytes, countBytes(next.ledgers)})
	if next.err == nil && countBytes(next.ledgers) > p.lease.worker.memory.heapBytes/largeCheckpointDivisor {
		p.taken = &prefetchedCheckpoint{budget: next.budget, reservedBytes: next.reservedBytes}
		return next.ledgers, nil
	}
	next.releaseBytes()
	if next.err != nil {
		return next.ledgers, next.err
	}
	now := time.Now()
	for p.takeTimes = append(p.takeTimes, now); now.Sub(p.takeTimes[0]) > prefetchHorizon; {
		p.takeTimes = p.takeTimes[1:]
	}
	p.windowSize = min(max(minWindow+len(p.takeTimes), int(smallWindowBytes/countBytes(next.ledgers))), maxWindow)
	p.fillWindow(p.windowSize)
	if len(p.window) > 0 {
		p.window[0].admit()
	}
	return next.ledgers, nil
}

// isLastOversized reports whether the last taken checkpoint must have left the segment writer before the next is fetched.
func (p *prefetcher) isLastOversized() bool {
	last := p.lastTaken.Load()
	return last != nil && last.actualBytes > p.lease.worker.memory.heapBytes/oversizedCheckpointDivisor
}

func (p *prefetcher) releaseTakenBytes() {
	p.taken.releaseBytes()
	p.taken = nil
}

// iterateReady yields the next checkpoints as far as they have arrived, without taking them.
// It ends at windowSize, since the entries that all prepared checkpoints read would not fit in the engine's cache.
func (p *prefetcher) iterateReady(yield func([]chain.Ledger) bool) {
	for _, checkpoint := range p.window[:min(len(p.window), p.windowSize)] {
		select {
		case <-checkpoint.done:
			if checkpoint.err != nil || !yield(checkpoint.ledgers) {
				return
			}
		default:
			return
		}
	}
}

func (p *prefetcher) dropAbove(end chain.Sequence) {
	isAbove := func(anchor chain.Anchor) bool { return anchor.Ledger.CheckpointRange().First > end }
	for len(p.anchors) > 0 && isAbove(p.anchors[len(p.anchors)-1]) {
		p.anchors = p.anchors[:len(p.anchors)-1]
	}
	for len(p.window) > 0 && isAbove(p.window[len(p.window)-1].anchor) {
		dropped := p.window[len(p.window)-1]
		p.window[len(p.window)-1], p.window = nil, p.window[:len(p.window)-1]
		dropped.cancel()
		p.releases.Go(func() {
			<-dropped.done
			dropped.releaseBytes()
		})
	}
}

// stop abandons every fetch and waits for them. It may be called again.
func (p *prefetcher) stop() {
	p.dropAbove(0)
	p.releaseTakenBytes()
	p.releases.Wait()
}

// fetchInput returns the engine input of the checkpoint of anchor, up to anchor. With an *archive.UnreadableLedgerError
// it returns the ledgers before that one. It calls reserve with the estimated size before it fetches transactions.
func (l *lease) fetchInput(ctx context.Context, anchor chain.Anchor, reserve func(sizeBytes int64)) ([]chain.Ledger, error) {
	ledgers, err := l.node.source.getHeaders(ctx, anchor)
	if err != nil {
		return nil, err
	}
	prover, isProver := l.node.engine.(*meta.Engine)
	needsMeta := isProver && prover.NeedsMeta(ledgers)
	sizeBytes, fillFromMirrors := estimateInputBytes(ledgers), l.node.source.pool.GetTransactions
	if needsMeta {
		fillFromMirrors = l.fetchMeta
	} else if isProver && prover.NeedsMeta(ledgers[len(ledgers)-1:]) {
		fillFromMirrors = l.fetchUpgradeCheckpoint
	}
	if needsMeta || len(l.CloneSources) > 0 {
		sizeBytes *= metaSizeFactor
	}
	reserve(sizeBytes)
	ledgers, err = fetchReadablePrefix(ledgers, func(headers []chain.Ledger) ([]chain.Ledger, error) {
		return l.fetchLedgerContent(ctx, headers, needsMeta, fillFromMirrors)
	})
	return ledgers, wrapPartError(err, protocol.Part{Kind: protocol.PartContent, Anchor: anchor})
}

// fetchReadablePrefix returns the result of fetch for the longest prefix of headers that this build can read.
// If that is not all of them, the error is an *archive.UnreadableLedgerError. After any other error there are no ledgers.
func fetchReadablePrefix(headers []chain.Ledger, fetch func([]chain.Ledger) ([]chain.Ledger, error)) (_ []chain.Ledger, endErr error) {
	for index := range headers {
		if _, err := archive.ParseHeader(headers[index].Header); err != nil { // An anchored header fails only in an unknown form.
			endErr = &archive.UnreadableLedgerError{Ledger: headers[index].Sequence, Cause: err}
			headers = headers[:index]
			break
		}
	}
	for len(headers) > 0 {
		ledgers, err := fetch(headers)
		if err == nil {
			return ledgers, endErr
		}
		unreadable := archive.FindUnreadableLedger(err)
		if unreadable == nil {
			return nil, err
		}
		endErr = unreadable
		headers = headers[:min(max(int(unreadable.Ledger)-int(headers[0].Sequence), 0), len(headers)-1)]
	}
	return nil, endErr
}

// estimateInputBytes estimates the size of ledgers with their transactions from the growth of the fee pool.
func estimateInputBytes(ledgers []chain.Ledger) int64 {
	// Verified headers parse.
	first, _ := archive.ParseHeader(ledgers[0].Header)
	last, _ := archive.ParseHeader(ledgers[len(ledgers)-1].Header)
	operationCount := min(max(last.FeePool-first.FeePool, 0)/max(int64(last.BaseFee), 1), archive.MaxCheckpointFileBytes)
	return countBytes(ledgers) + operationCount*bytesPerOperation
}
