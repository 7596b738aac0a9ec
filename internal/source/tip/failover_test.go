package tip

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
)

func newClientOf(t testing.TB, handlers ...http.Handler) *Client {
	var urls []string
	for _, handler := range handlers {
		server := bubble.StartServer(t, handler)
		urls = append(urls, server.URL)
	}
	client, err := NewClient(urls...)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// overrideMethod answers calls of method with override, and the others with handler.
func overrideMethod(handler http.Handler, method string, override http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(method)) {
			override(writer, request)
		} else {
			handler.ServeHTTP(writer, request)
		}
	}
}

func TestLongRetryAfterDoesNotBlockACall(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var requestCount atomic.Int32
		limited := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "600")
			writer.WriteHeader(http.StatusTooManyRequests)
		})
		withAlternative, alone := newClientOf(t, limited, openNetwork(t, 100, 100)), newClientOf(t, limited)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for range 3 {
			_, err := withAlternative.GetLedgers(ctx, 90, 1)
			require.NoError(t, err)
			if _, err := alone.GetLedgers(ctx, 90, 1); !errors.Is(err, errRateLimited) || ctx.Err() != nil {
				t.Fatalf("expected an immediate errRateLimited, actual %v", err)
			}
		}
		requireEqual(t, "requests to the limited endpoints", 2, requestCount.Load())
	})
}

func TestAnnouncedLedgerIsFetchedPastALaggingEndpoint(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		var requestCount atomic.Int32
		client := newClientOf(t, overrideMethod(live, rpc.GetLedgersMethodName, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			fmt.Fprint(writer, `{"result":{"oldestLedger":1,"latestLedger":97}}`)
		}), live)
		client.AnnounceLedger(98)
		_, err := client.GetLedgers(t.Context(), 98, 1)
		require.NoError(t, err)
		_, err = client.GetLedgers(t.Context(), 99, 1)
		require.NoError(t, err)
		requireEqual(t, "requests to the lagging endpoint", 1, requestCount.Load())
	})
}

func TestErrorsHideTheURLThatAServerQuotes(t *testing.T) {
	writeRaw := func(format string) func(http.ResponseWriter, string) {
		return func(writer http.ResponseWriter, quotation string) {
			if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
				fmt.Fprintf(connection, format, quotation)
				connection.Close()
			}
		}
	}
	writeBody := func(format string) func(http.ResponseWriter, string) {
		return func(writer http.ResponseWriter, quotation string) { fmt.Fprintf(writer, format, quotation) }
	}
	for name, reply := range map[string]func(http.ResponseWriter, string){
		"RPC error":     writeBody(`{"error":{"code":-32005,"message":%q}}`),
		"health status": writeBody(`{"result":{"status":%q}}`),
		"status line":   writeRaw("%s\r\n\r\n"),
		"location":      writeRaw("HTTP/1.1 307 Moved\r\nLocation: http://[%s\r\n\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					_, _ = io.Copy(io.Discard, request.Body)
					target := request.RequestURI
					_, password, _ := request.BasicAuth()
					reply(writer, strings.Join([]string{
						"quota",
						target,
						url.QueryEscape(target),
						strings.ToUpper(target),
						"key" + target[5:15],
						request.URL.Query().Get("t"),
						password,
						request.Header.Get("Authorization")[6:],
					}, ","))
				}))
				client, err := NewClient(strings.Replace(server.URL, "//", "//jo:pw9@", 1) + "/zq7/lowercaseonlykey?t=kx3%2Bvb8&wj5")
				require.NoError(t, err)
				defer client.Close()
				_, err = client.CheckHealth(t.Context())
				if err == nil || !strings.Contains(err.Error(), "quota") {
					t.Fatalf("expected the server's text, actual %v", err)
				}
				for _, secret := range []string{"pw9", "zq7", "lowercase", "kx3", "vb8", "wj5", "am86chc5"} {
					if strings.Contains(strings.ToLower(err.Error()), secret) {
						t.Errorf("expected no %q, actual %v", secret, err)
					}
				}
			})
		})
	}
}

func TestPassphraseOfASingleEndpointIsCheckedIfItIsOffered(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		for _, test := range []struct {
			status     int
			body       string
			isAccepted bool
		}{
			{http.StatusOK, `{"result":{"passphrase":"expected"}}`, true},
			{http.StatusOK, `{"result":{"passphrase":"other"}}`, false},
			{http.StatusOK, `{"error":{"code":-32601,"message":"method not found"}}`, true},
			{http.StatusForbidden, "", true},
			{http.StatusBadGateway, "", true},
			{http.StatusOK, `{"error":{"code":-32603,"message":"internal error"}}`, true},
		} {
			client := newClientOf(t, overrideMethod(live, rpc.GetNetworkMethodName, func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(test.status)
				fmt.Fprint(writer, test.body)
			}))
			client.RequirePassphrase("expected")
			_, err := client.GetLatestAnchor(t.Context())
			requireEqual(t, fmt.Sprint(test, err), test.isAccepted, err == nil)
		}
	})
}

func TestTricklingReplyIsRacedByTheNextEndpoint(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		client := newClientOf(t, overrideMethod(live, rpc.GetLedgersMethodName, func(writer http.ResponseWriter, request *http.Request) {
			for ; request.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				fmt.Fprint(writer, " ")
				_ = http.NewResponseController(writer).Flush()
			}
		}), live)
		ctx, cancel := context.WithTimeout(t.Context(), staleTimeout+time.Second)
		defer cancel()
		_, err := client.GetLedgers(ctx, 90, 1)
		require.NoError(t, err)
		requireEqual(t, "preferred endpoint", 1, client.preferredIndex)
	})
}

func TestOutageDoesNotSkipThePassphraseCheck(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		for failureCount := range int32(5) {
			var requestCount atomic.Int32
			client := newClientOf(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) <= failureCount {
					writer.WriteHeader(http.StatusBadGateway)
				} else {
					live.ServeHTTP(writer, request)
				}
			}))
			client.RequirePassphrase("another network")
			for range 5 {
				if anchor, err := client.GetLatestAnchor(t.Context()); err == nil {
					t.Fatalf("after %d failed requests: expected an error, actual %v", failureCount, anchor)
				}
			}
		}
	})
}

func TestLateAnswerCountsInTheNextPoll(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		current, release := openNetwork(t, 100, 100), make(chan struct{})
		client := newClientOf(t, overrideMethod(current, rpc.GetLatestLedgerMethodName, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"result":{"id":%q,"sequence":60}}`, strings.Repeat("1", 64))
		}), overrideMethod(current, rpc.GetLatestLedgerMethodName, func(writer http.ResponseWriter, request *http.Request) {
			select {
			case <-release:
				current.ServeHTTP(writer, request)
			case <-request.Context().Done():
			}
		}))
		for range 20 {
			anchor, err := client.GetLatestAnchor(t.Context())
			if require.NoError(t, err); anchor.Ledger == 100 {
				return
			}
			select {
			case release <- struct{}{}: // Only the request of a poll that has returned can receive it.
			default:
			}
		}
		t.Fatal("expected ledger 100 of the slow endpoint, actual 60")
	})
}

func TestFlappingEndpointDoesNotSkipThePassphraseCheck(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		for _, status := range []int{http.StatusBadGateway, http.StatusNotFound} {
			for _, pattern := range []string{"FS", "FFS", "FSFFS", "FFFS"} { // F fails, and S succeeds.
				var requestCount atomic.Int32
				client := newClientOf(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if pattern[int(requestCount.Add(1)-1)%len(pattern)] == 'F' {
						writer.WriteHeader(status)
					} else {
						live.ServeHTTP(writer, request)
					}
				}))
				client.RequirePassphrase("another network")
				for range 8 {
					if anchor, err := client.GetLatestAnchor(t.Context()); err == nil {
						t.Fatalf("status %d in the pattern %s: expected an error, actual %v", status, pattern, anchor)
					}
				}
			}
		}
	})
}

func TestLastingFailureOfASecondEndpointIsListed(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		var isRepaired atomic.Bool
		client := newClientOf(t, live, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isRepaired.Load() {
				live.ServeHTTP(writer, request)
			} else {
				writer.WriteHeader(http.StatusUnauthorized)
			}
		}))
		for _, expected := range []int{1, 0} {
			testutil.WaitUntil(t, fmt.Sprint(expected, " failures are listed"), func() bool {
				_, err := client.GetLatestAnchor(t.Context())
				return err == nil && len(client.ListFailures(time.Now().Add(staleTimeout))) == expected
			})
			isRepaired.Store(true)
		}
	})
}

func TestEndpointWithoutGetNetworkIsUsedUnlessASiblingContradictsIt(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		live := openNetwork(t, 100, 100)
		restricted := overrideMethod(live, rpc.GetNetworkMethodName, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, `{"error":{"code":-32601,"message":"method not found"}}`)
		})
		down := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
		newOtherChain := func(latest int) http.HandlerFunc {
			return func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(writer, `{"result":{"id":%q,"sequence":%d,"oldestLedger":%[2]d,"latestLedger":%[2]d}}`, strings.Repeat("1", 64), latest)
			}
		}
		for name, test := range map[string]struct {
			first, second http.Handler
			isUsed        bool
		}{
			"beside a complete endpoint": {restricted, live, true},
			"beside another without it":  {restricted, restricted, true},
			"beside one that is down":    {restricted, down, true},
			"another chain below":        {newOtherChain(90), live, false},
			"another chain far above":    {newOtherChain(9000), live, false},
		} {
			client := newClientOf(t, test.first, test.second)
			err := client.checkNetwork(t.Context(), client.endpoints[0])
			requireEqual(t, fmt.Sprint(name, ": ", err), test.isUsed, err == nil)
		}
	})
}
