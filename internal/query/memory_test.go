package query_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
)

// growingLedgersBackend states that its ledgers are small until clientCount requests read one, and then that they are large.
type growingLedgersBackend struct {
	query.Backend
	clientCount           int32
	readCount             atomic.Int32
	runningCount, maximum atomic.Int32
	isGrown               chan struct{}
}

func (b *growingLedgersBackend) GetLargestLedgerBytes() int64 {
	if b.readCount.Load() < b.clientCount {
		return 1
	}
	return 4 << 20
}

func (b *growingLedgersBackend) ReadLedger(ctx context.Context, sequence chain.Sequence) (*reader.Ledger, error) {
	if b.readCount.Add(1) <= b.clientCount {
		<-b.isGrown
	} else {
		b.maximum.Store(max(b.maximum.Load(), b.runningCount.Add(1)))
		time.Sleep(5 * time.Millisecond)
		b.runningCount.Add(-1)
	}
	return b.Backend.ReadLedger(ctx, sequence)
}

func TestHistoryRequestsStayWithinTheBudgetWhenLedgersExceedTheirEstimate(t *testing.T) {
	t.Parallel()
	backend := &growingLedgersBackend{clientCount: 32, isGrown: make(chan struct{})}
	// The budget is below the cost of one request for large ledgers, which reads 16 at once.
	node := startNode(t, nodeOptions{Options: query.Options{MemoryBytes: 64 << 20, RequestTimeout: time.Minute}, wrapBackend: func(inner query.Backend) query.Backend {
		backend.Backend = inner
		return backend
	}})
	var clients sync.WaitGroup
	for range backend.clientCount {
		clients.Go(func() {
			response, err := node.client.Get(node.url + "/v1/accounts/" + node.getRootAddress() + "/transactions?limit=200")
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
				t.Errorf("expected status 200, actual %d: %s", response.StatusCode, body)
			}
		})
	}
	testutil.WaitUntil(t, "every request reads its first ledger", func() bool { return backend.readCount.Load() >= backend.clientCount })
	close(backend.isGrown)
	if clients.Wait(); backend.maximum.Load() < 1 || backend.maximum.Load() > 16 {
		t.Errorf("expected the 1 to 16 reads of one request at once, actual %d", backend.maximum.Load())
	}
}
