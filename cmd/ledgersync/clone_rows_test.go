package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// rowForgeries changes the file table of the segment of ledgers 256..511, which no receipt covers.
var rowForgeries = map[string]func([]segmenttest.FileRow) []segmenttest.FileRow{
	"no buckets at the first checkpoint": func(rows []segmenttest.FileRow) []segmenttest.FileRow {
		return slices.DeleteFunc(rows, func(row segmenttest.FileRow) bool { return row.Kind >= segmenttest.KindInline && row.Checkpoint == 319 })
	},
	"a wrong range of ledgers": func(rows []segmenttest.FileRow) []segmenttest.FileRow {
		rows[slices.IndexFunc(rows, func(row segmenttest.FileRow) bool { return row.Kind == segmenttest.KindLedgers })].Offset--
		return rows
	},
}

func editSegmentRows(t *testing.T, path string, edit func([]segmenttest.FileRow) []segmenttest.FileRow) {
	require.NoError(t, os.WriteFile(path, segmenttest.EditFileRows(t, []byte(readTextFile(t, path)), edit), 0o600))
}

func (f *cloneFixture) testForgedRows(t *testing.T) {
	for name, edit := range rowForgeries {
		t.Run(name, func(t *testing.T) {
			forged := copyDirectory(t, f.backup)
			editSegmentRows(t, filepath.Join(forged, clonesource.GetSegmentKey(chain.Range{First: 256, Last: 511})), edit)
			startCommand(t, "verify", "--backup", forged).requireExit(t, exitFailure, "damaged: ledgers 256..511")
			directory, arguments := t.TempDir(), []string{"--clone-from", forged, "--mirror", f.chain.ArchiveDirectory, f.trustedHash, f.contentDigest}
			report, _ := syncToTarget(t, directory, f.status, arguments...)
			requireProvenance(t, report, forged, "1..255 content_digest", "256..511 replayed", "512..1087 content_digest")

			// An earlier release has stitched such a segment.
			paths, err := filepath.Glob(filepath.Join(directory, "store-0", "segments", "0000000256-*"))
			require.NoError(t, err)
			editSegmentRows(t, paths[0], edit)
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "store-0", "checksums")))
			node := startNodeIn(t, directory, "", arguments...)
			if node.waitForLedger(t, 1087); name == "a wrong range of ledgers" { // It needs no other segment, so the proof of the page checksums finds it.
				testutil.WaitUntil(t, "the store reports the damage", func() bool {
					return strings.Contains(readTextFile(t, filepath.Join(directory, "logs", "store-0.log")), "segment 256..511 is damaged")
				})
				testutil.WaitUntil(t, "verify passes after the repair", func() bool {
					verify := startCommand(t, "verify", "--node", node.url)
					return !verify.waitForExit() && verify.ProcessState.Success()
				})
			} else {
				startCommand(t, "verify", "--node", node.url).requireExit(t, exitFailure, "damaged: ledgers 256..511")
			}
			node.waitForLedger(t, 1087)
		})
	}
}

// Before protocol 12 a state file may name any bucket as a pending merge, so the stitched state file decides which rows are needed.
func TestClonedRowsAreCheckedAgainstTheNodesOwnStateFile(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(575, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source, ledgers, directory := generatortest.GenerateFrom(t, parameters), chain.Range{First: 256, Last: 511}, t.TempDir()
	arguments := []string{"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath}
	node := startNode(t, "", arguments...)
	expected := node.waitForLedger(t, 575)
	syncToTarget(t, directory, expected, arguments...)
	paths, err := filepath.Glob(filepath.Join(directory, "store-0", "segments", "0000000256-*"))
	require.NoError(t, err)
	statePath := archive.GetCheckpointPath(archive.CategoryHistory, ledgers.First-1)
	state, err := archive.ParseState([]byte(readTextFile(t, filepath.Join(source.ArchiveDirectory, statePath))))
	require.NoError(t, err)
	forged := segmenttest.EditFileRows(t, []byte(readTextFile(t, paths[0])), func(rows []segmenttest.FileRow) []segmenttest.FileRow {
		index := slices.IndexFunc(rows, func(row segmenttest.FileRow) bool { return row.Kind >= segmenttest.KindInline })
		state.Levels[2].Next = archive.Next{State: archive.NextOutput, Output: rows[index].Hash}
		return slices.Delete(rows, index, index+1)
	})
	require.NoError(t, os.Remove(paths[0]))
	proxyURL := startInterceptingProxy(t, node.url, func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.URL.Path == "/archive/"+statePath:
			_, _ = writer.Write(state.Encode())
		case request.URL.Path == clonesource.SegmentsPath && request.URL.Query().Get("from") == "256":
			_, _ = writer.Write(forged)
		default:
			return false
		}
		return true
	})
	repaired := startNodeIn(t, directory, "", append(arguments, "--clone-from", proxyURL)...)
	repaired.waitForLedger(t, 575)
	requireSameArchive(t, source.ArchiveDirectory, repaired.url)
	repaired.waitForOutput(t, "which has no row")

	// A new node leases both segments at once, so its worker has only the source's state file.
	clone := startNode(t, "", append(arguments, "--clone-from", proxyURL, "--content-digest", formatLedgerHash(575, expected.ContentDigest))...)
	clone.waitForLedger(t, 575)
	requireSameArchive(t, source.ArchiveDirectory, clone.url)
	startCommand(t, "verify", "--node", clone.url).requireExit(t, exitSuccess)
}

// A clone of an earlier release has stitched the pending merges that its source stated. Replay must not
// believe a false one, and must store the bucket of one that the state file omits.
func TestReplayAfterAnUnprovenStateFile(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(1023, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source := generatortest.GenerateFrom(t, parameters)
	trustedHashes, backup := "--trusted-hashes="+source.TrustedHashesPath, t.TempDir()
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, trustedHashes)
	node.waitForLedger(t, 1023)
	startCommand(t, "backup", "--node", node.url, "--output", backup).requireExit(t, exitSuccess)
	for name, test := range map[string]struct {
		sourceArgument string
		forge          func(*archive.Levels)
	}{
		"an omitted merge":          {"--mirror=" + source.ArchiveDirectory, func(levels *archive.Levels) { levels[4].Next = archive.Next{} }},
		"a false deep merge":        {"--mirror=" + source.ArchiveDirectory, func(levels *archive.Levels) { levels[4].Next.Output = levels[0].Curr }},
		"true merges and no mirror": {"--clone-from=" + backup, func(*archive.Levels) {}},
		"a false shallow merge":     {"--mirror=" + source.ArchiveDirectory, func(levels *archive.Levels) { levels[2].Next.Output = levels[0].Curr }},
	} {
		t.Run(name, func(t *testing.T) {
			directory, _ := prepareUnprovenNode(t, source, test.forge)
			isForged := name != "true merges and no mirror"
			var marksPath string
			if isForged { // Otherwise the store's background proof may replace the segment before replay and verify have read it.
				marksPath = writeMergeProofMarks(t, filepath.Join(directory, "store-0"), 703, 767)
			}
			upgraded := startNodeIn(t, directory, "", test.sourceArgument, trustedHashes)
			status := upgraded.waitForStatus(t, "the end of the sync", func(status *protocol.Status) bool {
				if status.Halt != nil {
					t.Fatalf("expected no halt, actual %+v", status.Halt)
				}
				return status.Watermark == 1023
			})
			if len(status.Provenance) != 3 || status.Provenance[1].PendingMergesProvenBy == "" {
				t.Fatalf("expected the edited segment in the node, actual provenance %+v:\n%s", status.Provenance, upgraded.output.String())
			}
			startCommand(t, "verify", "--node", upgraded.url).requireExit(t, exitSuccess)
			if isForged { // The true state files have no proof before ledger 1024.
				upgraded.stopGracefully(t)
				require.NotContains(t, readTextFile(t, filepath.Join(directory, "logs", "store-0.log")), "is damaged")
				require.NoError(t, os.Remove(marksPath))
				upgraded = startNodeIn(t, directory, "", test.sourceArgument, trustedHashes)
				requireTrueStateFile(t, source.ArchiveDirectory, upgraded.url, 767)
				requireTrueStateFile(t, source.ArchiveDirectory, upgraded.url, 703)
				upgraded.waitForLedger(t, 1023)
				startCommand(t, "verify", "--node", upgraded.url).requireExit(t, exitSuccess)
			}
			startCommand(t, "scan", upgraded.url+"/archive", trustedHashes).requireExit(t, exitSuccess)
		})
	}
	t.Run("a false deep merge without proof marks", func(t *testing.T) { // Replay and the background proof run in any order.
		directory, _ := prepareUnprovenNode(t, source, func(levels *archive.Levels) { levels[4].Next.Output = levels[0].Curr })
		upgraded := startNodeIn(t, directory, "", "--mirror", source.ArchiveDirectory, trustedHashes)
		upgraded.waitForLedger(t, 1023)
		requireTrueStateFile(t, source.ArchiveDirectory, upgraded.url, 767)
		requireTrueStateFile(t, source.ArchiveDirectory, upgraded.url, 703)
		startCommand(t, "scan", upgraded.url+"/archive", trustedHashes).requireExit(t, exitSuccess)
	})
}

// writeMergeProofMarks records the state files of checkpoints, which are in the last segment of storeDirectory, as proven.
// It returns the path of the marks.
func writeMergeProofMarks(t *testing.T, storeDirectory string, checkpoints ...chain.Sequence) string {
	paths := listStoreSegments(t, storeDirectory)
	content := strings.NewReader(readTextFile(t, paths[len(paths)-1]))
	reader, err := segment.Open(content, content.Size())
	require.NoError(t, err)
	var marks []chain.SegmentID
	for _, checkpoint := range checkpoints {
		file, err := reader.OpenFile(archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint})
		require.NoError(t, err)
		digest := sha256.New()
		_, err = io.Copy(digest, file)
		require.NoError(t, err)
		marks = append(marks, chain.SegmentID{Range: checkpoint.CheckpointRange(), Digest: binary.BigEndian.Uint64(digest.Sum(nil))})
	}
	const fileName = "proven-merges"
	require.NoError(t, statefile.WriteSegmentIDs(vfs.OS{}, storeDirectory, fileName, "", marks))
	return filepath.Join(storeDirectory, fileName)
}

// prepareUnprovenNode returns a stopped node at ledger 767 and its arguments. An earlier release has cloned its last segment, and forge edits the last two state files.
func prepareUnprovenNode(t *testing.T, source *generatortest.Chain, forge func(*archive.Levels)) (directory string, arguments []string) {
	return prepareClonedNode(t, source, chain.ProofTrustedFromSource, forge)
}

// prepareClonedNode is prepareUnprovenNode with mergeProof as the segment's PendingMergesProvenBy.
func prepareClonedNode(
	t *testing.T, source *generatortest.Chain, mergeProof chain.Proof, forge func(*archive.Levels),
) (directory string, arguments []string) {
	ledgers := chain.Range{First: 512, Last: 767}
	directory, replayed := t.TempDir(), segmenttest.ReplayChain(t, source, ledgers.Last)
	arguments = []string{"--mirror", source.ArchiveDirectory, "--trusted-hash", formatLedgerHash(ledgers.Last, replayed.GetLedger(ledgers.Last).Hash)}
	startCommand(t, listSyncArguments(directory, append(arguments, "--exit-when-synced"))...).requireExit(t, exitSuccess)
	for _, checkpoint := range []chain.Sequence{703, 767} {
		replayed.EditState(t, checkpoint, func(state *archive.State) { forge(&state.Levels) })
	}
	path := listStoreSegments(t, filepath.Join(directory, "store-0"))[2]
	require.NoError(t, os.WriteFile(path, replayed.WriteSegment(t, ledgers), 0o600))
	replaceProvenance(t, path, chain.Provenance{MetaProvenBy: chain.ProofContentDigest, PendingMergesProvenBy: mergeProof})
	removeEveryReceipt(t, directory)
	// The name of a segment file ends with its size.
	require.NoError(t, os.Rename(path, fmt.Sprintf("%s-%d.segment", path[:strings.LastIndex(path, "-")], len(readTextFile(t, path)))))
	return directory, arguments
}

// requireTrueStateFile waits until the node at url serves the state file of checkpoint, which must then be that of the archive.
func requireTrueStateFile(t *testing.T, archiveDirectory, url string, checkpoint chain.Sequence) {
	t.Helper()
	client, err := nodeclient.New(url, "")
	require.NoError(t, err)
	defer client.Close()
	path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)
	expected, err := archive.ParseState([]byte(readTextFile(t, filepath.Join(archiveDirectory, path))))
	require.NoError(t, err)
	var content []byte
	require.NoError(t, client.Get(t.Context(), "/archive/"+path, func(body io.Reader) (err error) {
		content, err = io.ReadAll(body)
		return err
	}))
	if actual, err := archive.ParseState(content); err != nil || actual.Levels != expected.Levels {
		t.Errorf("the node's %s differs from that of the archive; error %v", path, err)
	}
}

func TestUnprovenStateFileIsServedOnceItsMergesAreCommitted(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(1087, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source := generatortest.GenerateFrom(t, parameters)
	directory, arguments := prepareUnprovenNode(t, source, func(*archive.Levels) {})
	node := startNodeIn(t, directory, "", arguments...)
	node.waitForLedger(t, 767)
	// Ledger 1024 commits the merge into level 5.
	downloadBody(t, node.url+"/archive/"+archive.GetCheckpointPath(archive.CategoryHistory, 703), http.StatusServiceUnavailable)
	requireTrueStateFile(t, source.ArchiveDirectory, node.url, 511)
	startCommand(t, "scan", node.url+"/archive", "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
	startCommand(t, "backup", "--node", node.url, "--output", t.TempDir()).requireExit(t, exitSuccess)

	directory, _ = prepareUnprovenNode(t, source, func(*archive.Levels) {})
	path := listStoreSegments(t, filepath.Join(directory, "store-0"))[2]
	node = startNodeIn(t, directory, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
	node.waitForLedger(t, 1087)
	requireSameArchive(t, source.ArchiveDirectory, node.url)
	_, err := os.Stat(path) // It was not replaced.
	require.NoError(t, err)

	proxyURL := startInterceptingProxy(t, node.url, func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasPrefix(request.URL.Path, "/archive/") && request.Header.Get(archive.AcceptUnprovenMergesHeader) != "true" {
			t.Errorf("backup requests %s without %s", request.URL.Path, archive.AcceptUnprovenMergesHeader)
		}
		return false
	})
	startCommand(t, "backup", "--node", proxyURL, "--output", t.TempDir()).requireExit(t, exitSuccess)
}
