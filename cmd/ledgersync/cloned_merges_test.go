package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// unmarkedClone is a stopped node at ledger 1087, whose segment unmarkedLedgers was cloned without a record about its pending merges.
type unmarkedClone struct {
	source    *generatortest.Chain
	directory string
}

// unmarkedCheckpoint ends its segment, so the next one commits its merges.
const unmarkedCheckpoint = 511

var unmarkedLedgers = chain.Range{First: 256, Last: 511}

func prepareUnmarkedClone(t *testing.T, forge func(*archive.Levels)) *unmarkedClone {
	parameters := generatortest.NewPublicParameters(1087, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	c := &unmarkedClone{source: generatortest.GenerateFrom(t, parameters), directory: t.TempDir()}
	arguments := []string{"--mirror", c.source.ArchiveDirectory, "--trusted-hashes", c.source.TrustedHashesPath, "--exit-when-synced"}
	startCommand(t, listSyncArguments(c.directory, arguments)...).requireExit(t, exitSuccess)
	replayed := segmenttest.ReplayChain(t, c.source, unmarkedLedgers.Last)
	replayed.EditState(t, unmarkedCheckpoint, func(state *archive.State) { forge(&state.Levels) })
	path := c.listSegments(t)[1]
	require.NoError(t, os.WriteFile(path, replayed.WriteSegment(t, unmarkedLedgers), 0o600))
	replaceProvenance(t, path, chain.Provenance{MetaProvenBy: chain.ProofContentDigest})
	// The name of a segment file ends with its size.
	require.NoError(t, os.Rename(path, fmt.Sprintf("%s-%d.segment", path[:strings.LastIndex(path, "-")], len(readTextFile(t, path)))))
	return c
}

func (c *unmarkedClone) listSegments(t *testing.T) []string {
	return listStoreSegments(t, filepath.Join(c.directory, "store-0"))
}

// requestWithoutCommitLedger deletes the next segment, which no mirror can restore, and requests the state file.
func (c *unmarkedClone) requestWithoutCommitLedger(t *testing.T, expectedStatus int) []byte {
	require.NoError(t, os.Remove(c.listSegments(t)[2]))
	node := startNodeIn(t, c.directory, "", "--mirror", t.TempDir(), "--trusted-hashes", c.source.TrustedHashesPath)
	node.waitForStatus(t, "the watermark", func(status *protocol.Status) bool { return status.Watermark == 1087 })
	return downloadBody(t, node.url+"/archive/"+archive.GetCheckpointPath(archive.CategoryHistory, unmarkedCheckpoint), expectedStatus)
}

// swapMerges leaves the set of buckets as it is, so no check of the segment alone can find it.
func swapMerges(levels *archive.Levels) {
	levels[2].Next, levels[3].Next = levels[3].Next, levels[2].Next
}

func TestClonedStateFileWithoutAProofIsRefused(t *testing.T) {
	t.Parallel()
	body := prepareUnmarkedClone(t, swapMerges).requestWithoutCommitLedger(t, http.StatusServiceUnavailable)
	if !strings.Contains(string(body), "no proof yet") {
		t.Errorf("expected the missing proof as the cause, actual %s", body)
	}
}

func TestClonedStateFileIsProvenOnceInTheBackground(t *testing.T) {
	t.Parallel()
	c := prepareUnmarkedClone(t, func(*archive.Levels) {})
	node := startNodeIn(t, c.directory, "", "--mirror", t.TempDir(), "--trusted-hashes", c.source.TrustedHashesPath)
	const markBytes, checkpointCount = 20, 4
	testutil.WaitUntil(t, "the store has saved the proofs", func() bool {
		info, err := os.Stat(filepath.Join(c.directory, "store-0", "proven-merges"))
		return err == nil && info.Size() == markBytes*checkpointCount
	})
	node.stopGracefully(t)
	c.requestWithoutCommitLedger(t, http.StatusOK)
}

func TestFalseClonedStateFileIsRepairedWithoutARequest(t *testing.T) {
	t.Parallel()
	c := prepareUnmarkedClone(t, swapMerges)
	path := c.listSegments(t)[1]
	node := startNodeIn(t, c.directory, "", "--mirror", c.source.ArchiveDirectory, "--trusted-hashes", c.source.TrustedHashesPath)
	testutil.WaitUntil(t, "the store has removed the false segment", func() bool {
		_, err := os.Stat(path)
		return os.IsNotExist(err)
	})
	requireTrueStateFile(t, c.source.ArchiveDirectory, node.url, unmarkedCheckpoint)
}

// The merge into level 5 that is pending at ledger 767 is committed by ledger 1024, beyond the chain, and that into level 2 by ledger 768.
func TestReplayAfterAnUnmarkedCloneCopiesNoFalseMerge(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(959, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source := generatortest.GenerateFrom(t, parameters)
	for _, index := range []int{2, 4, 5} {
		t.Run(fmt.Sprint("level ", index), func(t *testing.T) {
			t.Parallel()
			directory, _ := prepareClonedNode(t, source, "", func(levels *archive.Levels) { levels[index].Next.Output = levels[0].Curr })
			node := startNodeIn(t, directory, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
			node.waitForStatus(t, "the end of the sync", func(status *protocol.Status) bool {
				if status.Halt != nil {
					t.Fatalf("expected no halt, actual %+v", status.Halt)
				}
				return status.Watermark == 959
			})
			for _, checkpoint := range []chain.Sequence{831, 959} {
				if index != 5 { // The cloned segment is refuted and replayed, which proves the merge into level 5.
					requireTrueStateFile(t, source.ArchiveDirectory, node.url, checkpoint)
					continue
				}
				path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)
				downloadBody(t, node.url+"/archive/"+path, http.StatusServiceUnavailable)
				requireTrueUnprovenStateFile(t, source.ArchiveDirectory, node.url, path)
			}
		})
	}
}

// requireTrueUnprovenStateFile compares the state file at path with that of the archive, whether or not the node at url has its proof.
func requireTrueUnprovenStateFile(t *testing.T, archiveDirectory, url, path string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/archive/"+path, nil)
	require.NoError(t, err)
	request.Header.Set(archive.AcceptUnprovenMergesHeader, "true")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	actual, err := archive.ParseState(content)
	require.NoError(t, err)
	expected, err := archive.ParseState([]byte(readTextFile(t, filepath.Join(archiveDirectory, path))))
	require.NoError(t, err)
	require.Equal(t, expected.Levels, actual.Levels, path)
}

// An earlier release has replayed ledgers 768..1023 from a false merge into level 5, which began at ledger 512 and is committed by
// ledger 1024. No segment is marked as cloned, as after the repair of the cloned one.
func TestFalseMergeOfAReplayedSegmentIsNeitherUsedNorServed(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(1087, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source, ledgers, directory := generatortest.GenerateFrom(t, parameters), chain.Range{First: 768, Last: 1023}, t.TempDir()
	replayed, mirrorFlag := segmenttest.ReplayChain(t, source, ledgers.Last), "--mirror="+source.ArchiveDirectory
	trustFlag := "--trusted-hash=" + formatLedgerHash(ledgers.Last, replayed.GetLedger(ledgers.Last).Hash)
	startCommand(t, listSyncArguments(directory, []string{mirrorFlag, trustFlag, "--exit-when-synced"})...).requireExit(t, exitSuccess)
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		replayed.EditState(t, checkpoint, func(state *archive.State) { state.Levels[5].Next.Output = state.Levels[0].Curr })
	}
	var forged bytes.Buffer
	provenance := []chain.Provenance{{Range: ledgers, Method: chain.MethodExecuted}}
	require.NoError(t, replayed.OpenSegment(t, ledgers).CopyWithProvenance(&forged, engine.NameReplay, provenance))
	path := replaceSegmentFile(t, listStoreSegments(t, filepath.Join(directory, "store-0"))[3], forged.Bytes())
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store-0", "checksums"))) // That release had none.

	node := startNodeIn(t, directory, "", mirrorFlag, "--trusted-hashes", source.TrustedHashesPath)
	node.waitForStatus(t, "the end of the sync", func(status *protocol.Status) bool {
		require.Nil(t, status.Halt)
		return status.Watermark == 1087
	})
	require.True(t, readTextFile(t, path) == forged.String(), "the forged segment remains until its state file is requested")
	requireTrueStateFile(t, source.ArchiveDirectory, node.url, 831)
}

// replaceSegmentFile writes content in place of the segment file at path, and returns the new path, which ends with the size.
func replaceSegmentFile(t *testing.T, path string, content []byte) string {
	require.NoError(t, os.Remove(path))
	path = fmt.Sprintf("%s-%d.segment", path[:strings.LastIndex(path, "-")], len(content))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
