package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

var firstHeaderPath = archive.GetCheckpointPath(archive.CategoryLedger, 1)

func copyArchive(t *testing.T, source *generatortest.Chain) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(source.ArchiveDirectory)))
	return directory
}

func startNewSync(t *testing.T, arguments ...string) *commandProcess {
	return startCommand(t, append([]string{"sync", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "2", "--exit-when-synced"}, arguments...)...)
}

func TestMissingFirstHeaderFileIsAHalt(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	directory := copyArchive(t, source)
	require.NoError(t, os.Remove(filepath.Join(directory, firstHeaderPath)))
	for _, trust := range []string{scenario.TrustOneHash, ""} {
		startNewSync(t, append(listTrustArguments(t, source, trust), "--mirror", directory)...).requireExit(t, exitNoGoodCopy, firstHeaderPath)
	}

	cluster := startCluster(t, source, "--mirror", directory)
	cluster.startStore("store-0")
	cluster.startWorker("worker")
	cluster.waitForStatus("the halt", func(status *protocol.Status) bool {
		return status.Halt != nil && status.Halt.File.Path == firstHeaderPath
	})
	cluster.administer("mirror", "add", source.ArchiveDirectory)
	cluster.requireSynced(source)
}

func TestArchiveWithoutAPassphraseEndsTheStart(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	directory, field := copyArchive(t, source), regexp.MustCompile(`"networkPassphrase":\s*"[^"]*",`)
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".json" {
			return err
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return os.WriteFile(path, field.ReplaceAll(content, nil), 0o644)
	}))
	startNewSync(t, "--mirror", directory, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitFailure, "set --network-passphrase")
}

func TestMirrorOfAnotherNetworkDoesNotBlockOneTrustedHash(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	parameters := mirrorChain
	parameters.Seed++
	other := generatortest.GenerateFrom(t, parameters)
	// The second mirror holds the trusted hash too, so only the header chain decides.
	mixed := copyArchive(t, source)
	content, err := os.ReadFile(filepath.Join(other.ArchiveDirectory, firstHeaderPath))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(mixed, firstHeaderPath), content, 0o644))
	for _, wrong := range []string{other.ArchiveDirectory, mixed} {
		arguments := append(listTrustArguments(t, source, scenario.TrustOneHash), "--mirror", wrong, "--mirror", source.ArchiveDirectory)
		startNewSync(t, arguments...).requireExit(t, exitSuccess, source.Manifest.TipStateHash.String())
	}
}

func TestCheckpointIntervalOf8IsNamed(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 1)
	directory := copyArchive(t, source)
	file, err := os.Open(filepath.Join(directory, firstHeaderPath))
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(file)
	require.NoError(t, err)
	for records, index := archive.NewRecordReader(content, archive.MaxHeaderRecordBytes), 0; index < 55; index++ {
		_, err := records.AppendNext(nil)
		require.NoError(t, err)
	}
	var shortened bytes.Buffer
	writer := gzip.NewWriter(&shortened)
	_, err = io.Copy(writer, content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(file.Name(), shortened.Bytes(), 0o644))
	startNewSync(t, "--mirror", directory, "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitFailure, "checkpoints of 8 ledgers")
}

func TestStatusNamesTheStoresThatANewNodeWaitsFor(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--stores", "2")
	cluster.startStore("store-0")
	testutil.WaitUntilWithin(t, testTimeout, "status names the cause", func() bool {
		statusCode, body := fetchURL(t, cluster.url+"/v1/status")
		if statusCode != http.StatusServiceUnavailable {
			t.Fatalf("expected 503, actual %d %s", statusCode, body)
		}
		return strings.Contains(body, "store-1") && strings.Contains(body, "member remove --lost")
	})
	cluster.startStore("store-1")
	cluster.startWorker("worker")
	status := cluster.requireSynced(source)
	if version := status.Coordinators[0].Version; version == "" || status.Stores[0].Version != version || status.Workers[0].Version != version {
		t.Errorf("expected one version for every process, actual %+v", status)
	}

	duplicateURL := cluster.startStore("store-0").waitForOutput(t, queryMarker)
	testutil.WaitUntilWithin(t, testTimeout, "status names the duplicate", func() bool {
		_, body := fetchURL(t, cluster.url+"/v1/status")
		return strings.Contains(body, "store-0") && strings.Contains(body, "is in use")
	})
	for url, expected := range map[string]int{cluster.url: http.StatusOK, duplicateURL: http.StatusServiceUnavailable} {
		if actual, body := fetchURL(t, url+"/readyz"); actual != expected {
			t.Errorf("readiness of %s: expected %d, actual %d %s", url, expected, actual, body)
		}
	}
}

func TestFollowerOfAStaleNodeIsNotReady(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 255, 1)
	network := httptest.NewServer(openNetwork(t, source))
	t.Cleanup(network.Close)
	var clusters []*testCluster
	for networkURL := network.URL; len(clusters) < 2; {
		cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--network", networkURL)
		cluster.startStore("store-0")
		cluster.startWorker("worker")
		cluster.requireSynced(source)
		clusters, networkURL = append(clusters, cluster), cluster.url+"/rpc"
	}
	network.Close()
	for index, cluster := range clusters {
		status := cluster.waitForStatus(fmt.Sprintf("node %d is not synced", index), func(status *protocol.Status) bool { return status.State != protocol.StateSynced })
		if status.LagLedgers != nil || len(status.Errors) == 0 || status.Errors[0].Party != protocol.PartyTrust {
			t.Errorf("node %d: expected an unknown lag and an error of the trust source, actual %+v", index, status)
		}
		if statusCode, body := fetchURL(t, cluster.url+"/readyz"); statusCode != http.StatusServiceUnavailable {
			t.Errorf("readiness of node %d: expected 503, actual %d %s", index, statusCode, body)
		}
	}
}
