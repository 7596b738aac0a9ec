package query_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/admission"
	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

const testMinLimit = 64

// slowBackend has no transaction. A search takes searchTime on one of two cores, and the hash 1 waits for a quorum instead.
type slowBackend struct {
	query.Backend
	cores      chan struct{}
	searchTime time.Duration
}

func newSlowHandler(searchTime time.Duration, memoryBytes int64) *query.Handler {
	backend := &slowBackend{cores: make(chan struct{}, 2), searchTime: searchTime}
	return query.NewHandler(backend, query.Options{MemoryBytes: memoryBytes, MinConcurrentRequests: testMinLimit})
}

func (*slowBackend) GetLargestLedgerBytes() int64      { return 1 << 20 }
func (*slowBackend) GetReportedLedger() chain.Sequence { return 1 }

func (*slowBackend) GetIdentity() (protocol.Identity, error) {
	return protocol.Identity{Engine: engine.NameReplay}, nil
}

func (b *slowBackend) FindTransaction(ctx context.Context, hash chain.Hash) (*reader.Transaction, error) {
	if hash == (chain.Hash{1}) {
		defer admission.Suspend(ctx)()
		time.Sleep(3 * time.Second)
		return nil, reader.ErrNotFound
	}
	b.cores <- struct{}{}
	time.Sleep(b.searchTime)
	<-b.cores
	return nil, reader.ErrNotFound
}

// findTransaction returns the reply to a lookup, and its latency.
func findTransaction(handler http.Handler, hash chain.Hash) (*httptest.ResponseRecorder, time.Duration) {
	response, start := httptest.NewRecorder(), time.Now()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/v1/transactions/"+hash.String(), nil))
	return response, time.Since(start)
}

func TestOverloadIsRefusedAtOnceAndKeepsTheThroughput(t *testing.T) {
	for _, searchTime := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 2 * time.Second
			handler, capacity := newSlowHandler(searchTime, 128<<20), int(2*duration/searchTime)
			var mutex sync.Mutex
			var clients sync.WaitGroup
			var answerCount int
			for range 4 * capacity {
				clients.Go(func() {
					response, latency := findTransaction(handler, chain.Hash{})
					mutex.Lock()
					defer mutex.Unlock()
					if response.Code == http.StatusNotFound && latency < time.Second {
						answerCount++
					} else if response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" || latency > 0 {
						t.Errorf("expected an answer within 1 s or a refusal at once, actual status %d after %v", response.Code, latency)
					}
				})
				time.Sleep(duration / time.Duration(4*capacity))
			}
			if clients.Wait(); answerCount < capacity {
				t.Errorf("expected at least %d answers, actual %d", capacity, answerCount)
			}
		})
	}
}

func TestRefusedRPCRequestHasStatus503(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newSlowHandler(100*time.Millisecond, 128<<20)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 2 * testMinLimit {
			clients.Go(func() { findTransaction(handler, chain.Hash{}) })
		}
		time.Sleep(time.Second)
		body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"getTransaction","params":{"hash":"%s"}}`, chain.Hash{})
		for body, expected := range map[string]int{body: http.StatusServiceUnavailable, "[" + body + "]": http.StatusOK} {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/rpc", strings.NewReader(body)))
			hasRetryAfter := response.Header().Get("Retry-After") != ""
			hasRPCError := strings.Contains(response.Body.String(), `"unavailable"`)
			if response.Code != expected || hasRetryAfter != (expected != http.StatusOK) || !hasRPCError {
				t.Errorf("%s: expected status %d and an RPC error, actual %d %v %s", body, expected, response.Code, response.Header(), response.Body)
			}
		}
	})
}

func TestRequestsThatWaitForAQuorumDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newSlowHandler(time.Millisecond, 32<<20) // for about 10 requests
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 4 * testMinLimit {
			clients.Go(func() {
				if response, _ := findTransaction(handler, chain.Hash{1}); response.Code != http.StatusNotFound {
					t.Errorf("request that waits for a quorum: expected status 404, actual %d", response.Code)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		if response, latency := findTransaction(handler, chain.Hash{}); response.Code != http.StatusNotFound || latency > time.Millisecond {
			t.Errorf("expected status 404 after 1 ms, actual %d after %v", response.Code, latency)
		}
	})
}
