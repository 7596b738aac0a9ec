package query_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/txnbuild"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/browser"
	"ledgersync/internal/wire/protocol"
)

const downloadButton = `#statement-form [value="Download CSV"]`

// typeText replaces the text of an input without submitting its form.
func typeText(page *browser.Page, selector, text string) {
	page.Require(fmt.Sprintf(`((input) => (input.focus(), input.select(), true))(document.querySelector(%q))`, selector))
	page.PressKeys(text)
}

func formatDimCondition(selector string) string {
	return fmt.Sprintf(`(getComputedStyle(document.querySelector(%q)).opacity < 0.5)`, selector)
}

func TestPageSaysBesideEachResultThatTheNodeIsBehind(t *testing.T) {
	c, exchange := newDepositChain(t)
	node, page := c.openAccountPage(exchange)
	end := "history ends at ledger 63, closed " + time.Unix(node.getCloseTime(t, 63), 0).UTC().Format("2006-01-02 15:04:05 UTC")
	page.WaitForText(".results .coverage", "does not follow a network", end)
	page.ShowDownloads()
	for _, test := range []struct {
		state    protocol.NodeState
		expected string
	}{{protocol.StateSyncing, "The node is 937 ledgers behind."}, {protocol.StateHalted, "The node is halted."}} {
		node.changeLeaderReply(func(reply *protocol.WatermarkReply) {
			reply.State, reply.Target, reply.Following = test.state, 1000, true
		})
		for _, lookup := range [][2]string{
			{"latest", "Sequence"}, {strings.Repeat("ab", 32), strings.Repeat("ab", 32)}, {"2030-01-01 00:00:00+00", "does not reach 2030"},
			{keypair.Root("absent").Address(), "does not exist"}, {exchange.Address(), "Balances after ledger 63"},
		} {
			page.Submit("#lookup-input", lookup[0])
			page.WaitForText(`#lookup[aria-busy="false"]`, lookup[1])
			page.WaitForText("#lookup .coverage.warning", test.expected, end)
		}
		submitSearch(page, "memo", "31337")
		page.WaitForText(".results", "No match", test.expected, end)
		page.Require(`((box) => box.top >= 0 && box.bottom <= innerHeight)(document.querySelector(".results .coverage").getBoundingClientRect())`)
		page.SaveScreenshot("behind-" + string(test.state))
		page.Click(downloadButton)
		page.WaitForText("#downloads", "no file was saved", test.expected, end)
		page.Click("#downloads button")
		submitSearch(page, "memo", "1000")
		page.Click(downloadButton)
		page.WaitForText("#downloads", "was downloaded", test.expected, end)
		page.WaitForText("body", "-2-63-node-behind-history-ends-1970-01-01T000510Z.csv")
		page.Click("#downloads button")
	}
	node.changeLeaderReply(func(reply *protocol.WatermarkReply) { reply.State, reply.Target = protocol.StateSynced, 63 })
	submitSearch(page)
	page.WaitForText(".results .coverage.muted", end)

	node.leaderReply.Store(nil)
	page.Submit("#at-form input", "20")
	page.WaitForText("#lookup", "Balances after ledger 20", "unknown where the node's history ends")
	page.Submit("#at-form input", "latest")
	page.WaitForText("#lookup .state .failure", "quorum")
	page.Require(`document.querySelector("#statement-form [name=memo]").value === "1000"`, `!document.querySelector("#lookup table")`)
}

// gatedBackend blocks the search for a time while gate is not nil, until that is closed.
type gatedBackend struct {
	query.Backend
	gate atomic.Pointer[chan struct{}]
}

func (b *gatedBackend) FindLedgerByTime(ctx context.Context, unixSeconds int64, last chain.Sequence) (chain.Sequence, error) {
	if gate := b.gate.Load(); gate != nil {
		select {
		case <-*gate:
		case <-ctx.Done():
		}
	}
	return b.Backend.FindLedgerByTime(ctx, unixSeconds, last)
}

func TestPageActsOnATypedDateAndDimsOtherData(t *testing.T) {
	c, exchange := newDepositChain(t)
	c.finishSegment()
	backend := new(gatedBackend)
	node := startNode(t, nodeOptions{source: &c.testChain, watermark: 63, Options: query.Options{RequestTimeout: time.Minute},
		wrapBackend: func(store query.Backend) query.Backend {
			backend.Backend = store
			return backend
		}})
	formatCloseTime := func(sequence chain.Sequence) string {
		return time.Unix(node.getCloseTime(t, sequence), 0).UTC().Format("2006-01-02 15:04:05+00")
	}
	page := browser.Open(t, node.url+"#q="+exchange.Address())
	page.WaitForText("#lookup", "Balances after ledger 63")
	page.Require("!"+formatDimCondition(".state"), "!"+formatDimCondition(".results"))
	typeText(page, "#statement-form [name=memo]", "1000")
	page.Require("!"+formatDimCondition(".state"), formatDimCondition(".results"))
	typeText(page, "#at-form input", formatCloseTime(6))
	page.Require(formatDimCondition(".state"))
	replaceResults(page, `#statement-form [value="Find"]`)
	page.WaitForText("#lookup", "Balances after ledger 6\n")
	requireEqual(t, []string{"+1.0000000"}, copyColumn(page, "Amount"))
	page.Require("!"+formatDimCondition(".state"), "!"+formatDimCondition(".results"))

	page.ShowDownloads()
	typeText(page, "#at-form input", formatCloseTime(7))
	page.Click(downloadButton)
	page.WaitForText("body", "-2-7.csv", "Balances after ledger 7")

	// A link or Back changes the date without typing.
	gate := make(chan struct{})
	backend.gate.Store(&gate)
	page.Require(fmt.Sprintf(`(openLookup({q: %q, at: %q}), true)`, exchange.Address(), formatCloseTime(8)))
	page.WaitForText(`#lookup[aria-busy="true"]`, "Balances after ledger 7")
	page.Require(formatDimCondition(".state"), formatDimCondition(".results"))
	page.SaveScreenshot("loading")
	close(gate)
	page.WaitForText("#lookup", "Balances after ledger 8")
	page.Require("!" + formatDimCondition(".state"))
}

func TestPageFindsDepositsAtAnIssuerAndThoseThatWereNotCredited(t *testing.T) {
	c, exchange := newDepositChain(t)
	_, page := c.openAccountPage(exchange)
	submitSearch(page, "memo", "1000")
	page.WaitForText(".results", "+1.0000000", "+2.0000000", "none: the issuer", "+3.0000000")
	page.WaitForText(".results", "Failed payment", "Unclaimed balance", "Claimed balance")
	for _, width := range []int64{390, 768, 844, 1101, 1280} {
		page.Resize(width, 900)
		page.SaveScreenshot(fmt.Sprint("deposits-", width))
		page.RequireNoHorizontalOverflow()
		page.Require(`((results) => results.scrollWidth <= results.clientWidth)(document.querySelector(".results"))`)
	}
	submitSearch(page, "memo", "only failed")
	page.WaitForText(".results", "No direct payment matches", "5555.0000000")
	page.Click(downloadButton)
	page.WaitForText("#downloads", "no file was saved", "Find lists failed payments")
	submitSearch(page, "memo", "", "asset", "USD")
	requireEqual(t, []string{"-100.0000000", "+2.0000000"}, copyColumn(page, "Amount"))
}

func TestPageNamesWhatWasTypedInItsErrors(t *testing.T) {
	c, _ := newDepositChain(t)
	_, page := c.openAccountPage(keypair.Root(c.passphrase))
	for _, test := range [][3]string{
		{"asset", "usd", "case-sensitive. In this range the account has not held usd, but it has held USD:"},
		{"asset", "EUR", "has not held EUR"},
		{"asset", strings.Repeat("ab", 32), "liquidity pool abab"},
		{"from", "31.12.2024", `From is "31.12.2024"`},
		{"from", "2024-12-31", "2024-12-31 reaches beyond"},
		{"to", "2024-12-31 10:00", "no known time zone"},
	} {
		submitSearch(page, "asset", "", "from", "", test[0], test[1])
		page.WaitForText(".results .failure", test[2])
	}
	page.Submit("#lookup-input", "Thu, 01 Jan 1970 00:00:25 GMT")
	page.WaitForText("#lookup", "Sequence\n6")
}

func TestPageShowsNoPlaceholderAsAValue(t *testing.T) {
	c, root, holder := newHolderChain(t)
	lumens, dollars := txnbuild.NativeAsset{}, txnbuild.CreditAsset{Code: "USD", Issuer: root.Address()}
	c.applyOperations(root, &txnbuild.SetOptions{SetFlags: []txnbuild.AccountFlag{txnbuild.AuthRevocable}},
		&txnbuild.ManageSellOffer{Selling: dollars, Buying: lumens, Amount: "5", Price: xdr.Price{N: 1, D: 1}})
	c.applyOperations(root, &txnbuild.ManageSellOffer{Selling: dollars, Buying: lumens, Amount: "0", Price: xdr.Price{N: 1, D: 1}, OfferID: 1})
	c.closeLedger(c.buildTransaction(root,
		&txnbuild.PathPaymentStrictSend{SendAsset: lumens, SendAmount: "8", Destination: holder.Address(), DestAsset: dollars, DestMin: "1"},
		&txnbuild.PathPaymentStrictReceive{SendAsset: lumens, SendMax: "9", Destination: holder.Address(), DestAsset: dollars, DestAmount: "1"},
	).ToXDR())
	c.finishWithContractCall(xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: new(xdr.ContractId)}, nil)
	_, page := c.openAccountPage(root)
	requireCleanText := func() {
		t.Helper()
		const placeholders = `/\s0\.0000000(?! XLM\nMemo)|HostFunctionType|flags s|Offer id\n0|AAAA[A-Za-z0-9+\/]*=/`
		page.Require(`!` + placeholders + `.test(document.getElementById("lookup").innerText)`)
	}
	page.WaitForText(".results", "Cancel offer 1", "Invoke contract: settle")
	requireCleanText()
	for index, expected := range []string{
		"Function name\nsettle", "Source amount\n8.0000000", "Operation 1: Cancel offer 1", "Set flags\nauth revocable",
	} {
		link := fmt.Sprintf(".results tr:nth-child(%d) td[data-label=Transaction] a", index+1)
		page.Click(link)
		page.WaitForText("#lookup", expected)
		page.SaveScreenshot(fmt.Sprint("operation-", index))
		requireCleanText()
		page.Require("!history.back()")
		page.WaitForText(".results", "Transactions, newest first")
		page.Require(fmt.Sprintf(`document.activeElement.matches(%q)`, link))
	}
}

func TestPageSavesOneFileForADoubleClick(t *testing.T) {
	c, _, holder := newHolderChain(t)
	_, page := c.openAccountPage(holder)
	page.ShowDownloads()
	page.Require(fmt.Sprintf(`[1, 2].map((detail) => document.querySelector(%q)
		.dispatchEvent(new MouseEvent("click", {detail, bubbles: true, cancelable: true})))`, downloadButton))
	page.WaitForText("#downloads", "was downloaded")
	requireEqual(t, 1, page.CountElements("#downloads .card"))
}
