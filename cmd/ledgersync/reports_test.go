package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

type decodedTransaction struct {
	Hash          string
	Ledger        chain.Sequence
	SourceAccount string `json:"source_account"`
	ResultCode    string `json:"result_code"`
	Operations    []struct{ Type string }
}

func TestReportsWarnOfAHaltedNodeAndAwaitMinLedger(t *testing.T) {
	t.Parallel()
	account := keypair.Root("account").Address()
	var requestCount atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("min_ledger") != "63" {
			t.Errorf("expected min_ledger=63, actual %s", request.URL)
		}
		if requestCount.Add(1)%3 == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		// The reply has the fields of every route.
		fmt.Fprintf(writer, `{"ledger":63,"to":63,"closed_at":"2015-10-01T00:20:00Z","following":true,
			"warning":"The node is halted.","movements":[],
			"other_payments":[{"type":"failed_payment","amount":"4.0000000","asset":"XLM"}],
			"holders":[],"other_holders":[],"notes":[],"accounts":[{"id":%q}]}`, account)
	}))
	defer node.Close()
	run := func(arguments ...string) *commandProcess {
		return startCommand(t, append(arguments, "--node", node.URL, "--min-ledger", "63")...)
	}
	const warning = "warning: The node is halted. Its history ends at ledger 63, closed at 2015-10-01T00:20:00Z"
	run("statement", account, "--memo", "1").requireExit(t, exitSuccess, warning, "Also found: failed payment of 4.0000000 in XLM")
	run("balances", account).requireExit(t, exitSuccess, warning)
	run("holders", "USD:"+account).requireExit(t, exitSuccess, warning)
	run("ledger", "--at", "2015-10-01").requireExit(t, exitSuccess)
	if output := run("balances", account, "--ledger", "63").requireExit(t, exitSuccess); strings.Contains(output, "warning") {
		t.Errorf("expected no warning for a given ledger, actual %s", output)
	}
}

func TestAuditorCommands(t *testing.T) {
	t.Parallel()
	source := generatortest.GenerateFrom(t, generatortest.NewPublicParameters(1215, 4))
	running := startSync(t, t.TempDir(), source)
	running.waitForOutput(t, "Synced to ledger")
	node := running.waitForOutput(t, endpointMarker)
	client, err := nodeclient.New(node, "")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var page struct{ Transactions []decodedTransaction }
	for sequence := 70; len(page.Transactions) == 0; sequence++ {
		if err := client.GetJSON(t.Context(), fmt.Sprintf("/v1/ledgers/%d/transactions", sequence), &page); err != nil {
			t.Fatal(err)
		}
	}
	transaction := page.Transactions[0]
	run := func(arguments ...string) *commandProcess {
		return startCommand(t, append(arguments, "--node", node)...)
	}

	t.Run("reports", func(t *testing.T) {
		account, path := transaction.SourceAccount, filepath.Join(t.TempDir(), "statement.csv")
		_, expected := fetchURL(t, node+"/v1/accounts/"+account+"/statement?format=csv&from=60")
		run("statement", account, "--from", "60", "--output", path).requireExit(t, exitSuccess)
		run("statement", account, "--to", "5000", "--output", path).requireExit(t, exitFailure, "above the watermark")
		if actual, err := os.ReadFile(path); err != nil || string(actual) != expected || !strings.Contains(expected, transaction.Hash) {
			t.Fatalf("expected the %d bytes of the node's statement, actual %d, error %v", len(expected), len(actual), err)
		}
		run("statement", account, "--from-time", "yesterday").requireExit(t, exitUsage, "from_time")
		run("statement", account, "--memo", "no such memo").requireExit(t, exitSuccess, "No movement matches.")
		_, created, _ := strings.Cut(run("statement", account, "--asset", "XLM").requireExit(t, exitSuccess), ",create_account,")
		run("statement", strings.Split(created, ",")[3], "--to", "1").requireExit(t, exitSuccess, "created after ledger 1")
		run("statement", keypair.Root("absent").Address()).requireExit(t, exitFailure, "does not exist")
		run("holders", "USD:"+keypair.Root("absent").Address()).requireExit(t, exitFailure, "does not exist")
		run("statement", account, "--memo", "1", "--min-ledger", "1215").requireExit(t, exitSuccess, "Its history ends at ledger 1215, closed at")
		if output := run("statement", account, "--asset", "XLM").requireExit(t, exitSuccess); strings.Contains(output, "note:") {
			t.Errorf("expected no note for a complete statement, actual %s", output)
		}
		balances := run("balances", "--accounts", writeTestFile(t, "accounts.csv", "\ufeffaccount,name\r\n"+account+",A\r\n")).requireExit(t, exitSuccess, "1215,"+account+",XLM,")
		lines := strings.Split(strings.TrimSpace(balances), "\r\n")
		run("holders", strings.Split(lines[len(lines)-1], ",")[2], "--ledger", "1215").
			requireExit(t, exitSuccess, lines[len(lines)-1], "claimable balances that hold the asset are not listed")
		run("ledger", "--at", "1970-01-01").requireExit(t, exitFailure, "no ledger closed by 1970-01-01")
		closedAt := strings.Split(strings.Split(expected, "\r\n")[1], ",")[2] // of the opening balance
		run("ledger", "--at", closedAt).requireExit(t, exitSuccess, closedAt+",59,")
		run("ledger", "--at", " "+strings.NewReplacer("T", " ", "Z", "+00").Replace(closedAt)).requireExit(t, exitSuccess, `+00",59,`)

		code, issuer, _ := strings.Cut(strings.Split(lines[len(lines)-1], ",")[2], ":")
		run("holders", strings.ToLower(code)+":"+issuer).requireExit(t, exitFailure, code+":"+issuer+" differs only in case")
		ambiguous := writeTestFile(t, "ambiguous.csv", "issuer,account\n"+strings.Repeat(issuer+","+account+"\n", 2))
		run("balances", "--accounts", ambiguous).requireExit(t, exitUsage, ambiguous, "--column")
		if output := run("balances", "--accounts", ambiguous, "--column", "account").requireExit(t, exitSuccess, "Duplicate account "+account); strings.Count(output, ",XLM,") != 1 {
			t.Errorf("expected the balances of %s once, actual %s", account, output)
		}
	})

	t.Run("statements", func(t *testing.T) { checkStatementsOfManyAccounts(t, node, transaction.SourceAccount) })

	t.Run("proof", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "proof")
		trusted := fmt.Sprint(source.Manifest.Tip, ":", source.Manifest.TipHash)
		run("proof", "create", transaction.Hash, "--output", path, "--anchor", "5").requireExit(t, exitUsage, "below")
		run("proof", "create", transaction.Hash, "--output", path, "--anchor", "5000").requireExit(t, exitFailure, "not synced")
		run("proof", "create", transaction.Hash, "--output", path, "--anchor", "1215").requireExit(t, exitSuccess, trusted)
		output := startCommand(t, "proof", "verify", path, "--trusted-hash", trusted).requireExit(t, exitSuccess)
		var proven decodedTransaction
		if err := json.Unmarshal([]byte(output), &proven); err != nil || fmt.Sprint(proven) != fmt.Sprint(transaction) || strings.Contains(output, "meta") {
			t.Fatalf("expected %+v, actual %s, error %v", transaction, output, err)
		}
		wrongHash := "100:" + source.Manifest.TipHash.String()
		startCommand(t, "proof", "verify", path, "--trusted-hash", trusted, "--trusted-hash", wrongHash).requireExit(t, exitFailure, "not proven", "ledger 100")
		startCommand(t, "proof", "verify", path, "--trusted-hash", fmt.Sprint("1:", source.Manifest.GenesisHash)).requireExit(t, exitFailure, "proves nothing")

		run("proof", "create", transaction.Hash, "--output", path).requireExit(t, exitSuccess, "..127")
		startCommand(t, "proof", "verify", path, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
		startCommand(t, "proof", "verify", path, "--trusted-hash", trusted).requireExit(t, exitFailure, "--anchor 1215")
	})
}
