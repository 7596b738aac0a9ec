package query_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/query"
)

func TestOversizedBatchIsRefusedBeforeItsElementsAreParsed(t *testing.T) {
	handler, body := query.NewHandler(blockedAuditBackend{}, query.Options{}), "["+strings.Repeat("{},", 50_000)+"{}]"
	var reply string
	allocationCount := testing.AllocsPerRun(1, func() { reply = serveRequest(t.Context(), handler, http.MethodPost, "/rpc", body).Body.String() })
	if !strings.Contains(reply, "expected 1 to 100") || allocationCount > 25_000 {
		t.Errorf("expected a refusal without an allocation for each element, actual %.0f allocations and %s", allocationCount, reply)
	}
}

// stalledBody counts its first read, which blocks until ctx ends.
type stalledBody struct {
	ctx       context.Context
	readCount *atomic.Int32
}

func (b stalledBody) Read([]byte) (int, error) {
	b.readCount.Add(1)
	<-b.ctx.Done()
	return 0, b.ctx.Err()
}

func TestLargeRPCBodiesAreReadWithinABudgetThatSmallOnesBypass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, prefix := query.NewHandler(blockedAuditBackend{}, query.Options{}), strings.Repeat(" ", query.PageBytes+1)
		ctx, cancel := context.WithCancel(t.Context())
		var readCount atomic.Int32
		for range 200 {
			body := io.MultiReader(strings.NewReader(prefix), stalledBody{ctx, &readCount})
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/rpc", body))
		}
		if synctest.Wait(); readCount.Load() < 1 || readCount.Load() > 129 {
			t.Errorf("expected 1 to 129 bodies beyond their first page, actual %d", readCount.Load())
		}
		if reply := serveRequest(ctx, handler, http.MethodPost, "/rpc", `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`); !strings.Contains(reply.Body.String(), `"healthy"`) {
			t.Errorf("getHealth: expected healthy, actual %s", reply.Body)
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestSlowReadersHoldNoGrantForTheirBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := query.NewHandler(blockedAuditBackend{}, query.Options{})
		body := strings.Repeat(" ", 500<<10) + `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`
		for range 140 {
			go readSlowly(handler, httptest.NewRequest(http.MethodPost, "/rpc", strings.NewReader(body)), func() { <-t.Context().Done() })
			synctest.Wait()
		}
		if reply := serveRequest(t.Context(), handler, http.MethodPost, "/rpc", body); !strings.Contains(reply.Body.String(), `"healthy"`) {
			t.Errorf("getHealth: expected healthy, actual %s", reply.Body)
		}
	})
}

func TestSmallBodiesWithoutALengthDoNotAbortEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := query.NewHandler(blockedAuditBackend{}, query.Options{})
		for range 64 {
			body, sender := io.Pipe()
			go func() {
				_, _ = io.WriteString(sender, strings.Repeat(" ", 12<<10))
				time.Sleep(2 * time.Second)
				_, _ = io.WriteString(sender, `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`)
				_ = sender.Close()
			}()
			go func() {
				reply := httptest.NewRecorder()
				if handler.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/rpc", body)); !strings.Contains(reply.Body.String(), `"healthy"`) {
					t.Errorf("getHealth: expected healthy, actual %s", reply.Body)
				}
			}()
		}
		time.Sleep(time.Minute)
	})
}

func TestStalledBalanceBodiesHoldNoQueryMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount = 24
		handler := query.NewHandler(removedLinesBackend{}, query.Options{MemoryBytes: 128 << 20})
		ctx, cancel := context.WithCancel(t.Context())
		var readCount atomic.Int32
		for range senderCount {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/balances", stalledBody{ctx, &readCount}))
		}
		// The query memory admits only a few such requests.
		if synctest.Wait(); readCount.Load() != senderCount {
			t.Errorf("expected %d requests that wait for their bodies and none for memory, actual %d", senderCount, readCount.Load())
		}
		cancel()
		time.Sleep(time.Second)
	})
}
