package query_test

import (
	"testing"

	"ledgersync/internal/query"
	"ledgersync/internal/testutil/browser"
)

// This file tests the status page with bearer tokens that have few scopes or low limits.

const pageTokens = `
[[token]]
name = "monitor"
secret = "monitor-secret"
scopes = ["monitor"]

[[token]]
name = "query"
secret = "query-secret"
scopes = ["query"]

[[token]]
name = "limited"
secret = "limited-secret"
scopes = ["query"]
requests_per_second = 1
`

// openLockedPage looks up a transaction on a node with pageTokens.
func openLockedPage(t *testing.T) *browser.Page {
	t.Parallel()
	node := startNode(t, nodeOptions{Options: query.Options{Guard: newGuard(t, pageTokens)}})
	page := browser.Open(t, node.url+"#q="+node.listTransactions(t, 1, 100)[0].Hash.HexString())
	page.WaitForText("#token-label", "requires its bearer token")
	return page
}

func TestPageAsksForAnotherTokenIfAScopeIsMissing(t *testing.T) {
	page := openLockedPage(t)
	page.Submit("#token-input", "monitor-secret")
	page.WaitForText("#lookup .failure", "scope")
	page.WaitForText("#token-label", "lacks the scope")
	page.WaitForText("#figures", "Watermark")
	page.SaveScreenshot("missing-scope")
	page.Submit("#token-input", "query-secret")
	page.WaitForText("#lookup", "Operation 1")
	page.Require(`(renderConnection(), document.getElementById("token-form").hidden)`)
}

func TestPageWorksWithinTheRateLimitOfItsToken(t *testing.T) {
	page := openLockedPage(t)
	page.Submit("#token-input", "limited-secret")
	page.WaitForText("#figures", "Watermark")
	page.WaitForText("#lookup", "Operation 1", "history ends at ledger 200")
}
