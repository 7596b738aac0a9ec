package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// getRestorePoint returns the status of a node that ends at ledger, and the flags that its backup prints.
func (f *cloneFixture) getRestorePoint(t *testing.T, ledger chain.Sequence) (*protocol.Status, []string) {
	header, err := f.node.client.GetHeader(t.Context(), ledger)
	require.NoError(t, err)
	return &protocol.Status{Watermark: ledger, HeaderHash: header.Hash, ContentDigest: header.ContentDigest},
		[]string{"--trusted-hash", formatLedgerHash(ledger, header.Hash), "--content-digest", formatLedgerHash(ledger, header.ContentDigest)}
}

func (f *cloneFixture) testDigestAboveTarget(t *testing.T) {
	status, flags := f.getRestorePoint(t, 511)
	existing := t.TempDir()
	syncToTarget(t, existing, status, append(flags, "--clone-from", f.backup)...)
	for _, directory := range []string{t.TempDir(), existing} {
		startCommand(t, listSyncArguments(directory, []string{"--clone-from", f.backup, flags[0], flags[1], f.contentDigest, "--exit-when-synced"})...).
			requireExit(t, exitUsage, "--content-digest is at ledger 1087", "at ledger 511")
	}
}

// The node has the last segment but no anchor of an earlier one, and the backup has no header file of the unfinished checkpoint.
func (f *cloneFixture) testStoredTrustedLedger(t *testing.T) {
	status, flags := f.getRestorePoint(t, 1050)
	backup, directory := copyDirectory(t, f.backup), t.TempDir()
	require.NoError(t, os.Remove(filepath.Join(backup, archive.GetCheckpointPath(archive.CategoryLedger, 1087))))
	flags = append(flags, "--clone-from", backup)
	syncToTarget(t, directory, status, flags...)
	removeEveryReceipt(t, directory)
	require.NoError(t, os.Remove(listStoreSegments(t, filepath.Join(directory, "store-0"))[1]))
	report, _ := syncToTarget(t, directory, status, flags...)
	requireProvenance(t, report, backup, "1..1050 content_digest")
}

// The second run lacks the found segments of the stitched ledgers, as a new leader does.
func (f *cloneFixture) testFoundSegmentsWithEarlierDigest(t *testing.T) {
	directory := t.TempDir()
	store := filepath.Join(directory, "store-0")
	require.NoError(t, os.CopyFS(filepath.Join(store, "segments"), os.DirFS(filepath.Join(f.backup, "segments", "0000"))))
	status, flags := f.getRestorePoint(t, 300)
	report, _ := syncToTarget(t, directory, status, append(flags, "--mirror", f.backup)...)
	requireProvenance(t, report, "data directory", "1..300 content_digest")
	require.NoError(t, os.RemoveAll(filepath.Join(store, "found", "segments", "0000000001-0000000255.segment")))
	report, _ = syncToTarget(t, directory, f.status, "--mirror", f.backup, f.trustedHash, f.contentDigest)
	requireProvenance(t, report, "data directory", "1..1087 content_digest")
}

// The outage is longer than the time for which replay waits if a mirror can replace the source.
func (f *cloneFixture) testThrottledBackup(t *testing.T) {
	files := http.StripPrefix("/bucket/", http.FileServer(http.Dir(f.backup)))
	var restores []*commandProcess
	for _, test := range [][]string{{"segments/", f.contentDigest}, {"segments/"}, {"backup.json", f.contentDigest}, {"digests/", f.contentDigest}} {
		getStartTime := sync.OnceValue(time.Now)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/bucket/"+test[0]) && time.Since(getStartTime()) < cloning.SourceTimeout+3*time.Second {
				http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			} else {
				files.ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		arguments := append([]string{"--clone-from", "s3://bucket?anonymous=true&region=us-east-1&endpoint=" + server.URL, f.trustedHash, "--exit-when-synced"}, test[1:]...)
		restores = append(restores, startCommand(t, listSyncArguments(t.TempDir(), arguments)...))
	}
	for _, restore := range restores {
		restore.requireExit(t, exitSuccess, f.status.ContentDigest.String())
	}
}

// The node was created while its source did not answer.
func (f *cloneFixture) testOtherSegmentSize(t *testing.T) {
	status, flags := f.getRestorePoint(t, 127)
	directory := t.TempDir()
	syncToTarget(t, directory, status, append(flags, "--mirror", f.chain.ArchiveDirectory, "--segment-ledgers", "64")...)
	report, _ := syncToTarget(t, directory, f.status, "--clone-from", f.backup, f.trustedHash, f.contentDigest)
	if requireProvenance(t, report, f.backup, "1..1087 replayed"); strings.Contains(fmt.Sprint(report.Errors), "snapshot") {
		t.Errorf("expected no error for the snapshots that a backup lacks, actual %+v", report.Errors)
	}
}

// Only the found segments link the trusted hash to a ledger that proves the passphrase.
func (f *cloneFixture) testFoundSegmentsWithoutLastHeaderFile(t *testing.T) {
	status, flags := f.getRestorePoint(t, 1050)
	headers, directory := copyDirectory(t, f.backup), t.TempDir()
	require.NoError(t, os.Remove(filepath.Join(headers, archive.GetCheckpointPath(archive.CategoryLedger, 1087))))
	require.NoError(t, os.CopyFS(filepath.Join(directory, "store-0", "segments"), os.DirFS(filepath.Join(f.backup, "segments", "0000"))))
	report, _ := syncToTarget(t, directory, status, append(flags, "--mirror", headers)...)
	requireProvenance(t, report, "data directory", "1..1050 content_digest")
}
