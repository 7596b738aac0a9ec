package main

import (
	"bytes"
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// The chain upgrades at ledger 420, and restores a repaired entry within that checkpoint.
func TestReplayFromBackupPassesProtocol24(t *testing.T) {
	t.Parallel()
	source, backup := extractRepairChain(t), t.TempDir()
	const trustedHash = "--trusted-hash=511:bc5aed737e5a1ccd5fe4451167cbd98995c4f334a635cbf4e589af252a738aaa"
	node := startNode(t, "", "--mirror", filepath.Join(source, "archive"), "--meta-source", filepath.Join(source, "lake"), trustedHash)
	status := node.waitForLedger(t, 511)
	startCommand(t, "backup", "--node", node.url, "--output", backup).requireExit(t, exitSuccess)
	syncToTarget(t, t.TempDir(), status, "--clone-from", backup, trustedHash)

	// Another segment size also causes replay. The digest then proves the meta that the headers do not.
	header, err := node.client.GetHeader(t.Context(), 63)
	require.NoError(t, err)
	resized := t.TempDir()
	startCommand(t, listSyncArguments(resized, []string{
		"--mirror", filepath.Join(source, "archive"), "--meta-source", filepath.Join(source, "lake"),
		"--segment-ledgers", "64", "--trusted-hash", formatLedgerHash(63, header.Hash), "--exit-when-synced",
	})...).requireExit(t, exitSuccess)
	syncToTarget(t, resized, status, "--clone-from", backup, trustedHash, "--content-digest", formatLedgerHash(511, status.ContentDigest))
}

// extractRepairChain returns the directory of a chain whose ledger 420 upgrades to protocol 24 and repairs three archived entries.
func extractRepairChain(t *testing.T) string {
	directory := t.TempDir()
	const fixturePath = "../../testdata/bugs/fixtures/chains/contracts.tar.gz"
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-xzf", fixturePath, "-C", directory).Run())
	return filepath.Join(directory, "restore-1")
}

func TestReplayFromBackupThatEndsInTheCheckpointOfProtocol24(t *testing.T) {
	t.Parallel()
	source := extractRepairChain(t)
	compressed, err := os.ReadFile(filepath.Join(source, "archive", archive.GetCheckpointPath(archive.CategoryLedger, 447)))
	require.NoError(t, err)
	content := archive.NewDecompressor(bytes.NewReader(compressed))
	defer content.Close()
	headers, err := archive.ReadHeaders(content, 447, nil)
	require.NoError(t, err)
	for _, last := range []chain.Sequence{420, 429} {
		backup, trustedHash := t.TempDir(), "--trusted-hash="+formatLedgerHash(last, headers[last-headers[0].Sequence].Hash)
		node := startNode(t, "", "--mirror", filepath.Join(source, "archive"), "--meta-source", filepath.Join(source, "lake"), trustedHash)
		status := node.waitForLedger(t, last)
		startCommand(t, "backup", "--node", node.url, "--output", backup).requireExit(t, exitSuccess)
		syncToTarget(t, t.TempDir(), status, "--clone-from", backup, trustedHash, "--publish-grace=5s")
	}
}

// The live list has the derived buckets that the hot archive has only in short segments.
func TestBackupReadsSmallBuckets(t *testing.T) {
	t.Parallel()
	generated, directory := generatortest.Generate(t, 319, 2), t.TempDir()
	node := startNode(t, "", "--mirror", generated.ArchiveDirectory, "--trusted-hashes", generated.TrustedHashesPath)
	node.waitForLedger(t, 319)
	startCommand(t, "backup", "--node", node.url, "--output", directory).requireExit(t, exitSuccess)
	for _, location := range []string{directory, node.url} {
		source, err := clonesource.Open(location)
		require.NoError(t, err)
		content, err := source.ReadFile(t.Context(), archive.File{Category: archive.CategoryHistory, Checkpoint: 319})
		require.NoError(t, err)
		state, err := archive.ParseState(content)
		require.NoError(t, err)
		for index, level := range state.Levels[:4] {
			for _, hash := range []chain.Hash{level.Curr, level.Snap} {
				content, err := source.ReadFile(t.Context(), archive.File{Category: archive.CategoryBucket, Checkpoint: 319, Bucket: hash})
				if actual := chain.Hash(sha256.Sum256(content)); err != nil || actual != hash {
					t.Errorf("%s, level %d: expected the hash %s, actual %s and error %v", location, index, hash, actual, err)
				}
			}
		}
	}
}
