package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
		balances := run("balances", "--accounts", writeTestFile(t, "accounts.csv", "\ufeffaccount,name\r\n"+account+",A\r\n")).requireExit(t, exitSuccess, "1215,"+account+",XLM,")
		lines := strings.Split(strings.TrimSpace(balances), "\r\n")
		run("holders", strings.Split(lines[len(lines)-1], ",")[2], "--ledger", "1215").requireExit(t, exitSuccess, lines[len(lines)-1])
		run("ledger", "--at", "1970-01-01").requireExit(t, exitFailure, "no ledger closed by 1970-01-01")
		closedAt := strings.Split(strings.Split(expected, "\r\n")[1], ",")[2] // of the opening balance
		run("ledger", "--at", closedAt).requireExit(t, exitSuccess, closedAt+",59,")

		code, issuer, _ := strings.Cut(strings.Split(lines[len(lines)-1], ",")[2], ":")
		run("holders", strings.ToLower(code)+":"+issuer).requireExit(t, exitFailure, code+":"+issuer+" differs only in case")
		ambiguous := writeTestFile(t, "ambiguous.csv", "issuer,account\n"+strings.Repeat(issuer+","+account+"\n", 2))
		run("balances", "--accounts", ambiguous).requireExit(t, exitUsage, "--column")
		if output := run("balances", "--accounts", ambiguous, "--column", "account").requireExit(t, exitSuccess, "Duplicate account "+account); strings.Count(output, ",XLM,") != 1 {
			t.Errorf("expected the balances of %s once, actual %s", account, output)
		}
	})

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
