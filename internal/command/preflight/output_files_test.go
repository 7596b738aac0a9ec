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

func TestCheckWithoutAnEngineAgreesWithTheSync(t *testing.T) {
	source := generatortest.Generate(t, 127, 1)
	for _, test := range []struct {
		target            chain.Sequence
		emptyPathPart     string
		isWarningExpected bool
	}{{100, "results-0000007f", false}, {127, "/bucket/", true}, {40, "/scp/", true}} {
		var warnings []string
		options := Options{
			Engine: engine.NameNone, Mirrors: []protocol.MirrorConfig{{URL: startPartlyEmptyMirror(t, source, test.emptyPathPart)}}, isThorough: true,
			Warn: func(message string) { warnings = append(warnings, message) },
		}
		if options.checkHistory(t.Context(), test.target); (len(warnings) > 0) != test.isWarningExpected {
			t.Errorf("%+v: actual warnings %q", test, warnings)
		}
	}
}

func TestEmptyBucketsOfOneMirrorAreNoLackOfHistory(t *testing.T) {
	source := generatortest.Generate(t, 127, 1)
	server := httptest.NewServer(http.FileServer(http.Dir(source.ArchiveDirectory)))
	t.Cleanup(server.Close)
	options := Options{
		Engine: engine.NameNone, Mirrors: []protocol.MirrorConfig{{URL: startPartlyEmptyMirror(t, source, "/bucket/")}, {URL: server.URL}}, isThorough: true,
		Warn: func(message string) { t.Errorf("expected no warning, actual %q", message) },
	}
	options.checkHistory(t.Context(), 127)
}

// startPartlyEmptyMirror returns the URL of a mirror of source whose files are empty if their path contains emptyPathPart.
func startPartlyEmptyMirror(t *testing.T, source *generatortest.Chain, emptyPathPart string) string {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.URL.Path, emptyPathPart) {
			http.ServeFile(writer, request, filepath.Join(source.ArchiveDirectory, request.URL.Path))
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}
