package query_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func (c *testChain) getRootAddress() string { return keypair.Root(c.passphrase).Address() }

func TestLedgersMatchChain(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		for _, sequence := range []chain.Sequence{1, 2, 63, 64, 150, testWatermark} {
			var actual struct {
				Hash         chain.Hash `json:"hash"`
				Digest       chain.Hash `json:"content_digest"`
				Header       []byte     `json:"header_xdr"`
				Transactions []byte     `json:"transactions_xdr"`
				Results      []byte     `json:"results_xdr"`
				Meta         []byte     `json:"meta_xdr"`
			}
			node.getJSON(fmt.Sprint("/v1/ledgers/", sequence), &actual)
			expected := node.GetLedger(sequence)
			if actual.Hash != expected.Hash || actual.Digest != node.ComputeContentDigest(sequence) || !bytes.Equal(actual.Header, expected.Header) ||
				!bytes.Equal(actual.Transactions, expected.Transactions) || (actual.Transactions == nil) != (expected.Transactions == nil) ||
				!bytes.Equal(actual.Results, expected.Results) || !bytes.Equal(actual.Meta, expected.Meta) {
				t.Errorf("ledger %d differs from the chain", sequence)
			}
		}
	})
}

func TestErrors(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		account, unstitched := "/v1/accounts/"+node.getRootAddress(), node.listTransactions(t, testWatermark+1, storedLedgers)[0]
		for _, test := range []struct {
			path         string
			statusCode   int
			expectedText string
		}{
			{"/v1/ledgers/0", 400, "invalid_argument"},
			{"/v1/ledgers/4294967296", 400, "4294967296"},
			{"/v1/ledgers/201", 409, "not_synced"},
			{"/v1/transactions/abc", 400, "64 hex digits"},
			{"/v1/transactions/" + unstitched.Hash.HexString(), 404, "not_found"},
			{"/v1/accounts/GABC", 400, "GABC"},
			{"/v1/accounts/" + keypair.Root("another network").Address(), 404, "at ledger 200"},
			{account + "?ledger=201", 409, "not_synced"},
			{account + "?ledger=", 400, "ledger is"},
			{account + "?leger=5", 400, "leger"},
			{account + "?ledger=5&ledger=6", 400, "2 times"},
			{account + "?ledger=5&at=2020-01-01T00:00:00Z", 400, "both set"},
			{account + "?at=yesterday", 400, "RFC 3339"},
			{account + "?at=9999-01-01T00:00:00Z", 409, "not_synced"},
			{account + "?at=1960-01-01T00:00:00Z", 404, "no ledger closed by 1960"},
			{account + "/transactions?to=201", 409, "not_synced"},
			{account + "/transactions?from=201", 409, "not_synced"},
			{account + "/transactions?from=9&to=8", 400, "after its end"},
			{account + "/transactions?limit=201", 400, "1 to 200"},
			{account + "/transactions?order=up", 400, "asc or desc"},
			{account + "/transactions?cursor=-1", 400, "cursor"},
			{"/v1/status?" + strings.Repeat("x", 5000), 400, "limit"},
			{"/v2/status", 404, "not_found"},
			{"/rpc", 405, "POST"},
			{"/archive/" + archive.GetCheckpointPath(archive.CategoryLedger, 255), 404, "not_found"},
			{"/archive/" + archive.GetBucketPath(node.Snapshots[255].NewBuckets[0].Hash()), 404, "not_found"},
			{"/archive/" + archive.GetCheckpointPath(archive.CategoryLedger, 255) + "?nocache=1", 404, "not_found"},
			{"/archive/scp/00/00/00/scp-0000003f.xdr.gz", 404, "not_found"},
		} {
			node.requireError(test.path, test.statusCode, test.expectedText)
		}
		if response := node.sendRequest(http.MethodDelete, "/v1/ledgers/5", ""); response.statusCode != http.StatusMethodNotAllowed {
			t.Errorf("DELETE: expected 405, actual %d", response.statusCode)
		}
	})
}

func TestArchive(t *testing.T) {
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		published := node.Chain
		published.Ledgers = published.Ledgers[:chain.Sequence(testWatermark).LastCheckpoint()]
		published.Snapshots = map[chain.Sequence]*chain.Snapshot{63: node.Snapshots[63], 127: node.Snapshots[127], 191: node.Snapshots[191]}
		for path, expected := range published.WriteArchive(t) {
			whole := node.sendRequest(http.MethodGet, "/archive/"+path, "")
			if !bytes.Equal(whole.body, expected) || whole.header.Get("Content-Encoding") != "" {
				t.Fatalf("%s: status %d with %d bytes, expected %d bytes", path, whole.statusCode, len(whole.body), len(expected))
			}
			if cacheControl := whole.header.Get("Cache-Control"); strings.Contains(cacheControl, "immutable") == (path == archive.RootStatePath) {
				t.Errorf("%s: Cache-Control is %q", path, cacheControl)
			}
			if head := node.sendRequest(http.MethodHead, "/archive/"+path, ""); head.header.Get("Content-Length") != fmt.Sprint(len(expected)) {
				t.Errorf("%s: HEAD: expected length %d, actual %v", path, len(expected), head.header)
			}
			tag := whole.header.Get("ETag")
			if part := node.sendRequest(http.MethodGet, "/archive/"+path, "", "Range", "bytes=7-", "If-Range", tag); part.statusCode != 206 || !bytes.Equal(part.body, expected[7:]) {
				t.Errorf("%s: range: status %d with %d bytes", path, part.statusCode, len(part.body))
			}
			if failed := node.sendRequest(http.MethodGet, "/archive/"+path, "", "If-Match", `"other"`); failed.statusCode != 412 || failed.header.Get("Cache-Control") != "no-store" {
				t.Errorf("%s: failed precondition: expected an uncacheable 412, actual %d with %v", path, failed.statusCode, failed.header)
			}
			if cached := node.sendRequest(http.MethodGet, "/archive/"+path, "", "If-None-Match", tag); cached.statusCode != http.StatusNotModified {
				t.Errorf("%s: conditional request: expected 304, actual %d", path, cached.statusCode)
			}
		}
	})
}

func TestReadiness(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	for _, test := range []struct {
		reply      protocol.WatermarkReply
		statusCode int
	}{
		{protocol.WatermarkReply{State: protocol.StateSynced, Following: true, Target: 12}, 200},
		{protocol.WatermarkReply{State: protocol.StateSynced, Following: true, Target: 13}, 503},
		{protocol.WatermarkReply{State: protocol.StateSynced, Following: true, NotCurrent: "no tip"}, 503},
		{protocol.WatermarkReply{State: protocol.StateSyncing, Target: 1}, 503},
		{protocol.WatermarkReply{State: protocol.StateHalted, Target: 1}, 503},
		{protocol.WatermarkReply{State: protocol.StateRepairing}, 503},
		{protocol.WatermarkReply{State: protocol.StateRepairing, NotCurrent: "gap", HasOnlyGap: true, Following: true, Target: 17_280}, 200},
		{protocol.WatermarkReply{State: protocol.StateRepairing, NotCurrent: "gap", HasOnlyGap: true, Target: 17_281}, 503},
	} {
		node.leaderReply.Store(&test.reply)
		if actual := node.sendRequest(http.MethodGet, "/readyz", "").statusCode; actual != test.statusCode {
			t.Errorf("%+v: expected %d, actual %d", test.reply, test.statusCode, actual)
		}
	}
}

func TestLagOfANodeWithoutAnEngineIsMeasuredFromTheTip(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{hasNoMeta: true})
	for lag, expected := range map[chain.Sequence]int{0: http.StatusOK, 12: http.StatusOK, 13: http.StatusServiceUnavailable} {
		node.changeLeaderReply(func(reply *protocol.WatermarkReply) { reply.Following, reply.Tip = true, reply.Target+lag })
		node.requireStatus("/readyz", expected)
		var watermark struct{ Warning string }
		node.getJSON("/v1/watermark", &watermark)
		requireEqual(t, lag > 0, strings.Contains(watermark.Warning, fmt.Sprintf("%d ledgers behind", lag)))
	}
}

func TestOldTimeIsResolvedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	getPath := func(sequence chain.Sequence) string {
		return "/v1/accounts/" + node.getRootAddress() + "?at=" + time.Unix(node.getCloseTime(t, sequence), 0).UTC().Format(time.RFC3339)
	}
	expected := node.requireStatus(getPath(100), http.StatusOK).body
	node.leaderReply.Store(nil)
	requireEqual(t, string(expected), string(node.requireStatus(getPath(100), http.StatusOK).body))
	node.requireStatus(getPath(testWatermark+1), http.StatusServiceUnavailable)
}

func TestNodeWithoutQuorumServesOnlyStitchedData(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{})
	node.getJSON("/v1/status", new(protocol.Status))
	node.leaderReply.Store(nil)
	node.getJSON("/v1/accounts/"+node.getRootAddress()+"?ledger=100", new(accountReply))
	for _, path := range []string{
		"/v1/status", "/readyz", "/v1/ledgers/201", "/v1/transactions/" + chain.Hash{1}.String(),
		"/v1/accounts/" + node.getRootAddress(), "/archive/" + archive.RootStatePath,
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			(&testNode{t: t, url: node.url, client: node.client}).requireError(path, http.StatusServiceUnavailable, "unavailable")
		})
	}
	t.Run("getTransaction", func(t *testing.T) {
		t.Parallel()
		(&testNode{t: t, url: node.url, client: node.client}).requireRPCError("getTransaction", fmt.Sprintf(`{"hash":"%s"}`, chain.Hash{1}), -32603, `"data":"unavailable"`)
	})
}

func TestEmptyNode(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{isEmpty: true})
	node.requireError("/v1/accounts/"+node.getRootAddress(), 409, "not_synced")
	node.requireError("/archive/"+archive.RootStatePath, 404, "not_found")
	node.requireRPCError("getLatestLedger", "{}", -32603, "not_synced")
}

func TestNodeWithoutMetaSaysSo(t *testing.T) {
	t.Parallel()
	transaction := getSharedChain(t).listTransactions(t, 1, 100)[0]
	node := startNode(t, nodeOptions{hasNoMeta: true})
	var actual transactionReply
	if node.getJSON("/v1/transactions/"+transaction.Hash.HexString(), &actual); actual.Meta != "" || actual.Envelope != encodeBase64(t, transaction.Envelope) {
		t.Errorf("expected the envelope and no meta, actual %+v", actual)
	}
	node.requireError("/v1/accounts/"+node.getRootAddress(), 400, "--engine none")
	for _, method := range []string{"getLedgers", "getTransaction", "getTransactions", "getLedgerEntries"} {
		node.requireRPCError(method, "{}", -32602, "--engine none")
	}
}

func TestBearerToken(t *testing.T) {
	t.Parallel()
	node := startNode(t, nodeOptions{Options: query.Options{Guard: newGuard(t, "secret")}})
	file := "/archive/" + archive.GetCheckpointPath(archive.CategoryLedger, 63)
	for _, test := range []struct {
		path, authorization string
		statusCode          int
	}{
		{"/v1/status", "", 401}, {"/v1/status", "Bearer other", 401}, {"/v1/status", "secret", 401}, {"/v1/status", "bearer secret", 200},
		{"/rpc", "", 401}, {"/v1/verify/derived-files", "", 401}, {"/healthz", "", 200}, {"/readyz", "", 200},
		{file, "", 401}, {file, "Basic " + base64.StdEncoding.EncodeToString([]byte("user:secret")), 200},
	} {
		response := node.sendRequest(http.MethodGet, test.path, "", "Authorization", test.authorization)
		if response.statusCode != test.statusCode || strings.Contains(response.header.Get("Cache-Control"), "public") {
			t.Errorf("%+v: actual status %d, headers %v", test, response.statusCode, response.header)
		}
	}
}
