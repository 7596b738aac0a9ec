package tip

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
)

func TestUnhealthyEndpointDisputesOnlyItsOwnTip(t *testing.T) {
	const unhealthyReply = `{"error":{"code":-32603,"message":"latency is too high"}}`
	bubble.Run(t, func(t *bubble.T) {
		startEndpoint := func(ledger int, healthReply *atomic.Value) string {
			return bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if body, _ := io.ReadAll(request.Body); !strings.Contains(string(body), "getHealth") {
					fmt.Fprintf(writer, `{"result":{"passphrase":"test","id":"%064x","sequence":%d}}`, ledger, ledger)
				} else if reply := healthReply.Load(); reply != "" {
					fmt.Fprint(writer, reply)
				} else {
					writer.WriteHeader(http.StatusBadGateway)
				}
			})).URL
		}
		var currentReply, laggingReply atomic.Value
		currentReply.Store("")
		laggingReply.Store(unhealthyReply)
		client, err := NewClient(startEndpoint(9, &currentReply), startEndpoint(7, &laggingReply))
		require.NoError(t, err)
		defer client.Close()
		pollTip := func() {
			_, err := client.GetLatestAnchor(t.Context())
			require.NoError(t, err)
		}
		isUnhealthy := func() bool {
			_, err := client.CheckHealth(t.Context())
			return errors.As(err, new(*UnhealthyError))
		}
		pollTip()
		require.False(t, isUnhealthy(), "the tip is from the endpoint whose getHealth failed")
		time.Sleep(staleTimeout)
		require.True(t, isUnhealthy(), "that endpoint has given no recent tip")
		pollTip()
		currentReply.Store(unhealthyReply)
		require.True(t, isUnhealthy())
		currentReply.Store("")
		require.True(t, isUnhealthy(), "a failed call does not revoke a statement")
	})
}
