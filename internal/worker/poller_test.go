package worker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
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

func TestPollerSkipsNothingWhileEveryPageIsRefused(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte("getLatestLedger")) {
			fmt.Fprintf(response, `{"result":{"id":"%064x","sequence":100}}`, 1)
			return
		}
		if bytes.Contains(body, []byte(`"startLedger":90,`)) && requestCount.Add(1) == 2 {
			cancel()
		}
		fmt.Fprint(response, `{"error":{"code":-32603,"message":"the queue is full"}}`)
	}))
	t.Cleanup(server.Close)
	client, err := tip.NewClient(server.URL)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	p := &poller{lease: &lease{node: &node{}, worker: &worker{}}, failingSince: time.Now().Add(-2 * belowWindowRetryTimeout)}
	p.lease.node.network.Store(client)
	p.pollLedgers(ctx, 90)
	requireEqual(t, "requests for ledger 90", 2, requestCount.Load())
}

func TestFollowerEndsAfterASkipToTheWindowOfAnotherChain(t *testing.T) {
	f := newFixture(t, 300)
	live := f.startNetwork(0)
	var wasMisrouted atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("getLedgers")) && !wasMisrouted.Swap(true) {
			fmt.Fprint(response, `{"result":{"ledgers":[],"oldestLedger":8000,"latestLedger":9000}}`)
		} else {
			live.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	f.settings.NetworkURLs = []string{server.URL}
	f.startWorker()
	requireEqual(t, "party", protocol.PartyTrust, f.waitForResult(f.assignFollow(256), protocol.OutcomeLocalError).Party)
}
