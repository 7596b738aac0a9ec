package coordinator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// fakeEndpoint is a Stellar RPC server for the ledgers of listReceipts.
type fakeEndpoint struct {
	latest      atomic.Uint32
	serveHealth atomic.Pointer[http.HandlerFunc]
}

func (e *fakeEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var call struct{ Method string }
	_ = json.NewDecoder(request.Body).Decode(&call)
	if call.Method == "getHealth" {
		(*e.serveHealth.Load())(writer, request)
		return
	}
	latest := chain.Sequence(e.latest.Load())
	fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":%d}}`, testIdentity.Passphrase, newBoundary(latest).HeaderHash, latest)
}

func newHealthHandler(statusCode int, body string) *http.HandlerFunc {
	return new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, body)
	}))
}

func TestNoEndpointEndsAColdStart(t *testing.T) {
	for name, serveHealth := range map[string]*http.HandlerFunc{
		"no getHealth":           newHealthHandler(http.StatusOK, `{"error":{"code":-32601,"message":"method not found"}}`),
		"HTTP error":             newHealthHandler(http.StatusServiceUnavailable, "lagging"),
		"no status":              newHealthHandler(http.StatusOK, `{"result":{}}`),
		"unhealthy":              newHealthHandler(http.StatusOK, `{"error":{"code":-32603,"message":"latency is too high"}}`),
		"healthy and lagging":    newHealthHandler(http.StatusOK, `{"result":{"status":"healthy","latestLedger":63}}`),
		"healthy at a later one": newHealthHandler(http.StatusOK, `{"result":{"status":"healthy","latestLedger":127}}`),
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			upload(listReceipts(0, 1), stores...)
			stores[2].waitForWatermark(127)
			stopStores(stores[2])
			stores[0].wipeDisk()
			stores[1].wipeDisk()

			endpoint := new(fakeEndpoint)
			endpoint.latest.Store(63)
			endpoint.serveHealth.Store(serveHealth)
			n.options.NetworkURLs, n.options.TrustedHashes = []string{n.startServer(endpoint.ServeHTTP)}, n.options.TrustedHashes[:1]
			n.options.MinSettingsRevision = 100
			n.restartEmpty()
			upload(listReceipts(0, 0), stores[:2]...)
			startStores(stores[:2]...)
			n.requireUnavailable(lateDuration, "store-c")

			endpoint.latest.Store(127)
			endpoint.serveHealth.Store(newHealthHandler(http.StatusOK, `{"result":{"status":"healthy","latestLedger":127}}`))
			upload(listReceipts(1, 1), stores[:2]...)
			n.requireUnavailable(0, "store-c")
			stores[2].start()
			n.requireWatermark(127)
		})
	}
}

// The connected majority is at the highest trusted hash, which the absent stores have passed.
func TestOutdatedStoresAtTheTargetDoNotEndAColdStart(t *testing.T) {
	for _, name := range []string{"rolled back", "drained"} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 3)
			outdated := stores[:2]
			upload(listReceipts(0, 0), stores...)
			n.waitForWatermark(63)
			oldDisks := []storeDisk{stores[0].copyDisk(), stores[1].copyDisk()}
			current := stores
			if name == "drained" {
				current = []*fakeStore{stores[2], n.startStore("store-d"), n.startStore("store-e")}
				n.addStore("store-d")
				n.addStore("store-e")
				n.waitForMembers("store-a", "store-b", "store-c", "store-d", "store-e")
				n.stopStoresInTurn(outdated...)
				for _, store := range outdated { // The copy on store-c may have been deleted as a surplus one.
					require.NoError(t, n.administer(protocol.AdminRequest{DrainStore: store.hello.Name, DiscardsLastCopies: true}))
				}
			}
			upload(listReceipts(0, 1), current...)
			n.waitForWatermark(127)

			stopStores(current...)
			for index, store := range outdated {
				store.storeDisk = oldDisks[index]
			}
			n.options.TrustedHashes = n.options.TrustedHashes[:1]
			n.restartEmpty()
			startStores(outdated...)
			n.requireUnavailable(quietDuration, "store-c")
			startStores(slices.DeleteFunc(slices.Clone(current), func(store *fakeStore) bool { return slices.Contains(outdated, store) })...)
			n.requireWatermark(127)
		})
	}
}
