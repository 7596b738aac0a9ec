package generator

import (
	"context"
	"sync"

	"ledgersync/internal/engine/replay"
)

// preloadedBatchCount is the number of batches whose entries are read while an earlier one is closed.
const preloadedBatchCount = 8

// queuedBatch is a result of batchSource.receiveBatch.
type queuedBatch struct {
	ledgers []signedLedger
	err     error
	// preloaded is closed once the proposals have their Preload. It is nil if they get none.
	preloaded chan struct{}
}

// batchQueue receives batches ahead of the closer, and reads their entries from the buckets on other goroutines.
// Its methods belong to the closer's goroutine.
type batchQueue struct {
	received chan queuedBatch
	// preloading precedes the elements of received.
	preloading []queuedBatch
	cancel     context.CancelFunc
	group      sync.WaitGroup
}

// startBatchQueue returns the only caller of source.receiveBatch. The caller closes it.
func startBatchQueue(source batchSource) *batchQueue {
	ctx, cancel := context.WithCancel(context.Background())
	q := &batchQueue{received: make(chan queuedBatch, preloadedBatchCount), cancel: cancel}
	q.group.Go(func() {
		for batch := (queuedBatch{}); batch.err == nil; {
			batch.ledgers, batch.err = source.receiveBatch(ctx)
			sendUntilDone(ctx, q.received, batch)
		}
	})
	return q
}

// takeBatch returns the next batch, and starts to preload those that have arrived after it.
func (q *batchQueue) takeBatch(ctx context.Context, source stateSource) ([]signedLedger, error) {
	var next queuedBatch
	if len(q.preloading) > 0 {
		next, q.preloading[0] = q.preloading[0], queuedBatch{}
		q.preloading = q.preloading[1:]
	} else {
		select {
		case next = <-q.received:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for len(q.preloading) < preloadedBatchCount && len(q.received) > 0 {
		batch, preloader := <-q.received, source.NewPreloader()
		batch.preloaded = make(chan struct{})
		q.preloading = append(q.preloading, batch)
		q.group.Go(func() {
			defer close(batch.preloaded)
			defer preloader.Close()
			preloadLedgers(preloader, batch.ledgers)
		})
	}
	if next.preloaded != nil {
		<-next.preloaded
	}
	return next.ledgers, next.err
}

func preloadLedgers(preloader *replay.Preloader, ledgers []signedLedger) {
	for index := range ledgers {
		ledger := &ledgers[index]
		replay.SortForSet(ledger.proposal.Transactions)
		preloader.AddTransactions(ledger.proposal.Transactions)
		ledger.calls.AddReads(preloader)
		ledger.proposal.Preload = preloader.ReadEntries()
	}
}

func (q *batchQueue) close() {
	q.cancel()
	q.group.Wait()
}
