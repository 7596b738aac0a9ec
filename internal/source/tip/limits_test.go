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

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
)

func openNetwork(t testing.TB, ledgerCount chain.Sequence, retentionLedgers int) *network.Network {
	live, err := network.Open(
		t.Context(),
		network.Options{Directory: generatortest.Generate(t, ledgerCount, 1).Directory, RetentionLedgers: retentionLedgers},
	)
	require.NoError(t, err)
	t.Cleanup(func() { live.Close() })
	return live
}

func TestPageLimitOfTheEndpointIsLearned(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 200, 200)
		for message, expectedCount := range map[string]int{"limit must not exceed 20": 20, "page too large": 16} {
			var refusalCount atomic.Int32
			client, _ := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				var call struct{ Params rpc.GetLedgersRequest }
				if json.Unmarshal(body, &call) == nil && call.Params.Pagination != nil && call.Params.Pagination.Limit > 20 {
					refusalCount.Add(1)
					fmt.Fprintf(writer, `{"error":{"code":-32600,"message":%q}}`, message)
					return
				}
				request.Body = io.NopCloser(bytes.NewReader(body))
				live.ServeHTTP(writer, request)
			}))
			for range 3 {
				ledgers, err := client.GetLedgers(t.Context(), 10, 32)
				require.NoError(t, err)
				requireEqual(t, "ledger count", expectedCount, len(ledgers))
			}
			requireEqual(t, "refusal count", 1, refusalCount.Load())
			requireEqual(t, "latest seen", 200, client.GetLatestSeen())
		}
	})
}

func TestRetryAfterDelaysEveryRequest(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		var refusalTime atomic.Pointer[time.Time]
		client, _ := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if refusalTime.CompareAndSwap(nil, new(time.Now())) {
				writer.Header().Set("Retry-After", "2")
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			if elapsed := time.Since(*refusalTime.Load()); elapsed < 2*time.Second {
				t.Errorf("expected no request within 2 s, actual one after %v", elapsed)
			}
			live.ServeHTTP(writer, request)
		}))
		requireEqual(t, "poll interval before", 0, client.GetMinPollInterval())
		anchor, err := client.GetLatestAnchor(t.Context())
		require.NoError(t, err)
		requireEqual(t, "latest ledger", 100, anchor.Ledger)
		requireEqual(t, "poll interval afterwards", limitedPollInterval, client.GetMinPollInterval())
	})
}

func TestSeveralEndpointsCoverForEachOther(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var urls []string
		otherNetwork := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"result":{"passphrase":"other","id":"%064x","sequence":999}}`, 1)
		})
		// Generated chains of different lengths have different passphrases.
		renameNetwork := func(live *network.Network) http.HandlerFunc {
			return func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(rpc.GetNetworkMethodName)) {
					fmt.Fprint(writer, `{"result":{"passphrase":"expected"}}`)
				} else {
					live.ServeHTTP(writer, request)
				}
			}
		}
		shorter, longer := renameNetwork(openNetwork(t, 100, 100)), renameNetwork(openNetwork(t, 200, 64))
		for _, handler := range []http.Handler{http.NotFoundHandler(), otherNetwork, shorter, longer} {
			server := bubble.StartServer(t, handler)
			urls = append(urls, server.URL)
		}
		client, err := NewClient(urls...)
		require.NoError(t, err)
		defer client.Close()
		if _, err := client.GetPassphrase(t.Context()); !errors.As(err, new(*MixedNetworksError)) {
			t.Fatalf("passphrase: expected a MixedNetworksError, actual %v", err)
		}
		client.RequirePassphrase("expected")

		anchor, err := client.GetLatestAnchor(t.Context())
		require.NoError(t, err)
		requireEqual(t, "latest ledger", 200, anchor.Ledger)
		for _, first := range []chain.Sequence{195, 50, 200} { // each is in one window only
			ledgers, err := client.GetLedgers(t.Context(), first, 1)
			require.NoError(t, err)
			requireEqual(t, "ledger", first, ledgers[0].Sequence)
		}
		if _, err := client.GetLedgers(t.Context(), 201, 1); !errors.As(err, new(*OutOfWindowError)) {
			t.Fatalf("ledger 201: expected an OutOfWindowError, actual %v", err)
		}
	})
}

func TestHealthIsTheEndpointsOwnStatement(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		for body, expected := range map[string]struct {
			ledger      chain.Sequence
			isUnhealthy bool
		}{
			`{"result":{"status":"healthy","latestLedger":7}}`:                          {ledger: 7},
			fmt.Sprintf(`{"result":{"status":"healthy","id":"%064x","sequence":9}}`, 1): {ledger: 9},
			`{"result":{"latestLedger":7}}`:                                             {},
			`{"result":{"status":"syncing","latestLedger":7}}`:                          {isUnhealthy: true},
			`{"error":{"code":-32601,"message":"method not found"}}`:                    {},
			`{"error":{"code":-32603,"message":"latency is too high"}}`:                 {isUnhealthy: true},
		} {
			client, _ := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }))
			ledger, err := client.CheckHealth(t.Context())
			requireEqual(t, body, expected.ledger, ledger)
			requireEqual(t, body, []bool{expected.isUnhealthy, expected.isUnhealthy}, []bool{err != nil, errors.As(err, new(*UnhealthyError))})
		}
	})
}
