package main

import (
	"testing"

	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/chain"
)

func (f *cloneFixture) testForgedMetaWithoutDigest(t *testing.T) {
	forged := copyDirectory(t, f.backup)
	forgeMeta(t, f.chain, forged, chain.Range{First: 256, Last: 511})
	startCommand(t, listSyncArguments(t.TempDir(), []string{"--clone-from", forged, f.trustedHash, "--exit-when-synced"})...).
		requireExit(t, exitNoGoodCopy, "Halted at ledger 255", "clone of ledgers 256..511", "--content-digest")
	report, _ := syncToTarget(t, t.TempDir(), f.status, "--clone-from", forged, "--mirror", f.chain.ArchiveDirectory, f.trustedHash)
	requireProvenance(t, report, forged, "1..255 trusted_from_source", "256..511 replayed", "512..1087 trusted_from_source")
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
	startCommand(t, listSyncArguments(directory, append(arguments, "--exit-when-synced"))...).requireExit(t, exitFailure, "feeCharged", "--content-digest")
	syncToTarget(t, directory, status, append(arguments, "--content-digest", formatLedgerHash(recordedLastLedger, status.ContentDigest))...)
	removeSegmentFiles(t, directory)
	syncToTarget(t, directory, status, arguments...)
}
