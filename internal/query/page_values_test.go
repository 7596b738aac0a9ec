package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query"
	"ledgersync/internal/testutil/browser"
)

// newHolderChain returns a chain in which the root account has created holder.
func newHolderChain(t *testing.T) (c *scriptedChain, root, holder *keypair.Full) {
	t.Parallel()
	c = newScriptedChain(t)
	root, holder = keypair.Root(c.passphrase), keypair.Root("holder")
	c.applyOperations(root, &txnbuild.CreateAccount{Destination: holder.Address(), Amount: "1000"})
	return c, root, holder
}

// openAccountPage completes the segment and shows account on a node with the chain.
func (c *scriptedChain) openAccountPage(account *keypair.Full) (*testNode, *browser.Page) {
	node := c.startNode()
	page := browser.Open(c.t, node.url+"#q="+account.Address())
	page.WaitForText(".results", "Transactions, newest first")
	return node, page
}

// submitSearch pastes values, which are pairs of a field's name and its text, presses Find and waits for the result.
func submitSearch(page *browser.Page, values ...string) {
	for index := 0; index < len(values); index += 2 {
		browser.Evaluate[string](page, fmt.Sprintf(`document.querySelector("#statement-form [name=%s]").value = %q`, values[index], values[index+1]))
	}
	replaceResults(page, `#statement-form [value="Find"]`)
}

// replaceResults clicks the element of selector and waits for new results.
func replaceResults(page *browser.Page, selector string) {
	page.Require(`document.querySelector(".results").dataset.previous = "true"`)
	page.Click(selector)
	page.WaitForText(".results:not([data-previous])", " ")
}

// copyColumn returns the text that a user copies from each cell of a column of the results.
func copyColumn(page *browser.Page, label string) []string {
	return browser.Evaluate[[]string](page, fmt.Sprintf(`[...document.querySelectorAll('.results td[data-label=%q]')]
		.map((cell) => (getSelection().selectAllChildren(cell), getSelection().toString()))`, label))
}

func TestPageDistinguishesAndFindsSimilarMemos(t *testing.T) {
	c, root, holder := newHolderChain(t)
	memos := []string{"4242", "4242 ", " 4242", "42 42", "42  42", "4242\u00a0", " ", `"4242 "`, "ff42", "\xffB", "\xfeB", "ff42 (hex)", "4242 (text)"}
	for index, memo := range memos {
		c.memo = txnbuild.MemoText(memo)
		c.applyOperations(root, &txnbuild.Payment{Destination: holder.Address(), Asset: txnbuild.NativeAsset{}, Amount: fmt.Sprint(index + 1)})
	}
	_, page := c.openAccountPage(holder)
	fromHistory := copyColumn(page, "Memo") // newest first
	submitSearch(page)
	fromStatement := copyColumn(page, "Memo")[2:] // after the opening balance and the creation
	for index, memo := range memos {
		searches := map[string]bool{fromHistory[len(memos)-1-index]: true, fromStatement[index]: true}
		if !strings.ContainsAny(memo, "B(") { // It can be typed, and does not end like a printed memo.
			searches[memo] = true
		}
		for search := range searches {
			submitSearch(page, "memo", search)
			if expected, actual := fmt.Sprintf("[+%d.0000000]", index+1), fmt.Sprint(copyColumn(page, "Amount")); actual != expected {
				t.Errorf("memo %q, searched as %q: expected the amounts %s, actual %s", memo, search, expected, actual)
			}
		}
	}
	submitSearch(page, "memo", "ff42 ")
	page.WaitForText(".results", "No match", "Search without it")
}

func TestPageKeepsAssetsOfOneCodeApart(t *testing.T) {
	c, root, holder := newHolderChain(t)
	issuer := keypair.Root("issuer")
	c.applyOperations(root, &txnbuild.CreateAccount{Destination: issuer.Address(), Amount: "1000"})
	closed, issuedLumens := txnbuild.CreditAsset{Code: "USD", Issuer: issuer.Address()}, txnbuild.CreditAsset{Code: "XLM", Issuer: root.Address()}
	for _, asset := range []txnbuild.CreditAsset{closed, {Code: "USD", Issuer: root.Address()}, {Code: "EUR", Issuer: root.Address()}, issuedLumens} {
		c.applyOperations(holder, &txnbuild.ChangeTrust{Line: asset.MustToChangeTrustAsset()})
	}
	c.applyOperations(holder, new(txnbuild.RemoveTrustlineOp(closed.MustToChangeTrustAsset())))
	c.applyOperations(root, &txnbuild.Payment{Destination: holder.Address(), Asset: issuedLumens, Amount: "6"})
	paymentLedger := c.GetRange().Last
	_, page := c.openAccountPage(holder)
	submitSearch(page, "asset", "USD")
	page.Require(fmt.Sprintf(`/2 issuers.*%s/.test(document.querySelector(".results").innerText)`, issuer.Address()))
	submitSearch(page, "asset", "EUR")
	page.WaitForText(".results", "Closing balance", "EUR:")
	page.Submit("#lookup-input", fmt.Sprint(paymentLedger))
	page.WaitForText(".results", "Payment 6.0000000")
	page.Require(fmt.Sprintf(`document.querySelector(".results").textContent.includes("6.0000000 XLM:%s")`, root.Address()))
}

func TestPageListsEveryMovementAndRefusesAReversedRange(t *testing.T) {
	c, root, holder := newHolderChain(t)
	for index := range 45 {
		c.applyOperations(root, &txnbuild.Payment{Destination: holder.Address(), Asset: txnbuild.NativeAsset{}, Amount: fmt.Sprint(index + 1)})
	}
	account, contract := xdr.ScAddress{AccountId: xdr.MustAddressPtr(holder.Address())}, xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId)}
	c.finishWithContractCall(contract, []xdr.ContractEvent{c.newTransferEvent(xdr.Asset{}, contract, account), c.newTransferEvent(xdr.Asset{}, account, contract)})
	node, page := c.openAccountPage(holder)
	page.WaitForText(".results", "+500.0000000 XLM, contract transfer from C", "-500.0000000 XLM, contract transfer to C")
	var expected, actual []string
	for _, row := range node.readStatementCSV(holder.Address(), "") {
		expected = append(expected, row["balance"])
	}
	for submitSearch(page); ; replaceResults(page, `.pages [data-focus="Next page"]`) {
		if actual = append(actual, copyColumn(page, "Balance")...); page.CountElements(`[data-focus="Next page"][href]`) == 0 {
			break
		}
	}
	requireEqual(t, expected, actual)
	submitSearch(page, "from", "1970-01-01T00:01:00Z", "to", "1970-01-01T00:00:59Z")
	page.Require(`document.querySelector(".results").innerText.includes("after its end")`)
	submitSearch(page, "from", "latest", "to", "5")
	page.Require(`document.querySelector(".results").innerText.includes("after its end")`)

	// The cursor is from a time when the watermark was 20, and so below To.
	submitSearch(page, "from", "", "to", time.Unix(node.getCloseTime(t, 40), 0).UTC().Format(time.RFC3339))
	page.Require(`(openLookup({...Object.fromEntries(new URLSearchParams(location.hash.slice(1))), pages: "20-15-0-v2"}), true)`)
	page.WaitForText(".results", "These pages end at ledger 20")
}

func TestPageTakesANonASCIITokenOnANodeWithoutMeta(t *testing.T) {
	t.Parallel()
	const token = "grüße-0123456789abcdef"
	node := startNode(t, nodeOptions{hasNoMeta: true, Options: query.Options{Guard: newGuard(t, token)}})
	page := browser.Open(t, node.url+"#q="+node.getRootAddress())
	page.WaitForText("#token-label", "requires its bearer token")
	page.Submit("#token-input", token)
	page.WaitForText(".results", "history may be incomplete")
	page.Click(".results td[data-label=Transaction] a")
	page.WaitForText("#lookup", "Operation 1")
}
