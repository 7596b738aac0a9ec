package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/s3test"
	"ledgersync/internal/wire/protocol"
)

// followingNode is a node with segments of 64 ledgers whose network closes ledgers on request.
type followingNode struct {
	*runningNode
	live *network.Network
}

// startFollowingNode returns a node at ledger 133, whose last 6 ledgers are in short segments.
func startFollowingNode(t *testing.T) *followingNode {
	source := generatortest.Generate(t, 127, 1)
	live, err := network.Open(t.Context(), network.Options{Directory: source.Directory, PublishDirectory: t.TempDir(), RetentionLedgers: 1024})
	require.NoError(t, err)
	t.Cleanup(func() { live.Close() })
	server := httptest.NewServer(live)
	t.Cleanup(server.Close)
	node := &followingNode{startNode(t, "", "--mirror", source.ArchiveDirectory, "--network", server.URL, "--segment-ledgers", "64", "--workers", "1"), live}
	node.waitForLedger(t, 127)
	for range 3 {
		node.closeLedgers(t, 2)
	}
	return node
}

func (n *followingNode) closeLedgers(t *testing.T, count int) *protocol.Status {
	for range count {
		require.NoError(t, n.live.CloseLedger(t.Context()))
	}
	return n.waitForLedger(t, n.live.GetTip().Sequence)
}

// startPausedBackup returns when the backup's first request that matches is waiting for resume.
func startPausedBackup(t *testing.T, nodeURL, location string, matches func(*http.Request) bool) (command *commandProcess, resume func()) {
	var isPaused atomic.Bool
	resumed := make(chan struct{})
	proxyURL := startInterceptingProxy(t, nodeURL, func(_ http.ResponseWriter, request *http.Request) bool {
		if matches(request) {
			isPaused.Store(true)
			select {
			case <-resumed:
			case <-request.Context().Done():
			}
		}
		return false
	})
	command = startCommand(t, "backup", "--node", proxyURL, "--output", location, "--concurrency", "1")
	testutil.WaitUntil(t, "the paused request", isPaused.Load)
	return command, func() { close(resumed) }
}

func TestSlowerOfTwoBackupsToS3Fails(t *testing.T) {
	if runInSubprocess(t) {
		return
	}
	server := s3test.Start(t)
	server.SetEnvironment(t)
	node := startFollowingNode(t)
	for index, path := range []string{clonesource.DigestsPath, clonesource.SegmentsPath} {
		location := server.GetURL(s3test.PrivateBucket, fmt.Sprint(index))
		slower, resume := startPausedBackup(t, node.url, location, func(request *http.Request) bool { return request.URL.Path == path })
		status := node.closeLedgers(t, 64)
		startCommand(t, "backup", "--node", node.url, "--output", location).requireExit(t, exitSuccess)
		resume()
		slower.requireExit(t, exitFailure, "another backup")
		startCommand(t, "verify", "--backup", location, "--trusted-hash", formatLedgerHash(status.Watermark, status.HeaderHash)).
			requireExit(t, exitSuccess, fmt.Sprint("up to ledger ", status.Watermark))
	}
}

func TestBackupFinishesWhenShortSegmentsAreReplaced(t *testing.T) {
	t.Parallel()
	node, location := startFollowingNode(t), t.TempDir()
	status := node.waitForLedger(t, 133)
	var shortFirst atomic.Int64
	command, resume := startPausedBackup(t, node.url, location, func(request *http.Request) bool {
		first, _ := strconv.ParseInt(request.URL.Query().Get("from"), 10, 64)
		return request.URL.Path == clonesource.SegmentsPath && first > 128 && shortFirst.CompareAndSwap(0, first)
	})
	node.closeLedgers(t, 64)
	testutil.WaitUntil(t, "the deletion of the short segments", func() bool {
		code, _ := fetchURL(t, fmt.Sprintf("%s%s?from=%d&to=%[3]d", node.url, clonesource.SegmentsPath, shortFirst.Load()))
		return code == http.StatusNotFound
	})
	resume()
	command.requireExit(t, exitSuccess, "ledgers 1..133")
	startCommand(t, "verify", "--backup", location, "--trusted-hash", formatLedgerHash(133, status.HeaderHash)).requireExit(t, exitSuccess)
	syncToTarget(t, t.TempDir(), status, "--clone-from", location, "--trusted-hash", formatLedgerHash(133, status.HeaderHash))
}

func TestCheckAcceptsTheRestoreFlagsOfABackup(t *testing.T) {
	t.Parallel()
	node, location := startFollowingNode(t), t.TempDir()
	output := startCommand(t, "backup", "--node", node.url, "--output", location).requireExit(t, exitSuccess)
	_, flags, _ := strings.Cut(strings.ReplaceAll(output, "'", ""), "To restore it: sync ")
	arguments := append([]string{"check"}, strings.Fields(flags)...)
	startCommand(t, arguments...).requireExit(t, exitSuccess, "trusted hash of ledger 133 matches", "--content-digest matches")
	wrong := formatLedgerHash(133, chain.Hash{1})
	startCommand(t, "check", "--clone-from", location, "--trusted-hash", wrong).requireExit(t, exitFailure, "does not match the trusted hash")
	startCommand(t, append(arguments[:5:5], "--content-digest", wrong)...).requireExit(t, exitFailure, "does not match --content-digest")
	startCommand(t, "check", "--clone-from", location, "--trusted-hash", formatLedgerHash(134, chain.Hash{1})).requireExit(t, exitFailure, "ledger 134")
}

func TestRestoreFlagsNameEveryEngineButTheDefault(t *testing.T) {
	for name, expected := range map[string]string{"replay": "", "meta": " --engine meta", "none": " --engine none"} {
		if actual := formatEngineFlag(name); actual != expected {
			t.Errorf("engine %s: expected %q, actual %q", name, expected, actual)
		}
	}
}

func TestBackupWithoutAnEngineIsRestoredWithItsPrintedFlags(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 127, 1)
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--engine", "none", "--workers", "1")
	node.waitForLedger(t, 127)
	output := startCommand(t, "backup", "--node", node.url, "--output", t.TempDir()).requireExit(t, exitSuccess)
	_, flags, _ := strings.Cut(strings.ReplaceAll(output, "'", ""), "To restore it: ")
	startCommand(t, append(strings.Fields(flags), "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "1", "--exit-when-synced")...).requireExit(t, exitSuccess)
}

func TestBackupOfAnUnfinishedNodeIsWrittenButFails(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 191, 1)
	mirror := copyDirectory(t, source.ArchiveDirectory)
	require.NoError(t, os.Remove(filepath.Join(mirror, archive.GetCheckpointPath(archive.CategoryTransactions, 127))))
	node := startNode(t, "", "--mirror", mirror, "--trusted-hashes", source.TrustedHashesPath, "--segment-ledgers", "64")
	testutil.WaitUntil(t, "the halt", func() bool {
		status, err := node.client.GetStatus(t.Context())
		return err == nil && status.Halt != nil && status.Watermark == 63
	})
	output := t.TempDir()
	startCommand(t, "backup", "--node", node.url, "--output", output).requireExit(t, exitNoGoodCopy, "ledgers 1..63", "incomplete: the node halts at ledger 63, before its target 191")
	startCommand(t, "verify", "--backup", output).requireExit(t, exitSuccess)

	status, err := node.client.GetStatus(t.Context())
	require.NoError(t, err)
	status.State, status.Halt = protocol.StateSyncing, nil
	syncingURL := startInterceptingProxy(t, node.url, func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/status" && json.NewEncoder(writer).Encode(status) == nil
	})
	startCommand(t, "backup", "--node", syncingURL, "--output", output).requireExit(t, exitFailure, "ledgers 1..63", "incomplete: the node is syncing")
}

// requireRepairOfAnUnlistedObject backs up the node at url, which has one segment with the object objectKey.
func requireRepairOfAnUnlistedObject(t *testing.T, url, objectKey string) {
	location := t.TempDir()
	runBackup := func(expected string) {
		t.Helper()
		startCommand(t, "backup", "--node", url, "--output", location).requireExit(t, exitSuccess, expected)
	}
	removeManifestKeys := func(keys ...string) {
		var manifest map[string]any
		path := filepath.Join(location, clonesource.ManifestKey)
		require.NoError(t, json.Unmarshal([]byte(readTextFile(t, path)), &manifest))
		for _, key := range keys {
			delete(manifest, key)
		}
		content, err := json.Marshal(manifest)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	runBackup("1 segments written")
	removeManifestKeys("end", "objects", "objects_end") // as after a run that was killed before it published
	runBackup("1 kept")
	require.NoError(t, os.Remove(filepath.Join(location, objectKey)))
	runBackup("1 segments written")
	removeManifestKeys("objects", "objects_end") // as the previous release left it after that
	require.NoError(t, os.Truncate(filepath.Join(location, objectKey), 0))
	runBackup("1 segments written")
	startCommand(t, "verify", "--backup", location).requireExit(t, exitSuccess)
}
