package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/testutil/s3test"
)

func TestLakeIsExportedThroughThrottlingAndReadAnonymously(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	server := s3test.Start(t)
	server.SetEnvironment(t)
	source := generatortest.Generate(t, 127, 1)
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
	status := node.waitForLedger(t, 127)
	var writeCount atomic.Int64
	throttled := server.StartProxy(t, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		return s3test.RefuseIf(request.Method == http.MethodPut && writeCount.Add(1) <= 5, writer, http.StatusServiceUnavailable, "SlowDown")
	})
	startCommand(t, "export", "--node", node.url, "--format", "data-lake", "--output", throttled.GetURL(s3test.PublicBucket, "lake"), "--ledgers-per-batch", "8").
		requireExit(t, exitSuccess, "16 objects written")

	location := server.GetURL(s3test.PublicBucket, "lake")
	bucket, err := objectstore.OpenS3(location)
	require.NoError(t, err)
	reply, err := bucket.SendRequest(t.Context(), sep54.NewLayout(8, 0).GetPath(2), nil)
	require.NoError(t, err)
	reply.Body.Close()
	getHeader := func(ledger chain.Sequence) archive.Header {
		stored, err := node.client.GetHeader(t.Context(), ledger)
		require.NoError(t, err)
		header, err := archive.ParseHeader(stored.Header)
		require.NoError(t, err)
		return header
	}
	for name, expected := range map[string]any{
		"start-ledger": 2, "end-ledger": 7, "start-ledger-close-time": getHeader(2).CloseTime, "end-ledger-close-time": getHeader(7).CloseTime,
		"protocol-version": getHeader(7).Version, "network-passphrase": status.Identity.Passphrase, "compression-type": "zstd",
	} {
		if actual := reply.Header.Get("X-Amz-Meta-" + name); actual != fmt.Sprint(expected) {
			t.Errorf("metadata %s: expected %v, actual %q", name, expected, actual)
		}
	}

	require.NoError(t, bucket.Delete(t.Context(), sep54.ConfigPath))
	t.Setenv("AWS_ACCESS_KEY_ID", "OTHERSERVICE")
	arguments := []string{"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--engine", "meta", "--meta-source"}
	startCommand(t, append(append([]string{"check"}, arguments...), location)...).requireExit(t, exitFailure, "InvalidAccessKeyId", "anonymous=true")
	syncToTarget(t, t.TempDir(), status, append(arguments, location+"&anonymous=true#ledgers_per_batch=8&batches_per_partition=64000")...)
}

func TestLayoutOptionsOfALakeAreKeptInAConfiguration(t *testing.T) {
	t.Parallel()
	n, directory := buildRecordedNetwork(t, "standalone-protocol-22"), t.TempDir()
	require.NoError(t, os.Remove(filepath.Join(n.lakeDirectory, sep54.ConfigPath)))
	n.startSync(t, "--meta-source", n.lakeDirectory).requireExit(t, exitUsage, "#ledgers_per_batch=N")
	n.startSync(t, "--meta-source", n.lakeDirectory+"#ledgers_per_batch=100000").requireExit(t, exitUsage, "expected 1 to 65536")
	startCommand(t, "init", "--output", directory, "--mirror", n.archiveDirectory, "--trusted-hash", formatAnchor(recordedLastLedger, n.Ledgers[len(n.Ledgers)-1].Hash),
		"--meta-source", n.lakeDirectory+"#max_concurrency=4&ledgers_per_batch=1&batches_per_partition=64000").requireExit(t, exitSuccess)
	path := filepath.Join(directory, "ledgersync.toml")
	if content := readTextFile(t, path); !strings.Contains(content, "batches_per_partition") {
		t.Fatalf("expected the layout in the configuration:\n%s", content)
	}
	startCommand(t, "check", "--config", path).requireExit(t, exitSuccess, "the meta sources have")
	n.startSync(t, "--exit-when-synced", "--meta-source", n.lakeDirectory+"#ledgers_per_batch=1").requireExit(t, exitSuccess)
}

func TestRestartedFollowerTakesStitchedMetaFromTheStores(t *testing.T) {
	t.Parallel()
	source, lakeDirectory, directory := generatortest.Generate(t, 255, 1), t.TempDir(), t.TempDir()
	require.NoError(t, lake.Generate(t.Context(), source.Manifest, lakeDirectory, 64, nil))
	live, err := network.Open(t.Context(), network.Options{Directory: source.Directory, PublishDirectory: t.TempDir(), RetentionLedgers: 64})
	require.NoError(t, err)
	t.Cleanup(func() { live.Close() })
	server := httptest.NewServer(live)
	t.Cleanup(server.Close)
	arguments := []string{"--data", directory, "--mirror", server.URL + "/archive", "--network", server.URL, "--engine", "meta", "--meta-source", lakeDirectory}
	node := &followingNode{startNode(t, "", arguments...), live}
	node.waitForLedger(t, 255)
	for range 5 {
		node.closeLedgers(t, 15)
	}
	require.NoError(t, node.Process.Signal(syscall.SIGTERM))
	node.waitForExit()
	// The segment starts at ledger 256, the lake ends at 255, and the network's window starts at 267.
	node.runningNode = startNode(t, "", arguments...)
	node.closeLedgers(t, 1)
}

func TestShortSegmentIsExtendedAfterTheLakeHasDroppedItsLedgers(t *testing.T) {
	t.Parallel()
	n, directory := buildRecordedNetwork(t, "standalone-protocol-22"), t.TempDir()
	syncTo := func(last chain.Sequence) {
		startCommand(t, listSyncArguments(directory, []string{
			"--mirror", n.archiveDirectory, "--trusted-hash", formatAnchor(last, n.Ledgers[last-2].Hash), "--engine", "meta", "--meta-source", n.lakeDirectory, "--exit-when-synced",
		})...).requireExit(t, exitSuccess)
	}
	syncTo(100)
	for ledger := sep54.FirstLedger; ledger <= 100; ledger++ {
		require.NoError(t, os.Remove(filepath.Join(n.lakeDirectory, lake.NewConfig("", 1).GetPath(ledger))))
	}
	syncTo(recordedLastLedger)
}
