package coordinator

import (
	"fmt"
	"net/http"
	"testing"
)

func TestLeaderReachesTheNetworkThroughAnotherCoordinator(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := startTestNode(t, 3, 3)
		url := n.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Via") == "" { // The request is the leader's own.
				panic(http.ErrAbortHandler)
			}
			fmt.Fprintf(writer, `{"result":{"passphrase":%q,"id":"%s","sequence":575}}`, testIdentity.Passphrase, newTrueAnchor(575).Hash)
		})
		n.setNetwork(url)
		n.waitForTarget(575)
	})
}
