package main

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/nodeclient"
)

// guideTest is a live network of protocols 19 to 30, and an operator whose clients use a load balancer.
type guideTest struct {
	*guideShell
	source   *generatortest.Chain
	live     *network.Network
	balancer *loadBalancer
	// busyLedger has several transactions.
	busyLedger int
}

func startGuideTest(t *testing.T) *guideTest {
	g := &guideTest{source: generatortest.GenerateFrom(t, generatortest.NewContractParameters(447, 5)), balancer: startLoadBalancer(t)}
	var err error
	g.live, err = network.Open(t.Context(), network.Options{Directory: g.source.Directory, PublishDirectory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(g.live.Close)
	server := httptest.NewServer(g.live)
	t.Cleanup(server.Close)
	g.guideShell = newGuideShell(t, map[string]string{
		"MIRROR_1": server.URL + "/archive", "MIRROR_2": g.source.ArchiveDirectory, "META_SOURCE": server.URL + "/archive/lake",
		"NETWORK": server.URL, "BACKUP": t.TempDir(), "NODE": g.balancer.url,
	})
	return g
}

func (g *guideTest) readToken() string {
	return strings.TrimSpace(readTextFile(g.t, g.getPath("application.token")))
}

func (g *guideTest) newClient(url string) *nodeclient.Client {
	client, err := nodeclient.New(url, g.readToken())
	require.NoError(g.t, err)
	g.t.Cleanup(client.Close)
	client.RetryTimeout = testTimeout
	return client
}

func (g *guideTest) getJSON(path string, reply any) {
	g.t.Helper()
	require.NoError(g.t, g.newClient(g.balancer.url).GetJSON(g.t.Context(), path, reply))
}

// statementRow is the fields of a statement's row that every version has.
type statementRow struct {
	Ledger                                  chain.Sequence
	TransactionHash                         string `json:"transaction_hash"`
	Type, Asset, Amount, Counterparty, Memo string
}

func (g *guideTest) listStatementRows(account, parameters string) (rows []statementRow) {
	for cursor := ""; ; {
		var page struct {
			Movements  []statementRow
			NextCursor string `json:"next_cursor"`
		}
		g.getJSON("/v1/accounts/"+account+"/statement?"+parameters+cursor, &page)
		if rows, cursor = append(rows, page.Movements...), "&cursor="+page.NextCursor; page.NextCursor == "" {
			return rows
		}
	}
}

// chooseExamples sets the variables of the busiest account, and of an asset, a memo and a transaction in its statement.
func (g *guideTest) chooseExamples() {
	counts := map[string]int{}
	for ledger := 400; ledger < 440; ledger++ {
		var page struct {
			Transactions []struct {
				SourceAccount string `json:"source_account"`
			}
		}
		g.getJSON(fmt.Sprintf("/v1/ledgers/%d/transactions", ledger), &page)
		if len(page.Transactions) > 1 {
			g.busyLedger = ledger
		}
		for _, transaction := range page.Transactions {
			counts[transaction.SourceAccount]++
		}
	}
	account := slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
	g.variables["ACCOUNT"] = account
	for _, row := range g.listStatementRows(account, "to=400") {
		if row.Type == "payment" && strings.Contains(row.Asset, ":") {
			g.variables["ASSET"], g.variables["TRANSACTION"] = row.Asset, row.TransactionHash
		}
		if row.Memo != "" && strings.Trim(row.Memo, "0123456789") == "" {
			g.variables["MEMO"] = row.Memo
		}
	}
}

func requireText(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("expected %q in:\n%s", expected, actual)
	}
}

func TestGuidesRunAsTheyAreWritten(t *testing.T) {
	t.Parallel()
	g := startGuideTest(t)
	g.runFirstNodeGuide()
	g.chooseExamples()
	g.runDepositsGuide()
	t.Run("audit", func(subtest *testing.T) {
		testutil.FindTool(subtest, "duckdb")
		g.t = subtest
		defer func() { g.t = t }()
		g.runAuditGuide()
	})
	g.runNextNodeGuide(&retiringNode{urls: g.listStoreURLs(), processes: g.listProcesses()})
}

func (g *guideTest) runFirstNodeGuide() {
	g.planNode(1, "a", "b", "c")
	g.runGuide("first-node.md", map[string]guideAction{
		"Start the processes": func(runStep func() string) {
			runStep()
			g.balancer.setTargets(g.listStoreURLs()...)
		},
		"Check the result": func(runStep func() string) {
			output := runStep()
			requireText(g.t, output, ": intact")
			requireText(g.t, output, `"ledger":447`)
		},
	})
}

// closeLedgers returns once the node behind the load balancer has them.
func (g *guideTest) closeLedgers(count int) {
	for range count {
		require.NoError(g.t, g.live.CloseLedger(g.t.Context()))
	}
	g.getJSON(fmt.Sprint("/v1/watermark?min_ledger=", g.live.GetTip().Sequence), new(any))
}

func (g *guideTest) runDepositsGuide() {
	const firstLedger = 200
	account := g.variables["ACCOUNT"]
	var readNewLedgers func() string
	g.runGuide("deposits.md", map[string]guideAction{
		"Choose the start": func(runStep func() string) {
			runStep()
			requireText(g.t, readTextFile(g.t, g.getPath("last-ledger")), "447\n")
			require.NoError(g.t, os.WriteFile(g.getPath("last-ledger"), fmt.Append(nil, firstLedger-1), 0o600))
		},
		"Read the new ledgers": func(runStep func() string) { readNewLedgers = runStep },
		"Credit the deposits": func(runStep func() string) {
			for _, ledgerCount := range []int{0, 0, 20} { // The second poll finds no new ledger.
				g.closeLedgers(ledgerCount)
				readNewLedgers()
				runStep()
			}
		},
		"Stream them instead":    func(runStep func() string) { requireText(g.t, runStep(), `"paging_token"`) },
		"Find a missing deposit": func(runStep func() string) { requireText(g.t, runStep(), g.variables["MEMO"]) },
	})
	var expected, actual []statementRow
	for _, row := range g.listStatementRows(account, fmt.Sprint("redemptions=true&from=", firstLedger)) {
		isTransfer := strings.Contains(row.Type, "payment") || strings.HasPrefix(row.Type, "contract_") ||
			slices.Contains([]string{"create_account", "account_merge", "claim_claimable_balance"}, row.Type)
		if isTransfer && row.Amount[0] != '-' && row.Counterparty != account {
			expected = append(expected, statementRow{Ledger: row.Ledger, TransactionHash: row.TransactionHash, Asset: row.Asset, Amount: row.Amount})
		}
	}
	for line := range strings.Lines(readTextFile(g.t, g.getPath("deposits.jsonl"))) {
		actual = append(actual, statementRow{})
		require.NoError(g.t, json.Unmarshal([]byte(line), &actual[len(actual)-1]))
	}
	if len(expected) == 0 || !slices.Equal(expected, actual) {
		g.t.Fatalf("deposits: expected %v, which must not be empty, actual %v", expected, actual)
	}
}

// sumColumn adds a column of the CSV file name, in the rows below the header that contain text.
func (g *guideTest) sumColumn(name, title, text string) string {
	rows, err := csv.NewReader(strings.NewReader(readTextFile(g.t, g.getPath(name)))).ReadAll()
	require.NoError(g.t, err)
	sum := new(big.Rat)
	for _, row := range rows[1:] {
		if amount, isNumber := new(big.Rat).SetString(row[slices.Index(rows[0], title)]); isNumber && slices.Contains(row, text) {
			sum.Add(sum, amount)
		}
	}
	return sum.FloatString(7)
}

func (g *guideTest) runAuditGuide() {
	for name, ledger := range map[string]int{"START": 100, "END": 420} {
		var reply struct {
			ClosedAt string `json:"closed_at"`
		}
		g.getJSON(fmt.Sprint("/v1/ledgers/", ledger), &reply)
		g.variables[name] = reply.ClosedAt
	}
	g.variables["TRUSTED_HASHES"] = g.source.TrustedHashesPath
	g.variables["ACCOUNTS"] = writeTestFile(g.t, "accounts.csv", "customer,account\r\nFirst,"+g.variables["ACCOUNT"]+"\r\n")
	g.runGuide("audit.md", map[string]guideAction{
		"Check the node": func(runStep func() string) {
			requireText(g.t, runStep(), "proven by the trusted hash up to ledger 447")
		},
		"Prove a transaction": func(runStep func() string) { requireText(g.t, runStep(), g.variables["TRANSACTION"]) },
	})
	requireText(g.t, readTextFile(g.t, g.getPath("digest.txt")), "420:")
	requireText(g.t, readTextFile(g.t, g.getPath("signers.csv")), g.variables["ACCOUNT"])
	asset := g.variables["ASSET"]
	supply, held := g.sumColumn("supply.csv", "amount", "total"), g.sumColumn("holders.csv", "balance", asset)
	if minted := strings.TrimSpace(readTextFile(g.t, g.getPath("minted.csv"))); supply != held || supply != minted {
		g.t.Errorf("expected equal amounts, actual supply %s, holders %s and mints %s", supply, held, minted)
	}
}
