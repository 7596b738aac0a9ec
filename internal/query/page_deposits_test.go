package query_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/browser"
)

func TestPageFindsAContractsTransferToAMuxedAddress(t *testing.T) {
	t.Parallel()
	c, holder, issuer := newEveryDepositChain(t)
	_, page := c.openAccountPage(holder)
	for _, test := range []struct{ account, amounts, types string }{
		{holder.Address(), "[+16.0000000 +17.0000000]", "[Contract transfer Contract mint]"},
		{issuer.Address(), "[+18.0000000]", "[Contract burn]"},
	} {
		address := formatMuxedAddress(t, test.account, 777)
		page.Submit("#lookup-input", address)
		page.WaitForText(`#lookup[aria-busy="false"]`, address, "Movements, oldest first")
		require.Equal(t, test.amounts+test.types, fmt.Sprintf("%s%s", copyColumn(page, "Amount"), copyColumn(page, "Type")))
	}
	submitSearch(page, "muxed_id", "", "memo", "777")
	page.Click(".results td[data-label=Transaction] a")
	page.WaitForText("#lookup", "Operation 1", formatMuxedAddress(t, issuer.Address(), 777))
	page.Submit("#lookup-input", formatMuxedAddress(t, issuer.Address(), 779))
	page.WaitForText(".results", "No direct payment matches", "Unattributed contract call")
	page.SaveScreenshot("unattributed-call")
}

func TestPageFindsEachMemoOfATokenAsItPrintsIt(t *testing.T) {
	t.Parallel()
	c, holder, _ := newEveryDepositChain(t)
	_, page := c.openAccountPage(holder)
	submitSearch(page, "memo", `a&b ="c"`)
	require.Len(t, copyColumn(page, "Amount"), 11, "five deposits for each of two addresses, and a claimable balance")
	page.Submit("#lookup-input", formatContract(xdr.ContractId{4}))
	page.WaitForText("#lookup h2", "Contract")
	submitSearch(page, "memo", "4242")
	require.Equal(t, []string{"+11.0000000"}, copyColumn(page, "Amount"))
	submitSearch(page, "memo", "", "asset", formatContract(xdr.ContractId{2}))
	amountsByMemo, amounts := map[string][]string{}, copyColumn(page, "Amount")
	for index, memo := range copyColumn(page, "Memo") {
		amountsByMemo[strings.TrimSpace(memo)] = append(amountsByMemo[strings.TrimSpace(memo)], amounts[index])
	}
	delete(amountsByMemo, "")
	require.Len(t, amountsByMemo, 4, "an ID, a text, a text of 64 hex digits, and bytes")
	for memo, expected := range amountsByMemo {
		submitSearch(page, "memo", memo)
		require.Equal(t, expected, copyColumn(page, "Amount"), memo)
	}
}

func TestPagePointsFromEmptyBalancesToTokens(t *testing.T) {
	c, _, _ := newHolderChain(t)
	wallet, token := xdr.ContractId{1}, xdr.ContractId{2}
	c.callChanges = xdr.LedgerEntryChanges{{Created: newInstanceEntry(wallet, "wallet")}}
	c.finishWithContractCall(*newContractValue(token).Address, []xdr.ContractEvent{
		newContractEvent(token, "mint", newAmountValue(0, 4321), newContractValue(wallet)),
	})
	page := browser.Open(t, c.startNode().url+"#q="+formatContract(wallet))
	page.WaitForText(".state", "No XLM or issued asset", "balances of tokens")
	page.SaveScreenshot("contract-with-tokens")
	replaceResults(page, `.state a[href*="view=tokens"]`)
	page.WaitForText(".results", "4321")
}

func TestPageLinksKeepTheLedgerOfAPastState(t *testing.T) {
	c, exchange := newDepositChain(t)
	page := browser.Open(t, c.startNode().url+"#at=5&q="+c.getRootAddress())
	page.WaitForText(".state", "Balances after ledger 5,")
	page.Click(`.state a[href^="#q=USD"]`)
	page.WaitForText(".results", "Holders after ledger 5\n", "100.0000000")
	page.Click(`.results td[data-label=Holder] a`)
	page.WaitForText(".state", "Balances after ledger 5,")
	page.Click(fmt.Sprintf(`.state a[href^="#q=%s"]`, exchange.Address()))
	page.WaitForText(".state", "Balances after ledger 5\n")
}

func TestPageSaysThatOnlyTransactionsAreFoundByHash(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	page := browser.Open(t, node.url+"#q="+node.GetLedger(100).Hash.String())
	page.WaitForText("#lookup .failure", "Only transactions are searched by hash", "ledger by its number", "pool")
}
