package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

// coreChainDigests holds the content digest of each chain at its last checkpoint. Every release must compute these.
var coreChainDigests = map[string]string{
	"all":       "071e4c60de35dacd211eaa7daf6017305b50f225f2ebaeafe9c28d95d734b0fa",
	"malformed": "f62890378a21ca011a924772c6ecc54d7a2f6724b19a9909e0b13551b0fcc197",
	"limits":    "2b565344c8f7107b72f81ed306af3fbca9223d7c203d67ae0359a85b8ad1c9f6",
}

func TestChainsOfStellarCoreSyncAndAreServedBack(t *testing.T) {
	t.Parallel()
	for _, source := range testutil.ListCoreChains(t) {
		t.Run(source.Name, func(t *testing.T) {
			t.Parallel()
			chains, err := recording.Read(source.MetaPath)
			require.NoError(t, err)
			records := chains[0].RecordedMeta
			records = records[:len(records)-1] // The last one follows the archive.
			last := chain.Sequence(len(records) + 1)
			// Segments of one checkpoint let chunks start from stellar-core's snapshots and pending merges.
			flags := []string{"--trusted-hash", source.TrustedHash, "--segment-ledgers", "64"}
			url := startSyncFromMirror(t, source.ArchiveDirectory, flags...).waitForEndpoint(t, last)
			requireMethods(t, url, fmt.Sprintf("executed 1..%d", last))
			if actual := downloadStatus(t, url).ContentDigest.String(); actual != coreChainDigests[source.Name] {
				t.Errorf("content digest: expected %s, actual %s", coreChainDigests[source.Name], actual)
			}
			requireSameArchive(t, copyWithoutInitialState(t, source.ArchiveDirectory), url)
			requireCoreMeta(t, records, downloadBody(t, fmt.Sprintf("%s/v1/meta?from=2&to=%d", url, last), http.StatusOK))

			startCommand(t, "scan", source.ArchiveDirectory, "--trusted-hash", source.TrustedHash).requireExit(t, exitSuccess, "Anchored")
			flags = append(flags, "--exit-when-synced", "--engine", "meta", "--meta-source", laketest.WriteLake(t, source.Passphrase, 64, records))
			startSyncFromMirror(t, source.ArchiveDirectory, flags...).requireExit(t, exitSuccess, coreChainDigests[source.Name])
		})
	}
}

// copyWithoutInitialState omits the state file of ledger 0, which stellar-core's new-hist writes and no catchup reads.
func copyWithoutInitialState(t *testing.T, directory string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	require.NoError(t, os.Remove(filepath.Join(copied, "history/00/00/00/history-00000000.json")))
	return copied
}

// requireCoreMeta compares stream with the records of stellar-core. It does not use the node's own canonical form.
func requireCoreMeta(t *testing.T, records [][]byte, stream []byte) {
	for index, expected := range records {
		actual, rest, err := archive.SplitRecord(stream)
		if require.NoError(t, err); !bytes.Equal(normalizeCoreMeta(t, expected), normalizeCoreMeta(t, actual)) {
			t.Fatalf("the meta of ledger %d differs from stellar-core's", index+2)
		}
		stream = rest
	}
	if len(stream) > 0 {
		t.Errorf("%d bytes follow the last ledger", len(stream))
	}
}

// normalizeCoreMeta sorts each list of changes stably by key, since that order differs between two runs of stellar-core.
func normalizeCoreMeta(t *testing.T, record []byte) []byte {
	var meta xdr.LedgerCloseMeta
	require.NoError(t, meta.UnmarshalBinary(record))
	var lists []xdr.LedgerEntryChanges
	for _, transaction := range meta.MustV0().TxProcessing {
		applied := transaction.TxApplyProcessing.MustV2()
		lists = append(lists, transaction.FeeProcessing, applied.TxChangesBefore, applied.TxChangesAfter)
		for _, operation := range applied.Operations {
			lists = append(lists, operation.Changes)
		}
	}
	for _, upgrade := range meta.V0.UpgradesProcessing {
		lists = append(lists, upgrade.Changes)
	}
	encodeKey := func(change xdr.LedgerEntryChange) []byte {
		key, err := change.LedgerKey()
		require.NoError(t, err)
		return laketest.Encode(t, key)
	}
	for _, changes := range lists {
		slices.SortStableFunc(changes, func(a, b xdr.LedgerEntryChange) int { return bytes.Compare(encodeKey(a), encodeKey(b)) })
	}
	return laketest.Encode(t, meta)
}
