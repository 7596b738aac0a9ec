package statuspage_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/query/statuspage"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/browser"
	"ledgersync/internal/wire/protocol"
)

// markup would add an element, run a script and make a request if it were parsed.
const markup = `</td><img id="injected" src="/injected" onerror="document.title='injected'"><script>document.title='injected'</script>`

var accountID, otherAccountID = keypair.Root("first").Address(), keypair.Root("second").Address()

var feeBumpHash, innerHash = strings.Repeat("1e", 32), strings.Repeat("2f", 32)

// fakeNode serves the page under a path prefix, as a proxy would.
type fakeNode struct {
	url      string
	status   atomic.Pointer[protocol.Status] // nil without a quorum
	warning  atomic.Pointer[string]          // of the watermark
	isPaused atomic.Bool
	// A download hangs until abortsDownloads is set.
	abortsDownloads atomic.Bool
}

func startFakeNode(t *testing.T, status *protocol.Status) *fakeNode {
	node, mux := new(fakeNode), http.NewServeMux()
	node.status.Store(status)
	handleJSON := func(path string, getReply func() any) {
		mux.HandleFunc("GET /prefix/v1/"+path, func(writer http.ResponseWriter, request *http.Request) {
			isDownload := request.FormValue("format") == "csv"
			for (node.isPaused.Load() || isDownload && !node.abortsDownloads.Load()) && request.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if isDownload {
				panic(http.ErrAbortHandler)
			}
			reply := getReply()
			if node.status.Load() == nil {
				writer.WriteHeader(http.StatusServiceUnavailable)
				reply = map[string]string{"message": "no quorum " + markup}
			}
			_ = json.NewEncoder(writer).Encode(reply)
		})
	}
	mux.HandleFunc("GET /prefix/{$}", func(writer http.ResponseWriter, _ *http.Request) { statuspage.WritePage(writer, http.StatusOK) })
	handleJSON("status", func() any { return node.status.Load() })
	handleJSON("watermark", func() any {
		return map[string]any{"ledger": status.Watermark, "closed_at": "2024-12-31T10:00:00Z", "following": true, "warning": node.warning.Load()}
	})
	handleJSON("timeline", func() any {
		var timeline protocol.Timeline
		for index := range 360 {
			fraction := float64(index) / 359
			timeline.Samples = append(timeline.Samples, protocol.TimelineSample{
				Time: time.Unix(int64(20*index), 0), Target: status.Target, Watermark: chain.Sequence(fraction * float64(status.Watermark)),
				LedgersCommitted: uint64(fraction * float64(status.Progress.LedgersCommitted)), LedgersPerSecond: status.Progress.LedgersPerSecond,
			})
		}
		return timeline
	})
	transaction := map[string]any{
		"hash": strings.Repeat("ab", 32), "ledger": 5, "closed_at": "2024-12-31T10:00:00Z", "source_account": markup, "fee_account": markup, "fee_charged": "200",
		"memo": "memo" + markup, "memo_type": "text", "result_code": "tx_failed", "operations": []map[string]any{
			{"type": "manage_data", "result_code": "op_success", "name": "name" + markup},
			{"type": "payment", "result_code": "op_underfunded", "amount": "12.5000000", "asset_type": "credit_alphanum4", "asset_code": "USD", "asset_issuer": otherAccountID, "to": accountID},
			{"type": "account_merge", "result_code": "op_success", "account": accountID, "into": otherAccountID},
		},
	}
	handleJSON("accounts/{id}", func() any {
		return map[string]any{"id": markup, "ledger": 5, "balances": []map[string]any{
			{"asset_type": "credit_alphanum4", "asset_code": "code" + markup, "asset_issuer": markup, "balance": "1.5", "is_authorized": false},
			{"asset_type": "liquidity_pool_shares", "liquidity_pool_id": strings.Repeat("cd", 32), "balance": "2.5", "is_authorized": true},
		}}
	})
	handleJSON("liquidity_pools/{id}", func() any {
		return map[string]any{"reserves": []map[string]string{{"asset": "native"}, {"asset": "pool" + markup + ":"}}}
	})
	handleJSON("transactions/"+feeBumpHash, func() any {
		return map[string]any{
			"hash": feeBumpHash, "inner_hash": innerHash, "ledger": 5, "closed_at": "2024-12-31T10:00:00Z", "successful": true, "source_account": accountID,
			"fee_account": otherAccountID, "fee_charged": "400", "memo": bytes.Repeat([]byte{0xfb}, 32), "memo_type": "hash", "operations": []map[string]any{
				{"type": "manage_data", "name": "greeting", "value": []byte("Grüße")}, {"type": "manage_data", "name": "key", "value": []byte{0, 0xff, 0x41}},
			},
		}
	})
	handleJSON("accounts/{id}/statement", func() any { return map[string]any{"movements": []any{struct{}{}}} })
	handleJSON("accounts/{id}/transactions", func() any { return map[string]any{"transactions": []any{transaction}} })
	handleJSON("transactions/{hash}", func() any { return transaction })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	node.url = server.URL + "/prefix/"
	return node
}

// newLargeStatus returns a sync of 187,500 segments by 256 workers, with one blocked segment.
func newLargeStatus() *protocol.Status {
	const size, segmentCount, stitchedCount, workerCount = chain.DefaultSegmentSize, 187_500, 59_500, 256
	getRange := func(index, count int) chain.Range {
		return chain.Range{First: size.Range(index).First, Last: size.Range(index + count - 1).Last}
	}
	status := &protocol.Status{
		State: protocol.StateSyncing, Watermark: size.Range(stitchedCount - 1).Last, Target: size.Range(segmentCount - 1).Last,
		Identity: protocol.Identity{Engine: "replay", Passphrase: "Test network", SegmentSize: size}, Replicas: 2, Leader: "coordinator-1", Epoch: 2, Following: true,
		LagLedgers:        new(chain.Sequence(32_768_000)),
		Progress:          protocol.Progress{Fraction: 0.42, LedgersCommitted: 29_000_000, LedgersAnchored: 47_999_999, LedgersPerSecond: 2150, SecondsLeft: 8400},
		UnavailableRanges: []chain.Range{}, Errors: []protocol.Problem{},
		Ranges: []protocol.RangeStatus{{Range: getRange(0, stitchedCount), State: protocol.RangeStitched}},
	}
	for worker := range workerCount {
		const chunkSegments = (segmentCount - stitchedCount) / workerCount
		first, doneCount := stitchedCount+worker*chunkSegments, 100+worker*37%200
		last := protocol.RangeStatus{Range: getRange(first+chunkSegments-1, 1), State: protocol.RangeWaiting}
		if worker == 100 {
			last.State = protocol.RangeBlocked
		}
		running := getRange(first+doneCount, chunkSegments-doneCount-1)
		status.Ranges = append(status.Ranges, protocol.RangeStatus{Range: getRange(first, doneCount), State: protocol.RangeCommitted},
			protocol.RangeStatus{Range: running, State: protocol.RangeRunning}, last)
		status.Workers = append(status.Workers, protocol.WorkerStatus{Name: fmt.Sprintf("ledgersync-worker-7c9f8d6b5-%03d", worker), Leases: []protocol.LeaseStatus{
			{Kind: protocol.LeaseReplay, Range: getRange(first, chunkSegments-1), Replayed: running.First, Loading: worker%41 == 7},
		}})
	}
	for index := range 6 {
		status.Mirrors = append(status.Mirrors, protocol.MirrorStatus{
			MirrorStats: protocol.MirrorStats{URL: fmt.Sprintf("https://archive-%d.example/core", index), BytesFetched: 7e11, Requests: 150_000}, BytesPerSecond: 2e7 * float64(index),
		})
	}
	for index := range 16 {
		status.Stores = append(status.Stores, protocol.StoreStatus{Name: fmt.Sprintf("store-%d", index), Connected: true, Segments: 14_000, StoredBytes: 2e12, FreeBytes: 6e12})
	}
	return status
}

func TestPageIsReadableAtFullScale(t *testing.T) {
	t.Parallel()
	page := browser.Open(t, startFakeNode(t, newLargeStatus()).url)
	page.WaitForText("#figures", "15,231,999", "of 47,999,999 ledgers", "42.0%", "2.15K", "2 h 20 min")
	page.WaitForText("#worker-legend", "running 249", "loading 7")
	page.Require(`/^\d\d:\d\d on \d+ \w+ \d{4}$/.test(formatEndTime(3 * 86400))`)
	page.SaveScreenshot("full-scale")
	for selector, expected := range map[string]int{"#worker-grid .meter": 256, "#map .worker": 256, "#map .blocked": 1, "#watermark-chart polyline": 3, "#stores tbody tr": 16} {
		if actual := page.CountElements(selector); actual != expected {
			t.Errorf("%s: expected %d elements, actual %d", selector, expected, actual)
		}
	}
	page.Require(
		`document.querySelector("#map .blocked").getBoundingClientRect().width >= 5`,
		`[...document.querySelectorAll("#map rect")].every((shape) => shape.width.baseVal.value >= 1)`,
		`document.getElementById("worker-grid").scrollHeight <= document.getElementById("worker-grid").clientHeight`,
		`document.documentElement.scrollHeight < 1600`,
	)
	page.Click("#map .blocked")
	page.WaitForText("#map-readout", "Ledgers 28,159,744 to 28,159,999: blocked")
	page.RequireNoHorizontalOverflow()
	page.Resize(390, 800)
	page.RequireNoHorizontalOverflow()
}

func TestOutsideTextStaysText(t *testing.T) {
	t.Parallel()
	status := newLargeStatus()
	status.State, status.Identity.Passphrase, status.Leader = protocol.StateHalted, "passphrase"+markup, "reversed\u202etext"
	status.Halt = &protocol.Halt{Cause: protocol.OutcomeNoGoodCopy, Message: "message" + markup, Boundary: status.Watermark, File: &protocol.FileFailure{
		Path: "path" + markup, Answers: []protocol.MirrorAnswer{{URL: "url" + markup, Kind: protocol.AnswerInvalid, Reason: "reason" + markup}},
	}}
	status.UnavailableRanges = []chain.Range{{First: 256, Last: 511}}
	status.Errors = []protocol.Problem{{Party: protocol.PartyMirror, Message: "problem" + markup + strings.Repeat("x", 2000)}}
	status.Mirrors[0].MirrorStats = protocol.MirrorStats{
		URL: "javascript:" + markup, LastError: "error" + markup, RejectedCount: 1, RejectedFiles: []protocol.RejectedFile{{Path: "path" + markup, Reason: "reason" + markup}},
	}
	status.Mirrors[0].FailingSince = time.Now()
	status.Workers, status.Stores[0].Name = []protocol.WorkerStatus{{Name: "worker" + markup, Leases: []protocol.LeaseStatus{}}}, "store"+markup
	node := startFakeNode(t, status)

	page := browser.Open(t, node.url)
	page.WaitForText("#identity", "passphrase"+markup, "reversed\uFFFDtext")
	page.WaitForText("#halt", "path"+markup, "url"+markup, "reason"+markup, "ledgersync mirror add")
	page.WaitForText("#repair", "ledgers 256 to 511")
	page.WaitForText("#errors", "problem"+markup)
	page.WaitForText("#mirrors", "javascript:"+markup, "error"+markup)
	page.WaitForText("#worker-grid", "worker"+markup)
	page.WaitForText("#stores", "store"+markup)
	page.Click("#rejected-details summary")
	page.WaitForText("#rejected", "path"+markup, "reason"+markup)
	page.Submit("#lookup-input", `<b id="injected">`)
	page.WaitForText("#lookup", `<b id="injected">" is not a ledger number`)
	page.Submit("#lookup-input", accountID)
	page.WaitForText("#lookup", "code"+markup, "memo"+markup, "pool"+markup)
	page.Click("#lookup td[data-label=Transaction] a")
	page.WaitForText("#lookup", "name"+markup, "0.0000200 XLM", "Failed: underfunded in operation 2", "12.5000000", "USD")
	page.SaveScreenshot("markup")
	page.RequireNoHorizontalOverflow()

	node.status.Store(nil)
	page.WaitForText("#connection", "no quorum "+markup)
	page.WaitForText("#state", "unavailable")
	unsupported := *status
	unsupported.Halt = &protocol.Halt{Cause: protocol.OutcomeUnsupported, Message: "message" + markup}
	node.status.Store(&unsupported)
	page.WaitForText("#halt", "message"+markup, "--engine none")

	if count, title := page.CountElements(`#injected, img, a:not([href^="#"]), body script:not(:last-child)`), browser.Evaluate[string](page, "document.title"); count != 0 || title != "halted · ledgersync" {
		t.Errorf("expected no injected element and an unchanged title, actual %d and %q", count, title)
	}
	for _, url := range page.ListRequestedURLs() {
		if url != node.url && !strings.HasPrefix(url, node.url+"v1/") && !strings.HasPrefix(url, "data:") {
			t.Errorf("expected only requests under %s, actual %s", node.url, url)
		}
	}
}

func TestPageShowsCausesAndWhatIsUnknown(t *testing.T) {
	t.Parallel()
	status, since := newLargeStatus(), time.Date(2024, 12, 31, 10, 0, 0, 0, time.Local)
	status.Progress.Limit, status.Mirrors[1].MaxMbitPerSecond = protocol.LimitMirrors, 20
	status.LostLeases = []protocol.LostLease{{Worker: "worker-7", Kind: protocol.LeaseReplay, Time: since}}
	node := startFakeNode(t, status)
	page := browser.Open(t, node.url)
	page.WaitForText("#figures", "limited by the mirrors", "last: worker-7 at 10:00:00")
	page.WaitForText("#mirrors", "20 Mbit/s")

	browser.Evaluate[bool](page, `!getSelection().selectAllChildren(document.querySelector("#hashes code"))`)
	outage := *status
	outage.HeaderHash, outage.LagLedgers, outage.TipEvidenceAgeSeconds, outage.Progress.LedgersPerSecond = chain.Hash{1}, nil, new(30.0), 0
	outage.Errors = []protocol.Problem{{Party: protocol.PartyMirror, Message: "no mirror answers", Time: since}}
	outage.Halt = &protocol.Halt{Cause: protocol.OutcomeNoGoodCopy, File: &protocol.FileFailure{Answers: []protocol.MirrorAnswer{{Kind: protocol.AnswerTransient}}}}
	node.status.Store(&outage)
	page.WaitForText("#alerts", "Since 10:00:00: no mirror answers")
	page.WaitForText("#halt", "Check the mirrors")
	page.WaitForText("#figures", "the sync cannot finish", "the network last answered 30 s ago")
	if actual := browser.Evaluate[string](page, "getSelection().toString()"); actual != status.HeaderHash.String() {
		t.Errorf("selection after a refresh: expected %s, actual %q", status.HeaderHash, actual)
	}

	node.isPaused.Store(true)
	page.WaitForText("#connection", "does not answer", " s old")
	page.WaitForText("#state", "stale")
	node.status.Store(status)
	node.isPaused.Store(false)
	page.WaitForText("#state", "syncing")
	if count := page.CountElements("#connection:not([hidden]), #alerts:not([hidden]), #halt:not([hidden])"); count != 0 {
		t.Errorf("expected no message after its cause has gone, actual %d", count)
	}
}

func TestPageShowsAClone(t *testing.T) {
	t.Parallel()
	status := newLargeStatus()
	status.State, status.Progress.Limit = protocol.StateSyncing, protocol.LimitCloneSource
	status.Clone = &protocol.CloneStatus{Sources: []string{"https://first.example"}, SourceSyncing: true, BytesPerSecond: 3e9}
	page := browser.Open(t, startFakeNode(t, status).url)
	page.WaitForText("#state", "cloning")
	page.WaitForText("#figures", "GB/s from https://first.example, which is still syncing", "limited by the clone source")
}

func TestLookupsHaveLinksAndFitANarrowWindow(t *testing.T) {
	t.Parallel()
	status := newLargeStatus()
	status.Mirrors[2].RejectedCount = 3
	page := browser.Open(t, startFakeNode(t, status).url+"#q="+accountID)
	page.Resize(390, 500)
	page.WaitForText("#lookup", "Balances after ledger")
	page.WaitForText("#mirrors", "bad or missing files")
	page.Click("#lookup td[data-label=Transaction] a")
	page.WaitForText("#lookup", "Operation 2: Payment")
	page.SaveScreenshot("narrow")
	page.RequireNoHorizontalOverflow()
	page.Require(
		`((top) => top >= 0 && top < innerHeight / 2)(document.getElementById("lookup").getBoundingClientRect().top)`,
		`document.querySelector("#mirrors .warning").getBoundingClientRect().right <= innerWidth`,
		// WCAG's contrast ratio against the white card, with the sRGB curve as a power.
		`1.05 / (0.05 + getComputedStyle(document.querySelector("#lookup a")).color.match(/\d+/g)
			.reduce((sum, value, index) => sum + [0.2126, 0.7152, 0.0722][index] * ((value / 255 + 0.055) / 1.055) ** 2.4, 0)) >= 4.5`,
	)
	browser.Evaluate[bool](page, "!history.back()")
	page.WaitForText("#lookup", "Balances after ledger")
}

func TestMergeNamesItsRecipientAndAFailedTransactionAppliesNothing(t *testing.T) {
	t.Parallel()
	page := browser.Open(t, startFakeNode(t, newLargeStatus()).url+"#q="+accountID)
	page.WaitForText("#lookup", "to "+otherAccountID[:6])
	page.Click("#lookup td[data-label=Transaction] a")
	page.WaitForText("#lookup", "Not applied, because the transaction failed", "Failed: underfunded (op_underfunded)")
	if text := browser.Evaluate[string](page, "document.body.innerText"); strings.Contains(text, "op_success") {
		t.Errorf("expected no op_success in a failed transaction, actual:\n%s", text)
	}
}

func TestSelectionHoldsOnlyItsOwnTextAndMarksIt(t *testing.T) {
	t.Parallel()
	node := startFakeNode(t, newLargeStatus())
	page := browser.Open(t, node.url)
	page.WaitForText("#figures", "42.0%")
	const figure = `document.querySelectorAll("#figures strong")[1]`
	browser.Evaluate[bool](page, "!getSelection().selectAllChildren("+figure+")")
	synced := newLargeStatus()
	synced.State, synced.Watermark = protocol.StateSynced, synced.Target
	node.status.Store(synced)
	page.WaitForText("#figures strong", "47,999,999")
	page.SaveScreenshot("selection")
	if actual := browser.Evaluate[string](page, "getSelection() + getComputedStyle("+figure+`, "::after").content`); actual != `42.0%"now 100.0%"` {
		t.Errorf("expected the selected 42.0%% beside the present 100.0%%, actual %s", actual)
	}
	browser.Evaluate[bool](page, "!getSelection().removeAllRanges()")
	page.WaitForText("#figures", "100.0%")
	if count := page.CountElements("[data-present]"); count != 0 {
		t.Errorf("expected no mark without a selection, actual %d", count)
	}
}

func TestPolicyAllowsOnlyThePageItself(t *testing.T) {
	recorder := httptest.NewRecorder()
	statuspage.WritePage(recorder, http.StatusOK)
	if policy := recorder.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'; script-src 'sha256-") || strings.Contains(policy, "unsafe") {
		t.Errorf("expected a policy that allows scripts by hash only, actual %q", policy)
	}
}
