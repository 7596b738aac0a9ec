package preflight

import (
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestRunRefusesOnlyWhatCannotWork(t *testing.T) {
	source, withoutRoot, empty := generatortest.Generate(t, 63, 0), generatortest.Generate(t, 63, 0), t.TempDir()
	if err := os.Remove(filepath.Join(withoutRoot.ArchiveDirectory, archive.RootStatePath)); err != nil {
		t.Fatal(err)
	}
	outage := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(outage.Close)
	good := source.ArchiveDirectory
	for name, test := range map[string]struct {
		mirrors                        []string
		options                        Options
		expectedError, expectedWarning string
	}{
		"one of two mirrors is empty": {mirrors: []string{empty, good}, expectedWarning: "not a history archive"},
		"no root state":               {mirrors: []string{withoutRoot.ArchiveDirectory}},
		"only an empty mirror":        {mirrors: []string{empty}, expectedError: empty},
		"the same when resuming":      {mirrors: []string{empty}, options: Options{IsResuming: true}, expectedWarning: empty},
		"outage":                      {mirrors: []string{outage.URL}, expectedWarning: "503"},
		"another chain":               {mirrors: []string{good}, options: Options{IsResuming: true, Passphrase: "other"}, expectedError: "another chain"},
		"network is not RPC":          {mirrors: []string{good}, options: Options{NetworkURLs: []string{outage.URL}}, expectedError: "--network " + outage.URL},
		"small disk": {
			mirrors: []string{good}, options: Options{Replicas: 4096, Anchors: []chain.Anchor{{Ledger: math.MaxInt32}}}, expectedWarning: "need an estimated",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options, warnings := test.options, make(chan string, 8)
			options.Directory, options.Warn = empty, func(message string) { warnings <- message }
			for _, url := range test.mirrors {
				options.Mirrors = append(options.Mirrors, protocol.MirrorConfig{URL: url})
			}
			if err := RunAll(t.Context(), options); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("expected the error %q, actual %v", test.expectedError, err)
			}
			var actual string
			for len(warnings) > 0 {
				actual += <-warnings + "\n"
			}
			if !strings.Contains(actual, test.expectedWarning) || (test.expectedWarning == "") != (actual == "") {
				t.Fatalf("expected the warning %q, actual %q", test.expectedWarning, actual)
			}
		})
	}
}
