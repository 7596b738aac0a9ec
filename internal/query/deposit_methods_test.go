package query_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

// This file compares each documented method of finding deposits with scanDeposits.

// formatDeposits returns the selected deposits as the methods below give them, with the customer if hasCustomer.
func formatDeposits(deposits []deposit, hasCustomer bool, isSelected func(deposit) bool) (lines []string) {
	for _, current := range deposits {
		if line := fmt.Sprint(current.hash, " ", current.asset, " ", current.amount); isSelected(current) && hasCustomer {
			lines = append(lines, line+" "+current.getCustomer())
		} else if isSelected(current) {
			lines = append(lines, line)
		}
	}
	return lines
}

// runGuideRound runs the steps 1, 3 and 4 in directory, and returns deposits.jsonl. Without a saved ledger it starts from genesis.
func (n *testNode) runGuideRound(directory, nodeURL, account, tokenContract string) ([]byte, error) {
	guide, err := os.ReadFile(filepath.Join(testutil.GetModuleDirectory(), "docs", "guides", "deposits.md"))
	require.NoError(n.t, err)
	script := "set -euo pipefail\n[ -e last-ledger ] || echo 1 >last-ledger\n: >application.token\n"
	for _, step := range regexp.MustCompile("(?s)\n## [134]\\. .*?```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(step[1])
	}
	command := exec.CommandContext(n.t.Context(), testutil.FindTool(n.t, "bash"), "-c", script+"cat deposits.jsonl")
	command.Dir, command.Env = directory, append(os.Environ(), "NODE="+nodeURL, "ACCOUNT="+account, "TOKEN_CONTRACT="+tokenContract)
	return command.CombinedOutput()
}

// runDepositGuide returns the credits of one round from genesis. tokenContract may be empty.
func (n *testNode) runDepositGuide(account, tokenContract string) (lines []string) {
	output, err := n.runGuideRound(n.t.TempDir(), n.url, account, tokenContract)
	require.NoError(n.t, err, "%s", output)
	for line := range strings.Lines(string(output)) {
		var credit struct {
			Hash                    string `json:"transaction_hash"`
			Asset, Amount, Customer string
		}
		require.NoError(n.t, json.Unmarshal([]byte(line), &credit), line)
		lines = append(lines, fmt.Sprint(credit.Hash, " ", credit.Asset, " ", credit.Amount, " ", credit.Customer))
	}
	return lines
}

// listCredits returns the positive rows of a statement of account, apart from those that no other address has paid to it.
func (n *testNode) listCredits(account, address, parameters string) (lines []string) {
	isNoPayment := regexp.MustCompile("_balance$|^fee|trade|adjustment|inflation|clawback|pool")
	for _, row := range n.readStatementPages(address, parameters) {
		isPayment := !isNoPayment.MatchString(row["type"]) || row["type"] == "claim_claimable_balance"
		if isPayment && row["counterparty"] != account && parseUnits(n.t, row["amount"]).Sign() > 0 {
			lines = append(lines, fmt.Sprint(row["transaction_hash"], " ", row["asset"], " ", row["amount"]))
		}
	}
	return lines
}

// horizonPayment is a record of Horizon's payments, or one of its asset_balance_changes.
type horizonPayment struct {
	PagingToken             string `json:"paging_token"`
	Hash                    string `json:"transaction_hash"`
	From, To, Account, Into string
	Amount                  string
	StartingBalance         string           `json:"starting_balance"`
	AssetCode               string           `json:"asset_code"`
	AssetIssuer             string           `json:"asset_issuer"`
	Changes                 []horizonPayment `json:"asset_balance_changes"`
}

// listHorizonCredits gives a merge no amount, as Horizon does.
func (n *testNode) listHorizonCredits(account string) (lines []string) {
	for cursor := "0"; ; {
		var page struct {
			Embedded struct{ Records []horizonPayment } `json:"_embedded"`
		}
		if n.getJSON("/horizon/accounts/"+account+"/payments?limit=200&cursor="+cursor, &page); len(page.Embedded.Records) == 0 {
			return lines
		}
		for _, record := range page.Embedded.Records {
			cursor = record.PagingToken
			for _, payment := range append(record.Changes, record) {
				asset := strings.TrimSuffix(cmp.Or(payment.AssetCode, "XLM")+":"+payment.AssetIssuer, ":")
				paid := cmp.Or(payment.Amount, payment.StartingBalance)
				isMint := payment.From == "" && payment.AssetIssuer != ""
				isOwn := payment.From == account || (isMint && payment.AssetIssuer == account)
				if cmp.Or(payment.To, payment.Into, payment.Account) == account && !isOwn && paid != "0.0000000" {
					lines = append(lines, fmt.Sprint(record.Hash, " ", asset, " ", paid))
				}
			}
		}
	}
}

// requireSearchesFind searches for each customer of deposits, which are all of one account in its assets or in one token.
func (n *testNode) requireSearchesFind(account, parameters string, deposits []deposit) {
	memos, muxedIDs := map[string]bool{}, map[string]bool{}
	for _, current := range deposits {
		memos[current.memo], memos[current.muxedID], muxedIDs[current.muxedID] = true, true, true
	}
	delete(memos, "")
	for memo := range memos {
		expected := formatDeposits(deposits, false, func(current deposit) bool { return current.memo == memo || current.muxedID == memo })
		require.Equal(n.t, expected, n.listCredits(account, account, parameters+"&memo="+url.QueryEscape(memo)), "memo %q of %s", memo, account)
		if muxedIDs[memo] && strings.HasPrefix(account, "G") {
			address := formatMuxedAddress(n.t.(*testing.T), account, parseUnits(n.t, memo).Uint64())
			expected = formatDeposits(deposits, false, func(current deposit) bool { return current.muxedID == memo })
			require.Equal(n.t, expected, n.listCredits(account, address, parameters), address)
		}
	}
}

// requireMethodsFind checks every method for the deposits of one account.
func (n *testNode) requireMethodsFind(account string, deposits []deposit) {
	byToken, assets := map[string][]deposit{}, map[string]bool{}
	var horizonDeposits []deposit
	for _, current := range deposits {
		if assets[current.asset] = true; current.isToken {
			byToken[current.asset] = append(byToken[current.asset], current)
		} else {
			byToken[""] = append(byToken[""], current)
		}
		if current.kind == "account_merge" {
			current.amount = ""
		}
		horizonDeposits = append(horizonDeposits, current)
	}
	for token, expected := range byToken {
		require.Equal(n.t, formatDeposits(expected, true, func(deposit) bool { return true }), n.runDepositGuide(account, token), account)
		n.requireSearchesFind(account, strings.TrimSuffix("limit=3&asset="+token, "&asset="), expected)
	}
	for asset := range assets {
		expected := formatDeposits(deposits, false, func(current deposit) bool { return current.asset == asset })
		require.Equal(n.t, expected, n.listCredits(account, account, "asset="+asset), "statement of %s in %s", account, asset)
	}
	if strings.HasPrefix(account, "G") {
		expected := formatDeposits(horizonDeposits, false, func(current deposit) bool { return current.isInHorizon })
		require.Equal(n.t, expected, n.listHorizonCredits(account), "Horizon's payments of %s", account)
	}
}

// requireMethodsFindDeposits checks up to recipientCount recipients of each class of deposit, and returns the classes.
func (n *testNode) requireMethodsFindDeposits(t *testing.T, last chain.Sequence, recipientCount int) []string {
	testutil.FindTool(t, "curl")
	testutil.FindTool(t, "jq")
	byRecipient, recipientsByClass, selected := map[string][]deposit{}, map[string][]string{}, map[string]bool{}
	for _, current := range n.scanDeposits(t, last) {
		byRecipient[current.recipient] = append(byRecipient[current.recipient], current)
		class := current.kind
		if current.isToken {
			class += "/token"
		} else if strings.HasSuffix(current.asset, ":"+current.recipient) {
			class += "/issuer"
		}
		if strings.HasPrefix(current.recipient, "C") {
			class += "/contract"
		}
		if recipients := recipientsByClass[class]; len(recipients) < recipientCount && !slices.Contains(recipients, current.recipient) {
			recipientsByClass[class], selected[current.recipient] = append(recipients, current.recipient), true
		}
	}
	for account := range selected {
		n.requireMethodsFind(account, byRecipient[account])
	}
	return slices.Sorted(maps.Keys(recipientsByClass))
}

func TestEveryMethodFindsEveryDeposit(t *testing.T) {
	t.Parallel()
	t.Run("scripted", func(t *testing.T) {
		t.Parallel()
		c, _, _ := newEveryDepositChain(t)
		require.Equal(t, strings.Fields(`account_merge burn/issuer claim claim/issuer create_account mint mint/token mint/token/contract
			payment payment/issuer strict_receive strict_receive/issuer strict_send transfer transfer/contract transfer/issuer transfer/token
			transfer/token/contract`), c.startNode().requireMethodsFindDeposits(t, c.GetRange().Last, 10))
	})
	t.Run("generated", func(t *testing.T) {
		t.Parallel()
		classes := startContractNode(t, nodeOptions{}).requireMethodsFindDeposits(t, contractWatermark, 1)
		require.Subset(t, classes, strings.Fields("burn/issuer claim mint/contract mint/token strict_send transfer/contract"))
	})
}

func TestDepositGuideCreditsEachDepositOnce(t *testing.T) {
	t.Parallel()
	testutil.FindTool(t, "curl")
	testutil.FindTool(t, "jq")
	c, holder, _ := newEveryDepositChain(t)
	node, account := c.startNode(), holder.Address()
	expected, err := node.runGuideRound(t.TempDir(), node.url, account, "")
	require.NoError(t, err)
	require.Contains(t, string(expected), `"XLM"`)
	for _, truncatedPath := range []string{"/watermark", "/statement"} {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasSuffix(request.URL.Path, truncatedPath) {
				_, _ = writer.Write(node.sendRequest(http.MethodGet, request.RequestURI, "").body)
			} else if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
				_, _ = connection.Write([]byte("HTTP/1.1 200 OK\r\n"))
				_ = connection.Close()
			}
		}))
		t.Cleanup(proxy.Close)
		directory := t.TempDir()
		_, err := node.runGuideRound(directory, proxy.URL, account, "")
		require.Error(t, err, "the reply of %s ends inside its headers", truncatedPath)
		actual, err := node.runGuideRound(directory, node.url, account, "")
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual), truncatedPath)
	}
	// The statement resolves the name of an asset and the address of its contract to the same rows.
	require.Empty(t, node.runDepositGuide(account, "XLM"))
}

func TestSearchReportsEachMuxedIDOfACallWithoutAMatchingMovement(t *testing.T) {
	t.Parallel()
	c, holder, issuer := newEveryDepositChain(t)
	node := c.startNode()
	for _, test := range []struct{ account, memo, expected string }{
		{holder.Address(), "778", "[] [failed_contract_call ]"}, {holder.Address(), "779", "[] [failed_contract_call ]"},
		{issuer.Address(), "778", "[] [unattributed_contract_call ]"}, {issuer.Address(), "779", "[] [unattributed_contract_call ]"},
		{issuer.Address(), "777", "[contract_burn 18] []"},
	} {
		movements, otherPayments, _ := node.summarizeStatement(test.account, "asset=USD:"+issuer.Address()+"&memo="+test.memo)
		require.Equal(t, test.expected, fmt.Sprint(movements, otherPayments), "%+v", test)
	}
	// Horizon gives a burn no destination.
	operations := string(node.sendRequest(http.MethodGet, "/horizon/operations?limit=200", "").body)
	require.Equal(t, 2, strings.Count(operations, "destination_muxed_id"), "a transfer and a mint have the ID 777")
}
