package statuspage_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/testutil/browser"
	"ledgersync/internal/wire/protocol"
)

func TestFeeBumpHashMemoDataAndFrozenLineAreLabelled(t *testing.T) {
	t.Parallel()
	page := browser.Open(t, startFakeNode(t, newLargeStatus()).url+"#q="+feeBumpHash)
	page.WaitForText("#lookup", "A fee bump", feeBumpHash, innerHash, "paid by "+otherAccountID, strings.Repeat("fb", 32)+" (hash, hex)", "Grüße (text)", "00ff41 (hex)")
	page.Submit("#lookup-input", accountID)
	page.WaitForText("#lookup tbody tr", "frozen")
	page.WaitForText("#lookup tbody tr + tr", "shares of XLM/pool")
	page.Require(`!document.querySelector("#lookup tbody tr + tr").innerText.includes("frozen")`)
}

func TestMistypedKeyIsExplained(t *testing.T) {
	t.Parallel()
	muxed, err := xdr.MuxedAccountFromAccountId(accountID, 1<<64-1)
	if err != nil {
		t.Fatal(err)
	}
	const contractID = "CAS3J7GYLGXMF6TDJBBYYSE3HQ6BBSMLNUQ34T6TZMYMW2EVH34XOWMA"
	swapCharacters := func(text string) string { return text[:10] + text[11:12] + text[10:11] + text[12:] }
	page := browser.Open(t, startFakeNode(t, newLargeStatus()).url)
	for _, test := range [][2]string{
		{innerHash[1:], "has 63 characters, but a transaction hash has 64"},
		{"2o" + innerHash[2:], `Character 2 is "o"`},
		{accountID[:55], "has 55 characters, but an account ID has 56"},
		{accountID[:20] + "0" + accountID[21:], `Character 21 is "0"`},
		{swapCharacters(accountID), "checksum of this account ID"},
		{swapCharacters(muxed.Address()), "checksum of this muxed address"},
		{muxed.Address() + "A", "has 70 characters, but a muxed address has 69"},
		{strings.ToLower(muxed.Address()), "is muxed ID 18446744073709551615 of\n\n" + accountID},
		{swapCharacters(contractID), "checksum of this contract ID"},
		{contractID[:55], "has 55 characters, but a contract ID has 56"},
		{"c" + innerHash[2:], "has 63 characters, but a transaction hash has 64"},
		{"BAAD" + accountID[4:], "has 56 characters, but the address of a claimable balance has 58"},
		{"invoice 7", "first look up the account"},
		{"\ufeff" + otherAccountID[:30] + "\u00ad" + otherAccountID[30:] + "\u200b", "Balances after ledger"},
		{keypair.Root("first").Seed(), "secret key"},
	} {
		page.Submit("#lookup-input", test[0])
		page.WaitForText("#lookup", test[1])
	}
	page.Require(fmt.Sprintf("!location.href.includes(%q)", keypair.Root("first").Seed()),
		fmt.Sprintf("isSecretKey(%q)", "S\u200b"+keypair.Root("first").Seed()[1:]))
}

func TestFailedDownloadIsReportedAfterTheUserHasMovedOn(t *testing.T) {
	t.Parallel()
	node := startFakeNode(t, newLargeStatus())
	page := browser.Open(t, node.url+"#q="+accountID)
	page.Click(`#statement-form [value="Download CSV"]`)
	page.WaitForText("#downloads", "is downloading")
	page.Submit("#lookup-input", feeBumpHash)
	page.WaitForText("#lookup", innerHash)
	node.abortsDownloads.Store(true)
	page.WaitForText("#downloads", "The statement of "+accountID+" was not downloaded", "The connection to the node failed")
	page.Require(`document.getElementById("downloads").getBoundingClientRect().bottom <= innerHeight`)
	page.Click("#downloads button")
	page.Require(`!document.querySelector("#downloads .card")`)
}

func TestNarrowWindowShowsEveryAlertAndEveryMirrorOfAHalt(t *testing.T) {
	t.Parallel()
	status := newLargeStatus()
	status.Coordinators = []protocol.CoordinatorStatus{{Name: status.Leader, Connected: true}, {Name: "coordinator-2"}}
	status.Errors = []protocol.Problem{{Party: protocol.PartyCluster, Message: "coordinator coordinator-2 does not answer", Time: time.Now()}}
	status.Halt = &protocol.Halt{Cause: protocol.OutcomeNoGoodCopy, File: &protocol.FileFailure{Path: "bucket/" + innerHash}}
	for _, mirror := range status.Mirrors {
		status.Halt.File.Answers = append(status.Halt.File.Answers, protocol.MirrorAnswer{URL: mirror.URL, Kind: protocol.AnswerInvalid, Reason: "expected " + innerHash})
	}
	page := browser.Open(t, startFakeNode(t, status).url)
	page.Resize(390, 800)
	page.WaitForText("#alerts", "coordinator-2 does not answer")
	page.WaitForText("#coordinators", "coordinator-1 leading", "coordinator-2 disconnected")
	page.SaveScreenshot("narrow-halt")
	page.RequireNoHorizontalOverflow()
	page.Require(`[...document.querySelectorAll("#halt, #halt *")].every((element) => element.scrollHeight <= element.clientHeight + 1 || !element.clientHeight)`)
}

func TestCloneShowsUnprovenMetaAndAFailingSource(t *testing.T) {
	t.Parallel()
	status := newLargeStatus()
	status.Errors = []protocol.Problem{{Party: protocol.PartyCloneSource, Message: "no clone source answers", Time: time.Now()}}
	if err := json.Unmarshal([]byte(`[{"method": "executed", "meta_proven_by": "trusted_from_source"}]`), &status.Provenance); err != nil {
		t.Fatal(err)
	}
	page := browser.Open(t, startFakeNode(t, status).url)
	page.WaitForText("#alerts", "no clone source answers")
	page.WaitForText("#hashes", "meta not proven")
}

func TestMemoLosesOnlyALabelThatThePageWouldPrint(t *testing.T) {
	t.Parallel()
	page := browser.Open(t, startFakeNode(t, newLargeStatus()).url+"#q="+feeBumpHash)
	page.WaitForText("#lookup", "A fee bump")
	for text, expected := range map[string]string{
		"order (id)": "order (id)", "order (red, hex)": "order (red, hex)", "order (quoted text)": "order (quoted text)", `"a" (quoted text)`: `"a" (quoted text)`,
		"42 (id)": "42", "order (id) (text)": "order (id)", `"a " (quoted text)`: "a ", innerHash + " (hash, hex)": innerHash, "0041 (hex)": "\x00A",
	} {
		page.Require(fmt.Sprintf("decodeURIComponent(parseMemo(%q)) === %q", text, expected))
	}
	page.Require(`getTimeoutMs("v1/accounts/G/statement?memo=1") > 30_000 && getTimeoutMs("v1/status") === 15_000`)
}
