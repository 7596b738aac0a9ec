package preflight

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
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
	long, withoutStart := generatortest.Generate(t, 319, 1), generatortest.Generate(t, 319, 1)
	anchors, err := archive.LoadAnchors(long.TrustedHashesPath, nil)
	if err = errors.Join(err, os.Remove(filepath.Join(withoutStart.ArchiveDirectory, archive.GetCheckpointPath(archive.CategoryLedger, 63)))); err != nil {
		t.Fatal(err)
	}
	wrongMiddle := slices.Clone(anchors)
	wrongMiddle[2].Hash[0]++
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
		"all trusted hashes match":    {mirrors: []string{long.ArchiveDirectory}, options: Options{Anchors: anchors, Engine: engine.NameReplay}},
		"wrong middle trusted hash":   {mirrors: []string{long.ArchiveDirectory}, options: Options{Anchors: wrongMiddle}, expectedWarning: "no mirror matches the trusted hash 191:"},
		"no first ledgers":            {mirrors: []string{withoutStart.ArchiveDirectory}, options: Options{Anchors: anchors[4:]}, expectedWarning: "ledger-0000003f"},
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

func TestCheckProtocolsNamesAProtocolThatNothingCloses(t *testing.T) {
	record, err := xdr.LedgerHeaderHistoryEntry{Header: xdr.LedgerHeader{LedgerVersion: 22, LedgerSeq: 7}}.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	ledgers := []chain.Ledger{{Sequence: 7, Header: record}}
	if err := (&Options{Engine: engine.NameReplay}).checkProtocols(ledgers, 7); err == nil || !strings.Contains(err.Error(), "ledger 7 uses protocol 22") {
		t.Errorf("expected an error that names the protocol, actual %v", err)
	}
	for _, options := range []Options{{Engine: engine.NameNone}, {Engine: engine.NameReplay, MetaSources: make([]protocol.MirrorConfig, 1)}} {
		if err := options.checkProtocols(ledgers, 7); err != nil {
			t.Errorf("%+v: %v", options, err)
		}
	}
}
