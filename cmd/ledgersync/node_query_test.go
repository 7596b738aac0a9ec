package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestEveryCommandThatDependsOnTheWatermarkWarnsOfAHalt(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 255, 2)
	moveFile(t, source, archive.GetCheckpointPath(archive.CategoryTransactions, 191))
	node := startSync(t, t.TempDir(), source).waitForOutput(t, endpointMarker)
	startCommand(t, "status", "--wait", "--node", node).requireExit(t, exitNoGoodCopy)
	testutil.WaitUntil(t, "the watermark reports the halt", func() bool {
		_, body := fetchURL(t, node+"/v1/watermark")
		return strings.Contains(body, "halted") && strings.Contains(body, `"ledger":127`)
	})
	absent, otherAbsent := keypair.Root("absent").Address(), keypair.Root("other").Address()
	for _, test := range []struct {
		arguments    string
		expectedCode int
		hasWarning   bool
	}{
		{"export --output OUTPUT", exitSuccess, true},
		{"export --output OUTPUT --format data-lake", exitSuccess, true},
		{"export --output OUTPUT --format parquet", exitSuccess, true},
		{"export --output OUTPUT --format parquet --to 100", exitSuccess, false},
		{"digest", exitSuccess, true},
		{"digest --ledger 100", exitSuccess, false},
		{"verify", exitSuccess, true},
		{"verify --to 100", exitSuccess, false},
		{"backup --output OUTPUT", exitNoGoodCopy, true},
		{"audit", exitNoGoodCopy, true},
		{"proof create --output OUTPUT " + strings.Repeat("ab", 32), exitFailure, true},
		{"statement --to 100 " + absent, exitFailure, true},
		{"statement --to 100 " + absent + " " + otherAbsent, exitSuccess, true},
	} {
		arguments := strings.Fields(strings.Replace(test.arguments, "OUTPUT", filepath.Join(t.TempDir(), "output"), 1))
		output := startCommand(t, append(arguments, "--node", node)...).requireExit(t, test.expectedCode)
		if strings.Contains(output, "warning: The node is halted") != test.hasWarning {
			t.Errorf("%s: expected hasWarning=%t, actual output %q", test.arguments, test.hasWarning, output)
		}
	}
}

func TestBackupOfACurrentNodeIsCompleteWhileTheNextLedgerIsSynced(t *testing.T) {
	t.Parallel()
	node := startSync(t, t.TempDir(), generatortest.Generate(t, 63, 1)).waitForEndpoint(t, 63)
	target, err := url.Parse(node)
	require.NoError(t, err)
	status, watermark := downloadStatus(t, node), `{"ledger":63,"following":true,"warning":null}`
	status.State, status.Target = protocol.StateSyncing, 64
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) })
	mux.HandleFunc("/v1/watermark", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(watermark)) })
	proxy := httptest.NewServer(mux)
	defer proxy.Close()
	startCommand(t, "backup", "--node", proxy.URL, "--output", t.TempDir()).requireExit(t, exitSuccess, "ledgers 1..63")
}
