package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"ledgersync/internal/sim/lake/laketest"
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
	if requireNoError(t, err); len(paths) == 0 {
		t.Fatalf("%s has no segment directory", directory)
	}
	for _, path := range paths {
		requireNoError(t, os.RemoveAll(path))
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

func TestRepairSelectsTheSourceByTheStitchedDigest(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	// The second copy contradicts the results, which must not refuse what is stitched.
	for name, offset := range map[string]int{"consistent": lastModifiedByte, "contradictory": balanceByte} {
		records, ledger, parsed := n.copyRecords(t)
		changeIntermediateValue(parsed, offset)
		stitched := laketest.WriteLake(t, n.Passphrase, 64, records)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			n.startSyncIn(t, directory, "--exit-when-synced", "--meta-source", stitched+"#trusted=true").requireExit(t, exitSuccess)
			removeSegmentFiles(t, directory)
			// The rate limit makes the other source the first choice.
			url := n.startSyncIn(t, directory, "--meta-source", n.lakeDirectory, "--meta-source", stitched+"#max_concurrency=1").waitForEndpoint(t, recordedLastLedger)
			testutil.WaitUntil(t, "the segments are repaired", func() bool { return downloadStatus(t, url).State == "synced" })
			if actual := downloadBody(t, fmt.Sprintf("%s/v1/meta?from=%d&to=%[2]d", url, ledger), http.StatusOK); !bytes.Contains(actual, parsed.Transactions[0].Fee[1].Entry) {
				t.Errorf("ledger %d no longer has the meta that it was stitched with", ledger)
			}
			if status := downloadBody(t, url+"/v1/status", http.StatusOK); bytes.Contains(status, []byte("two different contents")) {
				t.Errorf("the repair uploaded other content: %s", status)
			}
		})
	}
}
