package query_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
)

const publicWatermark = 1000

// publicChain has every classic operation and protocol, and its balances by the SDK's change reader.
var publicChain struct {
	once sync.Once
	*testChain
	// changes holds, by account and asset, the balance after each ledger that changed it. It is -1 after a removal.
	changes map[string]map[string][]balanceChange
}

type balanceChange struct {
	ledger  chain.Sequence
	stroops int64
}

func getPublicChain(t *testing.T) *testChain {
	publicChain.once.Do(func() {
		publicChain.testChain = generateChainFrom(t, generatortest.NewPublicParameters(1023, 8))
		publicChain.changes = map[string]map[string][]balanceChange{}
		record := func(account, asset string, change balanceChange) {
			if publicChain.changes[account] == nil {
				publicChain.changes[account] = map[string][]balanceChange{}
			}
			publicChain.changes[account][asset] = append(publicChain.changes[account][asset], change)
		}
		record(publicChain.getRootAddress(), "XLM", balanceChange{1, 1e18})
		for sequence := chain.Sequence(2); sequence <= publicWatermark; sequence++ {
			for _, change := range publicChain.listChanges(t, sequence) {
				entry, stroops := change.Post, xdr.Int64(-1)
				switch {
				case entry == nil:
					entry = change.Pre
				case entry.Data.Account != nil:
					stroops = entry.Data.Account.Balance
				case entry.Data.TrustLine != nil:
					stroops = entry.Data.TrustLine.Balance
				}
				if account, line := entry.Data.Account, entry.Data.TrustLine; account != nil {
					record(account.AccountId.Address(), "XLM", balanceChange{sequence, int64(stroops)})
				} else if line != nil && line.Asset.LiquidityPoolId != nil {
					record(line.AccountId.Address(), strkey.MustEncode(strkey.VersionByteLiquidityPool, line.Asset.LiquidityPoolId[:]), balanceChange{sequence, int64(stroops)})
				} else if line != nil {
					record(line.AccountId.Address(), line.Asset.ToAsset().StringCanonical(), balanceChange{sequence, int64(stroops)})
				}
			}
		}
	})
	return publicChain.testChain
}

func runOnPublicNodes(t *testing.T, check func(*testing.T, *testNode)) {
	t.Parallel()
	source := getPublicChain(t)
	t.Run("one store", func(t *testing.T) {
		t.Parallel()
		check(t, startNode(t, nodeOptions{source: source, watermark: publicWatermark}))
	})
	runOnClusters(t, source, publicWatermark, check)
}

// getExpectedBalances returns the balances of the entries that exist after a ledger.
func getExpectedBalances(account string, sequence chain.Sequence) map[string]int64 {
	balances := map[string]int64{}
	for asset, changes := range publicChain.changes[account] {
		for _, change := range changes {
			if change.ledger <= sequence {
				balances[asset] = change.stroops
			}
		}
	}
	maps.DeleteFunc(balances, func(_ string, stroops int64) bool { return stroops < 0 })
	return balances
}

// listAccountsByActivity returns the accounts of the public chain, the busiest first.
func listAccountsByActivity() []string {
	return slices.SortedFunc(maps.Keys(publicChain.changes), func(a, b string) int {
		if difference := len(publicChain.changes[b]["XLM"]) - len(publicChain.changes[a]["XLM"]); difference != 0 {
			return difference
		}
		return strings.Compare(a, b)
	})
}

// statementRow maps columns to their text.
type statementRow map[string]string

func (n *testNode) readStatementCSV(account, parameters string) (rows []statementRow) {
	n.t.Helper()
	response := n.sendRequest(http.MethodGet, "/v1/accounts/"+account+"/statement?format=csv&"+parameters, "")
	records, err := csv.NewReader(bytes.NewReader(response.body)).ReadAll()
	if response.statusCode != http.StatusOK || err != nil {
		n.t.Fatalf("statement of %s with %s: status %d, error %v: %.300s", account, parameters, response.statusCode, err, response.body)
	}
	for _, record := range records[1:] {
		row := statementRow{}
		for column := 1; column < len(record); column++ {
			row[records[0][column]] = record[column]
		}
		row["memo"] = strings.TrimPrefix(row["memo"], "'")
		rows = append(rows, row)
	}
	return rows
}

func (n *testNode) readStatementPages(account, parameters string) (rows []statementRow) {
	for cursor := new(string); cursor != nil; {
		var page struct {
			Movements  []map[string]any `json:"movements"`
			NextCursor *string          `json:"next_cursor"`
		}
		n.getJSON(fmt.Sprintf("/v1/accounts/%s/statement?%s&cursor=%s", account, parameters, *cursor), &page)
		for _, fields := range page.Movements {
			row := statementRow{}
			for name, value := range fields {
				if row[name] = ""; value != nil {
					row[name] = fmt.Sprint(value)
				}
			}
			rows = append(rows, row)
		}
		cursor = page.NextCursor
	}
	return rows
}

// requireBalanced checks the opening rows, each running balance and the closing rows against the chain.
func requireBalanced(t *testing.T, account string, rows []statementRow, ledgers chain.Range) {
	t.Helper()
	opening, running, closedCount := getExpectedBalances(account, max(ledgers.First-1, 1)), map[string]int64{}, 0
	for index, row := range rows {
		asset, balance := row["asset"], int64(amount.MustParse(row["balance"]))
		previous, isOpen := running[asset]
		sequence, _ := strconv.Atoi(row["ledger"])
		var isRight bool
		switch running[asset] = balance; row["type"] {
		case "opening_balance":
			isRight = !isOpen && index == len(running)-1 && balance == opening[asset] && row["amount"] == ""
		case "closing_balance":
			closedCount++
			isRight = isOpen && balance == previous && balance == getExpectedBalances(account, ledgers.Last)[asset] && row["amount"] == ""
		default:
			isRight = isOpen && closedCount == 0 && balance == previous+int64(amount.MustParse(row["amount"])) && ledgers.Contains(chain.Sequence(sequence)) &&
				(row["type"] != "adjustment" || publicChain.decodeMeta(t, chain.Sequence(sequence)).ProtocolVersion() < 8)
		}
		if !isRight {
			t.Fatalf("account %s, ledgers %s: row %d is wrong after the balance %d: %v", account, ledgers, index, previous, row)
		}
	}
	maps.Copy(opening, getExpectedBalances(account, ledgers.Last))
	for asset := range opening {
		if _, isListed := running[asset]; !isListed || closedCount != len(running) {
			t.Fatalf("account %s, ledgers %s: asset %s is missing, or only %d of %d assets are closed", account, ledgers, asset, closedCount, len(running))
		}
	}
}

func TestStatementsAddUpToPastBalances(t *testing.T) {
	runOnPublicNodes(t, func(t *testing.T, node *testNode) {
		types := map[string]bool{}
		for rank, account := range listAccountsByActivity() {
			if rank > 30 && rank%10 != 0 {
				continue
			}
			rows := node.readStatementCSV(account, "")
			requireBalanced(t, account, rows, chain.Range{First: 1, Last: publicWatermark})
			for _, row := range rows {
				types[row["type"]] = true
			}
			if part := (chain.Range{First: 600 + chain.Sequence(rank%300), Last: 950}); publicChain.changes[account]["XLM"][0].ledger <= part.Last {
				requireBalanced(t, account, node.readStatementCSV(account, fmt.Sprintf("from=%d&to=%d", part.First, part.Last)), part)
			}
		}
		for _, expected := range []string{"fee", "payment", "trade", "create_account", "path_payment_strict_send", "create_claimable_balance"} {
			if !types[expected] {
				t.Errorf("no row has type %s, only %v", expected, slices.Sorted(maps.Keys(types)))
			}
		}
	})
}

func TestStatementPagesAndFiltersSelectRowsOfTheWhole(t *testing.T) {
	runOnPublicNodes(t, func(t *testing.T, node *testNode) {
		checkedCounts := map[string]int{}
		for _, account := range listAccountsByActivity()[:12] {
			const ledgers = "from=700&to=980"
			whole := node.readStatementCSV(account, ledgers)
			for _, column := range []string{"", "asset", "memo", "muxed_id"} {
				index := slices.IndexFunc(whole, func(row statementRow) bool { return column == "" || (row[column] != "" && row[column] != "XLM") })
				if index < 0 || checkedCounts[column] >= 3 {
					continue
				}
				checkedCounts[column]++
				address, parameters, value := account, ledgers, whole[index][column]
				if id, _ := strconv.ParseUint(value, 10, 64); column == "muxed_id" {
					muxed, err := xdr.MuxedAccountFromAccountId(account, id)
					require.NoError(t, err)
					address = muxed.Address()
				} else if column != "" {
					parameters += "&" + column + "=" + url.QueryEscape(value)
				}
				expected := slices.DeleteFunc(slices.Clone(whole), func(row statementRow) bool { return !row.matchesFilter(column, value) })
				if !reflect.DeepEqual(node.removeIssuerRows(account, node.readStatementCSV(address, parameters), column, value, ledgers), expected) {
					t.Fatalf("account %s, %s: the CSV differs from the %d matching rows", address, parameters, len(expected))
				}
				paged := node.readStatementPages(address, fmt.Sprint(parameters, "&limit=", 1+len(expected)/13))
				if !reflect.DeepEqual(node.removeIssuerRows(account, paged, column, value, ledgers), expected) {
					t.Fatalf("account %s, %s: the pages differ from the %d matching rows", address, parameters, len(expected))
				}
			}
		}
		if len(checkedCounts) != 4 {
			t.Fatalf("expected every kind of filter, actual %v", checkedCounts)
		}
	})
}

type balancesReply struct {
	Ledger   chain.Sequence
	Accounts []struct {
		ID       string
		Exists   bool
		Balances []assetBalance
	}
}

type assetBalance struct {
	AccountID string     `json:"account_id"`
	Code      string     `json:"asset_code"`
	Issuer    string     `json:"asset_issuer"`
	PoolID    chain.Hash `json:"liquidity_pool_id"`
	Stroops   int64      `json:"balance_stroops,string"`
}

func (b *assetBalance) formatAsset() string {
	if b.Issuer != "" {
		return b.Code + ":" + b.Issuer
	} else if !b.PoolID.IsZero() {
		return strkey.MustEncode(strkey.VersionByteLiquidityPool, b.PoolID[:])
	}
	return "XLM"
}

func (n *testNode) postBalances(request any) (reply balancesReply) {
	body, err := json.Marshal(request)
	require.NoError(n.t, err)
	response := n.sendRequest(http.MethodPost, "/v1/balances", string(body), "Content-Type", "application/json")
	if response.statusCode != http.StatusOK {
		n.t.Fatalf("POST /v1/balances: status %d: %s", response.statusCode, response.body)
	}
	require.NoError(n.t, json.Unmarshal(response.body, &reply))
	return reply
}

func TestBalancesInBulkAndHolders(t *testing.T) {
	runOnPublicNodes(t, func(t *testing.T, node *testNode) {
		accounts := listAccountsByActivity()
		accounts = append(accounts, accounts[0])
		for _, sequence := range []chain.Sequence{1, 300, 777, publicWatermark} {
			reply, holders := node.postBalances(map[string]any{"accounts": accounts, "ledger": sequence}), map[string]map[string]int64{}
			for index, account := range accounts {
				expected, actual := getExpectedBalances(account, sequence), map[string]int64{}
				for _, balance := range reply.Accounts[index].Balances {
					actual[balance.formatAsset()] = balance.Stroops
				}
				if reply.Accounts[index].ID != account || reply.Accounts[index].Exists != (len(expected) > 0) || !maps.Equal(actual, expected) {
					t.Fatalf("account %s at ledger %d: expected %v, actual %v", account, sequence, expected, actual)
				}
				for asset := range publicChain.changes[account] {
					if holders[asset] == nil {
						holders[asset] = map[string]int64{}
					}
					if stroops, isHeld := expected[asset]; isHeld {
						holders[asset][account] = stroops
					}
				}
			}
			delete(holders, "XLM")
			for asset, expected := range holders {
				actual, rowCount := map[string]int64{}, 0
				for parameters := fmt.Sprint("ledger=", sequence); parameters != ""; {
					var page struct {
						Holders    []assetBalance
						NextCursor string `json:"next_cursor"`
					}
					node.getJSON(fmt.Sprintf("/v1/assets/%s/holders?limit=%d&%s", asset, 2+len(expected)/3, parameters), &page)
					for _, holder := range page.Holders {
						actual[holder.AccountID], rowCount = holder.Stroops, rowCount+1
					}
					if parameters = ""; page.NextCursor != "" {
						parameters = "cursor=" + page.NextCursor
					}
				}
				if !maps.Equal(actual, expected) || rowCount != len(expected) {
					t.Fatalf("holders of %s at ledger %d: expected %d, actual %d rows, or they differ", asset, sequence, len(expected), rowCount)
				}
			}
		}
	})
}

func TestLedgerAtTimeAndItsTransactions(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	var ledger struct{ Sequence chain.Sequence }
	if node.getJSON("/v1/ledgers?at="+formatTime(node.getCloseTime(t, 191), -1), &ledger); ledger.Sequence != 190 {
		t.Errorf("expected ledger 190, actual %d", ledger.Sequence)
	}
	var expected, actual []transactionReply
	for _, transaction := range node.listTransactions(t, 190, 190) {
		expected = append(expected, newExpectedTransaction(t, transaction))
	}
	for cursor := new(string); cursor != nil; {
		var page struct {
			Transactions []transactionReply
			NextCursor   *string `json:"next_cursor"`
		}
		node.getJSON("/v1/ledgers/190/transactions?limit=4&cursor="+*cursor, &page)
		actual, cursor = append(actual, page.Transactions...), page.NextCursor
	}
	if len(expected) < 5 || !slices.Equal(actual, expected) {
		t.Errorf("expected %d transactions, actual %d, or they differ", len(expected), len(actual))
	}
}

func TestAuditQueriesRefuseBadInput(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	root, absent := node.getRootAddress(), strkey.MustEncode(strkey.VersionByteAccountID, make([]byte, 32))
	statement := "/v1/accounts/" + root + "/statement?"
	for path, expected := range map[string]string{
		statement + "asset=USD": "CODE:ISSUER", statement + "memo=": "memo is", statement + "format=xls": "json or csv", statement + "format=csv&limit=5": "neither limit",
		statement + "from=9&to=8": "after its end", statement + "cursor=200-5-v2": "cursor is", statement + "to=100&cursor=200-5-0-v2": "cursor is", statement + "to_time=31.12.2024": "2024-01-31",
		statement + "cursor=200-5": "cursor is", statement + "to=100&cursor=200-5-0": "cursor is",
		statement + "cursor=200-5-1": "cursor is", // of a release with another order of rows
		"/v1/assets/XLM/holders":     "no trust lines", "/v1/ledgers": "at is", "/v1/ledgers/5/transactions?cursor=1": "cursor is", "/v1/accounts/GABC/statement": "checksum",
	} {
		node.requireError(path, http.StatusBadRequest, expected)
	}
	node.requireError(statement+"to=201&format=csv", http.StatusConflict, "not_synced")
	node.requireError("/v1/accounts/"+absent+"/statement?format=csv", http.StatusNotFound, "does not exist")
	node.requireError("/v1/balances", http.StatusMethodNotAllowed, "POST")
	startNode(t, nodeOptions{hasNoMeta: true}).requireError(statement, http.StatusBadRequest, "meta")
	for body, expected := range map[string]string{
		`{"accounts":[]}`: "1 to 10000", `{"accounts":["G"]}`: "accounts[0]", `{"accounts":["` + root + `"],"legder":5}`: "legder",
		`{"accounts":["` + root + `"],"ledger":5,"at":"2020-01-01"}`: "both set", `{"accounts":[` + strings.Repeat(`"`+root+`",`, 10_000) + `""]}`: "10001",
	} {
		if response := node.sendRequest(http.MethodPost, "/v1/balances", body); response.statusCode != http.StatusBadRequest || !bytes.Contains(response.body, []byte(expected)) {
			t.Errorf("%.100s: expected status 400 with %q, actual %d: %s", body, expected, response.statusCode, response.body)
		}
	}
}
