package query_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/browser"
)

func openView(page *browser.Page, title string) {
	replaceResults(page, fmt.Sprintf(`.views [data-focus=%q]`, title))
	page.WaitForText(".views [aria-current]", title)
}

// requireFitAtEveryWidth saves a screenshot at each width, and ends at the default one.
func requireFitAtEveryWidth(page *browser.Page, name string) {
	for _, width := range []int64{390, 800, 1280} {
		page.Resize(width, 900)
		page.SaveScreenshot(fmt.Sprint(name, "-", width))
		page.RequireNoHorizontalOverflow()
	}
}

// copyColumnOfAllPages is copyColumn from the present page to the last.
func copyColumnOfAllPages(page *browser.Page, label string) (cells []string) {
	const nextLink = `.pages [data-focus="Next page"][href]`
	for cells = copyColumn(page, label); page.CountElements(nextLink) > 0; cells = append(cells, copyColumn(page, label)...) {
		replaceResults(page, nextLink)
	}
	return cells
}

func TestPageShowsSignersOffersAndDataAtALedger(t *testing.T) {
	c, root, holder := newHolderChain(t)
	const markup = "<img src=x onerror=alert(1)>"
	before := c.GetRange().Last
	dollars := txnbuild.CreditAsset{Code: "USD", Issuer: holder.Address()}
	operations := []txnbuild.Operation{
		&txnbuild.ManageData{Name: markup, Value: []byte{0xff, 0}}, &txnbuild.ManageData{Name: "empty", Value: []byte("x")},
		&txnbuild.ManageData{Name: "empty"},
	}
	var expectedAmounts []string
	for index := range 25 {
		expectedAmounts = append(expectedAmounts, fmt.Sprint(index+10, ".0000000"))
		operations = append(operations, &txnbuild.ManageSellOffer{
			Selling: dollars, Buying: txnbuild.NativeAsset{}, Amount: expectedAmounts[index], Price: xdr.Price{N: 3, D: 1},
		})
	}
	c.applyOperations(holder, append(operations, &txnbuild.SetOptions{
		Signer: &txnbuild.Signer{Address: root.Address(), Weight: 7}, MasterWeight: txnbuild.NewThreshold(0), HomeDomain: new(markup),
		HighThreshold: txnbuild.NewThreshold(5), SetFlags: []txnbuild.AccountFlag{txnbuild.AuthRevocable},
	})...)
	_, page := c.openAccountPage(holder)
	page.WaitForText(".results", "Delete data entry")
	openView(page, "Data entries")
	page.WaitForText(".results", "Data entries after ledger 63", markup, "ff00 (hex)")
	openView(page, "Offers")
	page.WaitForText(".results", "3.0000000 (3/1)", "USD:")
	requireFitAtEveryWidth(page, "offers")
	requireEqual(t, expectedAmounts, slices.Sorted(slices.Values(copyColumnOfAllPages(page, "Amount"))))
	openView(page, "Signers and settings")
	page.WaitForText(".results", "low 0, medium 0, high 5", "auth revocable", markup)
	requireEqual(t, []string{root.Address(), holder.Address()}, copyColumn(page, "Signer"))
	requireEqual(t, []string{"7", "0: cannot sign"}, copyColumn(page, "Weight"))
	requireFitAtEveryWidth(page, "signers")
	page.Submit("#at-form input", fmt.Sprint(before))
	page.WaitForText(".results", fmt.Sprint("Signers and settings after ledger ", before, "\n"))
	requireEqual(t, []string{"1"}, copyColumn(page, "Weight"))
	openView(page, "Offers")
	page.WaitForText(".results", fmt.Sprint("Offers after ledger ", before, "\n"), "None.")
	submitSearch(page)
	page.WaitForText(".results", "Movements, oldest first")
}

func TestPageFollowsAClaimableBalance(t *testing.T) {
	c, exchange := newDepositChain(t)
	node, page := c.openAccountPage(exchange)
	openView(page, "Claimable balances")
	requireEqual(t, []string{"6.0000000"}, copyColumn(page, "Amount"))
	requireFitAtEveryWidth(page, "claimable-balances")
	submitSearch(page, "memo", "1000")
	page.Click(`.results table:last-of-type tr:nth-child(3) a[href^="#q=B"]`)
	page.WaitForText("#lookup", "Claimable balance", "claimed or clawed back in ledger 11")
	page.Click(`.state a[href*="at=10"]`)
	page.WaitForText(".state", "Unclaimed after ledger 10", "7.0000000 XLM", "at any time")
	requireFitAtEveryWidth(page, "claimable-balance")
	id := browser.Evaluate[string](page, `document.querySelector(".state dd:last-child").innerText`)
	page.Submit("#at-form input", "9")
	page.WaitForText(".state .failure", "does not exist at or before ledger 9")
	browser.Open(t, node.url+"#at=10&q="+strings.ToUpper(id)).WaitForText(".state", "7.0000000 XLM")
	page.Require(`formatPredicate({and: [{not: {abs_before: "2024-12-31T10:00:00Z"}},
		{or: [{rel_before: "5"}, {not: {unconditional: true}}]}]}) ===
		"from 2024-12-31 10:00:00 UTC and (within 5 s of its creation or not (at any time))"`)
}

func TestPageShowsSupplyHoldersContractsAndTokens(t *testing.T) {
	t.Parallel()
	node := startContractNode(t, nodeOptions{hasExpiredPages: true}) // Every list then needs several requests.
	check := newStateCheck(t, node, 1000)
	check.advanceTo(contractWatermark)
	holdings := check.listHoldings()
	slices.SortFunc(holdings, func(a, b holding) int { return strings.Compare(a.asset+a.holder, b.asset+b.holder) })
	findHolding := func(kind string, holderPrefix byte) holding {
		return holdings[slices.IndexFunc(holdings, func(held holding) bool {
			return held.kind == kind && held.holder[0] == holderPrefix && held.asset != "XLM" && held.units.Sign() > 0
		})]
	}
	listHolders := func(asset string) (holders []string) {
		for _, held := range holdings {
			if held.asset == asset {
				holders = append(holders, held.holder)
			}
		}
		return slices.Sorted(slices.Values(holders))
	}
	wallet, token := findHolding("contracts", 'C'), findHolding("tokens", 'G')
	page := browser.Open(t, node.url+"#q="+strings.ToLower(wallet.holder))
	page.WaitForText("#lookup", "Contract", "Balances after ledger 700", "Transactions, newest first")
	requireFitAtEveryWidth(page, "contract")
	submitSearch(page, "asset", wallet.asset)
	page.WaitForText(".results", "Opening balance", "Contract ")
	page.Click(fmt.Sprintf(`.state a[href="#q=%s"]`, url.QueryEscape(wallet.asset)))
	_, lastPage := node.readList("/v1/assets/" + wallet.asset + "/supply?")
	page.WaitForText(".supply tbody tr:last-child", lastPage["supply"].(jsonObject)["total"].(jsonObject)["amount"].(string))
	requireFitAtEveryWidth(page, "asset")
	requireEqual(t, listHolders(wallet.asset), slices.Sorted(slices.Values(copyColumnOfAllPages(page, "Holder"))))

	page.Submit("#lookup-input", token.holder)
	page.WaitForText(".views", "Signers and settings")
	openView(page, "Tokens")
	page.WaitForText(".results", token.units.String(), "sum of its transfer")
	requireFitAtEveryWidth(page, "tokens")
	replaceResults(page, fmt.Sprintf(`.results a[href*="asset=%s"]`, token.asset))
	page.WaitForText(".results", "Opening balance", "units of token")
	page.Click(fmt.Sprintf(`.results a[href="#q=%s&view=holders"]`, token.asset))
	page.WaitForText(".results", "Holders after ledger 700")
	requireEqual(t, listHolders(token.asset), slices.Sorted(slices.Values(copyColumnOfAllPages(page, "Holder"))))
	page.Submit("#lookup-input", "USD:"+keypair.Root("absent").Address())
	page.WaitForText(".state .failure", "does not exist")
}

func TestPageKeepsItsFormWhenFindTimesOut(t *testing.T) {
	c, exchange := newDepositChain(t)
	target, err := url.Parse(c.startNode().url)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("memo") == "slow" {
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	page := browser.Open(t, proxy.URL+"#q="+exchange.Address())
	page.WaitForText(".results", "Transactions, newest first")
	page.Require(`getTimeoutMs = (path) => path.includes("memo=slow") ? 0 : 60_000`)
	submitSearch(page, "memo", "slow", "from", "3")
	page.WaitForText(".results .failure", "did not answer")
	page.Require(`[...document.querySelectorAll("#statement-form input")].map((input) => input.value).join() === "slow,,,3,"`)
	submitSearch(page, "memo", "1000")
	page.WaitForText(".results", "+1.0000000")
}
