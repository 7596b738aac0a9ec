package discovery

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
)

func TestEndpointThatLimitsOnlyGetNetworkSuppliesAnAnchor(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if body, _ := io.ReadAll(request.Body); bytes.Contains(body, []byte("getNetwork")) {
				writer.Header().Set("Retry-After", "1")
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			fmt.Fprintf(writer, `{"result":{"id":"%s","sequence":511}}`, chain.Hash{1})
		}))
		finder := new(passphraseFinder)
		if _, isDown, err := finder.askNetwork(t.Context(), []string{server.URL}); isDown || len(finder.prover.anchors) != 1 {
			t.Errorf("expected one anchor, actual %v, isDown=%t and error %v", finder.prover.anchors, isDown, err)
		}
	})
}
