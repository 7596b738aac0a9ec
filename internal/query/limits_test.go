package query_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// blockedAuditBackend is a synced node whose audit report never ends.
type blockedAuditBackend struct{ query.Backend }

func (blockedAuditBackend) WriteAuditReport(ctx context.Context, _ io.Writer) error {
	<-ctx.Done()
	return ctx.Err()
}

func (blockedAuditBackend) GetStatus(context.Context) (*protocol.Status, error) {
	return &protocol.Status{}, nil
}

func (blockedAuditBackend) GetWatermark(context.Context) (protocol.WatermarkReply, error) {
	return protocol.WatermarkReply{State: protocol.StateSynced, Watermark: chain.Watermark{Ledger: 63}}, nil
}

func (blockedAuditBackend) FindHistoryEnd(context.Context) (reader.HistoryEnd, error) {
	return reader.HistoryEnd{Watermark: chain.Watermark{Ledger: 63}}, nil
}

func (b blockedAuditBackend) GetCondition(ctx context.Context) (protocol.WatermarkReply, error) {
	return b.GetWatermark(ctx)
}

func serveRequest(ctx context.Context, handler http.Handler, method, path, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body)))
	return recorder
}

func TestStatusAndProbesAnswerWhileQueriesHoldAllMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := query.NewHandler(blockedAuditBackend{}, query.Options{MemoryBytes: 64 << 10})
		ctx, cancel := context.WithCancel(t.Context())
		for range 3 {
			go serveRequest(ctx, handler, http.MethodGet, "/v1/audit", "")
		}
		synctest.Wait()
		for _, path := range []string{"/v1/status", "/readyz"} {
			if reply := serveRequest(ctx, handler, http.MethodGet, path, ""); reply.Code != http.StatusOK {
				t.Errorf("GET %s: expected status 200, actual %d: %s", path, reply.Code, reply.Body)
			}
		}
		if reply := serveRequest(ctx, handler, http.MethodPost, "/rpc", `{"jsonrpc":"2.0","id":1,"method":"getHealth","params":{}}`); !strings.Contains(reply.Body.String(), `"healthy"`) {
			t.Errorf("getHealth: expected healthy, actual %s", reply.Body)
		}
		cancel()
		time.Sleep(time.Second)
	})
}
