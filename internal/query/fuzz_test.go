package query_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzRequest covers the parsers of paths, parameters, cursors and JSON-RPC messages.
func FuzzRequest(f *testing.F) {
	const account = "v1/accounts/GAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAWHF"
	for _, path := range []string{
		"v1/ledgers/100", "v1/transactions/" + string(bytes.Repeat([]byte("ab"), 32)), account + "?ledger=100", account + "?at=2015-10-01T00:00:00Z",
		account + "/transactions?cursor=429496733696&limit=5&order=desc&from_ledger=2", "archive/ledger/00/00/00/ledger-0000003f.xdr.gz",
	} {
		f.Add(path, []byte(nil))
	}
	for _, body := range []string{
		`{"jsonrpc": "2.0", "id": 1, "method": "getLedgers", "params": {"startLedger": 2, "pagination": {"limit": 2}}}`,
		`[{"jsonrpc": "2.0", "id": "a", "method": "getTransactions", "params": {"pagination": {"cursor": "429496733697", "limit": 2}}}]`,
		`{"jsonrpc": "2.0", "id": 1, "method": "getLedgerEntries", "params": {"keys": ["AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=="]}}`,
	} {
		f.Add("rpc", []byte(body))
	}
	node := startNode(f, nodeOptions{})
	f.Fuzz(func(t *testing.T, path string, body []byte) {
		method := http.MethodGet
		if len(body) > 0 {
			method = http.MethodPost
		}
		request, err := http.NewRequestWithContext(t.Context(), method, node.url+"/"+path, bytes.NewReader(body))
		if err != nil || len(path) > 8<<10 || len(body) > 64<<10 {
			return
		}
		response, err := node.client.Transport.RoundTrip(request) // A panic closes the connection.
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode == http.StatusInternalServerError || bytes.Contains(content, []byte(`"code":-32603`)) {
			t.Errorf("%s /%s: expected no internal error, actual %d %.300s, %v", method, path, response.StatusCode, content, err)
		}
	})
}
