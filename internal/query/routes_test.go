package query_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// listRoutes returns the method and a path of every route.
func listRoutes(t *testing.T) [][2]string {
	description, err := loadDescription()
	require.NoError(t, err)
	routes := [][2]string{
		{http.MethodPost, "/rpc"}, {http.MethodPost, "/rpc/"}, {http.MethodGet, "/metrics"},
		{http.MethodGet, "/archive/" + archive.RootStatePath},
		{http.MethodHead, "/archive/" + archive.File{Category: archive.CategoryHistory, Checkpoint: 63}.Path()},
	}
	for path, item := range description.Paths.Map() {
		for method := range item.Operations() {
			routes = append(routes, [2]string{method, strings.NewReplacer("{", "", "}", "").Replace(path)})
		}
	}
	return routes
}

func startNodeWithCloneRoutes(t *testing.T) *testNode {
	t.Parallel()
	cloneHandler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" {
			t.Errorf("expected a clone request without parameters, actual %s", request.URL)
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(http.StatusNotFound)
		fmt.Fprint(writer, `{"code":"not_found","message":"no such file"}`)
	})
	return startNode(t, nodeOptions{Options: query.Options{CloneHandler: cloneHandler}})
}

func TestEveryRouteRefusesAnUnknownParameter(t *testing.T) {
	node := startNodeWithCloneRoutes(t)
	for _, route := range listRoutes(t) {
		for _, parameters := range []string{
			"as_of=5", "min-ledger=5", "min_ledger=5&min_ledger=6", "min_ledger=", "min_ledger=-1", "min_ledger=4294967296",
		} {
			if response := node.sendRequest(route[0], route[1]+"?"+parameters, ""); response.statusCode != http.StatusBadRequest {
				t.Errorf("%s?%s: expected status 400, actual %d: %.200s", route, parameters, response.statusCode, response.body)
			}
		}
	}
	requireEqual(t, http.StatusOK, node.sendRequest(http.MethodGet, "/?utm_source=mail", "").statusCode)
}

func TestEveryRouteHonorsMinLedger(t *testing.T) {
	node := startNodeWithCloneRoutes(t)
	routes := append(listRoutes(t), [2]string{http.MethodGet, "/"})
	const body = `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`
	requireStatus := func(minLedger chain.Sequence, isReached bool) {
		t.Helper()
		for _, route := range routes {
			expected := http.StatusServiceUnavailable
			if isReached {
				expected = node.sendRequest(route[0], route[1], body).statusCode
			}
			response := node.sendRequest(route[0], fmt.Sprint(route[1], "?min_ledger=", minLedger), body)
			if response.statusCode != expected || (!isReached && response.header.Get("Cache-Control") != "no-store") {
				t.Errorf("%s with min_ledger=%d: expected status %d, actual %d: %.200s", route, minLedger, expected, response.statusCode, response.body)
			}
		}
	}
	requireStatus(0, true)
	requireStatus(testWatermark, true)
	requireStatus(testWatermark+1, false)
	node.requireError("/v1/status?min_ledger=201", http.StatusServiceUnavailable, "the watermark is only 200")
	raised := *node.leaderReply.Load()
	raised.Watermark.Ledger++
	node.leaderReply.Store(&raised)
	requireStatus(testWatermark+1, true)

	node.leaderReply.Store(nil)
	node.getJSON("/v1/ledgers/5?min_ledger=201", new(map[string]any))
	node.requireError("/v1/ledgers/5?min_ledger=202", http.StatusServiceUnavailable, "no quorum confirmed")
}

type rpcReply struct {
	Result json.RawMessage
	Error  struct {
		Code    int
		Message string
	}
}

func (n *testNode) callRPC(method, parameters string) (reply rpcReply) {
	response := n.sendRequest(http.MethodPost, "/rpc", fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, parameters))
	require.NoError(n.t, json.Unmarshal(response.body, &reply))
	return reply
}

func TestBodiesRefuseUnknownAndRepeatedMembers(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	for _, test := range [][3]string{
		{"getHealth", `{"ledger":5}`, "ledger"}, {"getNetwork", `{"ledger":5}`, "ledger"}, {"getVersionInfo", `{"ledger":5}`, "ledger"},
		{"getLatestLedger", `{"min_ledger":5}`, "min_ledger"},
		{"getTransaction", `{"hash":"` + strings.Repeat("0", 64) + `","ledger":5}`, "ledger"},
		{"getLedgerEntries", `{"keys":[],"at":"2020-01-01"}`, "at"}, {"getLedgerEntries", `{"keys":[],"ledger":5,"ledger":6}`, "ledger"},
		{"getLedgers", `{"startLedger":5,"endLedger":6}`, "endLedger"}, {"getTransactions", `{"startLedger":5,"limit":1}`, "limit"},
		{"getTransactions", `{"startLedger":5,"pagination":{"order":"desc"}}`, "order"},
		{"getEvents", `{"startLedger":5,"filters":[{"contractId":"C"}]}`, "contractId"},
	} {
		if reply := node.callRPC(test[0], test[1]); reply.Error.Code != -32602 || !strings.Contains(reply.Error.Message, test[2]) {
			t.Errorf("%s %s: expected invalid parameters that name %s, actual %+v", test[0], test[1], test[2], reply.Error)
		}
	}
	const expected = `invalid parameters: member "pagination/order" is unknown`
	if actual := node.callRPC("getLedgers", `{"startLedger":5,"pagination":{"order":"desc"}}`).Error.Message; actual != expected {
		t.Errorf("message: expected %q, actual %q", expected, actual)
	}
	// Stellar's Python SDK sends null for what is absent.
	for _, test := range [][2]string{
		{"getHealth", `null`}, {"getHealth", `[]`}, {"getHealth", `{}`},
		{"getTransactions", `{"startLedger":5,"pagination":{"cursor":null,"limit":null}}`},
		{"getEvents", `{"startLedger":5,"endLedger":null,"filters":[{"type":null,"contractIds":null,"topics":null}],
			"pagination":{"cursor":null,"limit":1}}`},
	} {
		if reply := node.callRPC(test[0], test[1]); reply.Result == nil {
			t.Errorf("%s %s: expected a result, actual %+v", test[0], test[1], reply.Error)
		}
	}
	body := fmt.Sprintf(`{"accounts":[%q],"ledger":5,"ledger":6}`, node.getRootAddress())
	requireEqual(t, http.StatusBadRequest, node.sendRequest(http.MethodPost, "/v1/balances", body).statusCode)
}

func TestLedgerEntriesAtAPastLedger(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	key, err := json.Marshal(encodeAccountKey(t, node.getRootAddress()))
	require.NoError(t, err)
	versions := map[uint32]bool{}
	for _, sequence := range []int{1, 60, 150, testWatermark} {
		var expected struct {
			LastModifiedLedger uint32 `json:"last_modified_ledger"`
		}
		node.getJSON(fmt.Sprintf("/v1/accounts/%s?ledger=%d", node.getRootAddress(), sequence), &expected)
		var actual rpc.GetLedgerEntriesResponse
		reply := node.callRPC("getLedgerEntries", fmt.Sprintf(`{"keys":[%s],"ledger":%d}`, key, sequence))
		require.NoError(t, json.Unmarshal(reply.Result, &actual))
		requireEqual(t, expected.LastModifiedLedger, actual.Entries[0].LastModifiedLedger)
		requireEqual(t, uint32(testWatermark), actual.LatestLedger)
		versions[expected.LastModifiedLedger] = true
	}
	if len(versions) < 2 {
		t.Errorf("expected several versions of the entry, actual %v", versions)
	}
	for _, sequence := range []int{0, testWatermark + 1} {
		requireEqual(t, -32602, node.callRPC("getLedgerEntries", fmt.Sprintf(`{"keys":[%s],"ledger":%d}`, key, sequence)).Error.Code)
	}
}

// changeLeaderReply applies change to a copy of the leader's reply.
func (n *testNode) changeLeaderReply(change func(*protocol.WatermarkReply)) {
	reply := *n.leaderReply.Load()
	change(&reply)
	n.leaderReply.Store(&reply)
}

func TestWatermarkWarnsExactlyIfTheNodeIsNotHealthy(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	watermark := node.leaderReply.Load().Watermark
	for _, test := range []struct {
		reply    protocol.WatermarkReply
		expected string
	}{
		{protocol.WatermarkReply{State: protocol.StateSynced, Target: 200}, ""},
		{protocol.WatermarkReply{State: protocol.StateSynced, Target: 200, Following: true}, ""},
		{protocol.WatermarkReply{State: protocol.StateSynced, Target: 202, Following: true}, "The node is 2 ledgers behind."},
		{protocol.WatermarkReply{State: protocol.StateSyncing, Target: 900}, "The node is 700 ledgers behind."},
		{protocol.WatermarkReply{State: protocol.StateHalted, Target: 900}, "The node is halted."},
		{protocol.WatermarkReply{State: protocol.StateSynced, Target: 200, Following: true, NotCurrent: "no tip"},
			"The node may be behind: no tip."},
	} {
		test.reply.Watermark = watermark
		node.leaderReply.Store(&test.reply)
		var actual struct {
			ClosedAt string `json:"closed_at"`
			Warning  string
		}
		node.getJSON("/v1/watermark", &actual)
		requireEqual(t, test.expected, actual.Warning)
		requireEqual(t, time.Unix(watermark.CloseTime, 0).UTC().Format(time.RFC3339), actual.ClosedAt)
		requireEqual(t, test.expected == "", node.sendRequest(http.MethodGet, "/horizon/health", "").statusCode == http.StatusOK)
		health := node.sendRequest(http.MethodPost, "/rpc", `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`)
		requireEqual(t, test.expected == "", strings.Contains(string(health.body), `"healthy"`))
	}
}

func TestEveryTimeParameterTakesOtherSpellings(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	closeTime := time.Unix(node.getCloseTime(t, 100), 0)
	account := "/v1/accounts/" + node.getRootAddress()
	for _, path := range []string{"/v1/ledgers?at=", account + "?at=", account + "/statement?from_time=", account + "/transactions?to_time="} {
		expected := node.sendRequest(http.MethodGet, path+closeTime.UTC().Format(time.RFC3339), "")
		requireEqual(t, http.StatusOK, expected.statusCode)
		for _, text := range []string{
			closeTime.UTC().Format("2006-01-02 15:04:05-07"), closeTime.In(time.FixedZone("", 7200)).Format(" 2006-01-02T15:04:05-0700\n"),
		} {
			requireEqual(t, string(expected.body), string(node.sendRequest(http.MethodGet, path+url.QueryEscape(text), "").body))
		}
	}
	node.requireError(account+"/statement?from_time=2999-01-01", http.StatusConflict, `"2999-01-01 reaches beyond`)
}
