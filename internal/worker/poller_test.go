package worker

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"ledgersync/internal/stellar/archive"
)

func TestFollowerRetriesAnInternalErrorBelowTheStatedWindow(t *testing.T) {
	f := newFixture(t, 300)
	local, whole := f.startNetwork(64), f.startNetwork(300)
	var failureCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch request.Body = io.NopCloser(bytes.NewReader(body)); {
		case bytes.Contains(body, []byte(`"startLedger":300,`)):
			local.ServeHTTP(response, request)
		case bytes.Contains(body, []byte(`"startLedger":127,`)) && failureCount.Add(1) <= 3:
			fmt.Fprint(response, `{"error":{"code":-32603,"message":"error fetching ledgers from the data store"}}`)
		default:
			whole.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	f.settings.NetworkURLs = []string{server.URL}
	f.removeFile(archive.CategoryTransactions, 191) // Only the endpoint has these ledgers.
	f.startWorker()
	f.waitForUploaded(f.assignFollow(128), 300)
}
