package query_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/clients/rpcclient"
	"github.com/stellar/go-stellar-sdk/ingest"
	"github.com/stellar/go-stellar-sdk/ingest/ledgerbackend"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
)

func (n *testNode) newRPCClient() *rpcclient.Client {
	client := rpcclient.NewClient(n.url+"/rpc", n.client)
	n.t.Cleanup(func() { client.Close() })
	return client
}

func formatRPCRequest(method, parameters string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, parameters)
}

func (n *testNode) requireRPCError(method, parameters string, expectedCode int, expectedText string) {
	n.t.Helper()
	response := n.sendRequest(http.MethodPost, "/rpc", formatRPCRequest(method, parameters))
	if body := string(response.body); response.statusCode != http.StatusOK || strings.Contains(body, `"result"`) ||
		!strings.Contains(body, fmt.Sprint(`"code":`, expectedCode)) || !strings.Contains(body, expectedText) {
		n.t.Errorf("%s %.100s: expected error %d with %q, actual %d %.300s", method, parameters, expectedCode, expectedText, response.statusCode, body)
	}
}

func requireEqual(t testing.TB, expected, actual any) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}

func newExpectedDetails(t testing.TB, transaction ingest.LedgerTransaction) rpc.TransactionDetails {
	expected, status := newExpectedTransaction(t, transaction), rpc.TransactionStatusFailed
	if expected.Successful {
		status = rpc.TransactionStatusSuccess
	}
	return rpc.TransactionDetails{
		Status: status, TransactionHash: expected.Hash, ApplicationOrder: int32(expected.ApplicationOrder), FeeBump: transaction.Envelope.IsFeeBump(),
		EnvelopeXDR: expected.Envelope, ResultXDR: expected.Result, ResultMetaXDR: expected.Meta, Ledger: expected.Ledger,
	}
}

func TestRPCNodeInformation(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		client, meta := node.newRPCClient(), node.decodeMeta(t, testWatermark)
		health, err := client.GetHealth(t.Context())
		require.NoError(t, err)
		requireEqual(t, rpc.GetHealthResponse{
			Status: "healthy", LatestLedger: testWatermark, LatestLedgerCloseTime: meta.LedgerCloseTime(),
			OldestLedger: 1, OldestLedgerCloseTime: node.getCloseTime(t, 1), LedgerRetentionWindow: testWatermark,
		}, health)
		network, err := client.GetNetwork(t.Context())
		require.NoError(t, err)
		requireEqual(t, rpc.GetNetworkResponse{Passphrase: node.passphrase, ProtocolVersion: 19}, network)
		version, err := client.GetVersionInfo(t.Context())
		require.NoError(t, err)
		requireEqual(t, uint32(19), version.ProtocolVersion)
		latest, err := client.GetLatestLedger(t.Context())
		require.NoError(t, err)
		requireEqual(t, rpc.GetLatestLedgerResponse{
			Hash: meta.LedgerHash().HexString(), ProtocolVersion: 19, Sequence: testWatermark, LedgerCloseTime: meta.LedgerCloseTime(),
			LedgerHeader: encodeBase64(t, meta.LedgerHeaderHistoryEntry().Header), LedgerMetadata: encodeBase64(t, meta),
		}, latest)
	})
}

func TestRPCLedgerBackendReadsAllHistory(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		backend := ledgerbackend.NewRPCLedgerBackend(ledgerbackend.RPCLedgerBackendOptions{RPCServerURL: node.url + "/rpc", HttpClient: node.client, BufferSize: 70})
		defer backend.Close()
		require.NoError(t, backend.PrepareRange(t.Context(), ledgerbackend.BoundedRange(1, testWatermark)))
		for sequence := chain.Sequence(1); sequence <= testWatermark; sequence++ {
			source, err := ingest.NewLedgerTransactionReader(t.Context(), backend, node.passphrase, uint32(sequence))
			require.NoError(t, err)
			requireEqual(t, node.GetLedger(sequence).Header, segmenttest.Encode(t, source.GetHeader()))
			requireEqual(t, node.listTransactions(t, sequence, sequence), readAll(t, source.Read))
		}
	})
}

func TestRPCServesAsNetworkOfAnotherNode(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	client, err := tip.NewClient(node.url + "/rpc")
	require.NoError(t, err)
	defer client.Close()
	latest, err := client.GetLatest(t.Context())
	require.NoError(t, err)
	requireEqual(t, tip.Latest{Anchor: chain.Anchor{Ledger: testWatermark, Hash: node.GetLedger(testWatermark).Hash}, Oldest: 1}, latest)
	ledgers, err := client.GetLedgers(t.Context(), 1, testWatermark)
	require.NoError(t, err)
	requireEqual(t, testWatermark, len(ledgers))
	for _, actual := range ledgers {
		requireEqual(t, node.GetLedger(actual.Sequence).Transactions, actual.Transactions)
	}
	_, err = client.GetAnchor(t.Context(), testWatermark+1)
	requireEqual(t, &tip.OutOfWindowError{Ledger: testWatermark + 1, Window: chain.Range{First: 1, Last: testWatermark}}, err)
}

func TestRPCPagesCoverHistoryOnce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ limit, maxPageBytes int }{{0, 0}, {7, 0}, {200, 20_000}} {
		node := startNode(t, nodeOptions{Options: query.Options{MaxPageBytes: test.maxPageBytes}})
		client, remaining := node.newRPCClient(), node.listTransactions(t, 1, testWatermark)
		checkPageSize := func(size int, isLast bool) {
			if limit := cmp.Or(test.limit, 50); !isLast && (size == limit) != (test.maxPageBytes == 0) {
				t.Fatalf("%+v: page has %d items", test, size)
			}
		}
		pagination := &rpc.LedgerPaginationOptions{Limit: uint(test.limit)}
		for start, isDone := uint32(1), false; !isDone; start = 0 {
			page, err := client.GetTransactions(t.Context(), rpc.GetTransactionsRequest{StartLedger: start, Pagination: pagination})
			require.NoError(t, err)
			for _, actual := range page.Transactions {
				actual.Events = rpc.Events{} // compared in TestEventsAgreeWithTransactionsAndFilters
				requireEqual(t, rpc.TransactionInfo{TransactionDetails: newExpectedDetails(t, remaining[0]), LedgerCloseTime: remaining[0].Ledger.LedgerCloseTime()}, actual)
				remaining = remaining[1:]
			}
			checkPageSize(len(page.Transactions), len(remaining) == 0)
			isDone, pagination.Cursor = page.Cursor == pagination.Cursor, page.Cursor
		}
		requireEqual(t, 0, len(remaining))

		pagination.Cursor = ""
		for start, sequence := uint32(1), chain.Sequence(1); sequence <= testWatermark; start = 0 {
			page, err := client.GetLedgers(t.Context(), rpc.GetLedgersRequest{StartLedger: start, Pagination: pagination})
			require.NoError(t, err)
			for _, actual := range page.Ledgers {
				meta := node.decodeMeta(t, sequence)
				requireEqual(t, rpc.LedgerInfo{
					Hash: meta.LedgerHash().HexString(), Sequence: uint32(sequence), LedgerCloseTime: meta.LedgerCloseTime(),
					LedgerHeader: encodeBase64(t, meta.LedgerHeaderHistoryEntry()), LedgerMetadata: encodeBase64(t, meta),
				}, actual)
				sequence++
			}
			checkPageSize(len(page.Ledgers), sequence > testWatermark)
			pagination.Cursor = page.Cursor
		}
		page, err := client.GetLedgers(t.Context(), rpc.GetLedgersRequest{Pagination: pagination})
		require.NoError(t, err)
		requireEqual(t, []any{0, pagination.Cursor}, []any{len(page.Ledgers), page.Cursor})
	}
}

func TestRPCGetTransaction(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		client := node.newRPCClient()
		for _, transaction := range node.listTransactions(t, testWatermark-3, testWatermark+1) {
			expected := rpc.GetTransactionResponse{
				LatestLedger: testWatermark, LatestLedgerCloseTime: node.getCloseTime(t, testWatermark), OldestLedger: 1,
				TransactionDetails: newExpectedDetails(t, transaction), LedgerCloseTime: transaction.Ledger.LedgerCloseTime(),
			}
			if expected.Ledger > testWatermark {
				expected.TransactionDetails, expected.LedgerCloseTime = rpc.TransactionDetails{Status: rpc.TransactionStatusNotFound, TransactionHash: expected.TransactionHash}, 0
			}
			actual, err := client.GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: expected.TransactionHash})
			require.NoError(t, err)
			actual.Events = rpc.Events{} // compared in TestEventsAgreeWithTransactionsAndFilters
			requireEqual(t, expected, actual)
		}
	})
}

func TestRPCGetLedgerEntries(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		state := ledgerState{}
		for sequence := chain.Sequence(2); sequence <= testWatermark; sequence++ {
			state.applyChanges(t, node.listChanges(t, sequence))
		}
		for keys := range slices.Chunk(slices.Collect(maps.Keys(state)), 200) {
			expected := rpc.GetLedgerEntriesResponse{LatestLedger: testWatermark, Entries: []rpc.LedgerEntryResult{}}
			for _, ledgerKey := range keys {
				if entry := state[ledgerKey]; entry != nil {
					expected.Entries = append(expected.Entries, rpc.LedgerEntryResult{
						KeyXDR: ledgerKey, DataXDR: encodeBase64(t, entry.Data), ExtensionXDR: encodeBase64(t, entry.Ext), LastModifiedLedger: uint32(entry.LastModifiedLedgerSeq),
					})
				}
			}
			actual, err := node.newRPCClient().GetLedgerEntries(t.Context(), rpc.GetLedgerEntriesRequest{Keys: keys})
			require.NoError(t, err)
			requireEqual(t, expected, actual)
		}
	})
}

func TestRPCErrors(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		timeToLiveKey := encodeBase64(t, xdr.LedgerKey{Type: xdr.LedgerEntryTypeTtl, Ttl: &xdr.LedgerKeyTtl{}})
		for _, test := range []struct {
			method, parameters string
			code               int
			expectedText       string
		}{
			{"sendTransaction", `{}`, -32601, "method not found"},
			{"getLedgers", `[1]`, -32602, "invalid parameters"},
			{"getLedgers", `{"startLedger":201}`, -32600, "oldest ledger: 1 and the latest ledger: 200"},
			{"getLedgers", `{"startLedger":1,"pagination":{"limit":201}}`, -32600, "limit must not exceed 200"},
			{"getLedgers", `{"startLedger":1,"pagination":{"cursor":"5"}}`, -32600, "cannot both be set"},
			{"getLedgers", `{"pagination":{"cursor":"4294967295"}}`, -32602, "oldest ledger: 1"},
			{"getTransaction", `{"hash":"00","xdrFormat":"yaml"}`, -32602, "yaml"},
			{"getEvents", `{"filters":[]}`, -32602, "startLedger must be positive"},
			{"getEvents", `{"startLedger":201}`, -32600, "within the ledger range: 1 - 200"},
			{"getEvents", `{"startLedger":1,"pagination":{"limit":10001}}`, -32602, "limit must not exceed 10000"},
			{"getEvents", `{"startLedger":1,"filters":[{"contractIds":["C"]}]}`, -32602, "contract ID 1 invalid"},
			{"getLedgerEntries", `{"keys":["AAAACAAAAA0="]}`, -32602, "config setting 13"},
			{"getTransactions", `{}`, -32600, "start ledger (0)"},
			{"getTransactions", `{"pagination":{"cursor":"5"}}`, -32602, "cursor"},
			{"getTransaction", `{"hash":"ab"}`, -32602, "64 hex digits"},
			{"getLedgerEntries", `{"keys":["AAAA"]}`, -32602, "at index 0"},
			{"getLedgerEntries", `{"keys":["` + timeToLiveKey + `"]}`, -32602, "ttl entries"},
			{"getLedgerEntries", `{"keys":[""` + strings.Repeat(`,""`, 200) + `]}`, -32602, "key count (201)"},
		} {
			node.requireRPCError(test.method, test.parameters, test.code, test.expectedText)
		}
	})
}

func TestRPCFraming(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	const call, notification = `{"jsonrpc":"2.0","id":"a","method":"getHealth"}`, `{"jsonrpc":"2.0","method":"getHealth"}`
	for _, test := range []struct {
		body         string
		statusCode   int
		expectedText string
	}{
		{call, 200, `{"jsonrpc":"2.0","id":"a","result":`},
		{" [" + call + "]", 200, `[{"jsonrpc":"2.0","id":"a","result":`},
		{"[" + call + "," + notification + ",7]", 200, `,{"jsonrpc":"2.0","id":null,"error":`},
		{`{"jsonrpc":"1.0","id":1,"method":"getHealth"}`, 200, "-32600"},
		{"[]", 200, "-32600"},
		{"[" + strings.Repeat(call+",", 100) + call + "]", 200, "101 requests"},
		{"{", 200, "-32700"},
		{notification, 204, ""},
		{strings.Repeat(" ", 512<<10) + call, 413, "524288"},
	} {
		response := node.sendRequest(http.MethodPost, "/rpc", test.body)
		if response.statusCode != test.statusCode || !bytes.Contains(response.body, []byte(test.expectedText)) || (len(response.body) > 0 && !json.Valid(response.body)) {
			t.Errorf("%.100s: expected %d with %q, actual %d %.300s", test.body, test.statusCode, test.expectedText, response.statusCode, response.body)
		}
	}
}
