package tip

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
)

func TestEndpointIsRefusedOnlyWhileItLeadsToAnotherNetwork(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		passphrase, err := newClientOf(t, live).GetPassphrase(t.Context())
		require.NoError(t, err)
		for name, call := range map[string]func(*Client) error{
			"latest ledger": func(client *Client) error { _, err := client.GetLatestAnchor(t.Context()); return err },
			"anchor":        func(client *Client) error { _, err := client.GetAnchor(t.Context(), 63); return err },
		} {
			for foreignLatest, foreignPage := range map[int]string{9000: `[{"hash":"` + strings.Repeat("1", 64) + `","sequence":63}]`, 20: "[]"} {
				var isMisrouted atomic.Bool
				client := newClientOf(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if !isMisrouted.Load() {
						live.ServeHTTP(writer, request)
						return
					}
					fmt.Fprintf(
						writer,
						`{"result":{"passphrase":"other","id":%q,"sequence":%d,"oldestLedger":1,"latestLedger":%[2]d,"ledgers":%s}}`,
						strings.Repeat("1", 64),
						foreignLatest,
						foreignPage,
					)
				}))
				client.RequirePassphrase(passphrase)
				for step, expectsRefusal := range []bool{true, false, true, true, false} {
					isMisrouted.Store(expectsRefusal)
					if err := call(client); expectsRefusal && !errors.As(err, new(*MixedNetworksError)) || !expectsRefusal && err != nil {
						t.Errorf("%s, foreign tip %d, step %d: expected refusal=%t, actual %v", name, foreignLatest, step, expectsRefusal, err)
					}
				}
				requireEqual(t, "newest ledger", 100, client.GetLatestSeen())
			}
		}
	})
}

func TestEndpointOfAnotherNetworkStaysRefusedWithoutGetNetwork(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		var requestCount atomic.Int32
		client := newClientOf(t, overrideMethod(live, "getNetwork", func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				live.ServeHTTP(writer, request)
			} else {
				fmt.Fprint(writer, `{"error":{"code":-32601,"message":"method not found"}}`)
			}
		}))
		client.RequirePassphrase("another network")
		for range 3 {
			if _, err := client.GetLatestAnchor(t.Context()); !errors.As(err, new(*MixedNetworksError)) {
				t.Fatalf("expected a MixedNetworksError, actual %v", err)
			}
		}
	})
}

func TestLatestSeenFallsAfterAForeignTip(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var latest atomic.Uint32
		client := newClientOf(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"result":{"passphrase":"same","id":%q,"sequence":%d}}`, strings.Repeat("1", 64), latest.Load())
		}))
		client.RequirePassphrase("same")
		for _, expected := range []uint32{100, 9000, 101} {
			latest.Store(expected)
			_, err := client.GetLatestAnchor(t.Context())
			require.NoError(t, err)
			requireEqual(t, "newest ledger", expected, uint32(client.GetLatestSeen()))
		}
	})
}

func TestEndpointThatLimitsOnlyGetNetworkIsFollowed(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		client := newClientOf(t, overrideMethod(openNetwork(t, 100, 100), "getNetwork", func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusTooManyRequests)
		}))
		client.RequirePassphrase("any network")
		latest, err := client.GetLatestAnchor(t.Context())
		require.NoError(t, err)
		requireEqual(t, "newest ledger", 100, latest.Ledger)
	})
}

func TestRateLimitOfSeveralMethodsDoesNotSkipThePassphrase(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		limitRequests := func(isLimited func(requestCount int32) bool) http.HandlerFunc {
			var requestCount atomic.Int32
			return func(writer http.ResponseWriter, request *http.Request) {
				if isLimited(requestCount.Add(1)) {
					writer.WriteHeader(http.StatusTooManyRequests)
				} else {
					live.ServeHTTP(writer, request)
				}
			}
		}
		client := newClientOf(t, overrideMethod(limitRequests(func(count int32) bool { return count == 1 }),
			"getNetwork", limitRequests(func(count int32) bool { return count <= maxPassphraseFailures })))
		client.RequirePassphrase("another network")
		if _, err := client.GetLatestAnchor(t.Context()); !errors.As(err, new(*MixedNetworksError)) {
			t.Fatalf("expected a MixedNetworksError, actual %v", err)
		}
	})
}
