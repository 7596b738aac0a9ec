package query_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/clients/rpcclient"
	"github.com/stellar/go-stellar-sdk/ingest/ledgerbackend"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
)

// untimedOptions keeps a slow machine from ending a page of events early.
var untimedOptions = query.Options{RequestTimeout: time.Hour}

// countEvents counts the events of meta by transaction hash and value.
func countEvents(t *testing.T, meta xdr.LedgerCloseMeta, counts map[string]int) {
	for index := range meta.CountTransactions() {
		applied := meta.TxApplyProcessing(index).MustV4()
		var events []xdr.ContractEvent
		for _, event := range applied.Events {
			events = append(events, event.Event)
		}
		for _, operation := range applied.Operations {
			events = append(events, operation.Events...)
		}
		for _, event := range events {
			counts[meta.TransactionHash(index).HexString()+encodeBase64(t, event.Body.V0.Data)]++
		}
	}
}

func checkEventsOfLedgers(t *testing.T, node *testNode, ledgers chain.Range) {
	url := node.url + "/rpc?classic_events=true"
	backend := ledgerbackend.NewRPCLedgerBackend(ledgerbackend.RPCLedgerBackendOptions{RPCServerURL: url, HttpClient: node.client})
	defer backend.Close()
	client := rpcclient.NewClient(url, node.client)
	defer client.Close()
	require.NoError(t, backend.PrepareRange(t.Context(), ledgerbackend.BoundedRange(uint32(ledgers.First), uint32(ledgers.Last))))
	expected, actual := map[string]int{}, map[string]int{}
	var meta xdr.LedgerCloseMeta
	for sequence := uint32(ledgers.First); sequence <= uint32(ledgers.Last); sequence++ {
		page, err := client.GetEvents(t.Context(), rpc.GetEventsRequest{
			StartLedger: sequence, EndLedger: sequence + 1, Pagination: &rpc.PaginationOptions{Limit: 10_000},
		})
		require.NoError(t, err)
		for _, event := range page.Events {
			expected[event.TransactionHash+event.ValueXDR]++
		}
		meta, err = backend.GetLedger(t.Context(), sequence)
		require.NoError(t, err)
		countEvents(t, meta, actual)
	}
	requireEqual(t, true, len(expected) > 100)
	requireEqual(t, expected, actual)
	latest, err := client.GetLatestLedger(t.Context())
	require.NoError(t, err)
	requireEqual(t, encodeBase64(t, meta), latest.LedgerMetadata)
}

func TestLedgersHaveTheEventsOfGetEventsOnRequest(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{Options: untimedOptions})
	checkEventsOfLedgers(t, node, chain.Range{First: 150, Last: testWatermark})
	const body = `{"jsonrpc":"2.0","id":1,"method":"getLedgers","params":{"startLedger":199}}`
	plain := node.sendRequest(http.MethodPost, "/rpc", body).body
	requireEqual(t, plain, node.sendRequest(http.MethodPost, "/rpc?classic_events=false", body).body)
	requireEqual(t, http.StatusBadRequest, node.sendRequest(http.MethodPost, "/rpc?classic_events=1", body).statusCode)
}

func TestPublicLedgersHaveTheEventsOfGetEventsOnRequest(t *testing.T) {
	t.Parallel()
	source, _ := linkRealLedgers(t)
	const lastLedger = 6 // The first recorded ledgers are from before protocol 23, so their events are converted too.
	node := startNode(t, nodeOptions{source: source, watermark: lastLedger, Options: untimedOptions})
	checkEventsOfLedgers(t, node, chain.Range{First: 1, Last: lastLedger})
}
