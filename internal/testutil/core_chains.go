package testutil

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// CoreChain is a chain that stellar-core v19.14.0 closed from random transactions.
type CoreChain struct {
	Name       string
	Passphrase string
	// ArchiveDirectory is the archive as stellar-core published it, and TrustedHash its last checkpoint as LEDGER:HASH.
	ArchiveDirectory, TrustedHash string
	// MetaPath holds stellar-core's LedgerCloseMeta, from ledger 2 to one ledger after the archive.
	MetaPath string
}

// ListCoreChains returns the three chains. It skips the test as [GetReferenceDirectory] does.
func ListCoreChains(t testing.TB) (chains []CoreChain) {
	t.Helper()
	for _, names := range [][2]string{{"all", "oracle-all"}, {"malformed", "oracle-malformed"}, {"limits", "limits-5"}} {
		directory := filepath.Join(GetReferenceDirectory(t), "core-chains", names[0])
		trustedHash, err := os.ReadFile(filepath.Join(directory, "trusted-hash.txt"))
		if err != nil {
			t.Fatal(err)
		}
		chains = append(chains, CoreChain{
			Name: names[0], Passphrase: "Core Oracle Network ; " + names[1], TrustedHash: strings.TrimSpace(string(trustedHash)),
			ArchiveDirectory: filepath.Join(directory, "archive"), MetaPath: filepath.Join(directory, "core-meta.xdr.zst"),
		})
	}
	return chains
}
