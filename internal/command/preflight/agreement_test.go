package preflight

import (
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func startNetwork(t *testing.T, generated *generatortest.Chain) string {
	live, err := network.Open(t.Context(), network.Options{Directory: generated.Directory, RetentionLedgers: 100})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(live)
	t.Cleanup(func() { server.Close(); live.Close() })
	return server.URL
}

func TestRunAllNamesEachSourceOfAnotherChain(t *testing.T) {
	source, fork := generatortest.Generate(t, 127, 1), generatortest.Generate(t, 127, 2) // Both have the same passphrase.
	other := generatortest.GenerateFrom(t, scenario.Chain{Seed: 2, Ledgers: 127, Accounts: 10, Zipf: 1.1, Load: []scenario.LoadPoint{{0, 1}}})
	sourceURL, forkURL, otherURL := startNetwork(t, source), startNetwork(t, fork), startNetwork(t, other)
	anchors := []chain.Anchor{{Ledger: 127, Hash: source.Manifest.TipHash}}
	for name, test := range map[string]struct {
		options          Options
		mirror, expected string
	}{
		"equal sources":                   {Options{Anchors: anchors, NetworkURLs: []string{sourceURL, sourceURL + "/?second"}}, "", ""},
		"mirror with another passphrase":  {Options{Anchors: anchors}, other.ArchiveDirectory, other.ArchiveDirectory},
		"mirror of a fork":                {Options{Anchors: anchors}, fork.ArchiveDirectory, fork.ArchiveDirectory},
		"mirror of the network's fork":    {Options{NetworkURLs: []string{sourceURL}}, fork.ArchiveDirectory, fork.ArchiveDirectory},
		"network with another passphrase": {Options{NetworkURLs: []string{sourceURL, otherURL}}, "", otherURL},
		"second network of a fork":        {Options{NetworkURLs: []string{sourceURL, forkURL}}, "", forkURL},
		"only network of a fork":          {Options{Anchors: anchors, NetworkURLs: []string{forkURL}}, "", forkURL},
	} {
		var mutex sync.Mutex
		var actual string
		options := test.options
		options.Warn = func(message string) {
			mutex.Lock()
			defer mutex.Unlock()
			actual += message + "\n"
		}
		if options.Mirrors = []protocol.MirrorConfig{{URL: source.ArchiveDirectory}}; test.mirror != "" {
			options.Mirrors = append(options.Mirrors, protocol.MirrorConfig{URL: test.mirror})
		}
		if err := RunAll(t.Context(), options); err != nil {
			actual += err.Error()
		}
		if !strings.Contains(actual, test.expected) || (test.expected != "") != strings.Contains(actual, "another chain") {
			t.Errorf("%s: expected another chain at %q, actual %q", name, test.expected, actual)
		}
	}
}
