package query_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

type historyPage struct {
	Transactions    []transactionReply `json:"transactions"`
	MayBeIncomplete bool               `json:"may_be_incomplete"`
	Warning         string             `json:"warning"`
}

func TestHistoryListsTheRecipientOfAContractTransfer(t *testing.T) {
	t.Parallel()
	references := testutil.ListReferenceArchives(t)
	reference := references[slices.IndexFunc(references, func(r testutil.ReferenceArchive) bool { return r.Name == "testnet-protocol-22" })]
	source := &testChain{Chain: *segmenttest.LoadChain(t, reference), passphrase: reference.Passphrase}
	node := startNode(t, nodeOptions{source: source, watermark: reference.Range.Last, hasNoMeta: true})
	var page historyPage
	node.getJSON("/v1/accounts/GA6JV3FMUYNA7VHEN7DKHVLYHONNC4V7EWOJGQSJ337KMCRVKBXTZJBA/transactions?from=530&to=530", &page)
	if len(page.Transactions) != 1 || !strings.HasPrefix(page.Transactions[0].Hash, "d8f0a3ef") || !page.MayBeIncomplete || !strings.Contains(page.Warning, "incomplete") {
		t.Fatalf("expected transaction d8f0a3ef and a warning, actual %+v", page)
	}
}

func TestTimeForms(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	path := "/v1/accounts/" + node.getRootAddress()
	closeTime := time.Unix(node.getCloseTime(t, 128), 0).In(time.FixedZone("", 2*3600)).Format(time.RFC3339)
	for text, expected := range map[string]int{closeTime: 128, time.Unix(node.getCloseTime(t, 127), 0).UTC().Format("2006-01-02+15:04:05+UTC"): 127, strings.Replace(closeTime, "T", "%20", 1): 128} {
		var actual accountReply
		if node.getJSON(path+"?at="+text, &actual); int(actual.Ledger) != expected {
			t.Errorf("at=%s: expected ledger %d, actual %d", text, expected, actual.Ledger)
		}
	}
	var page historyPage
	if node.getJSON(path+"/transactions?from_time="+closeTime, &page); page.MayBeIncomplete {
		t.Error("a node with meta calls its history incomplete")
	}
}

func TestTimeBeforeTheFirstCloseHasNoLedger(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	root, firstClose := node.getRootAddress(), node.getCloseTime(t, 2)
	for _, path := range []string{"/v1/ledgers?at=", "/v1/accounts/" + root + "?at=", "/v1/accounts/" + root + "/statement?to_time=", "/v1/assets/USD:" + root + "/holders?at="} {
		for _, at := range []string{"1970-01-01", formatTime(firstClose, -1)} {
			node.requireError(path+at, http.StatusNotFound, "the first after genesis closed at "+time.Unix(firstClose, 0).UTC().Format(time.RFC3339))
		}
		node.getJSON(path+formatTime(firstClose, 0), new(map[string]any))
	}
	node.getJSON("/v1/accounts/"+root+"/statement?from_time=1970-01-01", new(map[string]any))
}
