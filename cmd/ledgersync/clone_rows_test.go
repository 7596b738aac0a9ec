package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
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
	requireNoError(t, os.WriteFile(path, segmenttest.EditFileRows(t, []byte(readTextFile(t, path)), edit), 0o600))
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
			requireNoError(t, err)
			editSegmentRows(t, paths[0], edit)
			node := startNodeIn(t, directory, "", arguments...)
			node.waitForLedger(t, 1087)
			startCommand(t, "verify", "--node", node.url).requireExit(t, exitFailure, "damaged: ledgers 256..511")
			node.waitForLedger(t, 1087)
		})
	}
}

// Before protocol 12 a state file may name any bucket as a pending merge, so the stitched state file decides which rows are needed.
func TestClonedRowsAreCheckedAgainstTheNodesOwnStateFile(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(511, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source, ledgers, directory := generatortest.GenerateFrom(t, parameters), chain.Range{First: 256, Last: 511}, t.TempDir()
	arguments := []string{"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath}
	node := startNode(t, "", arguments...)
	syncToTarget(t, directory, node.waitForLedger(t, ledgers.Last), arguments...)
	paths, err := filepath.Glob(filepath.Join(directory, "store-0", "segments", "0000000256-*"))
	requireNoError(t, err)
	statePath := archive.GetCheckpointPath(archive.CategoryHistory, ledgers.First-1)
	state, err := archive.ParseState([]byte(readTextFile(t, filepath.Join(source.ArchiveDirectory, statePath))))
	requireNoError(t, err)
	forged := segmenttest.EditFileRows(t, []byte(readTextFile(t, paths[0])), func(rows []segmenttest.FileRow) []segmenttest.FileRow {
		index := slices.IndexFunc(rows, func(row segmenttest.FileRow) bool { return row.Kind >= segmenttest.KindInline })
		state.Levels[2].Next = archive.Next{State: archive.NextOutput, Output: rows[index].Hash}
		return slices.Delete(rows, index, index+1)
	})
	requireNoError(t, os.Remove(paths[0]))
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
	repaired.waitForLedger(t, ledgers.Last)
	requireSameArchive(t, source.ArchiveDirectory, repaired.url)
	repaired.waitForOutput(t, "which has no row")

	// A new node leases both segments at once, so its worker has only the source's state file.
	clone := startNode(t, "", append(arguments, "--clone-from", proxyURL)...)
	clone.waitForLedger(t, ledgers.Last)
	requireSameArchive(t, source.ArchiveDirectory, clone.url)
	startCommand(t, "verify", "--node", clone.url).requireExit(t, exitSuccess)
}

// Replay takes the output of a pending merge for stored, but a cloned state file may omit that merge together with its bucket.
func TestReplayStoresTheBucketOfAMergeThatAClonedStateFileOmits(t *testing.T) {
	t.Parallel()
	parameters := generatortest.NewPublicParameters(1023, 2)
	parameters.Upgrades = parameters.Upgrades[:1]
	source, ledgers := generatortest.GenerateFrom(t, parameters), chain.Range{First: 512, Last: 767}
	arguments := []string{"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath}
	node := startNode(t, "", arguments...)
	expected := node.waitForLedger(t, 1023)
	replayed := segmenttest.ReplayChain(t, source, ledgers.Last)
	var omitted chain.Hash
	for _, checkpoint := range []chain.Sequence{703, 767} {
		snapshot := replayed.Snapshots[checkpoint]
		state, err := archive.ParseState(snapshot.State)
		requireNoError(t, err)
		omitted, state.Levels[4].Next = state.Levels[4].Next.Output, archive.Next{}
		snapshot.State = state.Encode()
		snapshot.NewBuckets = slices.DeleteFunc(snapshot.NewBuckets, func(bucket chain.Bucket) bool { return bucket.Hash() == omitted })
	}
	forged := replayed.WriteSegment(t, ledgers)
	proxyURL := startInterceptingProxy(t, node.url, func(writer http.ResponseWriter, request *http.Request) bool {
		switch first := request.URL.Query().Get("from"); {
		case request.URL.Path == clonesource.SegmentsPath && first == "512":
			_, _ = writer.Write(forged)
		case request.URL.Path == clonesource.SegmentsPath && first == "768":
			http.NotFound(writer, request)
		default:
			return false
		}
		return true
	})
	directory := t.TempDir()
	report, _ := syncToTarget(t, directory, expected, append(arguments, "--clone-from", proxyURL)...)
	if last := report.Provenance[len(report.Provenance)-1]; last.Range.First != 768 || last.ClonedFrom != "" {
		t.Fatalf("expected a replay from ledger 768, actual provenance %+v", report.Provenance)
	}
	clone := startNodeIn(t, directory, "", arguments...)
	clone.waitForLedger(t, 1023)
	downloadBody(t, clone.url+"/archive/"+archive.GetBucketPath(omitted), http.StatusOK)
	startCommand(t, "verify", "--node", clone.url).requireExit(t, exitSuccess)
	startCommand(t, "scan", clone.url+"/archive", "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
}
