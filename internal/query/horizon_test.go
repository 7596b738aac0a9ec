package query_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stellar/go-stellar-sdk/clients/horizonclient"
	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/protocols/horizon/operations"
	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

const absentAccount = "GAAZI4TCR3TY5OJHCTJC2A4QSY6CJWJH5IAJTGKIN2ER7LBNVKOCCWN7"

// classicPayment is a successful payment operation, as the SDK's XDR types show it.
type classicPayment struct {
	id       string
	ledger   chain.Sequence
	accounts []string
}

func (c *testChain) listClassicPayments(t testing.TB, last chain.Sequence) (payments []classicPayment) {
	for sequence := chain.Sequence(2); sequence <= last; sequence++ {
		transactions, err := ledgerview.GetTransactions(c.GetLedger(sequence), c.NetworkID)
		require.NoError(t, err)
		for _, transaction := range transactions {
			var envelope xdr.TransactionEnvelope
			require.NoError(t, envelope.UnmarshalBinary(transaction.Envelope))
			for index, operation := range envelope.Operations() {
				source, destination := envelope.SourceAccount(), getPaymentDestination(operation.Body)
				if operation.SourceAccount != nil {
					source = *operation.SourceAccount
				}
				if destination != nil && transaction.IsSuccessful() {
					id := toid.New(int32(sequence), int32(transaction.Index+1), int32(index+1)).String()
					accounts := []string{source.ToAccountId().Address(), destination.ToAccountId().Address()}
					payments = append(payments, classicPayment{id, sequence, accounts})
				}
			}
		}
	}
	return payments
}

func getPaymentDestination(body xdr.OperationBody) *xdr.MuxedAccount {
	switch {
	case body.CreateAccountOp != nil:
		return new(body.CreateAccountOp.Destination.ToMuxedAccount())
	case body.PaymentOp != nil:
		return &body.PaymentOp.Destination
	case body.PathPaymentStrictReceiveOp != nil:
		return &body.PathPaymentStrictReceiveOp.Destination
	case body.PathPaymentStrictSendOp != nil:
		return &body.PathPaymentStrictSendOp.Destination
	default:
		return body.Destination
	}
}

// selectPaymentIDs returns the IDs of the payments of account, or of all if that is empty, from the ledger first on.
func selectPaymentIDs(payments []classicPayment, account string, first chain.Sequence) (ids []string) {
	for _, payment := range payments {
		if payment.ledger >= first && (account == "" || slices.Contains(payment.accounts, account)) {
			ids = append(ids, payment.id)
		}
	}
	return ids
}

func findBusiestRecipient(payments []classicPayment) (busiest string) {
	counts := map[string]int{}
	for _, payment := range payments {
		recipient := payment.accounts[1]
		if counts[recipient]++; counts[recipient] > counts[busiest] {
			busiest = recipient
		}
	}
	return busiest
}

func (n *testNode) newHorizonClient() *horizonclient.Client {
	return &horizonclient.Client{HorizonURL: n.url + "/horizon", HTTP: n.client}
}

func TestGoHorizonClient(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		client, payments := node.newHorizonClient(), node.listClassicPayments(t, testWatermark)
		account := findBusiestRecipient(payments)
		expected := selectPaymentIDs(payments, account, 0)
		for _, order := range []horizonclient.Order{horizonclient.OrderAsc, horizonclient.OrderDesc} {
			var actual []string
			page, err := client.Payments(horizonclient.OperationRequest{ForAccount: account, Order: order, Limit: 17, Join: "transactions"})
			for ; err == nil && len(page.Embedded.Records) > 0; page, err = client.NextOperationsPage(page) {
				for _, record := range page.Embedded.Records {
					if actual = append(actual, record.GetID()); record.GetBase().Transaction.Hash != record.GetTransactionHash() {
						t.Errorf("operation %s is joined with another transaction", record.GetID())
					}
				}
			}
			if require.NoError(t, err); order == horizonclient.OrderDesc {
				slices.Reverse(actual)
			}
			if len(expected) < 30 || !slices.Equal(expected, actual) {
				t.Errorf("order %s: expected payments %v, actual %v", order, expected, actual)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var streamed []string
		request := horizonclient.OperationRequest{ForAccount: account, Cursor: expected[2], Limit: 1}
		require.NoError(t, client.StreamPayments(ctx, request, func(payment operations.Operation) {
			if streamed = append(streamed, payment.GetID()); len(streamed) == 20 {
				cancel()
			}
		}))
		if cancel(); !slices.Equal(expected[3:23], streamed) {
			t.Errorf("expected the stream %v, actual %v", expected[3:23], streamed)
		}
		checkSingleResources(t, node, client, account, expected[0])
	})
}

func checkSingleResources(t *testing.T, node *testNode, client *horizonclient.Client, account, operationID string) {
	root, err := client.Root()
	if require.NoError(t, err); root.HorizonSequence != testWatermark || root.NetworkPassphrase != node.passphrase {
		t.Errorf("unexpected root %+v", root)
	}
	detail, err := client.AccountDetail(horizonclient.AccountRequest{AccountID: account})
	if require.NoError(t, err); detail.AccountID != account || detail.Balances[len(detail.Balances)-1].Type != "native" {
		t.Errorf("unexpected account %+v", detail)
	}
	operation, err := client.OperationDetail(operationID)
	require.NoError(t, err)
	transaction, err := client.TransactionDetail(operation.GetTransactionHash())
	require.NoError(t, err)
	ledger, err := client.LedgerDetail(uint32(transaction.Ledger))
	if require.NoError(t, err); ledger.Hash != node.GetLedger(chain.Sequence(transaction.Ledger)).Hash.String() {
		t.Errorf("unexpected ledger %+v", ledger)
	}
	stats, err := client.FeeStats()
	if require.NoError(t, err); stats.LastLedger != testWatermark {
		t.Errorf("unexpected fee statistics %+v", stats)
	}
	if _, err := client.LedgerDetail(testWatermark + 1); !horizonclient.IsNotFoundError(err) {
		t.Errorf("ledger above the watermark: expected not_found, actual %v", err)
	}
	_, err = client.SubmitTransactionXDR(transaction.EnvelopeXdr)
	if failure := horizonclient.GetError(err); failure == nil || failure.Problem.Status != http.StatusNotImplemented {
		t.Errorf("submission: expected a problem with status 501, actual %v", err)
	}
}

func TestJavaScriptHorizonClient(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("testdata/javascript/node_modules"); err != nil {
		testutil.SkipWithoutTool(t, "the JavaScript SDK is not in testdata/javascript/node_modules")
	}
	node := startNode(t, nodeOptions{Options: query.Options{Guard: newGuard(t, "secret")}})
	payments := node.listClassicPayments(t, testWatermark)
	account := findBusiestRecipient(payments)
	command := exec.CommandContext(t.Context(), testutil.FindTool(t, "node"), "testdata/javascript/check_horizon.js",
		node.url+"/horizon", "secret", account, strings.Join(selectPaymentIDs(payments, account, 0), ","))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("check_horizon.js: %v\n%s", err, output)
	}
}

func TestHorizonSaysAbsentOnlyAtTheEndOfHistory(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	payments := node.listClassicPayments(t, testWatermark)
	account, synced := findBusiestRecipient(payments), *node.leaderReply.Load()
	settledPaths := []string{
		"/ledgers/200", "/ledgers/200/payments?limit=200", "/payments?limit=5", "/operations/" + payments[0].id,
		"/accounts/" + account + "/payments?limit=2", "/accounts/" + account + "/payments?order=desc&limit=200&cursor=" + payments[50].id,
	}
	// openPaths has the status that each path has at the end of history.
	openPaths := map[string]int{
		"/ledgers/900": 404, "/ledgers/900/operations": 404, "/operations/" + toid.New(900, 1, 1).String(): 404,
		"/transactions/" + strings.Repeat("0", 64): 404, "/transactions/" + strings.Repeat("0", 64) + "/payments": 404,
		"/accounts/" + absentAccount: 404, "/accounts/" + absentAccount + "/payments": 404, "/accounts/" + account + "/data/absent": 404,
		"/accounts/" + absentAccount + "/payments?order=desc&cursor=" + payments[50].id: 404,
		"/accounts/" + account: 200, "/payments?cursor=" + payments[len(payments)-2].id: 200, "/ledgers?order=desc": 200,
		"/payments?cursor=now": 200, "/fee_stats": 200, "/health": 200,
	}
	setRepairing := func(r *protocol.WatermarkReply) { // as the coordinator reports it
		r.State, r.NotCurrent, r.HasOnlyGap = protocol.StateRepairing, "no connected store has ledgers 1..63", true
	}
	for _, test := range []struct {
		name    string
		change  func(*protocol.WatermarkReply)
		isAtEnd bool
	}{
		{"synced", func(*protocol.WatermarkReply) {}, true},
		{"repairing at the target", setRepairing, true},
		{"repairing below the target", func(r *protocol.WatermarkReply) { setRepairing(r); r.Target = 255 }, false},
		{"repairing at the tip", func(r *protocol.WatermarkReply) { setRepairing(r); r.Following = true }, true},
		{"repairing behind the tip", func(r *protocol.WatermarkReply) { setRepairing(r); r.Following, r.Target = true, 255 }, false},
		{"repairing without the tip", func(r *protocol.WatermarkReply) { setRepairing(r); r.Following, r.HasOnlyGap = true, false }, false},
		{"syncing", func(r *protocol.WatermarkReply) { r.State, r.Target = protocol.StateSyncing, 255 }, false},
		{"halted", func(r *protocol.WatermarkReply) { r.State, r.Target = protocol.StateHalted, 255 }, false},
		{"behind the tip", func(r *protocol.WatermarkReply) { r.Following, r.Target = true, 255 }, false},
		{"without the tip", func(r *protocol.WatermarkReply) { r.Following, r.NotCurrent = true, "no endpoint answers" }, false},
		{"no quorum", nil, false},
	} {
		reply := new(synced)
		if test.change == nil {
			reply = nil
		} else {
			test.change(reply)
		}
		node.leaderReply.Store(reply)
		expectedStatuses := map[string]int{}
		for _, path := range settledPaths {
			expectedStatuses[path] = http.StatusOK
		}
		for path, status := range openPaths {
			if expectedStatuses[path] = status; !test.isAtEnd {
				expectedStatuses[path] = http.StatusServiceUnavailable
			}
		}
		var requests sync.WaitGroup // Each may wait for a closed ledger.
		for path, expected := range expectedStatuses {
			requests.Go(func() {
				if response := node.sendRequest(http.MethodGet, "/horizon"+path, ""); response.statusCode != expected {
					t.Errorf("%s: %s: expected status %d, actual %d: %.300s", test.name, path, expected, response.statusCode, response.body)
				}
			})
		}
		requests.Wait()
	}
	node.requireStatus("/horizon/payments?cursor="+payments[len(payments)-1].id, http.StatusServiceUnavailable, "Accept", "text/event-stream")
	synced.Following, synced.Target = true, testWatermark+1
	node.leaderReply.Store(&synced)
	node.requireStatus("/horizon/ledgers/201", http.StatusServiceUnavailable)
	node.requireStatus("/horizon/transactions/"+strings.Repeat("0", 64), http.StatusServiceUnavailable)
}

// A client that pages backward may get its cursor from a node that is ahead, and the next page from a clone.
func TestDescendingCursorOfANodeThatIsAheadSkipsNoLedger(t *testing.T) {
	t.Parallel()
	node := startFollowingNode(t, getSharedChain(t), 200)
	reply := *node.leaderReply.Load()
	reply.Following = true
	node.leaderReply.Store(&reply)
	getPath := func(cursor int64) string { return fmt.Sprint("/ledgers?order=desc&cursor=", cursor) }
	for _, accept := range []string{"application/json", "text/event-stream"} {
		for cursor, expected := range map[int64]int{201 << 32: 200, 201<<32 + 1: 503, 204 << 32: 503, 1000 << 32: 200, math.MaxInt64: 200} {
			node.requireStatus("/horizon"+getPath(cursor), expected, "Accept", accept)
		}
	}
	node.raiseWatermark(203)
	node.openStream(getPath(204 << 32)).requireIDs([]string{fmt.Sprint(203 << 32), fmt.Sprint(202 << 32)})
}

func TestFullPageThatEndsAtAGapIsAnswered(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{missingLedger: 128})
	payments := node.listClassicPayments(t, 127)
	last := payments[len(payments)-1]
	records := node.listRecords(fmt.Sprint("/payments?limit=1&cursor=", int64(last.ledger)<<32))
	require.Len(t, records, 1)
	require.Equal(t, selectPaymentIDs(payments, "", last.ledger)[0], records[0].PagingToken)
	node.requireStatus(fmt.Sprint("/horizon/payments?limit=1&cursor=", 128<<32), http.StatusServiceUnavailable)
}

// startNodeWithDataEntries returns the path of an account that has an entry for each of names, with that name as its value.
func startNodeWithDataEntries(t *testing.T, names ...string) (node *testNode, accountPath string) {
	c := newScriptedChain(t)
	root := keypair.Root(c.passphrase)
	for _, name := range names {
		c.applyOperations(root, &txnbuild.ManageData{Name: name, Value: []byte(name)})
	}
	c.finishSegment()
	return startNode(t, nodeOptions{source: &c.testChain, watermark: c.GetRange().Last}), "/accounts/" + root.Address()
}

func TestDataEntriesWithSlashesInTheirNamesAreFound(t *testing.T) {
	t.Parallel()
	names := []string{"/", "//", "a/", "/a", "a/b", "%2F"}
	node, accountPath := startNodeWithDataEntries(t, names...)
	prefix := "/horizon" + accountPath + "/data/"
	for _, name := range names {
		for _, suffix := range []string{"", "/"} {
			response := node.requireStatus(prefix+url.PathEscape(name)+suffix, http.StatusOK, "Accept", "application/octet-stream")
			require.Equal(t, name, string(response.body))
		}
	}
	node.requireStatus(prefix, http.StatusNotFound)
	node.requireStatus(prefix+"a/b", http.StatusNotFound)
}

func (n *testNode) requireStatus(path string, expected int, headers ...string) testResponse {
	n.t.Helper()
	response := n.sendRequest(http.MethodGet, path, "", headers...)
	if response.statusCode != expected {
		n.t.Errorf("GET %.200s %v: expected status %d, actual %d: %.300s", path, headers, expected, response.statusCode, response.body)
	}
	return response
}

func TestHorizonRefusalsAreProblems(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{Options: query.Options{Guard: newGuard(t, "secret"), CORSOrigins: []string{"https://app.example"}}})
	for path, expected := range map[string]int{
		"/horizon/ledgers?x=" + strings.Repeat("x", 5000): 400, "/horizon/ledgers?cursor=%zz": 400, "/horizon/ledgers?min_ledger=x": 400,
		"/horizon/ledgers?min_ledger=201": 503, "/horizon/effects": 501, "/horizon/operations?liquidity_pool_id=1": 501,
		"/horizon/accounts/" + absentAccount + "/data/" + strings.Repeat("x", 65): 400, "/horizon/ledgers/4294967295": 404,
	} {
		response := node.requireStatus(path, expected, "Authorization", "Bearer secret", "Origin", "https://app.example")
		if !strings.Contains(string(response.body), fmt.Sprint(`"status":`, expected)) {
			t.Errorf("%.100s: expected a problem, actual %s", path, response.body)
		}
	}
	response := node.requireStatus("/horizon/ledgers", http.StatusUnauthorized, "X-Auth-Token", "wrong", "Origin", "https://app.example")
	if header := response.header; !strings.HasPrefix(header.Get("Content-Type"), "application/problem+json") ||
		header.Get("Access-Control-Allow-Origin") != "https://app.example" {
		t.Errorf("unexpected header %v", header)
	}
	node.requireStatus("/v1/status", http.StatusUnauthorized, "X-Auth-Token", "secret")
	startNode(t, nodeOptions{hasNoMeta: true}).requireStatus("/horizon/ledgers", http.StatusNotImplemented)
	startNode(t, nodeOptions{isEmpty: true}).requireStatus("/horizon/ledgers", http.StatusServiceUnavailable)
}

type horizonPage struct {
	Links    struct{ Next struct{ Href string } } `json:"_links"`
	Embedded struct{ Records []json.RawMessage }  `json:"_embedded"`
}

// listHorizonRecords returns the records of all pages.
func (n *testNode) listHorizonRecords(path string) (records []json.RawMessage) {
	for {
		var page horizonPage
		if n.getJSON(path, &page); len(page.Embedded.Records) == 0 {
			return records
		}
		records, path = append(records, page.Embedded.Records...), strings.TrimPrefix(page.Links.Next.Href, n.url)
	}
}

// TestAccountsListTheirContractPayments checks the index and the partial reads against the global collection, on real ledgers.
func TestAccountsListTheirContractPayments(t *testing.T) {
	t.Parallel()
	linked, last := linkRealLedgers(t)
	node, expected := startNode(t, nodeOptions{source: linked, watermark: last}), map[string][]string{}
	for _, record := range node.listHorizonRecords("/horizon/payments?limit=200") {
		var call operations.InvokeHostFunction
		require.NoError(t, json.Unmarshal(record, &call))
		for _, change := range call.AssetBalanceChanges {
			for _, address := range []string{change.From, change.To, call.SourceAccount} {
				if strings.HasPrefix(address, "G") {
					expected[address] = append(expected[address], string(record))
				}
			}
		}
	}
	if len(expected) < 50 {
		t.Fatalf("expected at least 50 accounts with contract payments, actual %d", len(expected))
	}
	for account, records := range expected {
		listed := node.listHorizonRecords("/horizon/accounts/" + account + "/payments?limit=200")
		for _, record := range records {
			if !slices.ContainsFunc(listed, func(actual json.RawMessage) bool { return string(actual) == record }) {
				t.Errorf("account %s lacks the payment %s", account, record)
			}
		}
	}
}
