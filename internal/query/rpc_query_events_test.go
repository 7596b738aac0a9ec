package query_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// queryAllEvents follows the cursors of a query until its status is not HAS_MORE.
func (n *testNode) queryAllEvents(request rpc.QueryEventsRequest) (ids []string, last rpc.QueryEventsResponse) {
	client := n.newRPCClient()
	for request.Limit = new(uint(97)); ; request = (rpc.QueryEventsRequest{Cursor: last.Cursor, Limit: request.Limit}) {
		var err error
		last, err = client.QueryEvents(n.t.Context(), request)
		require.NoError(n.t, err)
		for _, event := range last.Events {
			ids = append(ids, event.ID)
		}
		if last.ScanStatus != rpc.ScanStatusHasMore {
			return ids, last
		}
	}
}

func TestQueryEventsSelectsWhatGetEventsListsInBothOrders(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	all, err := node.newRPCClient().GetEvents(t.Context(), rpc.GetEventsRequest{
		StartLedger: 170, Pagination: &rpc.PaginationOptions{Limit: 10_000},
	})
	require.NoError(t, err)
	sample := all.Events[slices.IndexFunc(all.Events, func(event rpc.EventInfo) bool { return len(event.TopicXDR) == 4 })]
	quote := func(topic string) json.RawMessage { return json.RawMessage(`"` + topic + `"`) }
	hasRecipient := func(event rpc.EventInfo) bool {
		return len(event.TopicXDR) > 2 && event.TopicXDR[2] == sample.TopicXDR[2]
	}
	for _, test := range []struct {
		filters []rpc.QueryEventsFilter
		matches func(rpc.EventInfo) bool
	}{
		{nil, func(rpc.EventInfo) bool { return true }},
		{[]rpc.QueryEventsFilter{{Topic2: quote(sample.TopicXDR[2])}, {EventType: "system"}}, hasRecipient},
		{[]rpc.QueryEventsFilter{{ContractID: sample.ContractID, Topic0: quote(sample.TopicXDR[0])}}, func(event rpc.EventInfo) bool {
			return event.ContractID == sample.ContractID && event.TopicXDR[0] == sample.TopicXDR[0]
		}},
	} {
		var expected []string
		for _, event := range all.Events {
			if test.matches(event) {
				expected = append(expected, event.ID)
			}
		}
		actual, last := node.queryAllEvents(rpc.QueryEventsRequest{MinLedger: 170, Filters: test.filters})
		if !slices.Equal(expected, actual) || last.ScanStatus != rpc.ScanStatusWaitingForLedgers || last.ScannedLedger != testWatermark {
			t.Errorf("ascending %v: expected %d events, actual %d and %+v", test.filters, len(expected), len(actual), last)
		}
		slices.Reverse(expected)
		actual, last = node.queryAllEvents(rpc.QueryEventsRequest{MinLedger: 170, Order: rpc.OrderDescending, Filters: test.filters})
		if !slices.Equal(expected, actual) || last.ScanStatus != rpc.ScanStatusComplete || last.ScannedLedger != 170 || last.Cursor != "" {
			t.Errorf("descending %v: expected %d events, actual %d and %+v", test.filters, len(expected), len(actual), last)
		}
	}
}

func (n *testNode) requireRPCText(method, parameters string, expected ...string) {
	n.t.Helper()
	body := n.sendRequest(http.MethodPost, "/rpc", fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, parameters)).body
	for _, text := range expected {
		if !strings.Contains(string(body), text) {
			n.t.Errorf("%s %.200s: expected %s in %.400s", method, parameters, text, body)
		}
	}
}

func TestQueryEventsReportsItsStatusAndItsRefusals(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	var filters []string
	for _, digit := range "ABCDEFGHIJKLMNOP" {
		filters = append(filters, fmt.Sprintf(`{"topic0":"AAAAAwAAA%cA="}`, digit))
	}
	for parameters, expected := range map[string]string{
		`{"minLedger":1,"maxLedger":1}`:                                  `"events":[],"scanStatus":"COMPLETE"`,
		`{"minLedger":201}`:                                              `"scanStatus":"WAITING_FOR_LEDGERS","scannedLedger":200`,
		`{"maxLedger":201,"order":"desc"}`:                               `"scanStatus":"WAITING_FOR_LEDGERS","scannedLedger":202`,
		`{"maxLedger":4294967295,"order":"desc"}`:                        `"scanStatus":"WAITING_FOR_LEDGERS"`,
		`{"minLedger":200,"limit":1}`:                                    `"scanStatus":"HAS_MORE","scannedLedger":199`,
		`{"minLedger":201,"order":"desc"}`:                               `"reason":"ledger_out_of_range","missingLedger":201`,
		`{"cursor":"e30"}`:                                               `"reason":"cursor_malformed"`,
		`{"minLedger":2,"filters":[{"topic4":"AAAAAQ=="}]}`:              `"reason":"invalid_params"`,
		`{"minLedger":2,"xdrInputFormat":"json"}`:                        `"reason":"invalid_params"`,
		`{"minLedger":2,"filters":[` + strings.Join(filters, ",") + `]}`: `"reason":"invalid_params","termsUsed":16,"termBudget":15`,
	} {
		node.requireRPCText("queryEvents", parameters, expected)
	}
	node.requireRPCText("getVersionInfo", "{}", `"getVersionInfo","queryEvents"]`, `"termBudget":15`, `"keeps":"all"`)
}

func TestRPCGivesBothHashesOfAFeeBump(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark})
	for sequence := chain.Sequence(publicWatermark); ; sequence-- {
		transactions, err := ledgerview.GetTransactions(node.GetLedger(sequence), node.NetworkID)
		require.NoError(t, err)
		index := slices.IndexFunc(transactions, func(transaction ledgerview.Transaction) bool { return !transaction.InnerHash.IsZero() })
		if index < 0 {
			continue
		}
		inner := fmt.Sprintf(`"innerTxHash":"%s"`, transactions[index].InnerHash)
		both := fmt.Sprintf(`"feeBumpTxHash":"%s",%s`, transactions[index].Hash, inner)
		node.requireRPCText("getTransaction", fmt.Sprintf(`{"hash":"%s"}`, transactions[index].InnerHash), both)
		node.requireRPCText("getTransactions", fmt.Sprintf(`{"startLedger":%d}`, sequence), both)
		node.requireRPCText("getTransactions", fmt.Sprintf(`{"startLedger":%d,"xdrFormat":"json"}`, sequence), both)
		node.requireRPCText("getEvents", fmt.Sprintf(`{"startLedger":%d}`, sequence), inner)
		return
	}
}
