package query_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"
)

// listEvents pages through getEvents until its cursor stays.
func (n *testNode) listEvents(t *testing.T, limit uint, filters ...rpc.EventFilter) (events []rpc.EventInfo) {
	client, request := n.newRPCClient(), rpc.GetEventsRequest{StartLedger: 1, Filters: filters, Pagination: &rpc.PaginationOptions{Limit: limit}}
	for {
		page, err := client.GetEvents(t.Context(), request)
		require.NoError(t, err)
		cursor, err := rpc.ParseCursor(page.Cursor)
		require.NoError(t, err)
		if events = append(events, page.Events...); request.Pagination.Cursor != nil && cursor == *request.Pagination.Cursor {
			return events
		}
		request.StartLedger, request.Pagination.Cursor = 0, &cursor
	}
}

func decodeEvent(t *testing.T, info rpc.EventInfo) xdr.ContractEvent {
	body := &xdr.ContractEventV0{Topics: make([]xdr.ScVal, len(info.TopicXDR))}
	for index, topic := range info.TopicXDR {
		require.NoError(t, xdr.SafeUnmarshalBase64(topic, &body.Topics[index]))
	}
	require.NoError(t, xdr.SafeUnmarshalBase64(info.ValueXDR, &body.Data))
	return xdr.ContractEvent{
		ContractId: new(xdr.ContractId(strkey.MustDecode(strkey.VersionByteContract, info.ContractID))),
		Type:       rpc.GetEventTypeXDRFromEventType()[info.EventType], Body: xdr.ContractEventBody{V0: body},
	}
}

func TestEventsAgreeWithTransactionsAndFilters(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		all := node.listEvents(t, 777)
		if !slices.IsSortedFunc(all, func(a, b rpc.EventInfo) int { return strings.Compare(a.ID, b.ID) }) {
			t.Fatal("the events are not in the order of their identifiers")
		}
		byTransaction, decoded := map[string][]string{}, make([]xdr.ContractEvent, len(all))
		for index, info := range all {
			decoded[index] = decodeEvent(t, info)
			byTransaction[info.TransactionHash] = append(byTransaction[info.TransactionHash], encodeBase64(t, decoded[index]))
		}
		transactions := node.listTransactions(t, 1, testWatermark)
		requireEqual(t, len(transactions), len(byTransaction))
		for _, transaction := range transactions[len(transactions)-50:] {
			reply, err := node.newRPCClient().GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: transaction.Hash.HexString()})
			require.NoError(t, err)
			var fee xdr.TransactionEvent
			require.NoError(t, xdr.SafeUnmarshalBase64(reply.Events.TransactionEventsXDR[0], &fee))
			requireEqual(t, uint64(transaction.Result.Result.FeeCharged), uint64(fee.Event.Body.V0.Data.I128.Lo))
			requireEqual(t, byTransaction[reply.TransactionHash], append([]string{encodeBase64(t, fee.Event)}, slices.Concat(reply.Events.ContractEventsXDR...)...))
		}

		for range 2 { // the second page comes from the ledger's cached events
			page, err := node.newRPCClient().GetTransactions(t.Context(), rpc.GetTransactionsRequest{StartLedger: testWatermark})
			require.NoError(t, err)
			for _, listed := range page.Transactions {
				found, err := node.newRPCClient().GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: listed.TransactionHash})
				require.NoError(t, err)
				requireEqual(t, found.TransactionDetails, listed.TransactionDetails)
			}
		}

		issued := all[slices.IndexFunc(all, func(info rpc.EventInfo) bool { return info.ContractID != all[0].ContractID })]
		last := all[len(all)-1]
		for _, text := range []string{
			fmt.Sprintf(`[{"contractIds":[%q]}]`, issued.ContractID),
			fmt.Sprintf(`[{"type":"contract","topics":[["*",%q,"**"]]}]`, last.TopicXDR[1]),
			fmt.Sprintf(`[{"contractIds":[%q],"topics":[[%q,%q,"**"],[%q,"*"]]},{"topics":[[%q,"**"]]}]`,
				last.ContractID, last.TopicXDR[0], last.TopicXDR[1], issued.TopicXDR[1], issued.TopicXDR[0]),
		} {
			var request rpc.GetEventsRequest
			require.NoError(t, json.Unmarshal([]byte(text), &request.Filters))
			var expected []rpc.EventInfo
			for index := range all {
				if request.Matches(xdr.DiagnosticEvent{Event: decoded[index]}) {
					expected = append(expected, all[index])
				}
			}
			if len(expected) == 0 || len(expected) == len(all) {
				t.Fatalf("%s matches %d of %d events", text, len(expected), len(all))
			}
			requireEqual(t, expected, node.listEvents(t, 90, request.Filters...))
		}

		bounded, err := node.newRPCClient().GetEvents(t.Context(), rpc.GetEventsRequest{StartLedger: 190, EndLedger: 191, Pagination: &rpc.PaginationOptions{Limit: 10000}})
		require.NoError(t, err)
		requireEqual(t, slices.DeleteFunc(all, func(info rpc.EventInfo) bool { return info.Ledger != 190 }), bounded.Events)
	})
}

func TestRPCGivesJSONInsteadOfBase64(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	client, transaction := node.newRPCClient(), node.listTransactions(t, testWatermark, testWatermark)[0]
	source := transaction.Envelope.SourceAccount().ToAccountId().Address()
	requireJSON := func(base64Text string, converted json.RawMessage, expected string) {
		t.Helper()
		if base64Text != "" || !strings.Contains(string(converted), expected) {
			t.Errorf("expected only JSON with %s, actual %.50q and %.300s", expected, base64Text, converted)
		}
	}
	found, err := client.GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: transaction.Hash.HexString(), Format: rpc.FormatJSON})
	require.NoError(t, err)
	requireJSON(found.EnvelopeXDR, found.EnvelopeJSON, `"source_account":"`+source)
	requireJSON(found.ResultXDR, found.ResultJSON, fmt.Sprintf(`"fee_charged":"%d"`, transaction.Result.Result.FeeCharged))
	requireJSON(found.ResultMetaXDR, found.ResultMetaJSON, `"tx_changes_before"`)
	requireJSON(strings.Join(found.Events.TransactionEventsXDR, ""), found.Events.TransactionEventsJSON[0], `"before_all_txs"`)

	page, err := client.GetTransactions(t.Context(), rpc.GetTransactionsRequest{StartLedger: testWatermark, Format: rpc.FormatJSON})
	require.NoError(t, err)
	requireEqual(t, found.TransactionDetails, page.Transactions[0].TransactionDetails)
	ledgers, err := client.GetLedgers(t.Context(), rpc.GetLedgersRequest{StartLedger: testWatermark, Format: rpc.FormatJSON})
	require.NoError(t, err)
	requireJSON(ledgers.Ledgers[0].LedgerHeader, ledgers.Ledgers[0].LedgerHeaderJSON, fmt.Sprint(`"ledger_seq":`, testWatermark))
	requireJSON(ledgers.Ledgers[0].LedgerMetadata, ledgers.Ledgers[0].LedgerMetadataJSON, string(found.ResultMetaJSON))
	events, err := client.GetEvents(t.Context(), rpc.GetEventsRequest{StartLedger: testWatermark, Format: rpc.FormatJSON})
	require.NoError(t, err)
	requireJSON(strings.Join(events.Events[0].TopicXDR, ""), events.Events[0].TopicJSON[0], `{"symbol":"fee"}`)
	account := xdr.MustAddress(node.getRootAddress())
	key, err := account.LedgerKey()
	require.NoError(t, err)
	entries, err := client.GetLedgerEntries(t.Context(), rpc.GetLedgerEntriesRequest{Keys: []string{encodeBase64(t, key)}, Format: rpc.FormatJSON})
	require.NoError(t, err)
	requireJSON(entries.Entries[0].DataXDR, entries.Entries[0].DataJSON, `{"account":{"account_id":"`+node.getRootAddress())
}
