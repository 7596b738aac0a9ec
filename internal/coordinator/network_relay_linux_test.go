package coordinator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestLeaderReachesTheNetworkThroughAnotherCoordinator(t *testing.T) {
	n, _, _ := newReplicatedNode(t, 3)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Via") == "" { // The request is the leader's own.
			panic(http.ErrAbortHandler)
		}
		fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":575}}`, testIdentity.Passphrase, newTrueAnchor(575).Hash)
	}))
	t.Cleanup(server.Close)
	n.setNetwork(server.URL)
	n.waitForTarget(575)
}
