package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func getReferenceArchive(t *testing.T, name string) testutil.ReferenceArchive {
	archives := testutil.ListReferenceArchives(t)
	return archives[slices.IndexFunc(archives, func(candidate testutil.ReferenceArchive) bool { return candidate.Name == name })]
}

func formatAnchor(ledger chain.Sequence, hash chain.Hash) string {
	return fmt.Sprint(ledger, ":", hash)
}

func startSyncFromMirror(t *testing.T, mirror string, arguments ...string) *commandProcess {
	t.Helper()
	return startCommand(t, append([]string{"sync", "--data", t.TempDir(), "--mirror", mirror, "--listen", "127.0.0.1:0", "--workers", "2"}, arguments...)...)
}

// waitForEndpoint returns the URL of a running sync once it has reached ledger.
func (p *commandProcess) waitForEndpoint(t *testing.T, ledger chain.Sequence) string {
	t.Helper()
	p.waitForOutput(t, fmt.Sprintf("Synced to ledger %d ", ledger))
	return p.waitForOutput(t, endpointMarker)
}

func downloadBody(t *testing.T, url string, expectedStatus int) []byte {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("GET %s: expected status %d, actual %d and error %v: %.200s", url, expectedStatus, response.StatusCode, err, body)
	}
	return body
}

func downloadStatus(t *testing.T, url string) (status protocol.Status) {
	t.Helper()
	require.NoError(t, json.Unmarshal(downloadBody(t, url+"/v1/status", http.StatusOK), &status))
	return status
}

// pendingMerge is the field next of a level in a state file.
type pendingMerge struct {
	State              int
	Output, Curr, Snap string
	Shadow             []string
}

// decodeArchiveFile returns the XDR of a compressed file, or the ledger and the bucket lists of a state file, with its pending merges unless clearsMerges.
func decodeArchiveFile(t *testing.T, path string, content []byte, clearsMerges bool) any {
	if strings.HasSuffix(path, ".json") {
		var state struct {
			CurrentLedger                     int
			CurrentBuckets, HotArchiveBuckets []struct {
				Curr, Snap string
				Next       pendingMerge
			}
		}
		require.NoError(t, json.Unmarshal(content, &state))
		if clearsMerges {
			for index := range state.CurrentBuckets {
				state.CurrentBuckets[index].Next = pendingMerge{}
			}
		}
		return state
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	require.NoError(t, err)
	plain, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	return plain
}

// requireSameArchive compares every file of directory with that of the node at url, which keeps no scp/ files.
func requireSameArchive(t *testing.T, directory, url string) {
	compareArchives(t, directory, url, false)
}

// compareArchives is requireSameArchive. With expectsClearedMerges, the node's state files must have no pending merge.
func compareArchives(t *testing.T, directory, url string, expectsClearedMerges bool) {
	fileCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.HasPrefix(path, "scp/") {
			downloadBody(t, url+"/archive/"+path, http.StatusNotFound)
			return nil
		}
		expected, err := os.ReadFile(filepath.Join(directory, path))
		actual := downloadBody(t, url+"/archive/"+path, http.StatusOK)
		if fileCount++; err == nil && !reflect.DeepEqual(decodeArchiveFile(t, path, expected, expectsClearedMerges), decodeArchiveFile(t, path, actual, false)) {
			t.Errorf("the node's %s differs from that of %s", path, directory)
		}
		return err
	}))
	if fileCount == 0 {
		t.Fatalf("%s has no files", directory)
	}
}

func requireArchivistScan(t *testing.T, url string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "tool", "stellar-archivist", "scan", "--verify", url+"/archive").CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("buckets have expected hashes")) {
		t.Fatalf("stellar-archivist scan --verify: %v\n%s", err, output)
	}
}

func TestRealArchivesScanClean(t *testing.T) {
	t.Parallel()
	for _, reference := range testutil.ListReferenceArchives(t) {
		startCommand(t, "scan", reference.Directory, "--from", fmt.Sprint(reference.Range.First), "--to", fmt.Sprint(reference.Range.Last),
			"--trusted-hash", formatAnchor(reference.Range.Last, reference.LastHash)).requireExit(t, exitSuccess, "Anchored")
	}
}

func TestRealArchivesSyncAndAreServedBack(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, engine string }{
		{"pubnet-genesis", engine.NameNone}, {"pubnet-genesis", engine.NameReplay}, {"testnet-protocol-22", engine.NameNone},
	} {
		t.Run(test.name+" "+test.engine, func(t *testing.T) {
			t.Parallel()
			reference := getReferenceArchive(t, test.name)
			last := reference.Range.Last
			flags := []string{"--engine", test.engine, "--trusted-hash", formatAnchor(last, reference.LastHash)}
			url := startSyncFromMirror(t, reference.Directory, append(flags, "--stores", "2", "--replicas", "1")...).waitForEndpoint(t, last)
			status := downloadStatus(t, url)
			if status.HeaderHash != reference.LastHash || status.Identity.Passphrase != reference.Passphrase {
				t.Fatalf("expected hash %s of %q, actual %s of %q", reference.LastHash, reference.Passphrase, status.HeaderHash, status.Identity.Passphrase)
			}
			archiveURL := url
			if test.name == "pubnet-genesis" && test.engine == engine.NameNone {
				output, err := exec.CommandContext(t.Context(), "go", "tool", "stellar-archivist", "status", url+"/archive").CombinedOutput()
				if err != nil || !bytes.Contains(output, fmt.Appendf(nil, "CurrentLedger: %d ", last)) {
					t.Fatalf("stellar-archivist status: expected ledger %d, actual error %v\n%s", last, err, output)
				}
				downloadBody(t, url+"/archive/"+archive.GetCheckpointPath(archive.CategoryHistory, last), http.StatusBadRequest)
				archiveURL = startInterceptingProxy(t, url, func(_ http.ResponseWriter, request *http.Request) bool {
					request.Header.Set(archive.AcceptClearedMergesHeader, "true")
					return false
				})
			}
			compareArchives(t, reference.Directory, archiveURL, test.engine == engine.NameNone)
			requireRealTransactions(t, reference, url, test.engine == engine.NameReplay)
			requireArchivistScan(t, archiveURL)
			startCommand(t, "verify", "--node", url).requireExit(t, exitSuccess)
			startSyncFromMirror(t, url+"/archive", append(flags, "--exit-when-synced")...).requireExit(t, exitSuccess, status.ContentDigest.String())
		})
	}
}

// requireRealTransactions looks up every transaction in the results files of reference, by hash and by source account.
func requireRealTransactions(t *testing.T, reference testutil.ReferenceArchive, url string, hasMeta bool) {
	var source string
	for checkpoint := reference.Range.First.Checkpoint(); checkpoint <= reference.Range.Last; checkpoint += chain.CheckpointLedgers {
		file, err := os.Open(filepath.Join(reference.Directory, archive.GetCheckpointPath(archive.CategoryResults, checkpoint)))
		require.NoError(t, err)
		stream, err := xdr.NewGzStream(file)
		require.NoError(t, err)
		for record := new(xdr.TransactionHistoryResultEntry); stream.ReadOne(record) == nil; record = new(xdr.TransactionHistoryResultEntry) {
			for _, pair := range record.TxResultSet.Results {
				var actual struct {
					Ledger   xdr.Uint32 `json:"ledger"`
					Envelope []byte     `json:"envelope_xdr"`
					Result   []byte     `json:"result_xdr"`
					Meta     []byte     `json:"meta_xdr"`
				}
				hash := pair.TransactionHash.HexString()
				require.NoError(t, json.Unmarshal(downloadBody(t, url+"/v1/transactions/"+hash, http.StatusOK), &actual))
				var envelope xdr.TransactionEnvelope
				require.NoError(t, xdr.SafeUnmarshal(actual.Envelope, &envelope))
				actualHash, err := network.HashTransactionInEnvelope(envelope, reference.Passphrase)
				if err != nil || actualHash != pair.TransactionHash || actual.Ledger != record.LedgerSeq || !bytes.Equal(actual.Result, segmenttest.Encode(t, pair.Result)) || (actual.Meta != nil) != hasMeta {
					t.Fatalf("transaction %s of ledger %d: actual %+v", hash, record.LedgerSeq, actual)
				}
				source = envelope.SourceAccount().ToAccountId().Address()
				if history := downloadBody(t, fmt.Sprintf("%s/v1/accounts/%s/transactions?from=%d&to=%[3]d", url, source, actual.Ledger), http.StatusOK); !bytes.Contains(history, []byte(hash)) {
					t.Fatalf("the history of %s lacks transaction %s", source, hash)
				}
			}
		}
		stream.Close()
	}
	if hasMeta {
		downloadBody(t, url+"/v1/accounts/"+source, http.StatusOK)
	} else if body := downloadBody(t, url+"/v1/accounts/"+source, http.StatusBadRequest); !bytes.Contains(body, []byte("--engine none")) {
		t.Errorf("expected an error that names --engine none, actual %s", body)
	}
}

func TestUnsupportedProtocolIsAnnouncedAndStopsTheSync(t *testing.T) {
	t.Parallel()
	reference := getReferenceArchive(t, "testnet-protocol-22")
	output := startSyncFromMirror(t, reference.Directory, "--trusted-hash", formatAnchor(reference.Range.Last, reference.LastHash), "--exit-when-synced").
		requireExit(t, exitFailure, "halted at ledger 9: ledger 10 uses protocol 22", "--engine none")
	if announcement := strings.Index(output, "the sync will stop at or before ledger"); announcement < 0 || announcement > strings.Index(output, "Halted at") {
		t.Errorf("expected the announcement before the halt:\n%s", output)
	}
}

func TestUnsupportedOperationStopsTheSyncAtItsLedger(t *testing.T) {
	t.Parallel()
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: scenario.Chain{Seed: 1, Ledgers: 63, Accounts: 10, Zipf: 1.1, Load: []scenario.LoadPoint{{0, 1}}}})
	require.NoError(t, err)
	defer stream.Close()
	var batch chain.Batch
	for range 63 {
		closed, err := stream.CloseLedger(t.Context())
		require.NoError(t, err)
		batch.Ledgers, batch.Snapshot = append(batch.Ledgers, closed.Ledger), closed.Snapshot
	}
	defer batch.Snapshot.Release()
	// The last ledger gets another transaction set, so no later hash changes.
	restore := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{
		SourceAccount: xdr.MuxedAccount{Ed25519: new(xdr.Uint256)}, Fee: 100,
		Operations: []xdr.Operation{{Body: xdr.OperationBody{Type: xdr.OperationTypeRestoreFootprint, RestoreFootprintOp: new(xdr.RestoreFootprintOp)}}},
	}}}
	last := &batch.Ledgers[62]
	var entry xdr.LedgerHeaderHistoryEntry
	require.NoError(t, xdr.SafeUnmarshal(last.Header, &entry))
	record, setHash := archive.EncodeLegacyRecord(last.Sequence, last.PreviousHash, [][]byte{segmenttest.Encode(t, restore)})
	entry.Header.ScpValue.TxSetHash = xdr.Hash(setHash)
	*last, err = archive.NewLedger(archive.EncodeHeaderRecord(segmenttest.Encode(t, entry.Header)))
	require.NoError(t, err)
	last.Transactions = record
	mirror := t.TempDir()
	_, err = generator.WriteCheckpoint(mirror, batch)
	require.NoError(t, errors.Join(err, generator.WriteRootState(mirror, batch.Snapshot.State)))

	startSyncFromMirror(t, mirror, "--trusted-hash", formatAnchor(last.Sequence, last.Hash), "--exit-when-synced").
		requireExit(t, exitFailure, "halted at ledger 62: ledger 63 uses operation RestoreFootprint", "--engine none")
}

func TestSecondNodeSyncsFromTheFirst(t *testing.T) {
	t.Parallel()
	// The first node's watermark is past its last checkpoint, so only its RPC has the last ledgers.
	const watermark = 1000
	source := generatortest.Generate(t, 1023, 3)
	complete := startSync(t, t.TempDir(), source).waitForEndpoint(t, 1023)
	requireSameArchive(t, source.ArchiveDirectory, complete)
	requireArchivistScan(t, complete)
	startSyncFromMirror(t, complete+"/archive", "--trusted-hashes", source.TrustedHashesPath, "--segment-ledgers", "128", "--exit-when-synced").
		requireExit(t, exitSuccess, downloadStatus(t, complete).ContentDigest.String())

	var expected struct {
		Hash          chain.Hash `json:"hash"`
		ContentDigest chain.Hash `json:"content_digest"`
	}
	require.NoError(t, json.Unmarshal(downloadBody(t, fmt.Sprint(complete, "/v1/ledgers/", watermark), http.StatusOK), &expected))
	first := startSyncFromMirror(t, source.ArchiveDirectory, "--trusted-hash", formatAnchor(watermark, expected.Hash), "--stores", "3").waitForEndpoint(t, watermark)
	startSyncFromMirror(t, first+"/archive", "--network", first+"/rpc", "--exit-when-synced").
		requireExit(t, exitSuccess, "Synced to ledger 1000 ", expected.ContentDigest.String())
}
