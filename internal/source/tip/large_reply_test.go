package tip

import (
	"net/http"
	"testing"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/testutil/bubble"
)

func TestLedgerThatTakesLongToEncodeIsReadAfterRetries(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		delayPage := func(http.ResponseWriter, *http.Request, rpc.GetLedgersRequest) bool {
			time.Sleep(3 * defaultStallTimeout)
			return false
		}
		client, _ := newTestClient(t, interceptPages(openNetwork(t, 200, 200), delayPage))
		for attempt := 1; attempt <= 3; attempt++ {
			_, err := client.GetLedgers(t.Context(), 100, 1)
			requireEqual(t, "success", attempt == 3, err == nil)
		}
	})
}
