package reader

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
)

// A scan reads batches that grow between these sizes, so that a short scan
// decompresses little and a long one makes few calls.
const (
	minBatchBytes = 32 << 10
	maxBatchBytes = 1 << 20
)

// compressionRatio is the usual size of ledgers over that of their blocks.
const compressionRatio = 11

// Ledger is a stitched ledger. It is immutable and shared with the cache.
type Ledger struct {
	chain.Ledger
	segment.Summary

	transactions atomic.Pointer[[]ledgerview.Transaction] // set on first use
	// events has an element for each transaction; it and each element are set on first use.
	events atomic.Pointer[[]atomic.Pointer[[]byte]]
}

func newLedger(stored *segment.LocatedLedger) *Ledger {
	ledger := &Ledger{Ledger: stored.Ledger, Summary: stored.Summary}
	if located := stored.Located; located != nil {
		ledger.transactions.Store(&located)
	} else {
		ledger.detachFromBlock()
	}
	return ledger
}

// GetTransactions returns the transactions in apply order. They are located
// once and shared, so the caller must not modify them.
func (l *Ledger) GetTransactions(networkID chain.Hash) ([]ledgerview.Transaction, error) {
	if cached := l.transactions.Load(); cached != nil {
		return *cached, nil
	}
	transactions, err := ledgerview.GetTransactions(&l.Ledger, networkID)
	if err == nil {
		l.transactions.Store(&transactions)
	}
	return transactions, err
}

// GetEncodedEvents returns the result of encode for the transaction with index, and keeps it as long as the ledger is cached.
func (l *Ledger) GetEncodedEvents(index int, encode func() ([]byte, error)) ([]byte, error) {
	if l.events.Load() == nil {
		l.events.CompareAndSwap(nil, new(make([]atomic.Pointer[[]byte], archive.CountResults(l.Results))))
	}
	slot := &(*l.events.Load())[index]
	if cached := slot.Load(); cached != nil {
		return *cached, nil
	}
	encoded, err := encode()
	if err == nil {
		slot.Store(&encoded)
	}
	return encoded, err
}

type readLedgersRequest struct {
	Range chain.Range
	// TargetBytes ends the reply, which has at least the first ledger.
	TargetBytes int
}

// prepareRead returns the part of the request's range that source has, and starts its disk reads.
func (request *readLedgersRequest) prepareRead(source *segment.Reader) chain.Range {
	ledgers := chain.Range{First: request.Range.First, Last: min(request.Range.Last, source.Info().Receipt.Range.Last)}
	if request.TargetBytes > minBatchBytes { // a smaller batch is one block
		source.PrefetchLedgers(ledgers, int64(request.TargetBytes/compressionRatio))
	}
	return ledgers
}

// Ledgers travel between stores compressed, and only the store that serves them decompresses and caches them.
var readLedgersOperation = operation[readLedgersRequest, segment.EncodedLedgers]{"ReadEncodedLedgers", execution.readEncodedLedgers}

func (e execution) readEncodedLedgers(request *readLedgersRequest) (encoded *segment.EncodedLedgers, err error) {
	err = e.segments.ReadInScope(segmentstore.ScopeStitched, request.Range.First, func(source *segment.Reader) (err error) {
		encoded, err = source.ReadEncodedLedgers(request.prepareRead(source), request.TargetBytes)
		return err
	})
	return encoded, err
}

// readBatch returns a prefix of the range that is not empty, from this store or another.
func (r *Reader) readBatch(ctx context.Context, request *readLedgersRequest) (ledgers []*Ledger, err error) {
	local, err := r.getLocal()
	if err != nil {
		return nil, err
	}
	if ledgers, err = (execution{ctx: ctx, reader: r, localStore: local}).readLedgers(request); err == nil {
		return ledgers, nil
	}
	cache := r.getCache()
	encoded, err := readLedgersOperation.route(ctx, r, request.Range.First, request)
	if err != nil {
		return nil, err
	}
	err = encoded.VisitLedgers(func(stored *segment.LocatedLedger) bool {
		ledgers = append(ledgers, newLedger(stored))
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("%w: decode ledgers %s: %w", ErrUnavailable, request.Range, err)
	}
	r.cacheLedgers(cache, ledgers)
	return ledgers, nil
}

// readLedgers returns a prefix of the range, from the cache or from one segment.
func (e execution) readLedgers(request *readLedgersRequest) ([]*Ledger, error) {
	var ledgers []*Ledger
	var sizeBytes int
	cache := e.reader.getCache()
	needsMore := func() bool {
		return len(ledgers) == 0 || (len(ledgers) < request.Range.Count() && sizeBytes < request.TargetBytes)
	}
	for needsMore() {
		cached := cache.get(request.Range.First + chain.Sequence(len(ledgers)))
		if cached == nil {
			break
		}
		ledgers, sizeBytes = append(ledgers, cached), sizeBytes+cached.getSizeBytes()
	}
	if len(ledgers) > 0 {
		return ledgers, nil
	}
	err := e.segments.ReadInScope(segmentstore.ScopeStitched, request.Range.First, func(source *segment.Reader) error {
		ledgers, sizeBytes = nil, 0
		return source.VisitLedgers(request.prepareRead(source), func(stored *segment.LocatedLedger) bool {
			ledgers = append(ledgers, newLedger(stored))
			sizeBytes += ledgers[len(ledgers)-1].getSizeBytes()
			return needsMore()
		})
	})
	if err != nil {
		return nil, err
	}
	e.reader.cacheLedgers(cache, ledgers)
	return ledgers, nil
}

func (r *Reader) cacheLedgers(cache *ledgerCache, ledgers []*Ledger) {
	for _, ledger := range ledgers {
		if ledger.Sequence <= r.GetReportedLedger() {
			cache.add(ledger)
		}
	}
}

// ReadLedger returns a ledger at or below the watermark.
func (r *Reader) ReadLedger(ctx context.Context, sequence chain.Sequence) (ledger *Ledger, err error) {
	for ledger, err = range r.ReadLedgers(ctx, chain.Range{First: sequence, Last: sequence}) {
		break
	}
	return ledger, err
}

// ReadLedgers yields ledgers in ascending order, and ends after yielding an
// error. It reads lazily, but the whole range must be at or below the watermark.
func (r *Reader) ReadLedgers(ctx context.Context, ledgers chain.Range) iter.Seq2[*Ledger, error] {
	return r.scanLedgers(ctx, ledgers, minBatchBytes)
}

// ReadAllLedgers is ReadLedgers for a caller that expects to need the whole range.
func (r *Reader) ReadAllLedgers(ctx context.Context, ledgers chain.Range) iter.Seq2[*Ledger, error] {
	return r.scanLedgers(ctx, ledgers, maxBatchBytes)
}

func (r *Reader) scanLedgers(ctx context.Context, ledgers chain.Range, firstBatchBytes int) iter.Seq2[*Ledger, error] {
	return func(yield func(*Ledger, error) bool) {
		err := r.CheckSynced(ctx, ledgers.Last)
		if ledgers.First == 0 {
			err = fmt.Errorf("ledger 0 is %w: genesis is ledger 1", ErrNotFound)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		remaining := ledgers
		for targetBytes := firstBatchBytes; remaining.Count() > 0; targetBytes = min(2*targetBytes, maxBatchBytes) {
			batch, err := r.readBatch(ctx, &readLedgersRequest{Range: remaining, TargetBytes: targetBytes})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, ledger := range batch {
				if !yield(ledger, nil) {
					return
				}
			}
			remaining.First += chain.Sequence(len(batch))
		}
	}
}

// GetContentDigest returns the content digest as of ledger.
func (r *Reader) GetContentDigest(ctx context.Context, ledger *Ledger) (chain.Hash, error) {
	previous, err := r.readCheckpointDigest(ctx, ledger.Sequence.CheckpointIndex()-1)
	if err != nil {
		return chain.Hash{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return chain.ComputeContentDigest(previous, ledger.RunningDigest), nil
}

type findTimeRequest struct {
	Ledger      chain.Sequence // selects the segment
	UnixSeconds int64
}

type findTimeReply struct {
	Range  chain.Range    // of the segment
	Ledger chain.Sequence // its last ledger that closed at or before the time, or 0
}

var findTimeOperation = operation[findTimeRequest, findTimeReply]{"FindTime", execution.findTime}

func (e execution) findTime(request *findTimeRequest) (*findTimeReply, error) {
	var reply findTimeReply
	return &reply, e.segments.ReadInScope(segmentstore.ScopeStitched, request.Ledger, func(source *segment.Reader) (err error) {
		reply.Range = source.Info().Receipt.Range
		reply.Ledger, err = source.FindLedgerByTime(request.UnixSeconds)
		return err
	})
}

// probeTime searches the segment in the middle of ledgers or, if that has no copy, another one.
func (r *Reader) probeTime(ctx context.Context, ledgers chain.Range, unixSeconds int64) (reply *findTimeReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	span := ledgers.Last - ledgers.First
	for _, offset := range slices.Compact([]chain.Sequence{span / 2, span - span/4, span / 4, span, 0}) {
		request := &findTimeRequest{Ledger: ledgers.First + offset, UnixSeconds: unixSeconds}
		if reply, err = findTimeOperation.route(ctx, r, request.Ledger, request); err == nil || ctx.Err() != nil {
			break
		}
	}
	return reply, err
}

// FindLedgerByTime returns the last ledger at or below last that closed at or
// before unixSeconds, or 0 if there is none. It bisects over segments.
func (r *Reader) FindLedgerByTime(ctx context.Context, unixSeconds int64, last chain.Sequence) (chain.Sequence, error) {
	if err := r.CheckSynced(ctx, last); err != nil {
		return 0, err
	}
	// The result is in low..high.
	low, high := chain.Sequence(0), last
	for low < high {
		reply, err := r.probeTime(ctx, chain.Range{First: low + 1, Last: high}, unixSeconds)
		switch {
		case err != nil:
			return 0, err
		case reply.Ledger == 0:
			high = reply.Range.First - 1
		case reply.Ledger < reply.Range.Last:
			return min(reply.Ledger, last), nil
		default:
			low = min(reply.Ledger, high)
		}
	}
	return low, nil
}
