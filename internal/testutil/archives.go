package testutil

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/stellar/chain"
)

// ReferenceArchive describes a history archive written by stellar-core.
type ReferenceArchive struct {
	Name       string
	Directory  string
	Passphrase string
	Range      chain.Range
	LastHash   chain.Hash // of Range.Last
}

// ListReferenceArchives returns the real archives. It skips the test as [GetReferenceDirectory] does.
func ListReferenceArchives(t testing.TB) []ReferenceArchive {
	t.Helper()
	const publicNetwork = "Public Global Stellar Network ; September 2015"
	directory := filepath.Join(GetReferenceDirectory(t), "archives")
	command := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/stellar/go-stellar-sdk")
	command.Dir = GetModuleDirectory()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("locate the Stellar SDK module: %v", err)
	}
	sdkDirectory := filepath.Join(strings.TrimSpace(string(output)), "historyarchive", "testdata")
	newArchive := func(parent, name, passphrase string, first, last chain.Sequence, hashText string) ReferenceArchive {
		hash, err := chain.ParseHash(hashText)
		if err != nil {
			t.Fatal(err)
		}
		return ReferenceArchive{name, filepath.Join(parent, name), passphrase, chain.Range{First: first, Last: last}, hash}
	}
	return []ReferenceArchive{
		newArchive(directory, "pubnet-genesis", publicNetwork, 1, 127,
			"ed7aa13356eeb067ca6098bfbff9472ff203a7f87fe9330b4c3c58c0abbcf100"),
		newArchive(directory, "pubnet-protocol-8", publicNetwork, 11999936, 12001023,
			"aa51ade104e8148133282121f6eab82273766117c569094a7574ba3032555c26"),
		newArchive(directory, "testnet-protocol-22", "Test SDF Network ; September 2015", 1, 1087,
			"89047f24474e1ca13e24873fcb216340e2a9eedcc943ed0e172ade85253b9ba8"),
		newArchive(sdkDirectory, "futurenet-2025-12-10-last-100", "Test SDF Future Network ; October 2022", 247296, 247487,
			"923e0df59181ada4929e73a5dc11a8842698bfa6ca0f3c247d8f61846cc7b902"),
	}
}
