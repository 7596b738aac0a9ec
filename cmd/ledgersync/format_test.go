package main

import (
	"archive/zip"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
)

// storedNodes lists a data directory of each released format version. Never
// change an entry or its file: every later release must open them all.
var storedNodes = []struct {
	file, trustedHash, contentDigest, transactionHash string
	// leaseCount is the counter of the stored coordinator, which opening the node must not raise.
	leaseCount int
}{
	{
		file:            "node-format-1.zip",
		trustedHash:     "703:4590fe755ceb80d2ccb4e57b314ad11991d5d0e235905930e09a4df7f0ae4a67",
		contentDigest:   "e97a8f91e1acbdd6576220d53e35c6e8f48f722b7c2aa13c463a2f445def6786",
		transactionHash: "d9c7006adc1619ef85c549f5702c2bea6a0afff1ebf122c8949df9debf7c9b78",
	},
	{
		file:            "node-format-2.zip",
		leaseCount:      1,
		trustedHash:     "703:4590fe755ceb80d2ccb4e57b314ad11991d5d0e235905930e09a4df7f0ae4a67",
		contentDigest:   "e97a8f91e1acbdd6576220d53e35c6e8f48f722b7c2aa13c463a2f445def6786",
		transactionHash: "d9c7006adc1619ef85c549f5702c2bea6a0afff1ebf122c8949df9debf7c9b78",
	},
	{
		file:            "node-format-3.zip",
		leaseCount:      1,
		trustedHash:     "703:4590fe755ceb80d2ccb4e57b314ad11991d5d0e235905930e09a4df7f0ae4a67",
		contentDigest:   "e97a8f91e1acbdd6576220d53e35c6e8f48f722b7c2aa13c463a2f445def6786",
		transactionHash: "d9c7006adc1619ef85c549f5702c2bea6a0afff1ebf122c8949df9debf7c9b78",
	},
	{
		file:            "node-format-4.zip",
		leaseCount:      1,
		trustedHash:     "703:4590fe755ceb80d2ccb4e57b314ad11991d5d0e235905930e09a4df7f0ae4a67",
		contentDigest:   "e97a8f91e1acbdd6576220d53e35c6e8f48f722b7c2aa13c463a2f445def6786",
		transactionHash: "d9c7006adc1619ef85c549f5702c2bea6a0afff1ebf122c8949df9debf7c9b78",
	},
}

// extractStoredNode returns a copy of a stored data directory, and the sync
// arguments that open it with a mirror from which nothing can be replayed.
func extractStoredNode(t *testing.T, file, trustedHash string) (directory string, arguments []string) {
	t.Helper()
	reader, err := zip.OpenReader(filepath.Join("testdata", file))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	directory = filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.CopyFS(directory, reader))
	arguments = []string{"sync", "--data", directory, "--mirror", createEmptyMirror(t), "--trusted-hash", trustedHash}
	return directory, append(arguments, "--listen", "127.0.0.1:0", "--workers", "1")
}

// createEmptyMirror returns an archive directory with only a root state file.
func createEmptyMirror(t *testing.T) string {
	mirror := t.TempDir()
	rootState := filepath.Join(mirror, archive.RootStatePath)
	require.NoError(t, os.MkdirAll(filepath.Dir(rootState), 0o755))
	require.NoError(t, os.WriteFile(rootState, (&archive.State{CurrentLedger: 63}).Encode(), 0o644))
	return mirror
}

func TestStoredNodesOpenWithTheSameDigest(t *testing.T) {
	t.Parallel()
	for _, stored := range storedNodes {
		_, arguments := extractStoredNode(t, stored.file, stored.trustedHash)
		running := startCommand(t, arguments...)
		running.waitForOutput(t, "Synced to ledger")
		endpoint := running.waitForOutput(t, endpointMarker)
		startCommand(t, "status", "--node", endpoint).requireExit(t, exitSuccess, stored.contentDigest)
		startCommand(t, "verify", "--node", endpoint, "--trusted-hash", stored.trustedHash).requireExit(t, exitSuccess)
		if statusCode, body := fetchURL(t, endpoint+"/v1/transactions/"+stored.transactionHash); statusCode != http.StatusOK {
			t.Fatalf("%s: transaction %s: expected status 200, actual %d: %s", stored.file, stored.transactionHash, statusCode, body)
		}
		if err := running.Process.Signal(os.Interrupt); err != nil {
			t.Fatal(err)
		}
		running.requireExit(t, exitSuccess, fmt.Sprintf(" %d granted", stored.leaseCount))
	}
}

func TestUnknownFormatVersionIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	directory, arguments := extractStoredNode(t, storedNodes[0].file, storedNodes[0].trustedHash)
	path := filepath.Join(directory, "layout.json")
	layout, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, []byte(strings.Replace(string(layout), `"format_version":1`, `"format_version":99`, 1)), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	before := describeTree(t, directory)
	startCommand(t, arguments...).requireExit(t, exitFailure, "format version is 99")
	if after := describeTree(t, directory); after != before {
		t.Fatalf("a refused sync modified the directory: expected\n%s\nactual\n%s", before, after)
	}
}

// TestCurrentFormatHasAStoredNode writes the file of a new format version, and
// then fails so that it gets an entry in storedNodes.
func TestCurrentFormatHasAStoredNode(t *testing.T) {
	name := fmt.Sprintf("node-format-%d.zip", nodestate.FormatVersion)
	if _, err := os.Stat(filepath.Join("testdata", name)); err == nil && storedNodes[len(storedNodes)-1].file == name {
		return
	}
	directory := t.TempDir()
	summary := startSync(t, directory, generatortest.Generate(t, 703, 0.5), "--exit-when-synced").requireExit(t, exitSuccess)
	var errs []error
	for _, transient := range []string{"logs", "buckets", "worker-0", "worker-1", "endpoints.json", syncSecretFileName} {
		errs = append(errs, os.RemoveAll(filepath.Join(directory, transient)))
	}
	file, err := os.OpenFile(filepath.Join("testdata", name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	writer := zip.NewWriter(file)
	if err := errors.Join(errors.Join(errs...), writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close()); err != nil {
		t.Fatal(err)
	}
	t.Fatalf("wrote testdata/%s; add it to storedNodes:\n%s", name, summary)
}
