package meta_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/recording"
	"ledgersync/internal/testutil"
)

const (
	testPassphrase       = "Test SDF Network ; September 2015"
	unitTestPassphrase   = "(V) (;,,;) (V)"
	standalonePassphrase = "Standalone Network ; February 2017"
)

func getPassphrase(path string) string {
	switch name := filepath.Base(path); {
	case strings.Contains(name, "-load."):
		return "load test network"
	case strings.HasPrefix(name, "standalone"):
		return standalonePassphrase
	case strings.HasPrefix(name, "unit"):
		return unitTestPassphrase
	}
	return testPassphrase
}

// recordedChain is a chain of the reference data. genesis is nil without complete state.
type recordedChain struct {
	recording.Chain
	path    string
	genesis *recording.Genesis
}

func readChains(t testing.TB, pattern string) (all []recordedChain) {
	t.Helper()
	directory := testutil.GetReferenceDirectory(t)
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		chains, err := recording.Read(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, recorded := range chains {
			genesis, err := recorded.FindGenesis(getPassphrase(path), filepath.Join(directory, "meta-chains/genesis"))
			if err != nil {
				t.Fatal(err)
			}
			all = append(all, recordedChain{recorded, strings.TrimPrefix(path, directory), genesis})
		}
	}
	return all
}

func TestRecordedChainsAreProven(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pattern                     string
		provenCount, unchangedCount int
	}{
		{"meta-chains/*.zst", 9543, 9543},
		{"horizon-chains/*/*.zst", 1156, 706},
		{"horizon-scenarios/*", 135, 135},
		{"ledger-close-meta/*", 0, 2475},
		{"pubnet-ledger-close-meta/*", 0, 1},
	} {
		provenCount, unchangedCount := 0, 0
		for index, recorded := range readChains(t, test.pattern) {
			result, err := recorded.ProveMeta(recorded.genesis)
			if err != nil || len(result.Mismatches) > 0 {
				t.Errorf("chain %d, of %s: %v, mismatches %v", index, recorded.path, err, result.Mismatches)
				continue
			}
			for index, ledger := range result.Checked {
				if result.HasCompleteState {
					provenCount++
				}
				if bytes.Equal(ledger.Meta, recorded.Ledgers[index].Meta) {
					unchangedCount++
				}
			}
		}
		if provenCount != test.provenCount || unchangedCount != test.unchangedCount {
			t.Errorf("%s: expected %d proven ledgers and %d whose meta needs no amendment, actual %d and %d",
				test.pattern, test.provenCount, test.unchangedCount, provenCount, unchangedCount)
		}
	}
}
