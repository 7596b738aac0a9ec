package tip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
)

// newTestRelay returns a relay for which handler serves every address.
func newTestRelay(t *bubble.T, handler http.HandlerFunc) Relay {
	server := bubble.StartServer(t, handler)
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return t.Dial(ctx, network, server.Listener.Addr().String())
	}}
	return func(ctx context.Context, request *RelayRequest) (*RelayReply, error) {
		return SendRelayed(ctx, transport, request)
	}
}

func abortRequest(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestRelayReplacesAFailingRoute(t *testing.T) {
	t.Parallel()
	for name, direct := range map[string]http.HandlerFunc{
		"closed":    abortRequest,
		"forbidden": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) },
		"silent": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				client, _ := newTestClient(t, direct)
				client.endpoints[0].stallTimeout = time.Minute
				client.SetRelays([]Relay{newTestRelay(t, abortRequest), newTestRelay(t, func(writer http.ResponseWriter, request *http.Request) {
					_, password, _ := request.BasicAuth()
					fmt.Fprintf(writer, `{"result":{"passphrase":"%s %s"}}`, password, request.URL)
				})})
				actual, err := client.GetPassphrase(t.Context())
				require.NoError(t, err)
				requireEqual(t, "credentials at the endpoint", "secret /secret?key=secret", actual)
			})
		})
	}
}

func TestFailureOfEveryRouteGivesTheDirectError(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		client, _ := newTestClient(
			t,
			http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }),
		)
		client.SetRelays([]Relay{newTestRelay(t, abortRequest)})
		if _, err := client.GetPassphrase(t.Context()); err == nil || !strings.Contains(err.Error(), "HTTP status 502") {
			t.Fatalf("expected HTTP status 502, actual %v", err)
		}
	})
}

func TestRelayIsNotUsedAfterARateLimit(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		client, _ := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "60")
			writer.WriteHeader(http.StatusTooManyRequests)
		}))
		client.SetRelays([]Relay{newTestRelay(t, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, `{"result":{"passphrase":"test"}}`)
		})})
		if _, err := client.GetPassphrase(t.Context()); !errors.Is(err, errRateLimited) {
			t.Fatalf("expected %v, actual %v", errRateLimited, err)
		}
	})
}
