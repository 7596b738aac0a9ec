package preflight

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestCheckSamplesEveryCategoryThatTheEngineNeeds(t *testing.T) {
	source := generatortest.Generate(t, 127, 1)
	for _, missingPrefix := range []string{"results/", "history/", "bucket/", "scp/"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/"+missingPrefix) {
				http.NotFound(writer, request)
			} else {
				http.ServeFile(writer, request, filepath.Join(source.ArchiveDirectory, request.URL.Path))
			}
		}))
		t.Cleanup(server.Close)
		for engineName, expected := range map[string]bool{engine.NameNone: missingPrefix != "scp/", engine.NameReplay: false} {
			var lacksHistory atomic.Bool
			err := RunAll(t.Context(), Options{
				Engine: engineName, Mirrors: []protocol.MirrorConfig{{URL: server.URL}}, Anchors: []chain.Anchor{{Ledger: 127, Hash: source.Manifest.TipHash}},
				Warn: func(message string) { lacksHistory.CompareAndSwap(false, strings.Contains(message, "lack history")) },
			})
			if actual := lacksHistory.Load(); err != nil || actual != expected {
				t.Errorf("engine %s without %s: expected warning=%t, actual %t with error %v", engineName, missingPrefix, expected, actual, err)
			}
		}
	}
}
