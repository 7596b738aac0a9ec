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
	"ledgersync/internal/stellar/ledgerview"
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

func (b *growingLedgersBackend) ReadExcerpt(ctx context.Context, sequence chain.Sequence, selection ledgerview.Selection) (
	*reader.Excerpt, error,
) {
	if b.readCount.Add(1) <= b.clientCount {
		<-b.isGrown
	} else {
		b.maximum.Store(max(b.maximum.Load(), b.runningCount.Add(1)))
		time.Sleep(5 * time.Millisecond)
		b.runningCount.Add(-1)
	}
	return b.Backend.ReadExcerpt(ctx, sequence, selection)
}

// The test is not parallel: its requests run in turn, so the last one waits for the sum of their scheduling delays.
func TestHistoryRequestsStayWithinTheBudgetWhenLedgersExceedTheirEstimate(t *testing.T) {
	backend := &growingLedgersBackend{clientCount: 32, isGrown: make(chan struct{})}
	// The budget is below the cost of one request for large ledgers, which reads 16 at once.
	options := query.Options{MemoryBytes: 64 << 20, RequestTimeout: testutil.WaitTimeout}
	node := startNode(t, nodeOptions{Options: options, wrapBackend: func(inner query.Backend) query.Backend {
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

// blockingBackend states that its ledgers are large, and blocks the first ReadExcerpt until release is closed.
type blockingBackend struct {
	query.Backend
	isBlocked atomic.Bool
	release   chan struct{}
}

func (b *blockingBackend) GetLargestLedgerBytes() int64 { return 10 << 20 }

func (b *blockingBackend) ReadExcerpt(ctx context.Context, sequence chain.Sequence, selection ledgerview.Selection) (
	*reader.Excerpt, error,
) {
	if !b.isBlocked.Swap(true) {
		<-b.release
	}
	return b.Backend.ReadExcerpt(ctx, sequence, selection)
}

func TestOneRequestForLargeLedgersExcludesNoAccountQuery(t *testing.T) {
	t.Parallel()
	backend := &blockingBackend{release: make(chan struct{})}
	node := startNode(t, nodeOptions{Options: query.Options{MemoryBytes: 128 << 20}, wrapBackend: func(inner query.Backend) query.Backend {
		backend.Backend = inner
		return backend
	}})
	path := "/v1/accounts/" + node.getRootAddress()
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(backend.release)
	clients.Go(func() {
		if response, err := node.client.Get(node.url + path + "/transactions?limit=1"); err == nil {
			response.Body.Close()
		}
	})
	testutil.WaitUntil(t, "the first request reads a ledger", backend.isBlocked.Load)
	for _, suffix := range []string{"", "/transactions?limit=20", "/statement?limit=20"} {
		if response := node.sendRequest(http.MethodGet, path+suffix, ""); response.statusCode != http.StatusOK {
			t.Fatalf("%s: expected status 200, actual %d: %s", path+suffix, response.statusCode, response.body)
		}
	}
}
