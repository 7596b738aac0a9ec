package main

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/export"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
)

// hashFiles returns the SHA-256 of each file under directory whose name ends with suffix, by relative path.
func hashFiles(t *testing.T, directory, suffix string) map[string]chain.Hash {
	t.Helper()
	hashes := map[string]chain.Hash{}
	files := os.DirFS(directory)
	err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, suffix) {
			return err
		}
		content, err := fs.ReadFile(files, path)
		hashes[path] = sha256.Sum256(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return hashes
}

func TestWorkerCountDoesNotChangeTheSegments(t *testing.T) {
	t.Parallel()
	const segmentCount = 32
	source := generatortest.Generate(t, segmentCount*256-1, 2)
	runSync := func(workerCount string) (segments map[string]chain.Hash, contentDigest string) {
		directory := t.TempDir()
		output := startSync(t, directory, source, "--workers", workerCount, "--exit-when-synced").requireExit(t, exitSuccess, source.Manifest.TipStateHash.String())
		return hashFiles(t, directory, segmentstore.FileSuffix), regexp.MustCompile(`content digest +[0-9a-f]{64}`).FindString(output)
	}
	expectedSegments, expectedDigest := runSync("1")
	if len(expectedSegments) != segmentCount || expectedDigest == "" {
		t.Fatalf("1 worker: expected %d segments and a content digest, actual %d and %q", segmentCount, len(expectedSegments), expectedDigest)
	}
	actualSegments, actualDigest := runSync("8")
	if !maps.Equal(expectedSegments, actualSegments) || actualDigest != expectedDigest {
		t.Fatalf("8 workers: expected %s and segments %v, actual %s and %v", expectedDigest, expectedSegments, actualDigest, actualSegments)
	}
}

func TestNodeServesAndExportsTheReferenceArchive(t *testing.T) {
	t.Parallel()
	source, exportDirectory := generatortest.Generate(t, 4095, 2), filepath.Join(t.TempDir(), "export")
	node := startSync(t, t.TempDir(), source)
	node.waitForOutput(t, "Synced to ledger 4095")
	url := node.waitForOutput(t, endpointMarker)
	startCommand(t, "verify", "--node", url, "--trusted-hash", "4095:"+source.Manifest.TipHash.String()).requireExit(t, exitSuccess)
	startCommand(t, "export", "--node", url, "--output", exportDirectory).requireExit(t, exitSuccess)
	require.NoError(t, os.Remove(filepath.Join(exportDirectory, export.TrustedHashesName)))
	expected, actual := hashFiles(t, source.ArchiveDirectory, ""), hashFiles(t, exportDirectory, "")
	if len(expected) == 0 || !maps.Equal(expected, actual) {
		t.Errorf("exported files: expected %v, actual %v", expected, actual)
	}
	output, err := exec.CommandContext(t.Context(), "go", "tool", "stellar-archivist", "scan", "--verify", url+"/archive").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "Verified 4095 ledger headers") {
		t.Errorf("stellar-archivist scan --verify: expected 4095 verified headers, error %v\n%s", err, output)
	}
}
