package query_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// findLinkedLedger returns the last ledger with transactions whose header has protocolVersion.
func findLinkedLedger(t testing.TB, linked *testChain, protocolVersion uint32) (found chain.Sequence) {
	for _, ledger := range linked.Ledgers {
		header, err := archive.ParseHeader(ledger.Header)
		if require.NoError(t, err); header.Version == protocolVersion && ledger.Results != nil {
			found = ledger.Sequence
		}
	}
	return found
}

func TestEveryRouteServesTheMetaVersionOfTheProtocol(t *testing.T) {
	t.Parallel()
	linked, _ := linkRealLedgers(t)
	lastOf22 := findLinkedLedger(t, linked, 22)
	for name, test := range map[string]struct {
		sequence        chain.Sequence
		expectedVersion int32
	}{"protocol 22": {lastOf22, 3}, "the upgrade to 23": {lastOf22 + 1, 3}, "protocol 23": {lastOf22 + 2, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(t, nodeOptions{source: linked, watermark: test.sequence})
			for route, encoded := range readLedgerMetaOfEveryRoute(t, node, test.sequence) {
				var meta xdr.LedgerCloseMeta
				require.NoError(t, xdr.SafeUnmarshalBase64(encoded, &meta))
				if actual := meta.TxApplyProcessing(0).V; actual != test.expectedVersion || meta.V != actual-2 {
					t.Errorf("%s: expected TransactionMeta V%d, actual V%d in LedgerCloseMeta V%d", route, test.expectedVersion, actual, meta.V)
				}
			}
			for route, encoded := range readTransactionMetaOfEveryRoute(t, node, test.sequence) {
				var meta xdr.TransactionMeta
				if require.NoError(t, xdr.SafeUnmarshalBase64(encoded, &meta)); meta.V != test.expectedVersion {
					t.Errorf("%s: expected TransactionMeta V%d, actual V%d", route, test.expectedVersion, meta.V)
				}
			}
			for _, method := range []string{"getLedgers", "getTransactions"} {
				reply := node.sendRequest(http.MethodPost, "/rpc", formatPageRequest(method, test.sequence, 1, rpc.FormatJSON))
				if expected := fmt.Sprintf(`{"v%d":{"ext"`, test.expectedVersion); !bytes.Contains(reply.body, []byte(expected)) {
					t.Errorf("%s as JSON: expected %s, actual %.200s", method, expected, reply.body)
				}
			}
		})
	}
}

// Large ledgers are converted in the background, and the empty ones after them are not.
func TestLargeAndSmallLedgersAreServedInOrder(t *testing.T) {
	t.Parallel()
	linked, last := linkRealLedgers(t)
	node := startNode(t, nodeOptions{source: linked, watermark: last + 2})
	stream := node.sendRequest(http.MethodGet, fmt.Sprintf("/v1/meta?from=%d&to=%d", last-2, last+2), "").body
	for expected := last - 2; expected <= last+2; expected++ {
		record, rest, err := archive.SplitRecord(stream)
		require.NoError(t, err)
		if actual, err := xdr.LedgerCloseMetaView(record).LedgerSequence(); err != nil || chain.Sequence(actual) != expected {
			t.Fatalf("expected ledger %d, actual %d and error %v", expected, actual, err)
		}
		stream = rest
	}
}

func formatPageRequest(method string, first chain.Sequence, limit int, format string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":{"startLedger":%d,"pagination":{"limit":%d},"xdrFormat":%q}}`,
		method, first, limit, format)
}

// readLedgerMetaOfEveryRoute returns the LedgerCloseMeta of sequence, the watermark, as base64 by route.
func readLedgerMetaOfEveryRoute(t *testing.T, node *testNode, sequence chain.Sequence) map[string]string {
	client := node.newRPCClient()
	page, err := client.GetLedgers(t.Context(), rpc.GetLedgersRequest{StartLedger: uint32(sequence)})
	require.NoError(t, err)
	latest, err := client.GetLatestLedger(t.Context())
	require.NoError(t, err)
	var ledger struct {
		Meta string `json:"meta_xdr"`
	}
	node.getJSON(fmt.Sprintf("/v1/ledgers/%d", sequence), &ledger)
	const recordMarkBytes = 4
	stream := node.sendRequest(http.MethodGet, fmt.Sprintf("/v1/meta?from=%d&to=%[1]d", sequence), "").body
	return map[string]string{
		"getLedgers": page.Ledgers[0].LedgerMetadata, "getLatestLedger": latest.LedgerMetadata,
		"/v1/ledgers": ledger.Meta, "/v1/meta": base64.StdEncoding.EncodeToString(stream[recordMarkBytes:]),
	}
}

// readTransactionMetaOfEveryRoute returns the TransactionMeta of a transaction of sequence, the watermark, as base64 by route.
func readTransactionMetaOfEveryRoute(t *testing.T, node *testNode, sequence chain.Sequence) map[string]string {
	type transaction struct {
		Hash   string
		Source string `json:"source_account"`
		Meta   string `json:"meta_xdr"`
	}
	var ofLedger, ofAccount struct{ Transactions []transaction }
	var byHash transaction
	node.getJSON(fmt.Sprintf("/v1/ledgers/%d/transactions?limit=1", sequence), &ofLedger)
	first := ofLedger.Transactions[0]
	node.getJSON("/v1/transactions/"+first.Hash, &byHash)
	node.getJSON("/v1/accounts/"+first.Source+"/transactions?limit=1&order=desc", &ofAccount)
	client := node.newRPCClient()
	single, err := client.GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: first.Hash})
	require.NoError(t, err)
	page, err := client.GetTransactions(t.Context(), rpc.GetTransactionsRequest{StartLedger: uint32(sequence)})
	require.NoError(t, err)
	return map[string]string{
		"/v1/ledgers": first.Meta, "/v1/transactions": byHash.Meta, "/v1/accounts": ofAccount.Transactions[0].Meta,
		"getTransaction": single.ResultMetaXDR, "getTransactions": page.Transactions[0].ResultMetaXDR,
	}
}

// BenchmarkRealMeta reads the recorded ledgers of protocols 20 to 22, which are converted, and some of protocol 26, which are not.
func BenchmarkRealMeta(b *testing.B) {
	linked, last := linkRealLedgers(b)
	node := startNode(b, nodeOptions{source: linked, watermark: last})
	const ledgerCount = 8
	for _, protocolVersion := range []uint32{22, 26} {
		sequence := findLinkedLedger(b, linked, protocolVersion)
		first := sequence - ledgerCount + 1
		for _, request := range []struct{ name, method, path, body string }{
			{"one ledger", http.MethodGet, fmt.Sprintf("/v1/ledgers/%d", sequence), ""},
			{"meta stream", http.MethodGet, fmt.Sprintf("/v1/meta?from=%d&to=%d", first, sequence), ""},
			{"getLedgers", http.MethodPost, "/rpc", formatPageRequest("getLedgers", first, ledgerCount, rpc.FormatBase64)},
			{"getTransactions", http.MethodPost, "/rpc", formatPageRequest("getTransactions", first, 200, rpc.FormatBase64)},
		} {
			b.Run(fmt.Sprintf("protocol %d/%s", protocolVersion, request.name), func(b *testing.B) {
				for b.Loop() {
					prepared, err := http.NewRequestWithContext(b.Context(), request.method, node.url+request.path, strings.NewReader(request.body))
					require.NoError(b, err)
					prepared.Header.Set("Content-Type", "application/json")
					prepared.Header.Set("Accept-Encoding", "identity")
					response, err := node.client.Do(prepared)
					require.NoError(b, err)
					sizeBytes, err := io.Copy(io.Discard, response.Body)
					if _ = response.Body.Close(); err != nil || sizeBytes < 50_000 {
						b.Fatalf("expected a full reply, actual %d bytes, error %v", sizeBytes, err)
					}
				}
			})
		}
	}
}
