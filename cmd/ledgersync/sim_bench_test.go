package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
)

// startAlteringProxy forwards to target, and changes the first character of field in the replies that shouldAlter selects.
func startAlteringProxy(t *testing.T, target, field string, shouldAlter func() bool) string {
	parsed, err := url.Parse(target)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(parsed)
	proxy.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if _, value, found := bytes.Cut(body, []byte(`"`+field+`":"A`)); found && shouldAlter() {
			body[len(body)-len(value)-1] = 'B'
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestSimBenchChecksEveryReply(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 511, 5)
	running := startSync(t, t.TempDir(), source)
	running.waitForOutput(t, "Synced to ledger 511")
	endpoint := running.waitForOutput(t, endpointMarker)
	runBench := func(url string, flags ...string) *commandProcess {
		return startCommand(t, append([]string{"sim", "bench", "--chain", source.Directory, "--node", url, "--per-second", "400", "--duration", "500ms"}, flags...)...)
	}
	runBench(endpoint).requireExit(t, exitSuccess, "getTransactions", "getLedgers", "past_balance", "Every reply is correct")
	for field, expected := range map[string]string{"resultMetaXdr": "transaction meta", "metadataXdr": "meta of ledger", "entry_xdr": "balances"} {
		runBench(startAlteringProxy(t, endpoint, field, func() bool { return true })).requireExit(t, exitFailure, "SHA-256 of the "+expected)
	}
	runBench(endpoint, "--mix", "rest").requireExit(t, exitSuccess, "account_history", "archive_file", "Every reply is correct")
	// A report lists only the first violations of a kind, so each route has its own run.
	for _, prefix := range []string{"/v1/transactions/", "/v1/accounts/"} {
		proxy := startProxy(t, endpoint, prefix, func(body []byte) []byte {
			return bytes.Replace(body, []byte(`"envelope_xdr":"A`), []byte(`"envelope_xdr":"B`), 1)
		})
		runBench(proxy, "--mix", "rest").requireExit(t, exitFailure, "SHA-256 of the", prefix)
	}
	var replyCount atomic.Int32
	runBench(startAlteringProxy(t, endpoint, "envelopeXdr", func() bool { return replyCount.Add(1) == 1 })).requireExit(t, exitFailure, "the reply differs", "1 violations")
	for _, flags := range []string{"--zipf 0.5", "--per-second 0", "--duration 1000h", "--warmup -1s", "--mix soap"} {
		runBench(endpoint, strings.Fields(flags)...).requireExit(t, exitUsage, strings.Fields(flags)[0])
	}
}
