package tip

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
)

// interceptPages returns live with the calls of getLedgers passed to intercept, which may answer one and then returns true.
func interceptPages(live http.Handler, intercept func(http.ResponseWriter, *http.Request, rpc.GetLedgersRequest) bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var call struct{ Params rpc.GetLedgersRequest }
		if json.Unmarshal(body, &call) != nil || call.Params.Pagination == nil || !intercept(writer, request, call.Params) {
			request.Body = io.NopCloser(bytes.NewReader(body))
			live.ServeHTTP(writer, request)
		}
	}
}

func TestPageShrinksOnAnyFailureAndGrowsAgain(t *testing.T) {
	writeError := func(code int) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"error":{"code":%d,"message":"busy"}}`, code)
		}
	}
	for name, fail := range map[string]http.HandlerFunc{
		"gateway timeout": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGatewayTimeout) },
		"lost connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"internal error":  writeError(-32603),
		"refusal":         writeError(-32000),
		"timeout":         func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) { requirePageShrinksAndGrows(t, openNetwork(t, 200, 200), fail) })
		})
	}
}

// requirePageShrinksAndGrows checks the page sizes of a client of live, while fail answers the requests for large pages and afterwards.
func requirePageShrinksAndGrows(t testing.TB, live http.Handler, fail http.HandlerFunc) {
	var maxLimit, failureCount atomic.Int64
	client, _ := newTestClient(
		t,
		interceptPages(live, func(writer http.ResponseWriter, request *http.Request, call rpc.GetLedgersRequest) bool {
			if int64(call.Pagination.Limit) <= maxLimit.Load() {
				return false
			}
			failureCount.Add(1)
			fail(writer, request)
			return true
		}),
	)
	getLargestPage := func(callCount int) (largest int) {
		for range callCount {
			ledgers, _ := client.GetLedgers(t.Context(), 10, 32)
			largest = max(largest, len(ledgers))
		}
		return largest
	}
	maxLimit.Store(5)
	requireEqual(t, "page size while large pages fail", 4, getLargestPage(40))
	if count := failureCount.Load(); count > 3+3 {
		t.Errorf("expected 3 failures to shrink the page and at most 3 failed probes, actual %d", count)
	}
	maxLimit.Store(200)
	requireEqual(t, "page size afterwards", 32, getLargestPage(40))
}

func TestFailureBelowTheStatedWindowIsNotDefinite(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 200, 100)
		for code, isDefinite := range map[int]bool{-32603: false, -32001: false, -32600: true} {
			client, _ := newTestClient(t, interceptPages(live, func(writer http.ResponseWriter, _ *http.Request, call rpc.GetLedgersRequest) bool {
				if call.StartLedger > 100 && call.StartLedger <= 200 {
					return false
				}
				fmt.Fprintf(writer, `{"error":{"code":%d,"message":"failed"}}`, code)
				return true
			}))
			_, err := client.GetLedgers(t.Context(), 201, 16)
			if outside, isOutside := errors.AsType[*OutOfWindowError](err); !isOutside || outside.Cause != nil {
				t.Errorf("code %d for a ledger that has not closed: expected a definite OutOfWindowError, actual %v", code, err)
			}
			ledgers, err := client.GetLedgers(t.Context(), 150, 16)
			require.NoError(t, err)
			requireEqual(t, "page size after a poll", 16, len(ledgers))
			_, err = client.GetLedgers(t.Context(), 50, 16)
			if outside, isOutside := errors.AsType[*OutOfWindowError](err); !isOutside || (outside.Cause == nil) != isDefinite {
				t.Errorf("code %d: expected an OutOfWindowError with isDefinite=%v, actual %v", code, isDefinite, err)
			}
		}
	})
}

func TestHistoryIsReadFromAnEndpointWithALateFirstByte(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		delayPage := func(http.ResponseWriter, *http.Request, rpc.GetLedgersRequest) bool {
			time.Sleep(30 * time.Second)
			return false
		}
		client, _ := newTestClient(t, interceptPages(openNetwork(t, 200, 200), delayPage))
		ledgers, err := client.GetHistoricalLedgers(t.Context(), 10, 8)
		require.NoError(t, err)
		requireEqual(t, "ledger count", 8, len(ledgers))
	})
}
