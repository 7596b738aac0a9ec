package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/testutil"
)

// Offsets in the LedgerEntry of an account. No hash covers either value within a ledger, but the results determine the balance.
const (
	lastModifiedByte = 3
	balanceByte      = 51
)

// changeIntermediateValue changes one byte of the first fee account between the fee and the sequence number.
func changeIntermediateValue(parsed *ledgermeta.Ledger, offset int) {
	parsed.Transactions[0].Fee[1].Entry[offset] ^= 1
	parsed.Transactions[0].Before[0].Entry[offset] ^= 1
}

// startSyncIn starts a sync of n from meta sources, in a data directory that outlives it.
func (n *recordedNetwork) startSyncIn(t *testing.T, directory string, arguments ...string) *commandProcess {
	return startCommand(t, append([]string{"sync", "--data", directory, "--mirror", n.archiveDirectory, "--listen", "127.0.0.1:0", "--workers", "1", "--segment-ledgers", "64",
		"--trusted-hash", formatAnchor(recordedLastLedger, n.Ledgers[len(n.Ledgers)-1].Hash), "--engine", "meta"}, arguments...)...)
}

// removeSegmentFiles removes every segment of the node in directory.
func removeSegmentFiles(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "segments"))
	if require.NoError(t, err); len(paths) == 0 {
		t.Fatalf("%s has no segment directory", directory)
	}
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
}

func TestMetaThatContradictsTheResultsIsRefetchedUnlessItIsTrusted(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records, ledger, parsed := n.copyRecords(t)
	changeIntermediateValue(parsed, balanceByte)
	forged, directory := laketest.WriteLake(t, n.Passphrase, 64, records), t.TempDir()

	n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", forged).
		requireExit(t, exitNoGoodCopy, fmt.Sprintf("meta of ledger %d is not proven", ledger), "feeCharged", forged, "#trusted=true")

	url := n.startSyncIn(t, directory, "--meta-source", forged+"#trusted=true", "--meta-source", n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)
	requireMethods(t, url, fmt.Sprintf("proven_meta 1..%d", recordedLastLedger))
	n.requireRecordedAnswers(t, url)

	url = n.startSyncIn(t, t.TempDir(), "--meta-source", forged+"#trusted=true").waitForEndpoint(t, recordedLastLedger)
	requireMethods(t, url, fmt.Sprintf("proven_meta 1..%d, trusted_meta %[2]d..%[2]d, proven_meta %d..%d", ledger-1, ledger, ledger+1, recordedLastLedger))
	requireSameArchive(t, n.archiveDirectory, url)
}

// The lakes differ in the first of the three checkpoints of an unfinished segment, whose digest only the coordinator still has.
func TestLostStoreDiskIsRepairedWithinAnUnfinishedSegment(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records, _, parsed := n.copyRecords(t)
	changeIntermediateValue(parsed, lastModifiedByte)
	lakes := []string{n.lakeDirectory, laketest.WriteLake(t, n.Passphrase, 64, records)}
	for _, stitched := range lakes {
		directory := t.TempDir()
		n.startSyncIn(t, directory, "--segment-ledgers", "256", "--exit-when-synced", "--meta-source", stitched).requireExit(t, exitSuccess)
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "store-0")))
		n.startSyncIn(t, directory, "--segment-ledgers", "256", "--exit-when-synced", "--meta-source", lakes[0], "--meta-source", lakes[1]).requireExit(t, exitSuccess)
	}
}

func TestRepairSelectsTheSourceByTheStitchedDigest(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	writeLake := func(offset int) string {
		records, _, parsed := n.copyRecords(t)
		changeIntermediateValue(parsed, offset)
		return laketest.WriteLake(t, n.Passphrase, 64, records)
	}
	consistent, contradictory := writeLake(lastModifiedByte), writeLake(balanceByte)
	for name, test := range map[string]struct {
		stitched string
		sources  []string
	}{
		// Whichever source the repair tries first, it is the wrong one in one of these two.
		"first of two":  {n.lakeDirectory, []string{n.lakeDirectory, consistent}},
		"second of two": {consistent, []string{n.lakeDirectory, consistent}},
		// The check against the results does not refuse what is stitched.
		"contradictory":        {contradictory, []string{contradictory}},
		"contradictory of two": {contradictory, []string{n.lakeDirectory, contradictory}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", test.stitched+"#trusted=true").requireExit(t, exitSuccess)
			removeSegmentFiles(t, directory)
			var arguments []string
			for _, source := range test.sources {
				arguments = append(arguments, "--meta-source", source)
			}
			url := n.startSyncIn(t, directory, arguments...).waitForEndpoint(t, recordedLastLedger)
			testutil.WaitUntil(t, "the segments are repaired", func() bool { return downloadStatus(t, url).State == "synced" })
			downloadBody(t, fmt.Sprintf("%s/v1/meta?from=1&to=%d", url, recordedLastLedger), http.StatusOK)
			if status := downloadBody(t, url+"/v1/status", http.StatusOK); bytes.Contains(status, []byte("two different contents")) {
				t.Errorf("the repair uploaded other content: %s", status)
			}
		})
	}
	t.Run("no source has it", func(t *testing.T) {
		t.Parallel()
		directory := t.TempDir()
		n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", consistent).requireExit(t, exitSuccess)
		removeSegmentFiles(t, directory)
		n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", n.lakeDirectory).requireExit(t, exitNoGoodCopy, "the stitched meta", n.lakeDirectory, "differs from the stitched copy")
	})
}

func TestInterruptedRepairUploadsNoUncomparedMeta(t *testing.T) {
	t.Parallel()
	n, directory := buildRecordedNetwork(t, "standalone-protocol-23"), t.TempDir()
	records, _, parsed := n.copyRecords(t)
	changeIntermediateValue(parsed, balanceByte)
	const unusableLedger = 62
	records[unusableLedger-2] = bytes.Clone(records[unusableLedger-2])
	require.NoError(t, parsed.Parse(records[unusableLedger-2]))
	parsed.Set[4] ^= 1 // in the hash of the previous ledger
	n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", n.lakeDirectory).requireExit(t, exitSuccess)
	removeSegmentFiles(t, directory)
	replaceLake(t, n.lakeDirectory, laketest.WriteLake(t, n.Passphrase, 1, records))

	n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", n.lakeDirectory).requireExit(t, exitNoGoodCopy, fmt.Sprintf("meta of ledger %d is not proven", unusableLedger))
	if paths, err := filepath.Glob(filepath.Join(directory, "*", "segments", "0000000001-*")); err != nil || len(paths) > 0 {
		t.Errorf("expected no segment with the forged ledger, actual %v and error %v", paths, err)
	}
}

func replaceLake(t *testing.T, directory, replacement string) {
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, os.DirFS(replacement)))
}

func TestStitchedTrustedMetaNeedsNoSource(t *testing.T) {
	t.Parallel()
	const firstTarget = 127
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records, ledger, parsed := n.copyRecords(t)
	parsed.Transactions[0].Fee[1].Entry[balanceByte] ^= 1
	for name, isCorrected := range map[string]bool{"the lake is corrected": true, "the lake is no longer trusted": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lake, directory := laketest.WriteLake(t, n.Passphrase, 1, records), t.TempDir()
			startTo := func(target chain.Sequence, arguments ...string) *commandProcess {
				return startCommand(t, listSyncArguments(directory, append(arguments,
					"--mirror", n.archiveDirectory, "--workers", "1", "--engine", "meta", "--trusted-hash", formatAnchor(target, n.Ledgers[target-2].Hash)))...)
			}
			startTo(firstTarget, "--exit-when-synced", "--meta-source", lake+"#trusted=true").requireExit(t, exitSuccess)
			if isCorrected {
				replaceLake(t, lake, n.lakeDirectory)
			}
			url := startTo(recordedLastLedger, "--meta-source", lake).waitForEndpoint(t, recordedLastLedger)
			if provenance := downloadStatus(t, url).Provenance; len(provenance) != 3 || provenance[1].Method != chain.MethodTrustedMeta || provenance[1].Range.First != ledger {
				t.Errorf("expected ledger %d to stay trusted, actual %+v", ledger, provenance)
			}
		})
	}
}
