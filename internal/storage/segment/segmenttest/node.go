package segmenttest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// NewStatus returns the status of a node with one replica that has stitched c up to watermark.
func (c *Chain) NewStatus(watermark chain.Sequence) *protocol.Status {
	return &protocol.Status{
		Watermark: watermark, HeaderHash: c.GetLedger(watermark).Hash, StateHash: c.GetLedger(watermark).StateHash,
		ContentDigest: c.ComputeContentDigest(watermark), Replicas: 1, Identity: protocol.Identity{SegmentSize: chain.CheckpointLedgers},
	}
}

// StartNode serves status and the headers of c as a node does, and every other
// path from handler, until the test ends.
func (c *Chain) StartNode(t testing.TB, status *protocol.Status, handler http.Handler) *nodeclient.Client {
	t.Helper()
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) })
	mux.HandleFunc("/v1/ledgers/{sequence}", func(writer http.ResponseWriter, request *http.Request) {
		number, _ := strconv.Atoi(request.PathValue("sequence"))
		sequence := chain.Sequence(number)
		if sequence > status.Watermark {
			writer.WriteHeader(http.StatusConflict)
			return
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"header_xdr": c.GetLedger(sequence).Header, "content_digest": c.ComputeContentDigest(sequence)})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	client, err := nodeclient.New(server.URL, "")
	require.NoError(t, err)
	return client
}
