package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/testutil/browser"
)

// findStatementRow returns the first row that matches, of the busiest account that has one.
func (n *testNode) findStatementRow(matches func(statementRow) bool) (account string, row statementRow) {
	n.t.Helper()
	for _, account := range listAccountsByActivity() {
		rows := n.readStatementCSV(account, "")
		if index := slices.IndexFunc(rows, matches); index >= 0 {
			return account, rows[index]
		}
	}
	n.t.Fatal("no statement has a matching row")
	return "", nil
}

func openPublicPage(t *testing.T) (*testNode, *browser.Page) {
	t.Parallel()
	node := startNode(t, nodeOptions{source: getPublicChain(t), watermark: publicWatermark})
	return node, browser.Open(t, node.url)
}

func TestPageFindsADeposit(t *testing.T) {
	node, page := openPublicPage(t)
	for _, field := range []string{"muxed_id", "memo"} {
		account, row := node.findStatementRow(func(row statementRow) bool {
			return row[field] != "" && row["type"] == "payment" && row["amount"][0] != '-'
		})
		page.Submit("#lookup-input", account)
		page.WaitForText("#lookup", "Transactions, newest first")
		page.Submit("#statement-form [name="+field+"]", "987654321987")
		page.WaitForText(".results", "No match up to ledger 1,000")
		page.Click(`#statement-form [value="Download CSV"]`)
		page.WaitForText("#downloads", "No match, so no file was saved")
		page.Click("#downloads button")
		page.Submit("#statement-form [name="+field+"]", row[field])
		page.WaitForText(".results", "+"+row["amount"])

		shared := browser.Open(t, browser.Evaluate[string](page, "location.href"))
		shared.WaitForText(".results", "+"+row["amount"], row[field])
		shared.SaveScreenshot("deposit-" + field)
		shared.ShowDownloads()
		shared.Click(`#statement-form [value="Download CSV"]`)
		shared.WaitForText("body", "-2-1000.csv", row["transaction_hash"]+",")
	}
}

func TestPageShowsATradeFromTheSideOfTheAccount(t *testing.T) {
	node, page := openPublicPage(t)
	for _, isOwner := range []bool{false, true} {
		var transaction struct {
			SourceAccount string `json:"source_account"`
		}
		account, row := node.findStatementRow(func(row statementRow) bool {
			if row["type"] != "trade" || row["amount"][0] != '-' || row["counterparty"][0] != 'G' {
				return false
			}
			node.getJSON("/v1/transactions/"+row["transaction_hash"], &transaction)
			return (transaction.SourceAccount == row["counterparty"]) == isOwner
		})
		page.Require(fmt.Sprintf(`location.hash = "q=%s&at=%s"`, account, row["ledger"]))
		page.WaitForText(".results", row["amount"])
		page.Click(fmt.Sprintf(`.results a[href*="%s"]`, row["transaction_hash"]))
		page.WaitForText("#lookup", "Movements of", account[50:]+" sold "+row["amount"][1:])
		page.SaveScreenshot("trade")
	}
}

func TestPageAcceptsWhatItPrints(t *testing.T) {
	node, page := openPublicPage(t)
	page.Submit("#lookup-input", "900")
	closeTime := time.Unix(node.getCloseTime(t, 900), 0).UTC().Format("2006-01-02 15:04:05 UTC")
	page.WaitForText("#lookup", closeTime)
	today := time.Now().UTC().Format(time.DateOnly)
	for _, test := range [][2]string{{"latest", "Sequence\n1,000"}, {closeTime, "Sequence\n900"}, {today, "as of its latest ledger"}, {"2001-01-01", "no ledger closed by"}} {
		page.Submit("#lookup-input", test[0])
		page.WaitForText("#lookup", test[1])
	}
	for _, kind := range []string{":G", "L"} {
		account, row := node.findStatementRow(func(row statementRow) bool {
			return row["type"] == "closing_balance" && (len(row["asset"]) == 56) == (kind == "L") && strings.Contains(row["asset"], kind) && row["balance"] != "0.0000000"
		})
		page.Require(fmt.Sprintf(`location.hash = "q=%s&at=900&from=latest&to=%s"`, account, today))
		page.WaitForText("#lookup", "Balances after ledger 900", "Opening balance", "does not reach "+today)
		page.Submit("#at-form input", "latest")
		page.WaitForText("#lookup", "Balances after ledger 1000")
		if kind == "L" {
			page.WaitForText("#lookup .scroll", "/", " pool ")
			page.SaveScreenshot("pools")
		}
		printed := browser.Evaluate[string](page, fmt.Sprintf(`(getSelection().selectAllChildren([...document.querySelectorAll("#lookup .scroll tr")]
			.findLast((row) => row.innerText.endsWith(%q)).firstChild), getSelection().toString().trim())`, row["balance"]))
		page.Submit("#statement-form [name=asset]", printed)
		page.WaitForText(".results tr:last-child:not(:first-child)", "Closing balance", row["balance"])
		page.ShowDownloads()
		page.Click(`#statement-form [value="Download CSV"]`)
		page.WaitForText("#downloads", "as of its latest ledger, 1,000")
		page.Click("#downloads button")
	}
}

func TestPageKeepsTheFocusWhilePagingInANarrowWindow(t *testing.T) {
	_, page := openPublicPage(t)
	page.Resize(390, 700)
	page.Submit("#lookup-input", listAccountsByActivity()[0])
	page.WaitForText(".results", "Page 1")
	const listRows = `document.querySelector(".results tbody").innerText`
	firstPage := browser.Evaluate[string](page, listRows)
	page.Require(`![...document.querySelectorAll(".pages a")].at(-1).focus()`)
	for _, step := range [][2]string{{"\r", "Page 2"}, {"\r", "Page 3"}} {
		page.PressKeys(step[0])
		page.WaitForText(".results", step[1])
		page.Require(`document.activeElement.innerText === "Next page"`, `((top) => top >= 0 && top < innerHeight / 2)(document.activeElement.getBoundingClientRect().top)`)
		page.RequireNoHorizontalOverflow()
	}
	page.SaveScreenshot("narrow-history")
	page.Require(`!document.activeElement.previousElementSibling.focus()`)
	for _, expected := range []string{"Page 2", "Page 1"} {
		page.PressKeys("\r")
		page.WaitForText(".results", expected)
		page.Require(`document.activeElement.innerText === "Previous page"`)
	}
	if actual := browser.Evaluate[string](page, listRows); actual != firstPage {
		t.Errorf("expected the first page again, actual %.300s", actual)
	}
	page.Click(".results td[data-label=Transaction] a")
	page.WaitForText("#lookup", "Operation 1")
	page.SaveScreenshot("narrow-transaction")
	page.RequireNoHorizontalOverflow()
}
