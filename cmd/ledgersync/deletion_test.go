package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// removeAllBut deletes the entries of directory that have other names than kept.
func removeAllBut(t *testing.T, directory string, kept ...string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if !slices.Contains(kept, entry.Name()) {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
}

func listStoreSegments(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "segments", "*.segment"))
	require.NoError(t, err)
	return paths
}

func (n *runningNode) waitForStatus(t *testing.T, description string, isExpected func(*protocol.Status) bool) (status *protocol.Status) {
	t.Helper()
	testutil.WaitUntil(t, description, func() bool {
		if n.hasExited() {
			t.Fatalf("the node has ended:\n%s", n.output.String())
		}
		var err error
		status, err = n.client.GetStatus(t.Context())
		return err == nil && isExpected(status)
	})
	return status
}

func (n *runningNode) stopGracefully(t *testing.T) {
	require.NoError(t, n.Process.Signal(syscall.SIGTERM))
	n.waitForExit()
}

// The node still reports the watermark, and no mirror has the transactions.
func (f *cloneFixture) testStoreWithOnlySegments(t *testing.T) {
	directory, hashes := t.TempDir(), "--trusted-hashes="+f.chain.TrustedHashesPath
	store := filepath.Join(directory, "store-0")
	syncToTarget(t, directory, f.status, "--mirror", f.chain.ArchiveDirectory, hashes)
	removeAllBut(t, store, "segments", "objects")
	headers := copyDirectory(t, f.chain.ArchiveDirectory)
	removeAllBut(t, headers, "ledger", "history", ".well-known")
	// One segment cannot be proven at first, so the others must outlast a restart.
	damagedPath := listStoreSegments(t, store)[1]
	intact := readTextFile(t, damagedPath)
	flipMiddleByte(t, damagedPath)
	node := startNodeIn(t, directory, "", "--mirror", headers, hashes)
	node.waitForStatus(t, "one unavailable range", func(status *protocol.Status) bool {
		return slices.Equal(status.UnavailableRanges, []chain.Range{{First: 256, Last: 511}})
	})
	testutil.WaitUntil(t, "the deletion of the first file", func() bool { return len(listStoreSegments(t, filepath.Join(store, "found"))) < 5 })
	for query, expected := range map[string]int{"from=256&to=511": http.StatusServiceUnavailable, "from=2&to=2": http.StatusNotFound, "from=1024&to=1088": http.StatusConflict} {
		downloadBody(t, node.url+clonesource.SegmentsPath+"?"+query, expected)
	}
	node.stopGracefully(t)
	foundPath := filepath.Join(store, "found", "segments", filepath.Base(damagedPath))
	if actual := readTextFile(t, foundPath); len(actual) != len(intact) {
		t.Fatalf("the only copy has %d bytes, expected %d", len(actual), len(intact))
	}
	require.NoError(t, os.WriteFile(foundPath, []byte(intact), 0o600))
	startNodeIn(t, directory, "", "--mirror", headers, hashes).waitForLedger(t, 1087)
	testutil.WaitUntil(t, "the deletion of the found files", func() bool { return len(listStoreSegments(t, filepath.Join(store, "found"))) == 0 })
}

// removeEveryReceipt removes the coordinator's disk from the directory of a stopped sync, and the store's copy of what that held.
func removeEveryReceipt(t *testing.T, directory string) {
	for _, path := range []string{"coordinator-0", "store-0/receipts", "store-0/summary"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, path)))
	}
}

// Without its receipts, the node compares the stored segments with a mistyped hash.
func (f *cloneFixture) testWrongHashWithoutReceipts(t *testing.T) {
	directory := t.TempDir()
	store := filepath.Join(directory, "store-0")
	syncToTarget(t, directory, f.status, "--mirror", f.chain.ArchiveDirectory, f.trustedHash)
	headers := copyDirectory(t, f.chain.ArchiveDirectory)
	removeAllBut(t, headers, "ledger", "history", ".well-known")
	removeEveryReceipt(t, directory)
	arguments := []string{"--mirror", headers, f.trustedHash}
	wrong := startCommand(t, listSyncArguments(directory, append(arguments, "--trusted-hash", formatLedgerHash(511, chain.Hash{1})))...)
	testutil.WaitUntil(t, "the contradiction", func() bool { return wrong.hasExited() || len(listStoreSegments(t, store)) < 5 })
	_ = wrong.Process.Signal(syscall.SIGTERM) // It may have ended.
	wrong.waitForExit()
	removeEveryReceipt(t, directory)
	startNodeIn(t, directory, "", arguments...).waitForLedger(t, 1087)
}

func (f *cloneFixture) testWrongDigestBetweenCheckpoints(t *testing.T) {
	header, err := f.node.client.GetHeader(t.Context(), 700)
	require.NoError(t, err)
	directory, arguments := t.TempDir(), []string{"--clone-from", f.backup, "--mirror", f.chain.ArchiveDirectory, f.trustedHash}
	wrong := append(slices.Clone(arguments), "--content-digest", formatLedgerHash(700, chain.Hash{1}))
	requireHalt := func(watermark chain.Sequence) {
		node := startNodeIn(t, directory, "", wrong...)
		status := node.waitForStatus(t, "the halt", func(status *protocol.Status) bool {
			if status.State == protocol.StateSynced {
				t.Fatal("the node is synced")
			}
			return status.State == protocol.StateHalted && status.Watermark == watermark
		})
		if code, _ := fetchURL(t, node.url+"/readyz"); code == http.StatusOK || status.Halt.Cause != protocol.OutcomeOtherDigest {
			t.Errorf("expected a node that is not ready for its digest, actual status %d and %+v", code, status.Halt)
		}
		node.stopGracefully(t)
	}
	requireHalt(511)
	startCommand(t, listSyncArguments(directory, append(wrong, "--exit-when-synced"))...).requireExit(t, exitNoGoodCopy, "at that ledger is "+header.ContentDigest.String())
	syncToTarget(t, directory, f.status, append(arguments, "--content-digest", formatLedgerHash(700, header.ContentDigest))...)
	requireHalt(1087)
}
