package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

func (f *cloneFixture) testForgedMetaWithoutDigest(t *testing.T) {
	forged := copyDirectory(t, f.backup)
	forgeMeta(t, f.chain, forged, chain.Range{First: 256, Last: 511})
	for _, mirror := range []string{forged, f.chain.ArchiveDirectory} {
		report, _ := syncToTarget(t, t.TempDir(), f.status, "--clone-from", forged, "--mirror", mirror, f.trustedHash)
		requireProvenance(t, report, forged, "1..1087 replayed")
	}
}

// replaceProvenance rewrites the segment file at path with one run, as a clone of an earlier release stored it.
func replaceProvenance(t *testing.T, path string, run chain.Provenance) {
	original := strings.NewReader(readTextFile(t, path))
	reader, err := segment.Open(original, original.Size())
	require.NoError(t, err)
	run.Range, run.Method, run.ClonedFrom, run.ProvenBy = reader.Info().Receipt.Range, chain.MethodExecuted, "earlier source", chain.ProofSourceOfTrust
	var rewritten bytes.Buffer
	require.NoError(t, reader.CopyWithProvenance(&rewritten, engine.NameReplay, []chain.Provenance{run}))
	require.NoError(t, os.WriteFile(path, rewritten.Bytes(), 0o600))
}

// The mark outlasts a restore, and then a repair from a source that lacks it.
func (f *cloneFixture) testUnprovenMark(t *testing.T) {
	marked, directory := copyDirectory(t, f.backup), t.TempDir()
	replaceProvenance(t, filepath.Join(marked, clonesource.GetSegmentKey(chain.Range{First: 256, Last: 511})), chain.Provenance{MetaProvenBy: chain.ProofTrustedFromSource})
	expected := []string{"1..255 content_digest", "256..511 trusted_from_source", "512..1087 content_digest"}
	report, _ := syncToTarget(t, directory, f.status, "--clone-from", marked, f.trustedHash, f.contentDigest)
	requireProvenance(t, report, marked, expected...)
	require.NoError(t, os.Remove(listStoreSegments(t, filepath.Join(directory, "store-0"))[1]))
	repaired := startNodeIn(t, directory, "", "--clone-from", f.backup, f.trustedHash)
	repaired.waitForLedger(t, 1087)
	report, _ = syncToTarget(t, t.TempDir(), f.status, "--clone-from", repaired.url, f.trustedHash, f.contentDigest)
	requireProvenance(t, report, repaired.url, expected...)
}

// A content digest accepts meta that contradicts the results, and the repair of stitched ledgers needs none.
func TestCloneOfTrustedMetaNeedsItsContentDigest(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records, _, parsed := n.copyRecords(t)
	changeIntermediateValue(parsed, balanceByte)
	trustedHash := "--trusted-hash=" + formatAnchor(recordedLastLedger, n.Ledgers[len(n.Ledgers)-1].Hash)
	startSource := func(lake string) *runningNode {
		return startNode(t, "", "--mirror", n.archiveDirectory, "--meta-source", lake, "--engine", "meta", "--segment-ledgers", "64", trustedHash)
	}
	proven := startSource(n.lakeDirectory)
	syncToTarget(t, t.TempDir(), proven.waitForLedger(t, recordedLastLedger), "--clone-from", proven.url, "--engine", "meta", trustedHash)

	source := startSource(laketest.WriteLake(t, n.Passphrase, 64, records) + "#trusted=true")
	status, directory := source.waitForLedger(t, recordedLastLedger), t.TempDir()
	arguments := []string{"--clone-from", source.url, "--engine", "meta", trustedHash}
	startCommand(t, listSyncArguments(directory, append(arguments, "--exit-when-synced"))...).requireExit(t, exitNoGoodCopy, "feeCharged", "--content-digest")
	syncToTarget(t, directory, status, append(arguments, "--content-digest", formatLedgerHash(recordedLastLedger, status.ContentDigest))...)
	// Replay, and not a clone, stores the checkpoint of this digest.
	header, err := source.client.GetHeader(t.Context(), 40)
	require.NoError(t, err)
	syncToTarget(t, t.TempDir(), status, append(arguments, "--content-digest", formatLedgerHash(40, header.ContentDigest))...)
	removeSegmentFiles(t, directory)
	// Neither a clone nor replay may repair them with the other source's meta, although the engine would prove that.
	repair := startNodeIn(t, directory, "", "--clone-from", proven.url, "--engine", "meta", trustedHash)
	repair.waitForStatus(t, "the refusal of the other meta", func(status *protocol.Status) bool {
		text := fmt.Sprint(status.Errors)
		return strings.Contains(text, "is not the meta that this node has stitched") && strings.Contains(text, "the stitched digest")
	})
	if paths := listStoreSegments(t, filepath.Join(directory, "store-0")); len(paths) > 0 && strings.HasPrefix(filepath.Base(paths[0]), "0000000001-") {
		t.Errorf("expected no segment from ledger 1, actual %v", paths)
	}
	repair.stopGracefully(t)
	syncToTarget(t, directory, status, arguments...)
}
