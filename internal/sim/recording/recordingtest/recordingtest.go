// Package recordingtest supplies tests with the real ledgers that have meta.
package recordingtest

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"

	"ledgersync/internal/sim/recording"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

// File is the content of one file of the reference data.
type File struct {
	Passphrase string
	NetworkID  chain.Hash
	Chains     []recording.Chain
}

// GetPassphrase returns the network passphrase of the reference file with the given base name.
func GetPassphrase(name string) string {
	switch {
	case strings.HasPrefix(name, "pubnet-"), strings.HasPrefix(name, "ledger-"):
		return network.PublicNetworkPassphrase
	case strings.HasPrefix(name, "unit-"):
		return "(V) (;,,;) (V)"
	case strings.Contains(name, "-load."):
		return "load test network"
	case strings.HasPrefix(name, "standalone-"):
		return "Standalone Network ; February 2017"
	default:
		return network.TestNetworkPassphrase
	}
}

// Read returns the file at a path below the reference directory.
func Read(t testing.TB, relativePath string) *File {
	t.Helper()
	chains, err := recording.Read(filepath.Join(testutil.GetReferenceDirectory(t), relativePath))
	if err != nil {
		t.Fatal(err)
	}
	passphrase := GetPassphrase(filepath.Base(relativePath))
	return &File{passphrase, archive.ComputeNetworkID(passphrase), chains}
}

// RunOnEveryFile runs check as a parallel subtest for each file with meta.
func RunOnEveryFile(t *testing.T, check func(*testing.T, *File)) {
	directory := testutil.GetReferenceDirectory(t)
	for _, pattern := range []string{"ledger-close-meta/*.zst", "meta-chains/*.zst", "horizon-chains/*/*.zst"} {
		paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // fails only for a malformed pattern
		if len(paths) == 0 {
			t.Fatalf("no reference file matches %s", pattern)
		}
		for _, path := range paths {
			relativePath, _ := filepath.Rel(directory, path) // path is below directory
			t.Run(relativePath, func(t *testing.T) {
				t.Parallel()
				check(t, Read(t, relativePath))
			})
		}
	}
}
